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
	"github.com/bilmora/genpin/internal/definition"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/store/document"
)

// sampleResponseBytes is the size at which a SampleRowsResponse is sent.
const sampleResponseBytes = 256 << 10

// Shard is a readable shard of the host.
type Shard struct {
	Index          uint32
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

// findShard reports whether the shard is readable on this host.
func (x *Indexer) findShard(index uint32) (Shard, bool) {
	for _, shard := range x.listShards() {
		if shard.Index == index {
			return shard, true
		}
	}
	return Shard{}, false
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
	shard, isReadable := x.findShard(0)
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

// GetIndexState implements IndexService.
func (x *Indexer) GetIndexState(_ context.Context, request *genpinv1.GetIndexStateRequest) (*genpinv1.IndexHostState, error) {
	state := &genpinv1.IndexHostState{
		BuiltDefinitionIds: x.index.ListBuiltDefinitions(), Indexes: x.listStatuses(), IsController: x.getProgress() != nil,
	}
	if request.TakeQueriesOf != nil {
		state.SampledQueries = x.index.TakeSampledQueries(request.TakeQueriesOf.Name)
	}
	return state, nil
}

// SampleRows implements IndexService.
func (x *Indexer) SampleRows(request *genpinv1.SampleRowsRequest, call grpc.ServerStreamingServer[genpinv1.SampleRowsResponse]) error {
	shard, isReadable := x.findShard(request.Shard)
	if !isReadable {
		return apierror.New(apierror.StoreUnavailable, "shard %d is not readable on host %s", request.Shard, x.node.Name)
	}
	response := &genpinv1.SampleRowsResponse{}
	byteCount := 0
	err := shard.Store.SampleRows(request, shard.State.Generation, func(row *genpinv1.SampledRow) error {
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
