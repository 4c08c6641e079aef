package coordinator

import (
	"context"
	"slices"
	"time"

	"github.com/bilmora/genpin/internal/coordinatorpb"
	policy "github.com/bilmora/genpin/internal/leadership"
	"github.com/bilmora/genpin/internal/replication"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	handoverCheckInterval = 100 * time.Millisecond
	// A replica reports at least every 100 ms, and counts as silent after replicaSilenceTimeout.
	replicaSilenceTimeout = 500 * time.Millisecond
	// successorCheckCount checks in a row must name the same successor. A replica that starts may call a follower
	// just before it reaches the leader.
	successorCheckCount = 3
	// A member is impaired once its reads of the head have failed for a failover of the outbox and headFailureMargin.
	headFailureMargin = 400 * time.Millisecond
	// A gateway asks every member ten times a second. The gateways count as silent after gatewaySilenceCheckCount checks without a request.
	gatewaySilenceCheckCount = 4
	// maxGatewayReportAge covers those checks, and the reconnection to a gateway that has started.
	maxGatewayReportAge = 700 * time.Millisecond
	// The bounds of shardBackoff.delay after a handover.
	minShardHandoverDelay = 500 * time.Millisecond
	maxShardHandoverDelay = 8 * time.Second
)

// shardBackoff slows the handovers for a silent shard while they do not help. Only a leader learns which shards it hears,
// so members that are each cut from a shard cannot be ranked, and take turns.
type shardBackoff struct {
	// delay is how long a leadership lasts before it may be handed over for a silent shard.
	delay time.Duration
	// term is the latest one in which a handover was requested.
	term uint64
}

// getDelay returns 0 for a term whose handover has already been requested.
func (b *shardBackoff) getDelay(term uint64) time.Duration {
	if term == b.term {
		return 0
	}
	return b.delay
}

// recordHandover doubles delay once for each term.
func (b *shardBackoff) recordHandover(term uint64) {
	if term != b.term {
		b.term, b.delay = term, min(max(2*b.delay, minShardHandoverDelay), maxShardHandoverDelay)
	}
}

// reportFitness reports whether this member reaches the outbox and each gateway. Only a leader learns which shards it
// hears, so that is no part of its fitness: it prefers a member that is being called by a node which it does not hear.
// See journal/leadership-handover.md.
func (c *coordinator) reportFitness(ctx context.Context, host *replication.Host) error {
	var candidate string
	var checkCount int
	var backoff shardBackoff
	var gateways gatewayLinks
	c.gateways.silentCheckCount.Store(gatewaySilenceCheckCount)
	for wait.SleepAligned(ctx, handoverCheckInterval) == nil {
		c.callers.removeOldCallers()
		c.gateways.silentCheckCount.Add(1)
		var links policy.Links
		// A member of release 1f8b8a7 reports no link to a single gateway, and would seem to be the fitter.
		if c.node.CanChangeMembers() {
			links = gateways.checkLinks(c.node.GetMembers().ListGateways(), c.gateways.listActiveGateways())
		}
		if c.areGatewaysSilent() {
			links.AddCutLink(allGatewaysLink)
		}
		host.SetLinks(links, c.node.Timing.Extend(maxGatewayReportAge, 1))
		l := c.leadership.Load()
		host.SetImpaired(c.isIsolatedFromOutbox() || c.isProposalStalled(l))
		successor := c.findSuccessor(ctx, l, &backoff)
		if successor != candidate {
			candidate = successor
			checkCount = 0
		}
		checkCount++
		if checkCount < successorCheckCount {
			successor = ""
		} else if checkCount == successorCheckCount && successor != "" {
			backoff.recordHandover(l.term)
			c.node.Logger.Warn("handing over: the replicas of a shard reach only the other coordinators", "successor", successor)
		}
		if err := c.group.SetPreferredLeader(successor); err != nil {
			return err
		}
	}
	return nil
}

func (c *coordinator) getImpairmentDelay() time.Duration {
	return c.node.Timing.GetContactTimeout() + c.node.Timing.Extend(headFailureMargin, 8)
}

// isProposalStalled reports whether l, which may be nil, has stopped confirming because it has not announced its proposal.
// Raft replaces a leader that cannot commit, but not one whose publisher alone is blocked.
func (c *coordinator) isProposalStalled(l *leadership) bool {
	if l == nil {
		return false
	}
	current := l.announcement.Load()
	return current.hasProposal && c.getTime()-current.proposalTime > max(c.getMaxProposalAge(), c.getImpairmentDelay())
}

func (c *coordinator) isIsolatedFromOutbox() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.outbox.failure != nil && c.getTime()-c.outbox.failureTime > c.getImpairmentDelay()
}

func (c *coordinator) areGatewaysSilent() bool {
	return c.gateways.silentCheckCount.Load() >= gatewaySilenceCheckCount
}

// canServeGateway is what a leader of 1f8b8a7 asks instead of using the reported fitness.
func (c *coordinator) canServeGateway() bool {
	return !c.areGatewaysSilent() && !c.isIsolatedFromOutbox()
}

// findSuccessor returns "" unless this member leads, a shard is silent, and a member that is no less fit is being called
// by a store node that this one does not hear. It prefers the member that follows this one, so that repeated handovers
// try every member.
func (c *coordinator) findSuccessor(ctx context.Context, l *leadership, backoff *shardBackoff) string {
	if l == nil {
		return ""
	}
	c.mutex.Lock()
	heardNodes, hasSilentShard := l.publisher.listHeardNodes(c.getTime())
	leadershipAge := c.getTime() - l.publisher.startTime
	c.mutex.Unlock()
	if !hasSilentShard {
		*backoff = shardBackoff{}
	}
	// Between sites, the hosts need several round trips to reach a new leader.
	if !hasSilentShard || leadershipAge < max(backoff.getDelay(l.term), c.node.Timing.Extend(0, 8)) {
		return ""
	}
	members := c.node.GetMembers().Coordinators.ListNames()
	ownIndex := slices.Index(members, c.node.Name)
	for _, member := range slices.Concat(members[ownIndex+1:], members[:ownIndex]) {
		if c.group.CanPrefer(member) && hasUnheardCaller(c.fetchRecentCallers(ctx, member), heardNodes) {
			return member
		}
	}
	return ""
}

func hasUnheardCaller(callers *coordinatorpb.ListRecentCallersResponse, heardNodes []string) bool {
	return slices.ContainsFunc(callers.GetNodes(), func(caller string) bool { return !slices.Contains(heardNodes, caller) })
}

// listHeardNodes returns the nodes that are not silent, and whether some shard has none.
func (p *progress) listHeardNodes(now time.Duration) (nodes []string, hasSilentShard bool) {
	for name, h := range p.hosts {
		if h.isConnected && now-h.reportTime < replicaSilenceTimeout {
			nodes = append(nodes, name)
		}
	}
	return nodes, slices.ContainsFunc(p.shards, func(s *shard) bool {
		return !slices.ContainsFunc(s.replicas, func(r *replica) bool { return r.isConnected && now-r.reportTime < replicaSilenceTimeout })
	})
}

// fetchRecentCallers returns nil for a member that does not answer.
func (c *coordinator) fetchRecentCallers(ctx context.Context, member string) *coordinatorpb.ListRecentCallersResponse {
	connection, err := c.node.Dial(member)
	if err != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, c.node.Timing.Extend(handoverCheckInterval, 1))
	defer cancel()
	response, _ := coordinatorpb.NewCoordinatorMemberServiceClient(connection).ListRecentCallers(ctx, &coordinatorpb.ListRecentCallersRequest{})
	return response
}
