package store_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/archive"
	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/outboxpb"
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
	// A small host backs up every tenth of checkpointInterval, in which the outbox writes segmentsPerBackup segments.
	const historyID, checkpointInterval, segmentsPerBackup = 0xa1, 20 * time.Minute, 60
	f := newFixture(t, genpinv1.Store_STORE_FEATURE, func(config *cluster.Config) { config.Checkpoint.Interval = checkpointInterval })
	f.SetHistoryID(historyID)
	archive, err := backup.OpenSegments(t.Context(), f.Config.BackupURL, f.Config.ClusterID, 0, historyID)
	require.NoError(t, err)
	defer archive.Close()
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
}

func TestNoBackupIsWrittenWhileTheOutboxDoesNotMatchItsArchive(t *testing.T) {
	const historyID = 0xa1
	f := newFixture(t, genpinv1.Store_STORE_GRAPH, enableFrequentCheckpoints)
	f.SetHistoryID(historyID)
	archive, err := backup.OpenSegments(t.Context(), f.Config.BackupURL, f.Config.ClusterID, 0, historyID)
	require.NoError(t, err)
	defer archive.Close()
	require.NoError(t, archive.WriteSegment(t.Context(), backup.Segment{Through: 100, Complete: 100}, nil))
	// Only the first of the two nodes of set 0 reports the mismatch.
	f.SetArchivedCutHandler(func(nodeName string, _ *outboxpb.CompareArchivedCutRequest) error {
		if nodeName != f.Config.Outbox.Sets[0].Nodes[0].Name {
			return nil
		}
		return apierror.New(apierror.HistoryMismatch, "the outbox has halted")
	})
	f.AppendRandom(5)
	f.first.startProcess()
	f.first.waitForHead()
	f.SetBackupWriter(f.first.name)
	f.requireFailedBackups()

	f.SetArchivedCutHandler(func(string, *outboxpb.CompareArchivedCutRequest) error {
		return status.Error(codes.Unimplemented, "an earlier release")
	})
	f.WaitUntil("a backup is written", func() bool { return f.first.getMetric("backups_total", "success") > 0 })
}

func TestNoBackupIsWrittenToALocationThatWasMountedAfterTheCheck(t *testing.T) {
	const historyID, ownTerm, otherTerm = 0xa1, 7, 8
	link, mountPoint, volume := filepath.Join(t.TempDir(), "backups"), t.TempDir(), t.TempDir()
	require.NoError(t, os.Symlink(mountPoint, link))
	require.NoError(t, os.Symlink(volume, link+".new"))
	f := newFixture(t, genpinv1.Store_STORE_GRAPH, func(config *cluster.Config) {
		enableFrequentCheckpoints(config)
		config.BackupURL = "file://" + link
	})
	f.SetHistoryID(historyID)
	// The two segments have the same name.
	for directory, term := range map[string]uint64{mountPoint: ownTerm, volume: otherTerm} {
		repository, err := backup.OpenSegments(t.Context(), "file://"+directory, f.Config.ClusterID, 0, historyID)
		require.NoError(t, err)
		cut := &outboxpb.Cut{HistoryId: historyID, Generation: 1, Term: term}
		_, err = archive.WriteSegment(t.Context(), repository, &outboxpb.ArchiveSegment{Generations: []*outboxpb.ArchivedGeneration{{Cut: cut}}})
		require.NoError(t, errors.Join(err, repository.Close()))
	}
	f.SetArchivedCutHandler(func(_ string, request *outboxpb.CompareArchivedCutRequest) error {
		if request.Generation != 1 || request.Term != ownTerm {
			return apierror.New(apierror.HistoryMismatch, "the outbox has halted")
		}
		return os.Rename(link+".new", link)
	})
	f.AppendRandom(5)
	f.first.startProcess()
	f.first.waitForHead()
	f.SetBackupWriter(f.first.name)
	f.requireFailedBackups()
	require.NoFileExists(t, link+".new")
}

