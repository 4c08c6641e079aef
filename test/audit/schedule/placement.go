package schedule

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/test/audit/history"
)

// maxSplitCount bounds the splits of each store by RunSplits.
const maxSplitCount = 2

// Operator acts through the admin API alone, so its cluster may run on other machines.
type Operator struct {
	Config *cluster.Config
	Dialer *node.Dialer
	Writer *history.Writer
}

// dialAdmin connects to a random gateway.
func (o *Operator) dialAdmin() (genpinv1.AdminServiceClient, error) {
	connection, err := o.Dialer.Dial(o.Config.Gateways[rand.IntN(len(o.Config.Gateways))].Name)
	return genpinv1.NewAdminServiceClient(connection), err
}

func (o *Operator) fetchStatus(ctx context.Context) (*genpinv1.ClusterStatus, error) {
	admin, err := o.dialAdmin()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	return admin.GetStatus(ctx, &genpinv1.GetStatusRequest{})
}

func (o *Operator) recordFault(kind, target string) {
	o.Writer.Write(history.Record{Fault: &history.Fault{Time: o.Writer.GetTime(), Kind: kind, Target: target}})
}

// RunMoves moves shards at random times, at most maxInterval apart, until load ends.
func (o *Operator) RunMoves(load context.Context, random *rand.Rand, maxInterval time.Duration) {
	for wait.Sleep(load, drawDuration(random, maxInterval)) == nil {
		o.moveShards(load, random)
	}
}

// RunSplits splits random stores at random times, at most maxInterval apart, until load ends. It does not wait for a split,
// and ignores a refusal, as while a host is down.
func (o *Operator) RunSplits(load context.Context, random *rand.Rand, maxInterval time.Duration) {
	for wait.Sleep(load, drawDuration(random, maxInterval)) == nil {
		status, _ := o.fetchStatus(load)
		shards := findLeader(status).FindStoreShards(genpinv1.Store_STORE_FEATURE + genpinv1.Store(random.IntN(len(cluster.StoreKinds))))
		admin, err := o.dialAdmin()
		if err != nil || shards == nil || shards.SplitCount >= maxSplitCount {
			continue
		}
		ctx, cancel := context.WithTimeout(load, adminTimeout)
		response, err := admin.SplitShards(ctx, &genpinv1.SplitShardsRequest{Store: shards.Store, ShardCount: 2 * shards.ShardCount})
		cancel()
		if err == nil {
			o.recordFault("shard split", fmt.Sprintf("%v to %d shards", response.Store, response.ShardCount))
		}
	}
}

// moveShards moves some or all shards of a random host to another, or rebalances its store. Each shard keeps its number of
// replicas. It does not wait for the move, and ignores a refusal, as of a move to a host that is down.
func (o *Operator) moveShards(ctx context.Context, random *rand.Rand) {
	status, _ := o.fetchStatus(ctx)
	hosts := findLeader(status).GetHosts()
	admin, err := o.dialAdmin()
	if err != nil || len(hosts) == 0 {
		return
	}
	source := hosts[random.IntN(len(hosts))]
	hosts = slices.DeleteFunc(slices.Clone(hosts), func(host *genpinv1.HostStatus) bool { return host.Store != source.Store || host == source })
	request := &genpinv1.MoveShardsRequest{RebalancedStore: source.Store}
	if len(hosts) > 0 && random.IntN(6) > 0 {
		destination := hosts[random.IntN(len(hosts))]
		request = &genpinv1.MoveShardsRequest{From: []string{source.Node}, To: []string{destination.Node}}
		fraction := 2 * random.Float64()
		for _, shard := range source.Shards {
			if !slices.Contains(destination.Shards, shard) && random.Float64() < fraction {
				request.Shards = append(request.Shards, shard)
			}
		}
		if len(request.Shards) == 0 {
			request.To = nil
		}
	}
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	response, _ := admin.MoveShards(ctx, request)
	for _, change := range response.GetChanges() {
		o.recordFault("shard move", fmt.Sprintf("shard %d from %v to %v", change.Shard, change.From, change.To))
	}
}

func findLeader(status *genpinv1.ClusterStatus) *genpinv1.CoordinatorStatus {
	for _, coordinator := range status.GetCoordinators() {
		if coordinator.Group.GetIsLeader() {
			return coordinator
		}
	}
	return nil
}

// listReducedNodes returns the nodes whose groups do not survive the loss of every single member.
func listReducedNodes(status *genpinv1.ClusterStatus) (names []string) {
	isReduced := func(group *genpinv1.GroupStatus) bool { return len(group.GetNonVoters()) > 0 }
	for _, coordinator := range status.GetCoordinators() {
		if isReduced(coordinator.Group) {
			names = append(names, coordinator.Node)
		}
	}
	for _, outbox := range status.GetOutboxNodes() {
		if slices.ContainsFunc(outbox.Groups, isReduced) {
			names = append(names, outbox.Node)
		}
	}
	return names
}

// WaitForPlacement waits until every node serves and votes, no shard moves, and every replica is in sync.
func (o *Operator) WaitForPlacement(ctx context.Context) error {
	for _, spec := range o.Config.ListNodes() {
		if err := o.Dialer.WaitUntilServing(ctx, spec.Name); err != nil {
			return err
		}
	}
	for {
		status, _ := o.fetchStatus(ctx)
		leader := findLeader(status)
		expectedCount := 0
		for index, kind := range cluster.StoreKinds {
			splitCount := leader.FindStoreShards(genpinv1.Store_STORE_FEATURE + genpinv1.Store(index)).GetSplitCount()
			for _, spec := range o.Config.GetStore(kind).Replicas {
				expectedCount += len(spec.Shards) << splitCount
			}
		}
		inSyncCount := 0
		for _, replica := range leader.GetReplicas() {
			if replica.IsInSync && replica.IsConnected {
				inSyncCount++
			}
		}
		reducedNodes := listReducedNodes(status)
		if len(leader.GetMoves()) == 0 && inSyncCount == expectedCount && len(reducedNodes) == 0 {
			return nil
		}
		if wait.Sleep(ctx, pollInterval) != nil {
			return fmt.Errorf("%d replicas are in sync, expected %d; the unfinished moves are %v, and the nodes that know of a demotion %v",
				inSyncCount, expectedCount, leader.GetMoves(), reducedNodes)
		}
	}
}
