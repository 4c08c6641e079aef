package selection

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/sourcelag"
)

var (
	contractRead = &sourcelag.ReadSet{Features: &genpinv1.FeatureQuery{Groups: []string{"contract"}}}
	usageRead    = &sourcelag.ReadSet{Features: &genpinv1.FeatureQuery{Groups: []string{"usage"}}}
)

// newCRM returns the state of a stream that writes contracts. A negative lag is unknown.
func newCRM(lag time.Duration) *genpinv1.SourceState {
	state := &genpinv1.SourceState{Stream: "crm", WriteSet: &genpinv1.WriteSet{FeatureGroups: []string{"contract"}}}
	if lag >= 0 {
		state.Lag = durationpb.New(lag)
	}
	return state
}

func newLaggingPublication(published uint64) *genpinv1.Publication {
	publication := newPublication(published)
	publication.LaggingSources = sourcelag.NewList([]*genpinv1.SourceState{newCRM(-1)}).GetEncoding()
	publication.Blocker = sourcelag.DescribeBlocker(newCRM(-1))
	return publication
}

func confirmSources(
	tracker *Tracker,
	publication *genpinv1.Publication,
	now time.Duration,
	sources ...*genpinv1.SourceState,
) {
	tracker.ObserveConfirmation(Confirmation{
		Publication: publication,
		NewestAt:    now,
		FreshAt:     now,
		ReceivedAt:  now,
		Sources:     &genpinv1.SourceList{Sources: sources},
	})
}

func newConfirmedPin(readSet *sourcelag.ReadSet, generation uint64, now time.Duration) *Pin {
	pin := &Pin{ReadSet: readSet, ArrivedAt: now}
	pin.Confirm(generation)
	return pin
}

func TestDefaultReadIsJudgedByTheGenerationThatAnswersIt(t *testing.T) {
	const now = 111 * second
	tracker := newTestTracker()
	confirmSources(tracker, newPublication(30), now, newCRM(0))
	tracker.ObservePublication(newLaggingPublication(31))
	tracker.ObservePublication(newPublication(32))
	for generation, expected := range map[uint64]Action{30: Proceed, 31: Fail, 32: Proceed} {
		requireRelease(t, tracker, newConfirmedPin(contractRead, 30, now), generation, now, expected)
		requireRelease(t, tracker, newConfirmedPin(usageRead, 30, now), generation, now, Proceed)
	}

	confirmSources(tracker, newLaggingPublication(32), now+second, newCRM(6*second))
	tracker.ObservePublication(newPublication(32))
	_, err := tracker.Release(newConfirmedPin(contractRead, 32, now), 32, now+second)
	require.Equal(t, apierror.SourceLagging, err.Reason, "a delayed announcement must not clear the verdict")
}

func TestStalenessAndBlockerLeaveOutAnUnusedStream(t *testing.T) {
	const now = 111 * second
	tracker := newTestTracker()
	confirmSources(tracker, newLaggingPublication(30), now, newCRM(8*second))
	grant := tracker.GetGrant(newConfirmedPin(usageRead, 30, now), 30, now+second)
	require.Equal(t, second, grant.Staleness)
	require.Nil(t, grant.Blocker)
	requireSelection(
		t,
		tracker,
		&Pin{ReadSet: usageRead, IsBounded: true, MaxStaleness: 2 * second, ArrivedAt: now},
		now,
		Proceed,
		30,
	)

	tolerant := &Pin{ReadSet: contractRead, IsBounded: true, MaxStaleness: time.Minute, ArrivedAt: now}
	requireRelease(t, tracker, tolerant, 30, now+second, Proceed)
	grant = tracker.GetGrant(tolerant, 30, now+second)
	require.Equal(t, 9*second, grant.Staleness)
	require.Equal(t, "crm", grant.Blocker.GetStream())

	strict := &Pin{ReadSet: contractRead, IsBounded: true, MaxStaleness: 2 * second, ArrivedAt: now}
	strict.Confirm(30)
	_, _, err := tracker.Select(strict, now, false)
	require.Equal(t, apierror.StalenessExceeded, err.Reason)
	require.Equal(t, "crm", err.Metadata[apierror.KeyStream])
}

