package outbox

import (
	"context"
	"strings"

	"google.golang.org/grpc"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/entry"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/outbox/cutlog"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/storekit"
)

// maxListedItemCount bounds the items of one response. With ids and the texts of marks at their limits it stays below 4 MiB.
const maxListedItemCount = 1024

// listingService implements ListItems of AppendService.
type listingService struct {
	node   *node.Node
	layout *entry.Layout
	cuts   cutlog.Log
}

// ListItems implements AppendService.
func (s *listingService) ListItems(request *genpinv1.ListItemsRequest, call grpc.ServerStreamingServer[genpinv1.ListItemsResponse]) error {
	if err := s.layout.CheckShard(request.Store, request.Shard); err != nil {
		return err
	}
	head, err := s.cuts.SyncHead(call.Context())
	if err != nil {
		return err
	}
	if request.MinGeneration > head.Generation {
		return apierror.NewInvalidField("min_generation", request.MinGeneration, "the newest generation is %d", head.Generation)
	}
	lister := itemLister{shard: s.newShardIdentity(request.Store, request.Shard), onlyInvalid: request.OnlyInvalid, send: call.Send}
	scanner := shardScanner{node: s.node, cuts: s.cuts, shard: lister.shard}
	scanner.visit = selectItemRows(&scanner, lister.addRow)
	if err := scanner.scanRows(call.Context(), max(request.MinGeneration, 1)); err != nil {
		return err
	}
	return lister.sendItems()
}

// scanShard is a backfill.ScanShard.
func (s *listingService) scanShard(
	ctx context.Context, store genpinv1.Store, shard uint32, minGeneration uint64, visit func(storekit.Version) error,
) error {
	scanner := shardScanner{node: s.node, cuts: s.cuts, shard: s.newShardIdentity(store, shard), visit: visit}
	return scanner.scanRows(ctx, minGeneration)
}

func (s *listingService) newShardIdentity(store genpinv1.Store, shard uint32) *genpinv1.ShardIdentity {
	return &genpinv1.ShardIdentity{
		ClusterId: s.node.Config.ClusterID, Store: store, Shard: shard, ShardCount: s.layout.GetShardCount(store),
	}
}

// itemLister sends the live items of one shard.
type itemLister struct {
	shard *genpinv1.ShardIdentity
	send  func(*genpinv1.ListItemsResponse) error
	// onlyInvalid makes the lister send marks instead of items.
	onlyInvalid bool

	items []*genpinv1.Item
	marks []*genpinv1.MarkInvalid
}

// selectItemRows returns a function that calls visit with those of the scanner's rows that are items, and names a feature
// row by its group. A reverse edge, an index row or a row of an inactive slot is none, because no producer can write it.
func selectItemRows(scanner *shardScanner, visit func(storekit.Version) error) func(storekit.Version) error {
	return func(version storekit.Version) error {
		switch store := scanner.shard.Store; {
		case store == genpinv1.Store_STORE_FEATURE && scanner.schema.HasHiddenValues:
			group, isActive := scanner.schema.FindSlot(version.Subkey)
			if !isActive {
				return nil
			}
			version.Subkey = version.Subkey[:len(group.Name)]
		case store == genpinv1.Store_STORE_GRAPH && schema.IsReverse(version.Subkey),
			store == genpinv1.Store_STORE_DOCUMENT && storewire.IsIndexKey(version.Key):
			return nil
		}
		return visit(version)
	}
}

func (l *itemLister) addRow(version storekit.Version) error {
	if err := l.addPut(version); err != nil || len(l.items)+len(l.marks) < maxListedItemCount {
		return err
	}
	return l.sendItems()
}

func (l *itemLister) addPut(version storekit.Version) error {
	if !l.onlyInvalid {
		item, err := decodeItem(l.shard.Store, version)
		l.items = append(l.items, item)
		return err
	}
	if !storekit.IsMark(version.Value) {
		return nil
	}
	mark, err := schema.DecodeMark(version.Value)
	l.marks = append(l.marks, mark)
	return err
}

func (l *itemLister) sendItems() error {
	response := &genpinv1.ListItemsResponse{Items: l.items, Marks: l.marks, ShardCount: l.shard.ShardCount}
	l.items = nil
	l.marks = nil
	return l.send(response)
}

// decodeItem is the inverse of the table in the comment on Mutation.
func decodeItem(store genpinv1.Store, version storekit.Version) (*genpinv1.Item, error) {
	item := &genpinv1.Item{Id: string(version.Key), ValueHash: schema.HashValue(store, version.Subkey, version.Value)}
	keyName, isKey := schema.CutKeySubkey(version.Subkey)
	switch {
	case storekit.IsMark(version.Value):
		mark, err := schema.DecodeMark(version.Value)
		if err != nil {
			return nil, err
		}
		mark.Item.ValueHash = item.ValueHash
		return mark.Item, nil
	case store == genpinv1.Store_STORE_DOCUMENT:
		row := storekit.DecodeDocumentRow(version.Key, version.Subkey)
		item.Id = row.ID
		item.OwnerId = row.OwnerID
		item.VectorName = row.VectorName
	case store == genpinv1.Store_STORE_FEATURE:
		item.Group = string(version.Subkey)
	case store == genpinv1.Store_STORE_GRAPH && isKey:
		entityID, err := schema.DecodeKeyEntity(version.Value)
		if err != nil {
			return nil, err
		}
		item.KeyName = keyName
		item.TargetId = entityID
	case store == genpinv1.Store_STORE_GRAPH && len(version.Subkey) > 0:
		item.EdgeType, item.TargetId, _ = strings.Cut(string(version.Subkey), "\x00")
	case store == genpinv1.Store_STORE_GRAPH:
		var stored genpinv1.Node
		if err := stored.UnmarshalVT(version.Value); err != nil {
			return nil, err
		}
		item.NodeType = stored.Type
	}
	return item, nil
}
