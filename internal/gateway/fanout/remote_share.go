package fanout

import "time"

// remoteShareHalfLife is short beside the recovery of a site, and long beside a burst of hedges.
const remoteShareHalfLife = 250 * time.Millisecond

// remoteShare compares the recent answers from other sites with those from the gateway's own.
type remoteShare struct {
	// excess is the number of the former less that of the latter. It was last halved at halvedAt.
	excess   int
	halvedAt time.Duration
}

func (s *remoteShare) recordAnswer(source proximity, now time.Duration) {
	if elapsed := now - s.halvedAt; elapsed >= remoteShareHalfLife {
		s.excess /= 1 << min(elapsed/remoteShareHalfLife, 30)
		s.halvedAt = now
	}
	if source == otherSite {
		s.excess++
	} else {
		s.excess--
	}
}

// ReadsOtherSites reports whether other sites have answered most of the recent queries, as while the hosts of the gateway's
// site catch up. A client then does better with a gateway at one of those: its read crosses once, and not for each round.
func (r *Router[T]) ReadsOtherSites() bool { return r.remoteShare.excess > 0 }
