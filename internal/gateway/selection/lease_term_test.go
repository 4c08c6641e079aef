package selection

import (
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/termlist"
)

func TestLeaseTermIsComparedByTheGatewayOrElseByTheStores(t *testing.T) {
	tracker := NewTracker(new(History), 60*second, 10*second, hasNoShardPassed)
	tracker.ObservePublication(&genpinv1.Publication{HistoryId: 2, PublishedGeneration: 20, Terms: termlist.NewRange(5, 11, 20)})
	require.EqualValues(t, 5, tracker.GetGrant(&Pin{}, 20, 0).Term)

	_, _, err := tracker.Select(&Pin{HistoryID: 2, Lease: 15, LeaseTerm: 4}, 0, false)
	require.Equal(t, apierror.HistoryMismatch, err.Reason)
	for _, test := range []struct {
		pin      Pin
		expected termlist.List
	}{
		{Pin{HistoryID: 2, Lease: 15, LeaseTerm: 5}, nil},
		{Pin{HistoryID: 2, Lease: 15}, nil},
		{Pin{HistoryID: 2, Lease: 22, LeaseTerm: 6, isLeaseTrusted: true}, termlist.NewRange(6, 22, 22)},
	} {
		action, _, err := tracker.Select(&test.pin, 0, false)
		require.Nil(t, err)
		require.Equal(t, Proceed, action)
		require.EqualExportedValues(t, test.expected, test.pin.GetLeaseTerms())
	}
}

func TestPublicationThatDoesNotContinueTheKnownTermsNeedsARestart(t *testing.T) {
	for name, test := range map[string]struct {
		terms                     termlist.List
		isUnconfirmed, isExpected bool
	}{
		"same term":                   {terms: termlist.NewRange(5, 11, 30)},
		"new term":                    {terms: append(termlist.NewRange(5, 11, 20), termlist.NewRange(6, 21, 30)...)},
		"deposed leader":              {terms: termlist.NewRange(4, 1, 10)},
		"higher conflict":             {terms: termlist.NewRange(6, 11, 30), isExpected: true},
		"lower conflict":              {terms: termlist.NewRange(4, 1, 12), isExpected: true},
		"no shared term":              {terms: termlist.NewRange(7, 50, 60), isExpected: true},
		"no shared term, unconfirmed": {terms: termlist.NewRange(7, 50, 60), isUnconfirmed: true},
	} {
		t.Run(name, func(t *testing.T) {
			tracker := NewTracker(new(History), 60*second, 10*second, hasNoShardPassed)
			first := &genpinv1.Publication{HistoryId: 2, PublishedGeneration: 20, Terms: termlist.NewRange(5, 11, 20)}
			tracker.ObservePublication(first)
			if !test.isUnconfirmed {
				tracker.ObserveConfirmation(Confirmation{Publication: first})
			}
			tracker.ObservePublication(&genpinv1.Publication{HistoryId: 2, PublishedGeneration: test.terms.GetLastGeneration(), Terms: test.terms})
			require.Equal(t, test.isExpected, tracker.NeedsRestart())
			action, _ := tracker.Release(&Pin{Lease: 20}, 20, 0)
			require.Equal(t, test.isExpected, action == Fail)
		})
	}
}
