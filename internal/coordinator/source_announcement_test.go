package coordinator

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/wire"
)

func TestAnnouncementWaitsForALaterConfirmationOfEachGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var gateways gatewayRegistry
		connected := gateways.addStream()
		closed := gateways.addStream()
		gateways.recordRequest(connected, &genpinv1.ConfirmRequest{Id: 10, ConfirmedId: 9})
		results := make(chan error, 1)
		go func() { results <- gateways.waitForConfirmations(t.Context()) }()
		synctest.Wait()

		gateways.removeStream(closed)
		gateways.recordRequest(connected, &genpinv1.ConfirmRequest{Id: 11, ConfirmedId: 10})
		time.Sleep(time.Second)
		require.Empty(t, results, "the answer to request 10 may be older than the call")
		gateways.recordRequest(connected, &genpinv1.ConfirmRequest{Id: 12, ConfirmedId: 11})
		require.NoError(t, <-results)
	})
}

func TestSourceCountsAsUnreportedUntilItsFirstMarkerIsPublished(t *testing.T) {
	var sources sourceFreshness
	sources.recordHead(5, 5, nil, time.Second)
	sources.advance(5)
	require.False(t, sources.isSourceUnreported())
	sources.recordHead(6, 6, &genpinv1.SourceProgress{Marker: wire.UnreportedSourceMarker}, 2*time.Second)
	sources.recordHead(8, 8, &genpinv1.SourceProgress{Marker: 7}, 3*time.Second)
	sources.advance(7)
	require.True(t, sources.isSourceUnreported())
	sources.advance(8)
	require.False(t, sources.isSourceUnreported())
}
