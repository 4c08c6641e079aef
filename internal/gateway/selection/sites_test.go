package selection

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

func TestCutOffSiteAnswersOnlyWithinItsGrant(t *testing.T) {
	tracker := NewTracker(&History{}, time.Minute, 10*time.Second, hasNoShardPassed)
	tracker.EnableSites(timing.Profile{})
	require.Equal(t, minSiteGrant, tracker.GetRequestedGrant())
	const start, grant = time.Hour, 2 * time.Minute
	newPin := func(now time.Duration) *Pin { return &Pin{IsBounded: true, MaxStaleness: time.Hour, ArrivedAt: now} }
	tracker.ObserveConfirmation(Confirmation{Publication: newPublication(5), NewestAt: start, ReceivedAt: start, FreshAt: start, GrantWindow: grant})
	tracker.ObserveConfirmationLoss()
	requireSelection(t, tracker, newPin(start+grant), start+grant, Proceed, 5)
	require.Equal(t, maxSiteGrant, tracker.GetRequestedGrant())
	now := start + grant + 1
	requireSelection(t, tracker, newPin(now), now, AwaitConfirmation, 0)

	// A longer grant does not renew the staleness that was known under the expired one.
	tracker.ObserveConfirmation(Confirmation{Publication: newPublication(5), NewestAt: now, ReceivedAt: now, FreshAt: Never, GrantWindow: maxSiteGrant})
	requireSelection(t, tracker, newPin(now), now, AwaitConfirmation, 0)
}
