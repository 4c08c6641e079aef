package outbox

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/outbox/router"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/wait"
)

const memberOrderCheckInterval = time.Second

// memberOrder is the order of this set's members, in which nodes select the archive's writer and the preferred leaders by index.
// It is the order of the cluster file until a peer reports another. See mergeMemberOrders. A committed view has the same
// order on every node, and replaces it.
type memberOrder struct {
	node    *node.Node
	router  *router.Router
	mutex   sync.Mutex
	members []string
	// changed is closed and replaced when members is replaced.
	changed chan struct{}
}

func newMemberOrder(env *environment) *memberOrder {
	return &memberOrder{
		node: env.node, router: env.router,
		members: env.node.GetOwnView().ListNames(), changed: make(chan struct{}),
	}
}

// watchMembers returns the current order, and a channel that is closed when it changes.
func (o *memberOrder) watchMembers() (members []string, changed <-chan struct{}) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.members, o.changed
}

// compareWithPeers merges the peers' orders into this node's, until it is sorted and so final. A peer reports the order that it uses,
// so a node follows it even if the node with the other file is down. It then follows the committed views.
func (o *memberOrder) compareWithPeers(ctx context.Context) error {
	for ; ctx.Err() == nil; _ = wait.SleepAligned(ctx, memberOrderCheckInterval) {
		if members, _ := o.watchMembers(); slices.IsSorted(members) || !o.node.GetOwnView().IsInitial() {
			break
		}
		o.router.CallPeers(ctx, func(ctx context.Context, peer outboxpb.OutboxPeerServiceClient) {
			if order, err := peer.GetMemberOrder(ctx, &outboxpb.GetMemberOrderRequest{}); err == nil {
				o.mergePeerOrder(order.Members)
			}
		})
	}
	for ctx.Err() == nil {
		members, changed := o.node.WatchMembers()
		if view := members.OutboxSets[o.node.Spec.Set]; !view.IsInitial() {
			o.adoptView(view)
		}
		_ = wait.Receive(ctx, changed)
	}
	return nil
}

func (o *memberOrder) adoptView(view membership.View) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	close(o.changed)
	o.changed = make(chan struct{})
	o.members = nil
	for _, member := range view.ListPreferredMembers() {
		o.members = append(o.members, member.Name)
	}
}

func (o *memberOrder) mergePeerOrder(peerMembers []string) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if merged := mergeMemberOrders(o.members, peerMembers); !slices.Equal(merged, o.members) {
		o.node.Logger.Info("reordering the members of this outbox set, because a peer uses another order than this node's cluster file", "members", merged)
		close(o.changed)
		o.members, o.changed = merged, make(chan struct{})
	}
}

// mergeMemberOrders returns the order that two nodes agree on. It sorts only if their cyclic orders differ, because the archive's
// writer depends only on the cyclic order.
func mergeMemberOrders(members, peerMembers []string) []string {
	if slices.Equal(members, peerMembers) {
		return members
	}
	startIndex := slices.Index(members, slices.Min(members))
	rotated := slices.Concat(members[startIndex:], members[:startIndex])
	if index := slices.Index(peerMembers, rotated[0]); index >= 0 && slices.Equal(rotated, slices.Concat(peerMembers[index:], peerMembers[:index])) {
		return rotated
	}
	return slices.Sorted(slices.Values(members))
}
