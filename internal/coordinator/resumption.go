package coordinator

import (
	"math"

	"github.com/bilmora/genpin/internal/replication"
)

// A group that starts without a serving majority may have empty or old disks, and cannot tell. So in each Raft epoch it
// confirms nothing until it has reached a head that it read from the outbox in that epoch: no generation above that head was
// ever published. Until then it commits provisional records, which gateways do not see. They let the floor rise, without
// which a shard that is far behind would stop at its history budget.
//
// A shard that is down would then stop all reads. So a group that has kept a majority of its disks also resumes if running
// replicas remember its state, and the outbox remembers no later publication.

// provisionalEpoch marks a record whose generation may be below an earlier publication, or hold part of a staged transaction.
const provisionalEpoch = math.MaxUint64

// isResuming reports whether an earlier epoch may have published a generation above the committed one.
func (p *publisher) isResuming() bool {
	return p.announced.published == 0 || p.announced.epoch != p.epoch
}

// planResumption adjusts the next record of a group that is resuming. It returns false if there is nothing to propose.
func (p *publisher) planResumption(next record) (record, bool) {
	// A provisional record ends the use of the replicas' memory, so it waits for their reports.
	hasReports := p.activeTime-p.startTime >= reconnectTimeout && p.newestDurable != 0
	// Replicas observe a publication late, so a higher durable generation may have been published. It may also be part of a
	// span. The watermark does not bound earlier publications, because a replica may report after reconnectTimeout.
	needsHead := p.resumeGeneration == 0 && p.newestDurable > p.announced.published
	isContradicted := p.outbox.observedPublished > p.announced.published
	if p.isVerifiable() && hasReports && !needsHead && !isContradicted && p.isRememberedByReplicas() {
		return next, true
	}
	if p.resumeGeneration == 0 || p.outbox.open == 0 || next.published < p.outbox.open {
		return record{}, false
	}
	if p.announced.published == 0 {
		next.floor = p.outbox.open
	}
	if next.published < max(p.resumeGeneration, p.newestObserved) {
		// In epoch 0 a member may run the first release, which knows no provisional records.
		next.epoch = provisionalEpoch
		hasAdvanced := next.published != p.announced.published || next.floor != p.announced.floor
		return next, p.epoch != 0 && hasAdvanced && (hasReports || !p.isVerifiable())
	}
	return next, true
}

// isRememberedByReplicas reports whether some replica has seen a publication of an earlier epoch, none has seen one above the
// committed generation, and none that has restarted since holds more than that generation.
func (p *publisher) isRememberedByReplicas() bool {
	for _, s := range p.shards {
		for _, r := range s.replicas {
			if p.hasCurrentHistory(r) && r.report.ObservedPublishedGeneration == 0 && r.report.DurableGeneration > p.announced.published {
				return false
			}
		}
	}
	return p.newestObserved != 0 && p.newestObserved <= p.announced.published
}

// isVerifiable reports whether the group is resuming from a state that the replicas' memory can confirm.
func (p *publisher) isVerifiable() bool {
	state := p.announced
	return p.isResuming() && state.published != 0 && state.epoch != provisionalEpoch && replication.HasKeptMajority(state.epoch, p.epoch)
}

// getDirectiveGeneration returns ReplicaDirective.published_generation. A replica must not learn the state that it is to confirm.
func (p *publisher) getDirectiveGeneration() uint64 {
	if p.isVerifiable() {
		return 0
	}
	return p.announced.published
}

// recordOwnHead notes that the outbox's head has been read with a request that was sent during this leadership.
func (p *publisher) recordOwnHead() {
	if p.resumeGeneration == 0 && !p.outbox.isUnchecked {
		p.resumeGeneration = p.outbox.findCompleteGeneration(p.outbox.head)
	}
}
