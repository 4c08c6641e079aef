package outbox

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/fault/faultpb"
)

func TestPendingRemovalKeepsTheArchiveOfALaterMount(t *testing.T) {
	t.Parallel()
	a := startArchiveTest(t, singleNode)
	failpoint := &faultpb.Failpoint{Name: "outbox.before_segment_removal", Action: faultpb.FailpointAction_FAILPOINT_ACTION_PAUSE}
	a.nodes[0].SetFaults(&faultpb.SetFaultsRequest{Failpoints: []*faultpb.Failpoint{failpoint}})
	a.waitForChain(0, a.appendTransactions(1))
	trimGeneration := a.appendTransactions(1)
	a.waitForChain(0, trimGeneration)
	a.writeBackups(a.historyID, trimGeneration)
	a.reportProgress(trimGeneration, trimGeneration)
	a.waitUntil("a removal is paused", func() bool { return len(a.nodes[0].SetFaults(&faultpb.SetFaultsRequest{}).PausedFailpoints) > 0 })

	// The archive in volume ends above the head, so it is of other disks.
	volume, prefix := t.TempDir(), fmt.Sprintf("%s/outbox-0/%016x", a.config.ClusterID, a.historyID)
	require.NoError(t, os.MkdirAll(filepath.Join(volume, prefix), 0o700))
	segments, newest := a.listSegments(0), backup.Segment{After: 1000, Through: 1001, Complete: 1001}
	for _, segment := range segments {
		require.NoError(t, os.Link(filepath.Join(a.directory, prefix, segment.String()), filepath.Join(volume, prefix, segment.String())))
	}
	require.NoError(t, os.WriteFile(filepath.Join(volume, prefix, newest.String()), nil, 0o600))
	a.replaceLink(volume)
	a.waitForHalt(0)

	a.clearFaults(0)
	failureCount := a.getFailureCount(0)
	a.waitUntil("the archiver has refused the archive several times", func() bool { return a.getFailureCount(0) > failureCount+2*listingIntervalFactor })
	require.Equal(t, segments.Insert(newest), a.listSegments(0))
}
