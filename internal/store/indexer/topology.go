package indexer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/definition"
	"github.com/bilmora/genpin/internal/node"
)

var errNoCoordinator = errors.New("no coordinator leader has answered")

// topology is the document store as the coordinator leader and the hosts described it at one time.
type topology struct {
	publishedGeneration uint64
	shardCount          int
	splitCount          uint32
	isMoving            bool
	// hosts has those with a connected replica.
	hosts []*peerHost
}

// peerHost is a document host, possibly this one.
type peerHost struct {
	name       string
	connection *grpc.ClientConn
	// shards has the shards that are in sync on the host, ascending.
	shards []uint32
	// state is nil if the host has not answered.
	state *genpinv1.IndexHostState
}

func (h *peerHost) hasBuilt(definitionID uint64) bool {
	return slices.Contains(h.state.GetBuiltDefinitionIds(), definitionID)
}

func fetchTopology(ctx context.Context, n *node.Node) (*topology, error) {
	status := fetchLeaderStatus(ctx, n)
	if status == nil {
		return nil, errNoCoordinator
	}
	t := &topology{publishedGeneration: status.Publication.GetPublishedGeneration(), shardCount: n.Config.Stores.Document.ShardCount}
	t.splitCount = status.FindStoreShards(genpinv1.Store_STORE_DOCUMENT).GetSplitCount()
	t.shardCount <<= t.splitCount
	t.isMoving = slices.ContainsFunc(status.Moves, func(move *genpinv1.ShardMove) bool {
		// A host that does not report may be lost for good.
		return move.Store == genpinv1.Store_STORE_DOCUMENT && move.Phase != genpinv1.ShardMovePhase_SHARD_MOVE_PHASE_UNREACHABLE
	})
	hostByName := map[string]*peerHost{}
	for _, replica := range status.Replicas {
		identity := replica.Report.GetIdentity()
		if identity.GetStore() != genpinv1.Store_STORE_DOCUMENT || !replica.IsConnected {
			continue
		}
		host := hostByName[identity.Node]
		if host == nil {
			connection, err := n.DialNode(identity.Node, identity.Address)
			if err != nil {
				return nil, err
			}
			host = &peerHost{name: identity.Node, connection: connection}
			hostByName[host.name] = host
			t.hosts = append(t.hosts, host)
		}
		if replica.IsInSync {
			host.shards = append(host.shards, identity.Shard)
			slices.Sort(host.shards)
		}
	}
	t.callHosts(ctx, n.Timing.Extend(time.Second, 4), func(ctx context.Context, host *peerHost) {
		host.state, _ = genpinv1.NewIndexServiceClient(host.connection).GetIndexState(ctx, &genpinv1.GetIndexStateRequest{})
	})
	return t, nil
}

// fetchLeaderStatus returns nil unless a coordinator answers that leads and has heard from the replicas.
func fetchLeaderStatus(ctx context.Context, n *node.Node) *genpinv1.CoordinatorStatus {
	for _, member := range n.GetMembers().Coordinators.ListMembers() {
		connection, err := n.DialNode(member.Name, member.Address)
		if err != nil {
			continue
		}
		callContext, cancel := context.WithTimeout(ctx, n.Timing.GetPeerTimeout())
		status, _ := genpinv1.NewCoordinatorServiceClient(connection).GetCoordinatorStatus(callContext, &genpinv1.GetCoordinatorStatusRequest{})
		cancel()
		if publication := status.GetPublication(); publication != nil && !publication.IsAwaitingReports {
			return status
		}
	}
	return nil
}

func (t *topology) callHosts(ctx context.Context, timeout time.Duration, call func(context.Context, *peerHost)) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, host := range t.hosts {
		calls.Go(func() { call(ctx, host) })
	}
	calls.Wait()
}

