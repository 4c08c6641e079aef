// Package admission decides which reads a gateway starts next, and which it refuses. It does no I/O and reads no clock.
//
// Its limits are independent: Queue orders the reads that wait for a free permit, OverloadDetector bounds their delay,
// and Quota bounds permits and memory. Each refuses only the clients that use more than an equal share.
// See journal/gateway-admission.md.
package admission

import "container/list"

// Flow is a FIFO sequence of one client's queued reads. The zero value is empty.
type Flow struct {
	// IsBlocked, if set, reports whether the flow's reads must not start now.
	IsBlocked func() bool

	entries list.List
	// turn is the flow's element in Queue.turns or, if isParked, in Queue.parked. It is nil for an empty flow.
	turn     *list.Element
	isParked bool
}

// GetLength returns the number of queued reads.
func (f *Flow) GetLength() int { return f.entries.Len() }

func (f *Flow) isBlocked() bool { return f.IsBlocked != nil && f.IsBlocked() }

// Position is the handle of a queued value.
type Position struct {
	flow    *Flow
	element *list.Element
}

// Queue serves flows round-robin. The zero value is empty.
type Queue[T any] struct {
	// turns holds the flows that may start a read, and parked those that were found blocked.
	turns  list.List
	parked list.List
	// runnableCount is the total length of the flows in turns.
	runnableCount int
}

// GetRunnableCount returns the number of queued values whose flow is not blocked.
func (q *Queue[T]) GetRunnableCount() int { return q.runnableCount }

// GetTurnsUntilServed estimates how many values leave the queue until one that is pushed to flow now has left.
func (q *Queue[T]) GetTurnsUntilServed(flow *Flow) int {
	return (flow.GetLength() + 1) * q.turns.Len()
}

// CanBypass reports whether a value of flow would be the next to leave the queue.
func (q *Queue[T]) CanBypass(flow *Flow) bool {
	return q.runnableCount == 0 && flow.turn == nil && !flow.isBlocked()
}

// Push appends value to flow.
func (q *Queue[T]) Push(flow *Flow, value T) Position {
	if flow.turn == nil {
		flow.turn = q.turns.PushBack(flow)
	}
	if !flow.isParked {
		q.runnableCount++
	}
	return Position{flow: flow, element: flow.entries.PushBack(value)}
}

// Remove removes a queued value.
func (q *Queue[T]) Remove(position Position) {
	flow := position.flow
	flow.entries.Remove(position.element)
	flows := &q.parked
	if !flow.isParked {
		flows = &q.turns
		q.runnableCount--
	}
	if flow.GetLength() == 0 {
		flows.Remove(flow.turn)
		flow.turn = nil
		flow.isParked = false
	}
}

// TakeTurn returns the first value of the next flow for which canStart accepts it, and passes the turn on. The caller
// removes the value. A flow that canStart skips still counts as runnable.
func (q *Queue[T]) TakeTurn(canStart func(T) bool) (value T, exists bool) {
	for range q.turns.Len() {
		flow := q.turns.Front().Value.(*Flow)
		if flow.isBlocked() {
			q.turns.Remove(flow.turn)
			q.runnableCount -= flow.GetLength()
			flow.turn = q.parked.PushBack(flow)
			flow.isParked = true
			continue
		}
		q.turns.MoveToBack(flow.turn)
		if first := flow.entries.Front().Value.(T); canStart(first) {
			return first, true
		}
	}
	return value, false
}

// ResumeFlows gives turns again to the flows that are no longer blocked.
func (q *Queue[T]) ResumeFlows() {
	var next *list.Element
	for element := q.parked.Front(); element != nil; element = next {
		next = element.Next()
		flow := element.Value.(*Flow)
		if flow.isBlocked() {
			continue
		}
		q.parked.Remove(element)
		q.runnableCount += flow.GetLength()
		flow.turn = q.turns.PushBack(flow)
		flow.isParked = false
	}
}
