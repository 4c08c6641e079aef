package faults

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/injector"
)

const (
	coordinatorGroup = "coordinator"
	sequencerGroup   = "sequencer"
	// callTimeout bounds one attempt of a call to a node.
	callTimeout = 2 * time.Second
)

// getGroupName returns the Raft group, among those that a schedule can name, of which spec is a member, or "".
func getGroupName(spec *cluster.Node) string {
	switch {
	case spec.Role == cluster.RoleCoordinator:
		return coordinatorGroup
	case spec.Role == cluster.RoleOutbox && spec.Set == 0:
		return sequencerGroup
	}
	return ""
}

// memberStatus is the status of a coordinator or an outbox node.
type memberStatus struct {
	spec        *cluster.Node
	coordinator *genpinv1.CoordinatorStatus
	outbox      *genpinv1.OutboxStatus
	groups      []*genpinv1.GroupStatus
}

func (r *runner) callNode(ctx context.Context, spec *cluster.Node, call func(context.Context, *grpc.ClientConn) error) error {
	connection, err := r.dialer.Dial(spec.Name)
	if err == nil {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		err = call(ctx, connection)
	}
	if err != nil {
		return fmt.Errorf("node %s: %w", spec.Name, err)
	}
	return nil
}

func (r *runner) getMemberStatus(ctx context.Context, spec *cluster.Node) (status memberStatus, err error) {
	status.spec = spec
	err = r.callNode(ctx, spec, func(ctx context.Context, connection *grpc.ClientConn) (err error) {
		if spec.Role == cluster.RoleOutbox {
			status.outbox, err = genpinv1.NewOutboxServiceClient(connection).GetOutboxStatus(ctx, &genpinv1.GetOutboxStatusRequest{})
			status.groups = status.outbox.GetGroups()
			return err
		}
		status.coordinator, err = genpinv1.NewCoordinatorServiceClient(connection).GetCoordinatorStatus(ctx, &genpinv1.GetCoordinatorStatusRequest{})
		status.groups = []*genpinv1.GroupStatus{status.coordinator.GetGroup()}
		return err
	})
	return status, err
}

// getLeaderStatus returns the status of the member that leads the highest term known to the running members.
func (r *runner) getLeaderStatus(ctx context.Context, group string) (memberStatus, error) {
	members := slices.DeleteFunc(r.ListNodes(), func(spec *cluster.Node) bool {
		state := r.injector.GetState(spec.Name)
		return getGroupName(spec) != group || state == injector.Ended || state == injector.Paused
	})
	statuses := make([]memberStatus, len(members))
	var calls sync.WaitGroup
	for i, spec := range members {
		// A member that does not answer has an empty status.
		calls.Go(func() { statuses[i], _ = r.getMemberStatus(ctx, spec) })
	}
	calls.Wait()
	var leader memberStatus
	var leaderTerm, highestTerm uint64
	for _, status := range statuses {
		for _, member := range status.groups {
			if member.GetName() != group {
				continue
			}
			if highestTerm = max(highestTerm, member.Term); member.IsLeader && member.Term > leaderTerm {
				leader, leaderTerm = status, member.Term
			}
		}
	}
	if leader.spec == nil || leaderTerm < highestTerm {
		return memberStatus{}, fmt.Errorf("group %s has no leader in term %d", group, highestTerm)
	}
	return leader, nil
}

func (r *runner) findLeader(ctx context.Context, group string) (*cluster.Node, error) {
	status, err := r.getLeaderStatus(ctx, group)
	return status.spec, err
}

// replicaKey names one shard on one host.
type replicaKey struct {
	node  string
	shard int
}

func (k replicaKey) String() string { return fmt.Sprintf("%s (shard %d)", k.node, k.shard) }

func listReplicaKeys(nodes []*cluster.Node) (keys []replicaKey) {
	for _, spec := range nodes {
		for _, shard := range spec.Shards {
			keys = append(keys, replicaKey{spec.Name, shard})
		}
	}
	return keys
}

// listReplicaStatuses returns what the coordinator leader knows of each connected replica of the cluster file. The part that
// is furthest behind stands for one that has been split.
func (r *runner) listReplicaStatuses(ctx context.Context) (map[replicaKey]*genpinv1.ReplicaStatus, error) {
	status, err := r.getLeaderStatus(ctx, coordinatorGroup)
	replicas := map[replicaKey]*genpinv1.ReplicaStatus{}
	for _, replica := range status.coordinator.GetReplicas() {
		identity := replica.Report.Identity
		key := replicaKey{identity.Node, int(cluster.GetShardID(identity).GetAncestor(0).Index)}
		if other := replicas[key]; replica.IsConnected && (other == nil || replica.Report.DurableGeneration < other.Report.DurableGeneration) {
			replicas[key] = replica
		}
	}
	return replicas, err
}
