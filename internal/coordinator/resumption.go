package coordinator

import "math"

// A group that starts without a serving majority may have empty or old disks, and cannot tell. So in each Raft epoch it
// confirms nothing until it has reached a head that it read from the outbox in that epoch: no generation above that head was
// ever published. Until then it commits provisional records, which gateways do not see. They let the floor rise, without
// which a shard that is far behind would stop at its history budget.

// provisionalEpoch marks a record whose generation may be below an earlier publication, or hold part of a staged transaction.
const provisionalEpoch = math.MaxUint64

// isResuming reports whether an earlier epoch may have published a generation above the committed one.
func (p *publisher) isResuming() bool {
	return p.announced.published == 0 || p.announced.epoch != p.epoch
}

// planResumption adjusts the next record of a group that is resuming. It returns false if there is nothing to propose.
func (p *publisher) planResumption(next record) (record, bool) {
	if p.resumeGeneration == 0 || p.outbox.open == 0 || next.published < p.outbox.open {
		return record{}, false
	}
	if p.announced.published == 0 {
		next.floor = p.outbox.open
	}
	if next.published < max(p.resumeGeneration, p.newestObserved) {
		// In epoch 0 a member may run the first release, which knows no provisional records.
		next.epoch = provisionalEpoch
		return next, p.epoch != 0 && (next.published != p.announced.published || next.floor != p.announced.floor)
	}
	return next, true
}

// recordOwnHead notes that the outbox's head has been read with a request that was sent during this leadership.
func (p *publisher) recordOwnHead() {
	if p.resumeGeneration == 0 {
		p.resumeGeneration = p.outbox.findCompleteGeneration(p.outbox.head)
	}
}