func TestLeasePermitsWhatTheReadThatGotItCouldHaveUsed(t *testing.T) {
	const now = 111 * second
	issuer := newTestTracker()
	confirmSources(issuer, newLaggingPublication(20), now, newCRM(8*second))
	for bound, isPermitted := range map[time.Duration]bool{0: false, 7 * second: false, 9 * second: true} {
		grant := issuer.GetGrant(
			&Pin{ReadSet: usageRead, IsBounded: bound != 0, MaxStaleness: bound, ArrivedAt: now},
			20,
			now,
		)
		// This gateway has never heard of the stream.
		other := newTestTracker()
		usage := &Pin{Lease: 20, ReadSet: usageRead, LaggingSources: grant.LaggingSources}
		requireSelection(t, other, usage, now, Proceed, 20)
		contract := &Pin{
			Lease:          20,
			ReadSet:        contractRead,
			LaggingSources: other.GetGrant(usage, 20, now).LaggingSources,
		}
		if isPermitted {
			requireSelection(t, other, contract, now, Proceed, 20)
		} else {
			requireFailure(t, other, contract, now, apierror.SourceLagging)
		}
	}
	requireSelection(t, issuer, &Pin{Lease: 20, ReadSet: contractRead}, now, Proceed, 20)
}

func TestGenerationsBeforeAFirstMarkerHaveNoStaleness(t *testing.T) {
	tracker := newTestTracker()
	tracker.ObservePublication(newPublication(30))
	// The announcement has overtaken this confirmation.
	confirmSources(tracker, newPublication(20), 111*second)
	confirmSources(tracker, newPublication(30), 112*second, newCRM(22*second))
	_, isKnown := tracker.GetStaleness(20, 112*second)
	require.False(t, isKnown)
	require.True(
		t,
		tracker.GetGrant(&Pin{Lease: 20, ReadSet: usageRead, ArrivedAt: 112 * second}, 20, 112*second).IsStalenessKnown,
	)
	staleness, isKnown := tracker.GetStaleness(30, 112*second)
	require.True(t, isKnown)
	require.Equal(t, 22*second, staleness)
}

func TestLeaderWithoutATableDoesNotHideAKnownStream(t *testing.T) {
	tracker := newTestTracker()
	confirmSources(tracker, newPublication(30), 111*second, newCRM(8*second))
	tracker.ObserveConfirmation(
		Confirmation{Publication: newPublication(31), NewestAt: 112 * second, FreshAt: 104 * second},
	)
	require.Equal(
		t,
		8*second,
		tracker.GetGrant(newConfirmedPin(contractRead, 31, 112*second), 31, 112*second).Staleness,
	)
}

func TestDeletedStreamCountsForTheGenerationsThatHadIt(t *testing.T) {
	tracker := newTestTracker()
	confirmSources(tracker, newPublication(30), 111*second, newCRM(8*second))
	confirmSources(tracker, newPublication(31), 112*second)
	for generation, expected := range map[uint64]time.Duration{30: 9 * second, 31: 0} {
		pin := &Pin{Lease: generation, ReadSet: contractRead, ArrivedAt: 112 * second}
		require.Equal(t, expected, tracker.GetGrant(pin, generation, 112*second).Staleness)
	}
	confirmSources(tracker, newPublication(32), 113*second, newCRM(-1))
	require.False(t, tracker.GetGrant(newConfirmedPin(contractRead, 32, 113*second), 32, 113*second).IsStalenessKnown)

	confirmSources(tracker, newPublication(33), 114*second)
	trimmed := newPublication(34)
	trimmed.Floor = 33
	confirmSources(tracker, trimmed, 115*second)
	require.Empty(t, tracker.sources.sources)
}

