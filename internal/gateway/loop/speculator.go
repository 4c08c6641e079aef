package loop

import (
	"time"

	"github.com/bilmora/genpin/internal/gateway/latency"
)

// speculator predicts whether a confirmation that starts now will name the proposed generation or the published one.
// A wrong guess costs a restart or a wait, never a wrong answer. See journal/gateway-confirmation.md.
type speculator struct {
	// proposed is the oldest proposal that is not known to be published, or 0, and proposedAt is when it became known.
	proposed   uint64
	proposedAt time.Duration
	// commitTime is from learning of a proposal to learning of its publication.
	commitTime latency.Estimate
	// isCommitSlow is set from a futile wait for a proposal until the next publication.
	isCommitSlow bool
	// executionTime is the duration of a successful attempt.
	executionTime latency.Estimate
	// publishedAt is when the latest publication became known, and publicationInterval the time between two.
	publishedAt         time.Duration
	publicationInterval latency.Estimate
}

func (s *speculator) observePublication(published, proposed uint64, now time.Duration) {
	if s.proposed != 0 && published >= s.proposed {
		s.commitTime.AddSample(now - s.proposedAt)
		s.proposed = 0
		s.isCommitSlow = false
	}
	if s.proposed == 0 && proposed > published {
		s.proposed = proposed
		s.proposedAt = now
	}
}

func (s *speculator) recordNewGeneration(now time.Duration) {
	s.publicationInterval.AddSample(now - s.publishedAt)
	s.publishedAt = now
}

// canGuess reports whether a confirmation may still name a generation that is known now. If generations follow each
// other faster than that, every speculative attempt is superseded, which only doubles the load of the stores.
func (s *speculator) canGuess(now, roundTrip time.Duration) bool {
	return roundTrip < max(s.publicationInterval.Mean, now-s.publishedAt)+s.commitTime.Mean
}

// expectsCommit reports whether the proposal will probably be published before a confirmation with roundTrip or an
// attempt ends. Waiting for it then costs nothing.
func (s *speculator) expectsCommit(now, roundTrip time.Duration) bool {
	return !s.isCommitSlow && now+max(roundTrip, s.executionTime.Mean) >= s.proposedAt+s.commitTime.Mean
}
