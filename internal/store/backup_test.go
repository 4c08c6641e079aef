package store_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/health/grpc_health_v1"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/store/shard"
)

func TestIdleShardReplacesLostBackupsOnlyInAMarkedLocation(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t, genpinv1.Store_STORE_FEATURE, enableFrequentCheckpoints)
		head := f.AppendRandom(5)
		f.first.startProcess()
		f.first.waitForHead()
		f.SetBackupWriter(f.first.name)
		f.WaitForReport(f.first.name, "two backups of the head", func(report *genpinv1.ReplicaReport) bool { return report.BackupGeneration == head })

		directory := filepath.Join(f.Config.DataDirectory, "_backups")
		require.NoError(t, os.Rename(directory, directory+"-lost"))
		f.WaitUntil("the backups fail", func() bool { return f.first.getMetric("consecutive_backup_failures", "") >= 2 })
		require.NoDirExists(t, filepath.Join(directory, f.Config.ClusterID))
		f.MarkBackupLocation()
		f.WaitUntil("two new backups exist", func() bool {
			paths, _ := filepath.Glob(filepath.Join(directory, "*", "*", "*", "*.verified"))
			return len(paths) == 2
		})

		f.WaitUntil("the failure count is reset", func() bool { return f.first.getMetric("consecutive_backup_failures", "") == 0 })

		f.SetBackupWriter(f.second.name)
		f.WaitForReport(f.first.name, "no backup from a former writer", func(report *genpinv1.ReplicaReport) bool { return report.BackupGeneration == 0 })
	})
}

func TestRestartDoesNotPostponeAnOverdueBackup(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		// A small host backs up every tenth of checkpointInterval, in which the outbox writes segmentsPerBackup segments.
		const historyID, checkpointInterval, segmentsPerBackup = 0xa1, 20 * time.Minute, 60
		f := newFixture(t, genpinv1.Store_STORE_FEATURE, func(config *cluster.Config) { config.Checkpoint.Interval = checkpointInterval })
		f.SetHistoryID(historyID)
		archive := f.MarkBackupLocation().GetArchive(0)
		listMarkers := func() []string {
			paths, _ := filepath.Glob(filepath.Join(f.Config.DataDirectory, "_backups", "*", "*", "*", "*.verified"))
			return paths
		}
		f.first.startProcess()
		f.SetBackupWriter(f.first.name)

		var archived uint64
		for backupCount := range 2 {
			for range segmentsPerBackup {
				f.appendOverwrite(1)
			}
			head := f.first.waitForHead()
			f.first.Stop()
			for ; archived < head; archived++ {
				require.NoError(t, archive.WriteSegment(t.Context(), backup.Segment{After: archived, Through: archived + 1, Complete: archived + 1}, nil))
			}
			require.Len(t, listMarkers(), backupCount)
			f.first.startProcess()
			f.WaitUntil("the overdue backup exists", func() bool { return len(listMarkers()) == backupCount+1 })
		}

		// No segment follows the newest backup.
		f.first.Stop()
		f.ForgetReport(f.first.name)
		markers := listMarkers()
		f.AppendRandom(5)
		f.first.startProcess()
		f.WaitForReport(f.first.name, "the listing of the backups", func(report *genpinv1.ReplicaReport) bool { return report.BackupGeneration > 0 })
		require.Never(t, func() bool { return !slices.Equal(markers, listMarkers()) }, 3*shard.GetBackupPollInterval(checkpointInterval)/2, 50*time.Millisecond)
	})
}

func TestBackupsAreWrittenWhileTheNewestSegmentIsUnreadable(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		const historyID = 0xa1
		f := newFixture(t, genpinv1.Store_STORE_GRAPH, enableFrequentCheckpoints)
		f.SetHistoryID(historyID)
		segments := f.MarkBackupLocation().GetArchive(0)
		archived := f.AppendRandom(5)
		require.NoError(t, segments.WriteSegment(t.Context(), backup.Segment{Through: archived, Complete: archived}, nil))
		paths, err := filepath.Glob(filepath.Join(f.Config.DataDirectory, "_backups", "*", "outbox-0", "*", "*.segment"))
		require.NoError(t, err)
		require.Len(t, paths, 1)
		// A link to itself is listed, and fails every read with ELOOP.
		require.NoError(t, os.Remove(paths[0]))
		require.NoError(t, os.Symlink(paths[0], paths[0]))
		f.first.startProcess()
		f.first.waitForHead()
		f.SetBackupWriter(f.first.name)
		f.WaitUntil("a backup is written", func() bool { return f.first.getMetric("backups_total", "success") > 0 })
	})
}

func TestEmptyReplicaThatCannotRestoreFailsItsHealthCheck(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t, genpinv1.Store_STORE_FEATURE, nil)
		f.first.startProcess()
		f.AppendRandom(5)
		f.TrimLog(f.first.waitForHead())
		f.first.Stop()
		f.second.startProcess()
		f.WaitForReport(f.second.name, "the end of the restore", func(report *genpinv1.ReplicaReport) bool {
			return report.Phase == genpinv1.ReplicaPhase_REPLICA_PHASE_SERVING
		})
		f.WaitForMoreReports(2)
		response, err := grpc_health_v1.NewHealthClient(nodetest.Dial(t, f.Config, f.second.name)).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
		require.NoError(t, err)
		require.Equal(t, grpc_health_v1.HealthCheckResponse_NOT_SERVING, response.Status)

		f.first.startProcess()
		f.second.waitForHealth(grpc_health_v1.HealthCheckResponse_SERVING)
	})
}

func TestOverlappingWritersKeepTheBackupThatTheArchiveReaches(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		const historyID = 0xa1
		f := newFixture(t, genpinv1.Store_STORE_FEATURE, enableFrequentCheckpoints)
		f.SetHistoryID(historyID)
		segments := f.MarkBackupLocation().GetArchive(0)
		archived := f.AppendRandom(5)
		require.NoError(t, segments.WriteSegment(t.Context(), backup.Segment{Through: archived, Complete: archived}, nil))
		f.first.startProcess()
		f.second.startProcess()
		f.first.waitForHead()
		f.SetBackupWriter(f.first.name)
		f.WaitForReport(f.first.name, "two backups of the head", func(report *genpinv1.ReplicaReport) bool { return report.BackupGeneration == archived })

		// Each writer has listed the backups when it reaches the failpoint.
		f.first.setPaused(shard.FailpointBackupUpload, true)
		f.second.setPaused(shard.FailpointBackupUpload, true)
		f.AppendRandom(5)
		f.second.waitForHead()
		f.first.waitUntilPaused(shard.FailpointBackupUpload)
		f.SetBackupWriter(f.second.name)
		f.second.waitUntilPaused(shard.FailpointBackupUpload)
		f.first.setPaused(shard.FailpointBackupUpload, false)
		f.second.setPaused(shard.FailpointBackupUpload, false)
		f.WaitUntil("both have written a backup", func() bool {
			return f.first.getMetric("backups_total", "success") == 3 && f.second.getMetric("backups_total", "success") == 1
		})
		markers, err := filepath.Glob(filepath.Join(f.Config.DataDirectory, "_backups", "*", "*", "*", fmt.Sprintf("%020d-*.verified", archived)))
		require.NoError(t, err)
		require.Len(t, markers, 1, "backups of generation %d", archived)
	})
}
