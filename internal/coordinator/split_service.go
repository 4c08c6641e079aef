package coordinator

import (
	"cmp"
	"context"
	"slices"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/placement"
)

// SplitShards commits the store's next split count. The hosts then divide their shards, whichever member leads.
func (s placementService) SplitShards(ctx context.Context, request *genpinv1.SplitShardsRequest) (*genpinv1.SplitShardsResponse, error) {
	c := s.coordinator
	l := c.leadership.Load()
	if l == nil {
		return nil, c.newNotLeaderError()
	}
	c.mutex.Lock()
	now := c.getTime()
	l.publisher.advanceMoves(c.stateMachine.getPlacement(), now)
	next, err := l.publisher.planSplit(request, c.node.Config, now)
	c.mutex.Unlock()
	if err != nil {
		return nil, err
	}
	if next != nil && !request.DryRun {
		if err := c.commitPlacement(ctx, l, next); err != nil {
			return nil, apierror.New(apierror.CoordinatorUnavailable, "%s did not commit the split: %v", c.node.Name, err)
		}
		// The status shows the split from the response on.
		c.updateProgress(l, func(now time.Duration) { l.publisher.advanceMoves(c.stateMachine.getPlacement(), now) })
		c.node.Logger.Info("split a store", "version", next.Version, "store", request.Store, "shard_count", request.ShardCount)
	}
	return &genpinv1.SplitShardsResponse{Store: request.Store, ShardCount: request.ShardCount}, nil
}

// planSplit returns the placement that follows from request, or nil if the store has that many shards. Its checks only
// spare the operator a split that would not end: a host that fails afterwards serves its undivided shards all the same.
func (p *publisher) planSplit(request *genpinv1.SplitShardsRequest, config *cluster.Config, now time.Duration) (*genpinv1.Placement, error) {
	shards, exists := p.stores[request.Store]
	storeName := apierror.GetStoreName(request.Store)
	switch {
	case !exists:
		return nil, apierror.NewInvalidField("store", request.Store, "expected STORE_FEATURE, STORE_GRAPH or STORE_DOCUMENT")
	case now-p.startTime < p.getReconnectTimeout() || p.outbox.historyID == 0:
		return nil, apierror.New(apierror.CoordinatorUnavailable, "the leader is new, and waits for the hosts and the outbox")
	case int(request.ShardCount) == shards.getShardCount():
		return nil, nil
	case int(request.ShardCount) != 2*shards.getShardCount():
		return nil, apierror.NewInvalidField("shard_count", request.ShardCount,
			"the %s store has %d shards, and a split doubles them", storeName, shards.getShardCount())
	case request.ShardCount > limits.MaxShardCount:
		return nil, apierror.NewLimitExceeded("shard_count", int(request.ShardCount), limits.MaxShardCount, "shards")
	}
	if err := format.Require(p.outbox.formatVersion, format.V4, "a split"); err != nil {
		return nil, err
	}
	hosts := p.describePlacement(config).hosts[request.Store]
	slices.SortFunc(hosts, func(a, b *placement.Host) int { return cmp.Compare(a.Name, b.Name) })
	for _, expected := range hosts {
		if err := p.checkHostCanSplit(expected); err != nil {
			return nil, err
		}
	}
	for _, move := range p.listMoves(now) {
		if move.Store == request.Store {
			return nil, apierror.New(apierror.InvalidArgument,
				"shard %d of the %s store is being moved or divided on %s; repeat the command once \"genpin status\" shows no moves",
				move.Shard, storeName, move.Node)
		}
	}
	return newSplitPlacement(p.placement, request.Store, shards.splitCount+1), nil
}

func (p *publisher) checkHostCanSplit(expected *placement.Host) error {
	h := p.hosts[expected.Name]
	isConnected := h != nil && h.isConnected
	switch {
	case !isConnected && len(expected.Shards) == 0:
	case !isConnected:
		return apierror.New(apierror.InvalidArgument, "host %s does not report; start it or drain it before a split", expected.Name)
	case !h.canSplit:
		return apierror.New(apierror.CapabilityMissing, "host %s runs a store adapter, whose shards cannot be split", expected.Name)
	case h.splitObstacle != "":
		return apierror.New(apierror.DiskFull, "host %s lacks the space for a split: %s", expected.Name, h.splitObstacle)
	}
	return nil
}
