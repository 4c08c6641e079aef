package coordinator

import (
	"context"
	"slices"
	"time"

	"github.com/bilmora/genpin/internal/coordinatorpb"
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
	// A member that has not read the outbox's head for headFailureTimeout, which outlasts a failover of the outbox, is impaired.
	headFailureTimeout = time.Second
	// A gateway asks every member ten times a second. The gateways count as silent after gatewaySilenceCheckCount checks without a request.
	gatewaySilenceCheckCount = 8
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

// handOverWhenIsolated moves the leadership away from a member that keeps its majority but is cut from the outbox, from every
// gateway, or from every replica of a shard. It moves only on evidence that another member is better off, so the failure
// of those nodes themselves causes no election. See journal/leadership-handover.md.
func (c *coordinator) handOverWhenIsolated(ctx context.Context, host *replication.Host) error {
	var candidate string
	var checkCount int
	var backoff shardBackoff
	c.gateways.silentCheckCount.Store(gatewaySilenceCheckCount / 2)
	for wait.SleepAligned(ctx, handoverCheckInterval) == nil {
		host.SetImpaired(c.isIsolatedFromOutbox())
		c.callers.removeOldCallers()
		c.gateways.silentCheckCount.Add(1)
		l := c.leadership.Load()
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
			c.node.Logger.Warn("handing over: the gateways, or the replicas of a shard, reach only the other coordinators", "successor", successor)
		}
		if err := c.group.SetPreferredLeader(successor); err != nil {
			return err
		}
	}
	return nil
}

func (c *coordinator) isIsolatedFromOutbox() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.outbox.failure != nil && c.getTime()-c.outbox.failureTime > headFailureTimeout
}

// canServeGateway uses half the leader's threshold, so that it is false on every member before a stopped gateway counts as silent.
func (c *coordinator) canServeGateway() bool {
	return c.gateways.silentCheckCount.Load() < gatewaySilenceCheckCount/2 && !c.isIsolatedFromOutbox()
}

// findSuccessor returns "" unless this member leads, and either the gateways are silent and another member can serve one, or a shard is
// silent and another member is being called by a store node that this one does not hear.
// The gateways rank above the shards, so that the second rule never undoes the first. It prefers the member that follows this one,
// so that repeated handovers try every member.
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
	isShardHandoverDue := hasSilentShard && leadershipAge >= backoff.getDelay(l.term)
	areGatewaysSilent := c.gateways.silentCheckCount.Load() >= gatewaySilenceCheckCount
	if !isShardHandoverDue && !areGatewaysSilent {
		return ""
	}
	members := c.node.Members.Coordinators.ListMembers()
	ownIndex := slices.Index(members, c.node.Members.Coordinators.FindByName(c.node.Name))
	for offset := 1; offset < len(members); offset++ {
		member := members[(ownIndex+offset)%len(members)].Name
		callers := c.fetchRecentCallers(ctx, member)
		if areGatewaysSilent && callers.GetCanServeGateway() || isShardHandoverDue && isShardSuccessor(callers, heardNodes, areGatewaysSilent) {
			return member
		}
	}
	return ""
}

// isShardSuccessor reports whether the member that returned callers is called by a node outside heardNodes, and is not known to be
// worse for the gateways than the leader. A member of an earlier release leaves CanServeGateway nil.
func isShardSuccessor(callers *coordinatorpb.ListRecentCallersResponse, heardNodes []string, areGatewaysSilent bool) bool {
	hasUnheardCaller := slices.ContainsFunc(callers.GetNodes(), func(caller string) bool { return !slices.Contains(heardNodes, caller) })
	return hasUnheardCaller && (areGatewaysSilent || callers.CanServeGateway == nil || *callers.CanServeGateway)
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
	ctx, cancel := context.WithTimeout(ctx, handoverCheckInterval)
	defer cancel()
	response, _ := coordinatorpb.NewCoordinatorMemberServiceClient(connection).ListRecentCallers(ctx, &coordinatorpb.ListRecentCallersRequest{})
	return response
}
