package outbox

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

func TestBackfillWithASourceMarkerOutlastsAnOutageOfTheArchive(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		a := startArchiveTest(t, singleNode)
		marker := a.appendTransactions(1)
		a.appendTransactions(1)
		backfill := requireCall(a.testCluster, testClient.BeginBackfill, &genpinv1.BeginBackfillRequest{Store: graphStore, Name: "edges", SourceMarker: marker})
		a.appendTransactions(40)
		a.trimLogs()

		regularFile := filepath.Join(t.TempDir(), "file")
		require.NoError(t, os.WriteFile(regularFile, nil, 0o600))
		a.replaceLink(regularFile)
		_, err := a.clients[0].StageBackfillChunk(a.ctx, newChunk(backfill, 1))
		require.True(t, apierror.IsTransient(err), err)
		require.ErrorContains(t, err, "source_marker")

		a.replaceLink(a.directory)
		requireCall(a.testCluster, testClient.StageBackfillChunk, newChunk(backfill, 1))
	})
}
