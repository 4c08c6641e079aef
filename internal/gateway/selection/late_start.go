package selection

import (
	"math"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
)

// blockage is a period in which publication had a blocker. endedAt is math.MaxInt64 while it lasts.
type blockage struct {
	blocker *genpinv1.PublicationBlocker
	endedAt time.Duration
}

// RecordBlocker retains the blocker of the publication observed at now, for the reads that waited for it.
func (t *Tracker) RecordBlocker(now time.Duration) {
	if t.blocker != nil && t.blocker.Stream == "" {
		t.lastBlockage = blockage{blocker: t.blocker, endedAt: math.MaxInt64}
	} else {
		t.lastBlockage.endedAt = min(t.lastBlockage.endedAt, now)
	}
}

// ExplainLateStart returns the error of a read that waited for its generation for waitTime, and then had too little
// time for the stores. It has the reason that the read would have got during the wait.
func (t *Tracker) ExplainLateStart(pin *Pin, waitTime time.Duration, isConfirmationLate bool) *apierror.Error {
	const format = "the read waited %s for %s, which left too little time before the deadline"
	waitTime = waitTime.Round(time.Microsecond)
	switch {
	case pin.headDeadline != 0:
		return apierror.New(apierror.StalenessExceeded, format, waitTime, "a generation within max_staleness")
	case isConfirmationLate || pin.Session == 0:
		return apierror.New(apierror.CoordinatorUnavailable, format, waitTime, "a majority of the coordinators")
	}
	err := apierror.New(apierror.GenerationNotPublished, format, waitTime, "the publication of its session's generation").
		WithGenerations(pin.Session, t.published)
	if t.lastBlockage.endedAt <= pin.ArrivedAt {
		return err
	}
	return attachBlocker(err, t.lastBlockage.blocker)
}
