package outbox

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/bilmora/genpin/internal/outbox/outboxpb"
	"github.com/bilmora/genpin/internal/wait"
)

const memberOrderCheckInterval = time.Second

// memberOrder is the order of this set's members, in which nodes select the archive's writer and the preferred leaders by index.
// It is the order of the cluster file, which earlier releases use too, until a peer reports another. From then on it is sorted by name.
type memberOrder struct {
	*environment
	fileMembers, sortedMembers []string
	// sorted is closed when sortedMembers replaces fileMembers.
	sorted chan struct{}
}

func newMemberOrder(env *environment) *memberOrder {
	members := listSetMembers(&env.node.Config.Outbox, env.node.Spec.Set)
	return &memberOrder{environment: env, fileMembers: members, sortedMembers: slices.Sorted(slices.Values(members)), sorted: make(chan struct{})}
}

// watchMembers returns the current order, and a channel that is closed when it changes.
func (o *memberOrder) watchMembers() (members []string, changed <-chan struct{}) {
	select {
	case <-o.sorted:
		return o.sortedMembers, nil
	default:
		return o.fileMembers, o.sorted
	}
}

// compareWithPeers switches to sortedMembers once a peer reports an order other than fileMembers. A peer that has switched reports
// the sorted order, so a node follows it even if the node with the other file is down. Earlier releases report nothing.
func (o *memberOrder) compareWithPeers(ctx context.Context) error {
	if slices.Equal(o.fileMembers, o.sortedMembers) {
		return nil
	}
	for ; ctx.Err() == nil; _ = wait.SleepAligned(ctx, memberOrderCheckInterval) {
		var isDifferent atomic.Bool
		o.callPeers(ctx, func(ctx context.Context, peer outboxpb.OutboxPeerServiceClient) {
			if order, err := peer.GetMemberOrder(ctx, &outboxpb.GetMemberOrderRequest{}); err == nil && !slices.Equal(order.Members, o.fileMembers) {
				isDifferent.Store(true)
			}
		})
		if isDifferent.Load() {
			o.node.Logger.Info("sorting the members of this outbox set by name, because a peer uses another order than this node's cluster file")
			close(o.sorted)
			break
		}
	}
	return nil
}
