package store_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/store/backup"
	"github.com/bilmora/genpin/internal/store/shard"
)

func TestIdleShardReplacesLostBackups(t *testing.T) {
	f := newFixture(t, genpinv1.Store_STORE_FEATURE, enableFrequentCheckpoints)
	head := f.AppendRandom(5)
	f.first.startProcess()
	f.first.waitForHead()
	f.SetBackupWriter(f.first.name)
	f.WaitForReport(f.first.name, "two backups of the head", func(report *genpinv1.ReplicaReport) bool { return report.BackupGeneration == head })

	directory := filepath.Join(f.Config.DataDirectory, "_backups")
	require.NoError(t, os.Rename(directory, directory+"-lost"))
	f.WaitUntil("two new backups exist", func() bool {
		paths, _ := filepath.Glob(filepath.Join(directory, "*", "*", "*", "*.verified"))
		return len(paths) == 2
	})

	f.SetBackupWriter(f.second.name)
	f.WaitForReport(f.first.name, "no backup from a former writer", func(report *genpinv1.ReplicaReport) bool { return report.BackupGeneration == 0 })
}

func TestRestartDoesNotPostponeAnOverdueBackup(t *testing.T) {
	const checkpointInterval = 24 * time.Hour
	f := newFixture(t, genpinv1.Store_STORE_FEATURE, func(config *cluster.Config) { config.Checkpoint.Interval = checkpointInterval })
	listObjects := func(pattern string) []string {
		paths, err := filepath.Glob(filepath.Join(f.Config.DataDirectory, "_backups", "*", "*", "*", pattern))
		require.NoError(t, err)
		return paths
	}
	f.first.startProcess()
	f.first.waitForHead()
	require.NoError(t, backup.RecordHistory(t.Context(), f.Config.BackupURL, f.Config.ClusterID, f.GetReport(f.first.name).HistoryId))
	f.SetBackupWriter(f.first.name)

	// The first backup is due one interval after the genesis record, and the second one interval after the first.
	for index, pattern := range []string{"genesis", "*.verified"} {
		f.first.Stop()
		oldTime := time.Now().Add(-checkpointInterval)
		require.NoError(t, os.Chtimes(listObjects(pattern)[0], oldTime, oldTime))
		require.Len(t, listObjects("*.verified"), index)
		f.AppendRandom(5)
		f.first.startProcess()
		f.WaitUntil("the overdue backup exists", func() bool { return len(listObjects("*.verified")) == index+1 })
	}

	// The newest backup is recent, although the genesis record and the other backup are not.
	f.first.Stop()
	f.ForgetReport(f.first.name)
	markers := listObjects("*.verified")
	f.AppendRandom(5)
	f.first.startProcess()
	f.WaitForReport(f.first.name, "the listing of the backups", func(report *genpinv1.ReplicaReport) bool { return report.BackupGeneration > 0 })
	require.Never(t, func() bool { return !slices.Equal(markers, listObjects("*.verified")) }, 3*shard.GetBackupPollInterval(checkpointInterval)/2, 50*time.Millisecond)
}

func TestNoBackupIsWrittenWhileTheOutboxDoesNotMatchItsArchive(t *testing.T) {
	const historyID = 0xa1
	f := newFixture(t, genpinv1.Store_STORE_GRAPH, enableFrequentCheckpoints)
	f.SetHistoryID(historyID)
	archive, err := backup.OpenSegments(t.Context(), f.Config.BackupURL, f.Config.ClusterID, 0, historyID)
	require.NoError(t, err)
	defer archive.Close()
	require.NoError(t, archive.WriteSegment(t.Context(), backup.Segment{Through: 100, Complete: 100}, nil))
	f.SetArchiveCheckError(apierror.New(apierror.HistoryMismatch, "the outbox has halted"))
	f.AppendRandom(5)
	f.first.startProcess()
	f.first.waitForHead()
	f.SetBackupWriter(f.first.name)
	getBackupCount := func(result string) float64 { return f.first.getMetric("backups_total", result) }
	f.WaitUntil("two backups were attempted", func() bool { return getBackupCount("success")+getBackupCount("failure") >= 2 })
	require.Zero(t, getBackupCount("success"))

	f.SetArchiveCheckError(status.Error(codes.Unimplemented, "an earlier release"))
	f.WaitUntil("a backup is written", func() bool { return getBackupCount("success") > 0 })
}

func TestEmptyReplicaThatCannotRestoreFailsItsHealthCheck(t *testing.T) {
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
}
