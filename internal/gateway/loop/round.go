package loop

import (
	"slices"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/gateway/admission"
	"github.com/bilmora/genpin/internal/gateway/read"
)

// A link is FIFO, and one round of a walk can have thousands of rows, so permits alone do not bound how long a read
// waits behind those of other clients. Rounds above maxSmallRoundRows therefore share a quota of requested rows.
// While a shard is blocked, it may be what holds the quota, so the quota then only orders rounds and no read fails for it.
const (
	maxSmallRoundRows = 32
	// The quota is limits.MaxRequestedWalkRows, and as much again for each rowLimitRoundTrip of the distance to the stores.
	rowLimitRoundTrip = 2 * time.Millisecond
	// blockedShardTimeout is the timeout of Router.HasBlockedShard.
	blockedShardTimeout = 25 * time.Millisecond
)

// largeRound is the state of a large round of one walk.
type largeRound struct {
	task     *task
	query    read.Query
	rowCount int
	// isQueued is set while the round is at position in Loop.roundQueue. Otherwise it counts towards Loop.rowQuota.
	isQueued bool
	position admission.Position
	// dueAt is when the round starts without room if isQueued, and otherwise when it stops counting. It applies only
	// while a shard is blocked.
	dueAt time.Duration
}

// TryStartRound implements read.Stores.
func (t *task) TryStartRound(query read.Query, rowCount int) bool {
	if rowCount <= maxSmallRoundRows {
		return true
	}
	l := t.loop
	round := &largeRound{task: t, query: query, rowCount: rowCount}
	t.largeRounds = append(t.largeRounds, round)
	if l.hasRowRoom(round) && l.roundQueue.CanBypass(&t.client.roundFlow) {
		l.acquireRows(round)
		return true
	}
	round.isQueued = true
	round.dueAt = l.now + (t.deadline-l.now)/2
	round.position = l.roundQueue.Push(&t.client.roundFlow, round)
	return false
}

// EndRound implements read.Stores.
func (t *task) EndRound(query read.Query) {
	t.releaseRounds(func(round *largeRound) bool { return round.query == query })
}

// releaseRounds frees the queue position or the quota of each round that isSelected.
func (t *task) releaseRounds(isSelected func(*largeRound) bool) {
	t.largeRounds = slices.DeleteFunc(t.largeRounds, func(round *largeRound) bool {
		switch {
		case !isSelected(round):
			return false
		case round.isQueued:
			t.loop.roundQueue.Remove(round.position)
		default:
			t.loop.rowQuota.Release(&t.client.rowShare, round.rowCount)
		}
		return true
	})
}

// checkRounds starts or releases the rounds that are due. From its deadline on, t has no queued round.
func (t *task) checkRounds() {
	l := t.loop
	for _, round := range t.largeRounds {
		if round.isQueued && l.now >= min(round.dueAt, t.deadline) {
			l.startQueuedRound(round)
		}
	}
	t.releaseRounds(func(round *largeRound) bool { return !round.isQueued && l.now >= round.dueAt })
}

// expireQueuedRounds fails the reads that are past their deadline with a queued round. It follows Router.FailQueries,
// so that the error of an unanswered query prevails.
func (l *Loop) expireQueuedRounds() {
	// The loop runs downwards, because removeTask fills an index with the last task.
	for _, t := range slices.Backward(l.tasks) {
		if l.now >= t.deadline && slices.ContainsFunc(t.largeRounds, func(round *largeRound) bool { return round.isQueued }) {
			l.finishRead(t, errOverloaded)
		}
	}
}

// isDelayedByRounds reports whether err names a graph store that works, and was saturated with rounds during t.
func (l *Loop) isDelayedByRounds(t *task, err *apierror.Error) bool {
	return !l.hasBlockedGraphShard && max(l.roundQueuedAt, t.read.EarlierDelays.RoundQueuedAt) > t.read.Span.Start &&
		err.Metadata[apierror.KeyStore] == apierror.GetStoreName(genpinv1.Store_STORE_GRAPH)
}

func (l *Loop) acquireRows(round *largeRound) {
	round.dueAt = l.now + l.rowHoldTime
	l.rowQuota.Acquire(&round.task.client.rowShare, round.rowCount)
}

func (l *Loop) hasRowRoom(round *largeRound) bool {
	return l.rowQuota.HasRoom(&round.task.client.rowShare)
}

func (l *Loop) startQueuedRounds() {
	for !l.rowQuota.IsExhausted() {
		round, exists := l.roundQueue.TakeTurn(l.hasRowRoom)
		if !exists {
			break
		}
		l.startQueuedRound(round)
	}
	if l.roundQueue.GetRunnableCount() > 0 {
		l.roundQueuedAt = l.now
	}
}

func (l *Loop) startQueuedRound(round *largeRound) {
	l.roundQueue.Remove(round.position)
	round.isQueued = false
	l.acquireRows(round)
	round.task.read.StartRound(round.query)
}
