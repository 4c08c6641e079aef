package outbox

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/checkpoint"
	"github.com/bilmora/genpin/internal/entry"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/outbox/cutlog"
	"github.com/bilmora/genpin/internal/schema"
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

// ListItems implements AppendService. It reads a replica's checkpoint, which every store adapter can produce.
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
	shard := &genpinv1.ShardIdentity{
		ClusterId: s.node.Config.ClusterID, Store: request.Store, Shard: request.Shard, ShardCount: s.layout.GetShardCount(request.Store),
	}
	lister := itemLister{node: s.node, shard: shard, onlyInvalid: request.OnlyInvalid, send: call.Send}
	return lister.listItems(call.Context(), head.HistoryId, max(request.MinGeneration, 1))
}

// itemLister sends the live items of one shard.
type itemLister struct {
	node  *node.Node
	shard *genpinv1.ShardIdentity
	send  func(*genpinv1.ListItemsResponse) error
	// onlyInvalid makes the lister send marks instead of items.
	onlyInvalid bool

	// key and subkey identify the row of the previous version.
	key    []byte
	subkey []byte
	items  []*genpinv1.Item
	marks  []*genpinv1.MarkInvalid
}

func (l *itemLister) listItems(ctx context.Context, historyID, minGeneration uint64) error {
	replica, err := l.findReplica(ctx, minGeneration)
	if err != nil {
		return err
	}
	err = l.readCheckpoint(ctx, replica, &genpinv1.FetchCheckpointRequest{HistoryId: historyID, AfterGeneration: minGeneration - 1, Shard: &l.shard.Shard})
	if err == nil {
		return l.sendItems()
	}
	failure := apierror.FromError(err)
	if failure.Reason == "" && failure.Code != codes.Unimplemented {
		failure = apierror.New(apierror.StoreUnavailable, "cannot read the items of %s: %v", replica.Node, err)
	}
	return failure.WithShard(l.shard.Store, int(l.shard.Shard))
}

// findReplica returns a random one of the shard's replicas that have minGeneration, so that retries try others.
func (l *itemLister) findReplica(ctx context.Context, minGeneration uint64) (*genpinv1.ReplicaIdentity, error) {
	for _, coordinator := range l.node.Members.Coordinators.ListMembers() {
		var candidates []*genpinv1.ReplicaIdentity
		for _, replica := range l.listReplicas(ctx, coordinator.Name) {
			identity := replica.Report.GetIdentity()
			isOfShard := identity.GetStore() == l.shard.Store && identity.GetShard() == l.shard.Shard
			if isOfShard && replica.IsConnected && replica.Report.DurableGeneration >= minGeneration {
				candidates = append(candidates, identity)
			}
		}
		if len(candidates) > 0 {
			return candidates[rand.IntN(len(candidates))], nil
		}
	}
	failure := apierror.New(apierror.StoreLagging, "no replica is known to have generation %d", minGeneration)
	return nil, failure.WithShard(l.shard.Store, int(l.shard.Shard))
}

// listReplicas returns nothing unless the coordinator answers and leads.
func (l *itemLister) listReplicas(ctx context.Context, coordinator string) []*genpinv1.ReplicaStatus {
	connection, err := l.node.Dial(coordinator)
	if err != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, l.node.Timing.GetPeerTimeout())
	defer cancel()
	status, _ := genpinv1.NewCoordinatorServiceClient(connection).GetCoordinatorStatus(ctx, &genpinv1.GetCoordinatorStatusRequest{})
	return status.GetReplicas()
}

func (l *itemLister) readCheckpoint(ctx context.Context, replica *genpinv1.ReplicaIdentity, request *genpinv1.FetchCheckpointRequest) error {
	connection, err := l.node.DialNode(replica.Node, replica.Address)
	if err != nil {
		return err
	}
	call, err := genpinv1.NewCheckpointServiceClient(connection).FetchCheckpoint(ctx, request)
	if err != nil {
		return err
	}
	reader, err := checkpoint.NewReader(checkpoint.NewTransferReader(call), l.shard)
	if err != nil {
		return err
	}
	for {
		chunk, err := reader.ReadChunk()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = storekit.VisitVersions(chunk, l.addVersion)
		}
		if err != nil {
			return err
		}
	}
}

// addVersion lists a row if its first version in the checkpoint, which is its newest, is a put.
func (l *itemLister) addVersion(version storekit.Version) error {
	if bytes.Equal(version.Key, l.key) && bytes.Equal(version.Subkey, l.subkey) {
		return nil
	}
	l.key = append(l.key[:0], version.Key...)
	l.subkey = append(l.subkey[:0], version.Subkey...)
	if version.Delete {
		return nil
	}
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
