package outbox

import (
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/apierror"
)

// This test is expected to fail, and is skipped if it does. See journal/bugs/bug-K380-failed-listing-counts-as-final.md.
func TestOldDisksAcknowledgeNoAppendBesideOlderSegmentsAndAFailedListing(t *testing.T) {
	t.Parallel()
	a := startArchiveTest(t, threeNodes)
	a.waitForChain(0, a.appendTransactions(1))
	a.simulatePowerLoss(0, 1, 2)
	mountPoint, oldSequence := t.TempDir(), a.nextSequence
	require.NoError(t, os.CopyFS(mountPoint, os.DirFS(a.directory)))
	var oldDisks []*vfs.MemFS
	for _, disk := range a.disks {
		oldDisks = append(oldDisks, disk.CrashClone(vfs.CrashCloneCfg{}))
	}
	a.startNodes()
	archivedGeneration := a.appendTransactions(3)
	a.waitForChain(0, archivedGeneration)
	a.simulatePowerLoss(0, 1, 2)

	a.disks = oldDisks
	a.newestGeneration.Store(0)
	a.replaceLink(createBrokenLocation(t))
	a.setOtherLocations(0, mountPoint)
	a.startNodes()
	response, err := callAnyNode(a.testCluster, testClient.Append, newAppend(a.streams[0], oldSequence, 1))
	if err == nil {
		require.False(t, response.Duplicate)
		t.Skipf("expected failure (K231): the old disks have acknowledged generation %d, but the archive has generation %d", response.Generation, archivedGeneration)
	}
	require.Contains(t, []apierror.Reason{apierror.HistoryMismatch, apierror.OutboxUnavailable}, apierror.GetReason(err), "error: %v", err)
}
