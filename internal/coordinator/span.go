package coordinator

import "math"

// planSpanHold is holdSpan for a leader. Only one that has read the head itself releases a hold.
func (p *publisher) planSpanHold(next record) record {
	next = p.outbox.holdSpan(p.announced, next)
	if next.heldSpan == 0 && p.firstHead == 0 && p.announced.heldSpan != 0 {
		next.heldSpan = p.announced.heldSpan
		next.published = p.announced.published
	}
	return next
}

// holdSpan adjusts next, which would follow committed, so that no part of a staged transaction is published.
//
// The sequencer begins a span only after the group has committed that it holds it. While it holds none, every generation
// is therefore complete, and publication need not wait for a read of the head. While it holds one, this leader and
// every later one publish only generations that they have seen to be complete.
func (v *outboxView) holdSpan(committed, next record) record {
	next.heldSpan = committed.heldSpan
	// An older view, such as a new leader has, says nothing about the held span.
	if v.head >= committed.heldSpan {
		next.heldSpan = v.span.GetAnnouncedGeneration()
		if last := v.span.GetLastGeneration(); last != 0 && committed.published >= last {
			next.heldSpan = 0
		}
	}
	if next.heldSpan != 0 {
		next.published = max(committed.published, v.findCompleteGeneration(next.published))
	}
	return next
}

// findCompleteGeneration returns the newest generation up to limit that is known to hold no partial transaction.
func (v *outboxView) findCompleteGeneration(limit uint64) uint64 {
	generation := min(limit, v.head)
	if first := v.span.GetFirstGeneration(); first != 0 && generation >= first && generation < v.getSpanEnd() {
		return first - 1
	}
	return generation
}

// getRequiredGeneration returns ReplicaDirective.required_generation.
func (v *outboxView) getRequiredGeneration(published uint64) uint64 {
	if v.span.GetFirstGeneration() != published+1 {
		return 0
	}
	return v.getSpanEnd()
}

// getSpanEnd returns the last generation of a span that has begun, or an upper bound of it.
func (v *outboxView) getSpanEnd() uint64 {
	if v.span.LastGeneration == 0 {
		return math.MaxUint64
	}
	return v.span.LastGeneration
}
