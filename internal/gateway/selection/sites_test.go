package selection

import (
	"testing"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/timing"
)

func TestBoundedReadWaitsForAFailoverDuringWhichItsLoopHasStarted(t *testing.T) {
	var profile timing.Profile
	tracker := NewTracker(&History{}, time.Minute, 10*time.Second, hasNoShardPassed)
	tracker.EnableSites(profile)
	publication := newPublication(5)
	publication.Blocker = &genpinv1.PublicationBlocker{Cause: "the coordinator cannot read the head"}
	confirm := func(now, freshAt time.Duration) *Pin {
		tracker.ObserveConfirmation(Confirmation{Publication: publication, NewestAt: now, ReceivedAt: now, FreshAt: freshAt})
		pin := &Pin{IsBounded: true, MaxStaleness: time.Second, ArrivedAt: now}
		pin.Confirm(5)
		return pin
	}
	now := time.Hour
	requireSelection(t, tracker, confirm(now, Never), now, AwaitHead, 0)
	now += profile.GetLeaderTimeout()
	requireFailure(t, tracker, confirm(now, Never), now, apierror.StalenessExceeded)
	requireSelection(t, tracker, confirm(now, now), now, Proceed, 5)
}