// K1329
func TestEveryStreamCountsUntilAWiderWriteSetIsConfirmed(t *testing.T) {
	const now = 111 * second
	tracker := newTestTracker()
	confirmSources(tracker, newPublication(30), now, newCRM(3*second))
	tracker.ObservePublication(newPublication(31))
	require.Equal(t, now, tracker.findFreshAt(usageRead, 31))
	widened := newPublication(32)
	widened.WideningGeneration = 32
	tracker.ObservePublication(widened)
	require.Equal(t, now-3*second, tracker.findFreshAt(usageRead, 32))
	require.Equal(t, now, tracker.findFreshAt(usageRead, 30))
	confirmSources(tracker, widened, now, newCRM(3*second))
	require.Equal(t, now, tracker.findFreshAt(usageRead, 32))
}

// K1327
func TestDiscardedMarkerMakesTheStalenessUnknown(t *testing.T) {
	const now = 111 * second
	tracker := newTestTracker()
	confirmSources(tracker, newPublication(30), now, newCRM(0))
	remapped := newCRM(-1)
	confirmSources(tracker, newPublication(31), now, remapped)
	require.Equal(t, now, tracker.findFreshAt(contractRead, 31), "a new leader has not dated the marker yet")
	remapped = newCRM(-1)
	remapped.MarkerEpoch = 2
	confirmSources(tracker, newPublication(32), now, remapped)
	require.Equal(t, Never, tracker.findFreshAt(contractRead, 32))
}

// K1337
func TestLeaseOfABoundedReadNamesALaggingStreamButPermitsItsData(t *testing.T) {
	const now = 111 * second
	tracker := newTestTracker()
	confirmSources(tracker, newLaggingPublication(30), now, newCRM(8*second))
	lagging := tracker.GetGrant(&Pin{ReadSet: usageRead, IsBounded: true, MaxStaleness: time.Hour, ArrivedAt: now}, 30, now).LaggingSources
	decoded, err := sourcelag.DecodeList(lagging.GetEncoding())
	require.NoError(t, err)
	require.True(t, decoded.Contains("crm"))
	require.Nil(t, decoded.CheckRead(contractRead, 30))
}

// K1683
func TestEarlierGenerationHasTheFormerWriteSet(t *testing.T) {
	const now = 111 * second
	tracker := newTestTracker()
	confirmSources(tracker, newPublication(30), now, newCRM(20*second))
	narrowed := newCRM(0)
	narrowed.Former = &genpinv1.FormerWriteSet{WriteSet: narrowed.WriteSet, EndGeneration: 31}
	narrowed.WriteSet = &genpinv1.WriteSet{Nodes: true}
	confirmSources(tracker, newPublication(31), now, narrowed)
	require.Equal(t, now-20*second, tracker.findFreshAt(contractRead, 30))
	require.NotNil(t, tracker.sources.listExceeding(30, 10*second, now, nil).CheckRead(contractRead, 30))
	require.Equal(t, now, tracker.findFreshAt(contractRead, 31))
}

// K1740
func TestEarlierGenerationKeepsADeletedStreamWhoseNameIsOpenedAgain(t *testing.T) {
	const now = 111 * second
	for _, isDeletionSeen := range []bool{false, true} {
		tracker := newTestTracker()
		confirmSources(tracker, newPublication(30), now, newCRM(20*second))
		if isDeletionSeen {
			confirmSources(tracker, newPublication(31), now)
		}
		for generation := uint64(32); generation <= 33; generation++ {
			successor := newCRM(0)
			successor.WriteSet, successor.MarkerEpoch = &genpinv1.WriteSet{Nodes: true}, 2
			confirmSources(tracker, newPublication(generation), now, successor)
			require.Equal(t, now-20*second, tracker.findFreshAt(contractRead, 30))
			require.NotNil(t, tracker.sources.listExceeding(30, 10*second, now, nil).CheckRead(contractRead, 30))
			require.Equal(t, now, tracker.findFreshAt(contractRead, generation))
			require.Len(t, tracker.sources.sources, 2)
		}
	}
}
