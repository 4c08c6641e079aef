package loop

import (
	"sync/atomic"
	"time"

	"github.com/bilmora/genpin/internal/gateway/admission"
	"github.com/bilmora/genpin/internal/gateway/read"
	"github.com/bilmora/genpin/internal/gateway/selection"
)

const maxFreeTasks = 4096

// Client is one source of reads in one Loop. Each has its own queues and shares of the quotas, so a client that sends
// too much or does not take its results is delayed and refused before others are.
type Client struct {
	owner    any
	isClosed atomic.Bool

	// Default reads have their own flow: a coordinator failover releases a backlog of them, and a read with a lease or
	// max_staleness must not wait for it.
	defaultFlow  admission.Flow
	pinnedFlow   admission.Flow
	permitShare  admission.Share
	queuedShare  admission.Share
	waitingShare admission.Share
	// roundFlow and rowShare are for large rounds of walks.
	roundFlow admission.Flow
	rowShare  admission.Share
	// executedBytes is the memory of the reads in phaseExecuted.
	executedBytes int
}

// NewClient returns a Client whose reads do not start while isBlocked reports true. Its argument is the memory of the
// results that only wait for a confirmation, or 0 for a read that needs none.
func NewClient(owner any, isBlocked func(executedBytes int) bool) *Client {
	c := &Client{owner: owner}
	c.defaultFlow.IsBlocked = func() bool { return isBlocked(c.executedBytes) }
	c.pinnedFlow.IsBlocked = func() bool { return isBlocked(0) }
	return c
}

// Close cancels the client's reads, which are still delivered. It may be called outside a step.
func (c *Client) Close() { c.isClosed.Store(true) }

// phase says what a read waits for, and so which limit it counts towards.
type phase uint8

const (
	// phaseNone is the phase between two others.
	phaseNone phase = iota
	// phaseSelecting waits for a confirmation or a publication before it executes.
	phaseSelecting
	phaseQueued
	phaseExecuting
	// phaseStalled executes, but has waited for a shard that no replica works for, and has given up its permit.
	phaseStalled
	// phaseAbandoned is like phaseStalled, but has discarded its results. Its queries only detect the recovery of the shard.
	phaseAbandoned
	// phaseExecuted waits for a confirmation or a publication after it has executed speculatively.
	phaseExecuted
)

// task is a Loop's state of one read. It never leaves its Loop, so outdated references to it can be recognized.
type task struct {
	// serial identifies this use of the task, and attempt its current execution. Each is 0 if there is none.
	serial   uint64
	attempt  uint64
	deadline time.Duration
	client   *Client
	read     *read.Read
	loop     *Loop
	// index is the position in Loop.tasks.
	index int
	// answeredRound is the latest round of the attempt's queries that has a result.
	answeredRound int

	phase      phase
	phaseStart time.Duration
	// chargedBytes is what the phase has acquired from its quota.
	chargedBytes int
	position     admission.Position
	// suspendedBytes is set while the read is queued in the middle of its attempt.
	suspendedBytes int
	// largeRounds has at most one element for each walk of the attempt.
	largeRounds []*largeRound
	// stalledQuery is the query whose result ends phaseAbandoned.
	stalledQuery read.Query

	pin                    selection.Pin
	isAwaitingConfirmation bool
	isAwaitingPublication  bool
	// waitTime is the time spent in phaseSelecting and phaseExecuted, and confirmedAt the time of the latest confirmation.
	waitTime    time.Duration
	confirmedAt time.Duration
}

// reference refers to one use of a task.
type reference struct {
	task   *task
	serial uint64
}

func (t *task) getReference() reference { return reference{task: t, serial: t.serial} }

// IsLive implements confirmation.Tag.
func (r reference) IsLive() bool { return r.task.serial == r.serial }

// isAwaitingHead reports whether the read waits after selection.AwaitHead, which no input ends.
func (t *task) isAwaitingHead() bool {
	return t.phase == phaseSelecting && !t.isAwaitingConfirmation && !t.isAwaitingPublication
}

