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
