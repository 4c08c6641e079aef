package host

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/coordinatorpb"
	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/wait"
)

// relayProbeTicks replaces probeTicks in a call to a coordinator at the host's site. That forwards the call to a new
// leader as soon as there is one.
const relayProbeTicks = 6

// A call to another site checks for a relay after each one to two times minRelayCheckInterval.
const minRelayCheckInterval = 2 * time.Second

// isRelay reports whether member is at the host's site, and so forwards its reports to a leader at another one.
func (p *reporter) isRelay(member membership.Member) bool {
	return member.Site != "" && member.Site == p.host.node.Spec.Site
}

// getProbeTicks returns after how many silent ticks a call to member looks for another leader.
func (p *reporter) getProbeTicks(member membership.Member) int32 {
	if p.isRelay(member) {
		return relayProbeTicks
	}
	return probeTicks
}

// returnToRelay ends a call that leaves the site, once a coordinator at the site follows the same leader.
func (p *reporter) returnToRelay(call *progressCall) {
	members := p.host.node.GetMembers().Coordinators.ListMembers()
	relays := slices.DeleteFunc(members, func(member membership.Member) bool { return !p.isRelay(member) })
	if len(relays) == 0 || p.isRelay(call.member) {
		return
	}
	for wait.Sleep(call.ctx, minRelayCheckInterval+rand.N(minRelayCheckInterval)) == nil {
		for _, relay := range relays {
			if p.fetchLeaderName(call.ctx, relay) == call.member.Name {
				redirect := apierror.New(apierror.NotLeader, "%s forwards the reports of this site", relay.Name)
				call.cancel(redirect.With(apierror.KeyLeader, relay.Name))
			}
		}
	}
}

// fetchLeaderName returns the leader that member knows, or "".
func (p *reporter) fetchLeaderName(ctx context.Context, member membership.Member) string {
	connection, err := p.host.node.DialNode(member.Name, member.Address)
	if err != nil {
		return ""
	}
	ctx, cancel := context.WithTimeout(ctx, healthCheckTimeout)
	defer cancel()
	leader, _ := coordinatorpb.NewRelayServiceClient(connection).GetFollowedLeader(ctx, &coordinatorpb.GetFollowedLeaderRequest{})
	return leader.GetName()
}
