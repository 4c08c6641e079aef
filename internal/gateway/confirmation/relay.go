package confirmation

import (
	"slices"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// A member is silent after relayDelay without an answer. That exceeds a failover within one site.
const relayDelay = 500 * time.Millisecond

func (c *Confirmer[T]) isSilent(m *member) bool { return c.now-m.answeredAt > relayDelay }

// getLeaderRoute returns the member from which the leader's answers come.
func (c *Confirmer[T]) getLeaderRoute() *member {
	if c.relay != nil && c.isSilent(c.leader) {
		return c.relay
	}
	return c.leader
}

// checkRelay opens a relay while nothing is confirmed and a silent member may be the leader. It tries the members that
// answer in turn, and closes the relay once the leader answers itself.
func (c *Confirmer[T]) checkRelay() {
	if c.now-c.confirmedAt <= relayDelay {
		if !c.isSilent(c.leader) {
			c.closeRelay()
		}
		return
	}
	firstIndex := 0
	if c.relay != nil {
		index := c.findMember(uint32(c.relay.specification.ID))
		if index >= 0 && !c.isSilent(c.members[index]) && c.now-max(c.confirmedAt, c.relay.connectedAt) <= unresponsiveAfter {
			return
		}
		firstIndex = index + 1
		c.closeRelay()
	}
	if !slices.ContainsFunc(c.members, c.isSilent) {
		return
	}
	for _, m := range slices.Concat(c.members[firstIndex:], c.members[:firstIndex]) {
		if !c.isSilent(m) {
			c.relay = &member{specification: m.specification, connectedAt: c.now}
			c.openLink(c.relay, c.handleRelayedAnswer)
			return
		}
	}
}

// handleRelayedAnswer counts answer for the member that has given it, which it names.
func (c *Confirmer[T]) handleRelayedAnswer(answer *genpinv1.ConfirmResponse) {
	if index := c.findMember(answer.MemberId); index >= 0 {
		c.handleAnswer(index, answer)
	}
}

func (c *Confirmer[T]) findMember(id uint32) (index int) {
	return slices.IndexFunc(c.members, func(m *member) bool { return uint32(m.specification.ID) == id })
}

func (c *Confirmer[T]) closeRelay() {
	if c.relay != nil {
		c.relay.link.Close()
		c.relay = nil
	}
}
