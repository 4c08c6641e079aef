package gateway

import (
	"context"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// indexStatusTimeout is short, because it adds to the timeout of the other nodes.
const indexStatusTimeout = 250 * time.Millisecond

// listIndexes asks the replicas of document shard 0 that status lists. It prefers the answer of the index controller,
// which is one of them.
func (s *adminService) listIndexes(ctx context.Context, status *genpinv1.ClusterStatus) (indexes []*genpinv1.IndexStatus) {
	ctx, cancel := context.WithTimeout(ctx, s.node.Timing.Extend(indexStatusTimeout, 4))
	defer cancel()
	var hosts []*genpinv1.ReplicaIdentity
	for _, coordinator := range status.Coordinators {
		for _, replica := range coordinator.Replicas {
			identity := replica.Report.GetIdentity()
			if replica.IsConnected && identity.GetStore() == genpinv1.Store_STORE_DOCUMENT && identity.GetShard() == 0 {
				hosts = append(hosts, identity)
			}
		}
	}
	// A host that fails, such as an adapter, sends nil.
	states := make(chan *genpinv1.IndexHostState, len(hosts))
	for _, host := range hosts {
		go func() {
			var state *genpinv1.IndexHostState
			if connection, err := s.node.DialNode(host.Node, host.Address); err == nil {
				state, _ = genpinv1.NewIndexServiceClient(connection).GetIndexState(ctx, &genpinv1.GetIndexStateRequest{})
			}
			states <- state
		}()
	}
	for range hosts {
		state := <-states
		if state.GetIsController() {
			return state.Indexes
		}
		if len(state.GetIndexes()) > 0 {
			indexes = state.Indexes
		}
	}
	return indexes
}
