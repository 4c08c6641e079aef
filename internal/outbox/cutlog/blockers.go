package cutlog

import (
	"sync/atomic"

	"github.com/bilmora/genpin/internal/apierror"
)

// Blockers are the reasons for which a node refuses to extend or use the history. Each is nil unless it applies.
type Blockers struct {
	// Sequencer is what the head check of the sequencer's leader has found. Every node learns it from that leader.
	Sequencer atomic.Pointer[apierror.Error]
	// IsAlone is set by a leader that is the only member of its set, and has no HeadCheck.HasWitness. Its disk may be
	// from before the set grew, and the others may serve.
	IsAlone atomic.Bool
	// Set is set while a partition of this set lacks entries that the cuts cover.
	Set atomic.Pointer[apierror.Error]
}

// newHeadCheckError returns the error of a request that waits for the first cut after a cold start.
func newHeadCheckError(headGeneration uint64) error {
	return apierror.New(apierror.OutboxUnavailable, "a majority of outbox set 0 has restarted, and waits for the "+
		"coordinators and backup_url to confirm that they have nothing above generation %d", headGeneration)
}