// countRows sets the row count and the last write of index. ownCounts are those of this host, which may not be in sync.
func (t *topology) countRows(index *definition.IndexObservation, ownCounts []*genpinv1.ShardRowCount) {
	isCounted := make([]bool, t.shardCount)
	var countedShardCount, rowCount uint64
	addCounts := func(counts []*genpinv1.ShardRowCount, isUsable func(shard uint32) bool) {
		for _, count := range counts {
			if (definition.Key{Kind: count.Kind, Name: count.Name}) != index.Key || count.SplitCount > t.splitCount {
				continue
			}
			// An undivided shard stands for all its parts.
			first, end := cluster.GetShardID(count).GetRange(t.splitCount)
			if !isUsable(first) || slices.Contains(isCounted[first:end], true) {
				continue
			}
			for shard := first; shard < end; shard++ {
				isCounted[shard] = true
			}
			countedShardCount += uint64(end - first)
			rowCount += count.RowCount
			index.LastWriteGeneration = max(index.LastWriteGeneration, count.LastWriteGeneration)
		}
	}
	addCounts(ownCounts, func(uint32) bool { return true })
	for _, host := range t.hosts {
		addCounts(host.state.GetRowCounts(), func(shard uint32) bool { return slices.Contains(host.shards, shard) })
	}
	// Keys are hashed, so the shards that have reported stand for all.
	index.RowCount = rowCount * uint64(t.shardCount) / max(countedShardCount, 1)
	index.IsRowCountEstimated = countedShardCount < uint64(t.shardCount)
}

// isBuilt reports whether every shard has an in-sync replica, and each of those has built the definition.
func (t *topology) isBuilt(definitionID uint64) bool {
	_, err := t.assignShards(definitionID)
	return err == nil && !slices.ContainsFunc(t.hosts, func(host *peerHost) bool {
		return len(host.shards) > 0 && !host.hasBuilt(definitionID)
	})
}

// assignment is the shards that one host is asked for, ascending.
type assignment struct {
	host   *peerHost
	shards []uint32
}

// assignShards gives each shard to one host that has it in sync and, unless definitionID is 0, has built that.
func (t *topology) assignShards(definitionID uint64) (assignments []assignment, _ error) {
	isAssigned := make([]bool, t.shardCount)
	for _, host := range t.hosts {
		if host.state == nil || (definitionID != 0 && !host.hasBuilt(definitionID)) {
			continue
		}
		shards := slices.DeleteFunc(slices.Clone(host.shards), func(shard uint32) bool { return isAssigned[shard] })
		for _, shard := range shards {
			isAssigned[shard] = true
		}
		if len(shards) > 0 {
			assignments = append(assignments, assignment{host, shards})
		}
	}
	if shard := slices.Index(isAssigned, false); shard >= 0 {
		return nil, fmt.Errorf("document shard %d has no replica that is in sync and ready", shard)
	}
	return assignments, nil
}

// sampleRows visits about request.Limit rows, equally many of each shard. It ignores request.Shard.
func (t *topology) sampleRows(ctx context.Context, request *genpinv1.SampleRowsRequest, visit func(*genpinv1.SampledRow) error) error {
	assignments, err := t.assignShards(0)
	if err != nil {
		return err
	}
	limit := (request.Limit + uint32(t.shardCount) - 1) / uint32(t.shardCount)
	for _, assigned := range assignments {
		for _, shard := range assigned.shards {
			shardRequest := &genpinv1.SampleRowsRequest{
				Kind: request.Kind, Name: request.Name, OnlyLabels: request.OnlyLabels, Shard: shard, Limit: limit,
				SplitCount: t.splitCount,
			}
			if err := assigned.host.sampleRows(ctx, shardRequest, visit); err != nil {
				return fmt.Errorf("sample document shard %d on %s: %w", shard, assigned.host.name, err)
			}
		}
	}
	return nil
}

func (h *peerHost) sampleRows(ctx context.Context, request *genpinv1.SampleRowsRequest, visit func(*genpinv1.SampledRow) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silenceTimer := time.AfterFunc(callTimeout, cancel)
	defer silenceTimer.Stop()
	call, err := genpinv1.NewIndexServiceClient(h.connection).SampleRows(ctx, request)
	for err == nil {
		var response *genpinv1.SampleRowsResponse
		response, err = call.Recv()
		silenceTimer.Stop()
		for _, row := range response.GetRows() {
			if err := visit(row); err != nil {
				return err
			}
		}
		silenceTimer.Reset(callTimeout)
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
