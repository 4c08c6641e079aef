package rebuild

import (
	"context"
	"fmt"
	"slices"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/wait"
)

// waitForNodes returns the first status in which the members at Site are active, and nodes work.
func (r *rebuild) waitForNodes(ctx context.Context, nodes []*cluster.Node) (*genpinv1.ClusterStatus, error) {
	var pending []string
	for logTime := time.Now(); ; {
		status, polled := r.listPending(ctx, nodes)
		if err := checkHostsAreNotDrained(nodes, status.FindLeader()); err != nil {
			return nil, err
		}
		if len(polled) == 0 {
			return status, nil
		}
		if ctx.Err() == nil || pending == nil {
			pending = polled
		}
		if time.Since(logTime) >= progressInterval {
			logTime = time.Now()
			r.Logger.Info("rebuilding", "site", r.Site, "pending", pending)
		}
		if err := wait.Sleep(ctx, pollInterval); err != nil {
			return nil, fmt.Errorf("stopped waiting while %q; the nodes continue, and repeating the command completes the rebuild: %w",
				pending, err)
		}
	}
}

// listPending describes what the site still lacks.
func (r *rebuild) listPending(ctx context.Context, nodes []*cluster.Node,
) (status *genpinv1.ClusterStatus, pending []string) {
	if err := r.dialer.RefreshMembers(ctx); err != nil {
		return nil, []string{err.Error()}
	}
	status, err := r.getStatus(ctx)
	if err != nil {
		return nil, []string{err.Error()}
	}
	for _, member := range r.dialer.GetMembers().ListNodes() {
		if member.Site == r.Site && member.State.IsChanging() {
			pending = append(pending, fmt.Sprintf("%s is %s", member.Name, member.State))
		}
	}
	for _, spec := range nodes {
		if spec.Role == cluster.RoleStore {
			pending = append(pending, describeHost(spec.Name, status.FindLeader())...)
		}
	}
	if len(pending) > 0 {
		return status, pending
	}
	for _, spec := range nodes {
		if isServing, _ := checkHealth(ctx, r.fileDialer, spec.Name, spec.Address); !isServing {
			return status, []string{spec.Name + " does not pass its health check"}
		}
	}
	return status, nil
}

// checkHostsAreNotDrained refuses a host of nodes that will never get the shards of its cluster file. leader may be nil.
func checkHostsAreNotDrained(nodes []*cluster.Node, leader *genpinv1.CoordinatorStatus) error {
	for _, host := range leader.GetHosts() {
		hasShardsInFile := func(spec *cluster.Node) bool { return spec.Name == host.Node && len(spec.Shards) > 0 }
		if host.IsDrained && slices.ContainsFunc(nodes, hasShardsInFile) {
			return fmt.Errorf("the cluster file gives shards to %q, which has been drained: expected a new name. "+
				"Or give it shards with `genpin shards move --to %[1]s`, and repeat the command", host.Node)
		}
	}
	return nil
}

// describeHost returns nothing if the host serves all its shards in sync.
func describeHost(name string, leader *genpinv1.CoordinatorStatus) []string {
	index := slices.IndexFunc(leader.GetHosts(), func(host *genpinv1.HostStatus) bool { return host.Node == name })
	if index < 0 {
		return []string{name + " does not report to a coordinator leader"}
	}
	readyCount := 0
	for _, replica := range leader.Replicas {
		isServing := replica.Report.GetPhase() == genpinv1.ReplicaPhase_REPLICA_PHASE_SERVING
		if replica.Report.GetIdentity().GetNode() == name && isServing && replica.IsInSync {
			readyCount++
		}
	}
	if shardCount := len(leader.Hosts[index].Shards); readyCount < shardCount {
		return []string{fmt.Sprintf("%s has %d of %d shards in sync", name, readyCount, shardCount)}
	}
	return nil
}
