// Package indexer is the part of a document host that maintains index definitions. It does the I/O of the protocol that
// package definition describes.
//
// Every host serves IndexService. The backup writer of document shard 0 is also the controller: the coordinator already
// gives that role to one in-sync replica, and moves it when that fails. Two hosts that both believe to have the role
// fence each other's writes, which costs time and changes no answer.
package indexer

import (
	"cmp"
	"context"
	"sync"

	"google.golang.org/grpc"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/definition"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/store/document"
)

// sampleResponseBytes is the size at which a SampleRowsResponse is sent.
const sampleResponseBytes = 256 << 10

// Shard is a readable shard of the host.
type Shard struct {
	ID             cluster.ShardID
	State          *genpinv1.ReplicaState
	Store          *document.Store
	IsBackupWriter bool
}

// Indexer implements IndexService.
type Indexer struct {
	genpinv1.UnimplementedIndexServiceServer
	node  *node.Node
	index *document.Index
	// listShards returns the readable shards, ascending.
	listShards func() []Shard

	mutex sync.Mutex
	// progress is what the controller reports. The map is immutable, and nil while this host is not the controller.
	progress map[definition.Key]indexProgress
}

// indexProgress is the part of an IndexStatus that only the controller knows.
type indexProgress struct {
	activity      string
	buildingHosts []string
}

// New registers the service and the metrics of n.
func New(n *node.Node, index *document.Index, listShards func() []Shard) *Indexer {
	x := &Indexer{node: n, index: index, listShards: listShards}
	genpinv1.RegisterIndexServiceServer(n.GRPC, x)
	n.Metrics.MustRegister(collector{x})
	return x
}

// findShard returns the readable shard of this host that contains id.
func (x *Indexer) findShard(id cluster.ShardID) (Shard, bool) {
	for _, shard := range x.listShards() {
		if shard.ID.Contains(id) {
			return shard, true
		}
	}
	return Shard{}, false
}

// findFirstShard returns shard 0 if that is readable on this host, at whichever split count the host has it.
func (x *Indexer) findFirstShard() (Shard, bool) {
	return x.findShard(cluster.ShardID{SplitCount: cluster.MaxSplitCount})
}

func (x *Indexer) setProgress(progress map[definition.Key]indexProgress) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.progress = progress
}

func (x *Indexer) getProgress() map[definition.Key]indexProgress {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.progress
}

// listStatuses returns nothing unless shard 0 is readable on this host.
func (x *Indexer) listStatuses() (statuses []*genpinv1.IndexStatus) {
	shard, isReadable := x.findFirstShard()
	if !isReadable {
		return nil
	}
	manifest, _, err := shard.Store.GetManifest(shard.State.Generation)
	if err != nil {
		return nil
	}
	progress := x.getProgress()
	for _, requirement := range definition.ListRequirements(shard.State.Control.GetSchema()) {
		key := requirement.Key
		var unfilteredCount, filteredCount int
		if key != definition.KeywordsKey {
			unfilteredCount, filteredCount = x.index.CountSampledQueries(key.Name)
		}
		statuses = append(statuses, &genpinv1.IndexStatus{
			Entry: cmp.Or(definition.FindEntry(manifest, key), key.NewEntry()), TargetRecall: requirement.TargetRecall,
			BuildingHosts: progress[key].buildingHosts, Activity: progress[key].activity,
			UnfilteredQueryCount: uint32(unfilteredCount), FilteredQueryCount: uint32(filteredCount),
		})
	}
	return statuses
}

func listRowCounts(shards []Shard, key definition.Key) (counts []*genpinv1.ShardRowCount) {
	for _, shard := range shards {
		counts = append(counts, &genpinv1.ShardRowCount{
			Kind: key.Kind, Name: key.Name, Shard: shard.ID.Index, SplitCount: shard.ID.SplitCount,
			RowCount: uint64(shard.Store.CountRows(key)), LastWriteGeneration: shard.Store.GetLastWriteGeneration(),
		})
	}
	return counts
}

// GetIndexState implements IndexService.
func (x *Indexer) GetIndexState(_ context.Context, request *genpinv1.GetIndexStateRequest) (*genpinv1.IndexHostState, error) {
	state := &genpinv1.IndexHostState{
		BuiltDefinitionIds: x.index.ListBuiltDefinitions(), Indexes: x.listStatuses(), IsController: x.getProgress() != nil,
	}
	if shards := x.listShards(); len(shards) > 0 {
		for _, requirement := range definition.ListRequirements(shards[0].State.Control.GetSchema()) {
			state.RowCounts = append(state.RowCounts, listRowCounts(shards, requirement.Key)...)
		}
	}
	if request.TakeQueriesOf != nil {
		state.SampledQueries = x.index.TakeSampledQueries(request.TakeQueriesOf.Name)
	}
	return state, nil
}

// SampleRows implements IndexService.
func (x *Indexer) SampleRows(request *genpinv1.SampleRowsRequest, call grpc.ServerStreamingServer[genpinv1.SampleRowsResponse]) error {
	id := cluster.GetShardID(request)
	shard, isReadable := x.findShard(id)
	if !isReadable {
		return apierror.New(apierror.StoreUnavailable, "shard %d is not readable on host %s", request.Shard, x.node.Name)
	}
	request.Limit <<= id.SplitCount - shard.ID.SplitCount
	response := &genpinv1.SampleRowsResponse{}
	byteCount := 0
	err := shard.Store.SampleRows(request, shard.State.Generation, func(row *genpinv1.SampledRow) error {
		// The sample of an undivided shard has the rows of its other parts too.
		if cluster.GetKeyBytesShard(row.Id, x.node.Config.Stores.Document.ShardCount<<id.SplitCount) != int(id.Index) {
			return nil
		}
		response.Rows = append(response.Rows, row)
		if byteCount += row.SizeVT(); byteCount < sampleResponseBytes {
			return nil
		}
		full := response
		response = &genpinv1.SampleRowsResponse{}
		byteCount = 0
		return call.Send(full)
	})
	if err != nil {
		return apierror.New(apierror.StoreUnavailable, "sample shard %d on host %s: %v", request.Shard, x.node.Name, err)
	}
	return call.Send(response)
}
