package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

func TestResponseNamesItsStoreAndHistory(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newHostFixture(t, genpinv1.Store_STORE_GRAPH, 2, nil)
		f.first.startProcess()
		f.first.waitForHead()
		response, err := f.first.SendRequest(&genpinv1.StoreReadRequest{})
		require.NoError(t, err)
		require.Equal(t, genpinv1.Store_STORE_GRAPH, response.Store)
		require.NotZero(t, response.HistoryId)
		require.Equal(t, f.GetReport(f.first.name).HistoryId, response.HistoryId)
	})
}
