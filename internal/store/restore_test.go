package store_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/store/shard"
)

func flipByte(t *testing.T, disk vfs.FS, path string, offset int64) {
	file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()
	data := make([]byte, 1)
	_, err = file.ReadAt(data, offset)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{^data[0]}, offset)
	require.NoError(t, err)
}

func TestDamagedReplicaRecovers(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		hasCheckpoint bool
		damageFiles   func(*testing.T, *testReplica)
	}{
		"log record":      {false, func(t *testing.T, r *testReplica) { flipByte(t, r.disk, r.listFiles("log", "0")[0], 45) }},
		"checkpoint byte": {true, func(t *testing.T, r *testReplica) { flipByte(t, r.disk, r.listFiles("shard-0", "checkpoint-")[0], 200) }},
		"missing checkpoint": {true, func(t *testing.T, r *testReplica) {
			require.NoError(t, r.disk.Remove(r.listFiles("shard-0", "checkpoint-")[0]))
		}},
		"missing log": {true, func(t *testing.T, r *testReplica) {
			require.NoError(t, r.disk.RemoveAll(r.listFiles("", "log")[0]))
		}},
		"empty disk": {true, func(_ *testing.T, r *testReplica) { r.disk = vfs.NewCrashableMem() }},
	} {
		for source, hasPeer := range map[string]bool{"peer": true, "outbox": false} {
			t.Run(name+" from "+source, func(t *testing.T) {
				nodetest.Simulate(t, func(t *testing.T) {
					var configure func(*cluster.Config)
					if test.hasCheckpoint {
						configure = enableFrequentCheckpoints
					}
					f := newFixture(t, genpinv1.Store_STORE_GRAPH, configure)
					f.first.startProcess()
					f.AppendRandom(10)
					f.first.waitForHead()
					if test.hasCheckpoint {
						// After a restart the checkpoint replaces the first log segment.
						f.first.restartAfterPowerLoss(vfs.CrashCloneCfg{})
						f.first.waitForCheckpoint()
					}
					f.first.Stop()
					f.ForgetReport(f.first.name)
					test.damageFiles(t, f.first)
					if hasPeer {
						f.second.startProcess()
						f.TrimLog(f.second.waitForHead())
					}
					f.first.startProcess()
					head := f.first.waitForHead()
					f.first.RequireCorrect(1, 11)
					f.first.RequireOutcome(head, "")
					require.Equal(t, hasPeer, f.first.getMetric("restores_total", "peer") == 1)
					f.first.restartAfterPowerLoss(vfs.CrashCloneCfg{})
				})
			})
		}
	}
}

func TestTrimmedReplicaServesUntilSourceAppears(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t, genpinv1.Store_STORE_FEATURE, nil)
		f.first.startProcess()
		f.second.startProcess()
		old := f.AppendRandom(5)
		f.second.waitForHead()
		f.WithholdFrom(f.second.name)
		f.AppendRandom(5)
		head := f.first.waitForHead()
		f.first.simulatePowerLoss(vfs.CrashCloneCfg{})
		f.TrimLog(head)
		f.WithholdFrom("")
		f.WaitForMoreReports(8)
		f.second.RequireCorrect(1, old)
		f.second.RequireOutcome(head, apierror.StoreLagging)

		// The power fails in the first restore, which leaves the replica empty.
		f.second.setPaused(shard.FailpointRestoreChunk, true)
		f.first.startProcess()
		f.second.waitUntilPaused(shard.FailpointRestoreChunk)
		f.second.simulatePowerLoss(vfs.CrashCloneCfg{})
		f.second.startProcess()
		f.second.RequireCorrect(1, f.second.waitForHead())
	})
}

func TestDamagedBackupFallsBackToOlderOne(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t, genpinv1.Store_STORE_FEATURE, enableFrequentCheckpoints)
		f.SetBackupWriter(f.first.name)
		f.first.startProcess()
		head := f.AppendRandom(20)
		f.WaitForReport(f.first.name, "two backups of the head", func(report *genpinv1.ReplicaReport) bool { return report.BackupGeneration == head })
		f.first.simulatePowerLoss(vfs.CrashCloneCfg{})
		f.TrimLog(head)

		paths, err := filepath.Glob(filepath.Join(f.Config.DataDirectory, "_backups", "*", "*", "*", "*.checkpoint"))
		require.NoError(t, err)
		require.Len(t, paths, 2)
		info, err := os.Stat(paths[1])
		require.NoError(t, err)
		flipByte(t, vfs.Default, paths[1], info.Size()-20)
		f.second.startProcess()
		f.second.RequireCorrect(1, f.second.waitForHead())
		require.EqualValues(t, 1, f.second.getMetric("restores_total", "backup"))
	})
}

func TestBackupsWaitForTheArchive(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		const historyID = 0xa1
		f := newFixture(t, genpinv1.Store_STORE_GRAPH, enableFrequentCheckpoints)
		f.SetHistoryID(historyID)
		archive := f.MarkBackupLocation().GetArchive(0)
		require.NoError(t, archive.WriteSegment(t.Context(), backup.Segment{Through: 1, Complete: 1}, nil))
		f.AppendRandom(5)
		f.first.startProcess()
		head := f.first.waitForHead()
		f.SetBackupWriter(f.first.name)
		getBackupCount := func() float64 { return f.first.getMetric("backups_total", "success") }
		f.WaitUntil("a backup is written", func() bool { return getBackupCount() > 0 })
		time.Sleep(10 * f.Config.Checkpoint.Interval)
		require.EqualValues(t, 1, getBackupCount())
		require.NoError(t, archive.WriteSegment(t.Context(), backup.Segment{After: 1, Through: head, Complete: head}, nil))
		f.WaitForReport(f.first.name, "two backups", func(report *genpinv1.ReplicaReport) bool { return report.BackupGeneration == head })
	})
}

func TestCheckpointWithALargeRowCrossesASlowLink(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t, genpinv1.Store_STORE_FEATURE, func(config *cluster.Config) { nodetest.ThrottleNode(t, config.Stores.Feature.Replicas[1]) })
		f.second.startProcess()
		f.AppendLive(f.NewPut("key", "", nodetest.NewIncompressibleText(4*time.Second)))
		f.TrimLog(f.second.waitForHead())
		f.first.startProcess()
		f.first.RequireCorrect(1, f.first.waitForHead())
	})
}