// isAbandoned reports whether nobody waits for the result.
func (t *task) isAbandoned() bool { return t.client.isClosed.Load() || t.read.IsCanceled.Load() }

// hasWaitedLong reports whether the read has waited for its generation for more than half of its timeout.
func (t *task) hasWaitedLong() bool { return t.waitTime > (t.deadline-t.pin.ArrivedAt)/2 }

func (t *task) getFlow() *admission.Flow {
	if t.attempt != 0 {
		return &t.loop.suspendedFlow
	}
	if t.pin.IsDefault() {
		return &t.client.defaultFlow
	}
	return &t.client.pinnedFlow
}

func (l *Loop) addTask(client *Client, r *read.Read) *task {
	var t *task
	if count := len(l.freeTasks); count > 0 {
		t = l.freeTasks[count-1]
		l.freeTasks = l.freeTasks[:count-1]
	} else {
		t = new(task)
	}
	l.lastSerial++
	*t = task{serial: l.lastSerial, deadline: r.Deadline, client: client, read: r, loop: l, index: len(l.tasks), pin: r.Pin}
	t.pin.ArrivedAt = r.Span.Start
	t.waitTime = r.EarlierDelays.WaitTime
	l.tasks = append(l.tasks, t)
	l.scan.skipTimes = append(l.scan.skipTimes, 0)
	return t
}

// removeTask moves the last task to the index of t.
func (l *Loop) removeTask(t *task) {
	last := l.tasks[len(l.tasks)-1]
	last.index = t.index
	l.tasks[t.index] = last
	l.scan.skipTimes[t.index] = l.scan.skipTimes[len(l.tasks)-1]
	l.scan.skipTimes = l.scan.skipTimes[:len(l.tasks)-1]
	l.tasks[len(l.tasks)-1] = nil
	l.tasks = l.tasks[:len(l.tasks)-1]
	*t = task{}
	if len(l.freeTasks) < maxFreeTasks {
		l.freeTasks = append(l.freeTasks, t)
	}
}

// setPhase is the only place that acquires and releases permits, queue positions and quota.
func (l *Loop) setPhase(t *task, next phase) {
	switch t.phase {
	case phaseQueued:
		l.queue.Remove(t.position)
		l.queuedQuota.Release(&t.client.queuedShare, t.chargedBytes)
		l.suspendedBytes -= t.suspendedBytes
		t.suspendedBytes = 0
	case phaseExecuting:
		l.permits.Release(&t.client.permitShare, 1)
	case phaseSelecting, phaseStalled, phaseAbandoned, phaseExecuted:
		l.waitingQuota.Release(&t.client.waitingShare, t.chargedBytes)
	}
	if t.phase == phaseStalled {
		l.stalledAttemptCount--
	}
	if t.phase == phaseExecuted {
		t.client.executedBytes -= t.chargedBytes
	}
	if t.phase == phaseSelecting || t.phase == phaseExecuted {
		t.waitTime += l.now - t.phaseStart
	}
	t.phase = next
	t.phaseStart = l.now
	l.scan.skipTimes[t.index] = 0
	switch next {
	case phaseQueued:
		t.position = l.queue.Push(t.getFlow(), t)
		t.chargedBytes = t.read.GetRetainedBytes()
		l.queuedQuota.Acquire(&t.client.queuedShare, t.chargedBytes)
	case phaseExecuting:
		l.permits.Acquire(&t.client.permitShare, 1)
	case phaseSelecting, phaseStalled, phaseAbandoned, phaseExecuted:
		t.chargedBytes = t.read.GetRetainedBytes()
		if next == phaseStalled || next == phaseAbandoned {
			t.chargedBytes = max(t.chargedBytes, l.options.MinStalledReadBytes)
		}
		l.waitingQuota.Acquire(&t.client.waitingShare, t.chargedBytes)
	}
	if next == phaseStalled {
		l.stalledAttemptCount++
	}
	if next == phaseExecuted {
		t.client.executedBytes += t.chargedBytes
	}
}
