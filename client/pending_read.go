package client

import (
	"slices"
	"time"
)

// attempt is one copy of a read that a gateway has not answered yet.
type attempt struct {
	gateway  int
	sendTime time.Duration
	// isProbe marks a copy that only tests an avoided gateway: the read does not wait for it, or fail with it.
	isProbe     bool
	isOvertaken bool
}

// readKind separates reads whose usual latencies differ by a round trip between sites.
type readKind int

const (
	// readLocal has a lease or a max_staleness.
	readLocal readKind = iota
	// readConfirmed needs a majority of the coordinators.
	readConfirmed
	readKindCount
)

// pendingRead is one read, from its start until no gateway owes it a result, or until its deadline.
type pendingRead struct {
	encodedRequest []byte
	traceparent    string
	timeout        time.Duration
	callback       EncodedReadCallback
	kind           readKind

	id        uint64
	startTime time.Duration
	// isDone is set once the outcome is decided.
	isDone bool
	// attempts has at most one for each gateway. It starts in firstAttempt.
	attempts     []attempt
	firstAttempt [1]attempt
	// failedGateways have failed the read since its last pause.
	failedGateways []int
	// rejectionCount counts the errors that are retried on only a few gateways.
	rejectionCount int
	lastError      *Error

	wakeTime  time.Duration
	heapIndex int
}

func (r *pendingRead) getDeadline() time.Duration { return r.startTime + r.timeout }

// findAttempt returns the index in attempts of the one on gateway, or -1.
func (r *pendingRead) findAttempt(gateway int) int {
	return slices.IndexFunc(r.attempts, func(a attempt) bool { return a.gateway == gateway })
}

func (r *pendingRead) isAwaitingResult() bool {
	return slices.ContainsFunc(r.attempts, func(a attempt) bool { return !a.isProbe })
}

// recordError keeps an error that has a reason rather than a later one that has none, such as a timeout.
func (r *pendingRead) recordError(err *Error) {
	if r.lastError == nil || r.lastError.Reason == "" || err.Reason != "" {
		r.lastError = err
	}
}

// wakeQueue is a heap.Interface ordered by wakeTime.
type wakeQueue []*pendingRead

func (q wakeQueue) Len() int { return len(q) }

func (q wakeQueue) Less(i, j int) bool { return q[i].wakeTime < q[j].wakeTime }

func (q wakeQueue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].heapIndex = i
	q[j].heapIndex = j
}

func (q *wakeQueue) Push(value any) {
	read := value.(*pendingRead)
	read.heapIndex = len(*q)
	*q = append(*q, read)
}

func (q *wakeQueue) Pop() any {
	last := len(*q) - 1
	read := (*q)[last]
	(*q)[last] = nil
	*q = (*q)[:last]
	return read
}