func TestBackupsResumeWhileTheNewestSegmentStaysUnreadable(t *testing.T) {
	const historyID = 0xa1
	f := newFixture(t, genpinv1.Store_STORE_GRAPH, enableFrequentCheckpoints)
	f.SetHistoryID(historyID)
	segments, err := backup.OpenSegments(t.Context(), f.Config.BackupURL, f.Config.ClusterID, 0, historyID)
	require.NoError(t, err)
	defer segments.Close()
	archived := f.AppendRandom(5)
	require.NoError(t, segments.WriteSegment(t.Context(), backup.Segment{Through: archived, Complete: archived}, nil))
	paths, err := filepath.Glob(filepath.Join(f.Config.DataDirectory, "_backups", "*", "outbox-0", "*", "*.segment"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	// A link to itself is listed, and fails every read with ELOOP.
	require.NoError(t, os.Remove(paths[0]))
	require.NoError(t, os.Symlink(paths[0], paths[0]))
	var comparedGeneration atomic.Uint64
	f.SetArchivedCutHandler(func(_ string, request *outboxpb.CompareArchivedCutRequest) error {
		comparedGeneration.Store(request.Generation)
		return nil
	})
	f.first.startProcess()
	f.first.waitForHead()
	f.SetBackupWriter(f.first.name)
	f.WaitUntil("a backup is written", func() bool { return f.first.getMetric("backups_total", "success") > 0 })
	require.NotZero(t, f.first.getMetric("backups_total", "failure"))
	f.WaitUntil("the failure count is reset", func() bool { return f.first.getMetric("consecutive_backup_failures", "") == 0 })
	require.Equal(t, archived, comparedGeneration.Load())
}

func TestMajorityOfSet0OverrulesOneHaltedNode(t *testing.T) {
	const historyID = 0xa1
	f := newFixture(t, genpinv1.Store_STORE_GRAPH, func(config *cluster.Config) {
		enableFrequentCheckpoints(config)
		// Set 0 takes its third node from set 1.
		sets := config.Outbox.Sets
		sets[1].Nodes[0].Set = 0
		sets[0].Nodes, sets[1].Nodes = append(sets[0].Nodes, sets[1].Nodes[0]), sets[1].Nodes[1:]
	})
	f.SetHistoryID(historyID)
	segments, err := backup.OpenSegments(t.Context(), f.Config.BackupURL, f.Config.ClusterID, 0, historyID)
	require.NoError(t, err)
	defer segments.Close()
	archived := f.AppendRandom(5)
	require.NoError(t, segments.WriteSegment(t.Context(), backup.Segment{Through: archived, Complete: archived}, nil))
	f.SetArchivedCutHandler(func(nodeName string, _ *outboxpb.CompareArchivedCutRequest) error {
		if nodeName != f.Config.Outbox.Sets[0].Nodes[0].Name {
			return nil
		}
		return apierror.New(apierror.HistoryMismatch, "the outbox has halted")
	})
	f.first.startProcess()
	f.first.waitForHead()
	f.SetBackupWriter(f.first.name)
	f.WaitUntil("a backup is written", func() bool { return f.first.getMetric("backups_total", "success") > 0 })
}

func (f *fixture) requireFailedBackups() {
	getBackupCount := func(result string) float64 { return f.first.getMetric("backups_total", result) }
	f.WaitUntil("two backups were attempted", func() bool { return getBackupCount("success")+getBackupCount("failure") >= 2 })
	require.Zero(f.t, getBackupCount("success"))
	f.WaitUntil("the failures count as consecutive", func() bool { return f.first.getMetric("consecutive_backup_failures", "") >= 2 })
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

func TestOverlappingWritersKeepTheBackupThatTheArchiveReaches(t *testing.T) {
	const historyID = 0xa1
	f := newFixture(t, genpinv1.Store_STORE_FEATURE, enableFrequentCheckpoints)
	f.SetHistoryID(historyID)
	segments, err := backup.OpenSegments(t.Context(), f.Config.BackupURL, f.Config.ClusterID, 0, historyID)
	require.NoError(t, err)
	defer segments.Close()
	archived := f.AppendRandom(5)
	require.NoError(t, segments.WriteSegment(t.Context(), backup.Segment{Through: archived, Complete: archived}, nil))
	f.first.startProcess()
	f.second.startProcess()
	f.first.waitForHead()
	f.SetBackupWriter(f.first.name)
	f.WaitForReport(f.first.name, "two backups of the head", func(report *genpinv1.ReplicaReport) bool { return report.BackupGeneration == archived })

	// Each writer has listed the backups when it calls the outbox.
	var callCount atomic.Int32
	gate, openGate := context.WithCancel(t.Context())
	defer openGate()
	f.SetArchivedCutHandler(func(nodeName string, _ *outboxpb.CompareArchivedCutRequest) error {
		if nodeName == f.Config.Outbox.Sets[0].Nodes[0].Name {
			callCount.Add(1)
		}
		<-gate.Done()
		return nil
	})
	f.AppendRandom(5)
	f.second.waitForHead()
	f.WaitUntil("the first writer waits for the outbox", func() bool { return callCount.Load() >= 1 })
	f.SetBackupWriter(f.second.name)
	f.WaitUntil("both writers wait for the outbox", func() bool { return callCount.Load() >= 2 })
	openGate()
	f.WaitUntil("both have written a backup", func() bool {
		return f.first.getMetric("backups_total", "success") == 3 && f.second.getMetric("backups_total", "success") == 1
	})
	markers, err := filepath.Glob(filepath.Join(f.Config.DataDirectory, "_backups", "*", "*", "*", fmt.Sprintf("%020d-*.verified", archived)))
	require.NoError(t, err)
	require.Len(t, markers, 1, "backups of generation %d", archived)
}
