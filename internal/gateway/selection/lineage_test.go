package selection

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/lineage"
)

const lineageHistoryID = 2

func newLineageTracker() *Tracker { return NewTracker(new(History), time.Minute, time.Minute, nil) }

func (t *Tracker) confirmGeneration(generation uint64, epochs lineage.Lineage) {
	publication := &genpinv1.Publication{
		HistoryId:           lineageHistoryID,
		PublishedGeneration: generation,
		Floor:               1,
		Lineage:             epochs,
	}
	t.ObserveConfirmation(Confirmation{Publication: publication})
}

func TestTokensAreComparedByAncestry(t *testing.T) {
	tracker := newLineageTracker()
	tracker.confirmGeneration(20, nil)
	speculative := &Pin{HistoryID: lineageHistoryID, Session: 15}
	action, _, _ := tracker.Select(speculative, 0, true)
	require.Equal(t, Proceed, action)

	epochs := lineage.Lineage(nil).BeginEpoch(10, 1, 0)
	first := epochs.FindNext(10)
	tracker.confirmGeneration(first, epochs)
	speculative.Confirm(first)
	_, err := tracker.Release(speculative, first, 0)
	require.Equal(t, apierror.HistoryMismatch, err.Reason)
	for generation, isValid := range map[uint64]bool{10: true, 11: false, 20: false, first: true} {
		for _, pin := range []*Pin{{Session: generation}, {Lease: generation}, {Session: generation, Lease: first},
			{Session: first, EarlierSessions: []uint64{generation}}} {
			pin.HistoryID = lineageHistoryID
			action, _, _ := tracker.Select(pin, 0, true)
			require.Equal(t, isValid, action == Proceed, "pin %+v", pin)
			pin.Confirm(first)
			_, _, err := tracker.Select(pin, 0, true)
			require.Equal(t, isValid, err == nil, "pin %+v: %v", pin, err)
		}
	}

	bounded := &Pin{HistoryID: lineageHistoryID, IsBounded: true, MaxStaleness: time.Hour}
	require.False(t, tracker.FallBack(bounded, first, 20, 0), "a replica has only the discarded generation")
}

func TestLeaseWithoutCoordinatorsProvesNothingAboutAnEarlierEpoch(t *testing.T) {
	tracker := newLineageTracker()
	tracker.confirmGeneration(20, nil)
	lease := lineage.Lineage(nil).BeginEpoch(10, 1, 0).FindNext(10) + 1
	for session, expected := range map[uint64]Action{0: Proceed, lease - 1: Proceed, 15: AwaitConfirmation} {
		pin := &Pin{HistoryID: lineageHistoryID, Session: session, Lease: lease}
		pin.TrustLease()
		action, _, _ := tracker.Select(pin, 0, false)
		require.Equal(t, expected, action, "session %d", session)
	}
}

func TestConfirmationOfALowerBranchReplacesTheKnownOne(t *testing.T) {
	tracker := newLineageTracker()
	discarded := lineage.Lineage(nil).BeginEpoch(10, 1, 9000)
	tracker.confirmGeneration(discarded.FindNext(10), discarded)
	tracker.confirmGeneration(10, nil)
	require.Equal(t, discarded.FindNext(10), tracker.GetPublished(), "an ancestor is only an outdated confirmation")

	current := lineage.Lineage(nil).BeginEpoch(30, 1, 1000)
	tracker.confirmGeneration(current.FindNext(30), current)
	require.Equal(t, current.FindNext(30), tracker.GetPublished())
}

// The discarded generations had commits of the source that the later, higher ones lack.
func TestFreshnessOfADiscardedGenerationIsForgotten(t *testing.T) {
	for _, isAnnouncedFirst := range []bool{false, true} {
		tracker := newLineageTracker()
		discarded := &genpinv1.Publication{HistoryId: lineageHistoryID, PublishedGeneration: 20, Floor: 15}
		confirmSources(tracker, discarded, 100*second, newCRM(0))

		epochs := lineage.Lineage(nil).BeginEpoch(10, 1, 0)
		first := epochs.FindNext(10)
		current := &genpinv1.Publication{
			HistoryId:           lineageHistoryID,
			PublishedGeneration: first,
			Floor:               1,
			Lineage:             epochs,
		}
		if isAnnouncedFirst {
			tracker.ObservePublication(current)
		}
		confirmSources(tracker, current, 101*second, newCRM(-1))
		require.False(
			t,
			tracker.GetGrant(newConfirmedPin(contractRead, first, 101*second), first, 101*second).IsStalenessKnown,
		)
		require.True(
			t,
			tracker.GetGrant(newConfirmedPin(usageRead, first, 101*second), first, 101*second).IsStalenessKnown,
		)
		require.EqualValues(t, 1, tracker.GetFloor())
	}
}

// A rollback of the backup location lets the next epoch begin among the numbers that the known lineage skips.
func TestTokenIsRefusedOnlyByAConfirmedLineage(t *testing.T) {
	tracker := newLineageTracker()
	discarded := lineage.Lineage(nil).BeginEpoch(10, 1, 9000)
	tracker.confirmGeneration(discarded.FindNext(10), discarded)
	current := lineage.Lineage(nil).BeginEpoch(10, 1, 1000)
	first := current.FindNext(10)
	pins := []*Pin{{HistoryID: lineageHistoryID, Session: first}, {HistoryID: lineageHistoryID, Lease: first}}
	for _, pin := range pins {
		action, _, _ := tracker.Select(pin, 0, true)
		require.Equal(t, AwaitConfirmation, action)
	}
	withoutCoordinators := &Pin{HistoryID: lineageHistoryID, Lease: first}
	withoutCoordinators.TrustLease()
	action, _, _ := tracker.Select(withoutCoordinators, 0, true)
	require.Equal(t, Fail, action)

	// The coordinators have not yet published anything of the new epoch.
	tracker.confirmGeneration(10, nil)
	pins[0].Confirm(10)
	_, _, err := tracker.Select(pins[0], 0, true)
	require.Equal(t, apierror.GenerationNotPublished, err.Reason)

	tracker.confirmGeneration(first, current)
	for _, pin := range pins {
		pin.Confirm(first)
		action, generation, _ := tracker.Select(pin, 0, true)
		require.Equal(t, Proceed, action)
		require.Equal(t, first, generation)
	}
}
