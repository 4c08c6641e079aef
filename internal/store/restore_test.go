package store_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/store"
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
		"log record":      {false, func(t *testing.T, r *testReplica) { flipByte(t, r.disk, r.listFiles("data/log", "0")[0], 45) }},
		"checkpoint byte": {true, func(t *testing.T, r *testReplica) { flipByte(t, r.disk, r.listFiles("data", "checkpoint-")[0], 200) }},
		"missing checkpoint": {true, func(t *testing.T, r *testReplica) {
			require.NoError(t, r.disk.Remove(r.listFiles("data", "checkpoint-")[0]))
		}},
		"missing log": {true, func(t *testing.T, r *testReplica) {
			require.NoError(t, r.disk.RemoveAll(r.listFiles("data", "log")[0]))
		}},
		"empty disk": {true, func(_ *testing.T, r *testReplica) { r.disk = vfs.NewCrashableMem() }},
	} {
		for source, hasPeer := range map[string]bool{"peer": true, "outbox": false} {
			t.Run(name+" from "+source, func(t *testing.T) {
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
				require.Equal(t, hasPeer, f.first.getCounter("restores_total", "peer") == 1)
				f.first.restartAfterPowerLoss(vfs.CrashCloneCfg{})
			})
		}
	}
}

func TestTrimmedReplicaServesUntilSourceAppears(t *testing.T) {
	f := newFixture(t, genpinv1.Store_STORE_FEATURE, nil)
	f.first.startProcess()
	f.second.startProcess()
	old := f.AppendRandom(5)
	f.second.waitForHead()
	f.WithholdFrom(f.second.name)
	f.AppendRandom(5)
	head := f.first.waitForHead()
	f.first.cutPower(vfs.CrashCloneCfg{})
	f.TrimLog(head)
	f.WithholdFrom("")
	f.WaitForMoreReports(8)
	f.second.RequireCorrect(1, old)
	f.second.RequireOutcome(head, apierror.StoreLagging)

	// The power fails in the first restore, which leaves the replica empty.
	f.second.setPaused(store.FailpointRestoreChunk, true)
	f.first.startProcess()
	f.second.waitUntilPaused(store.FailpointRestoreChunk)
	f.second.cutPower(vfs.CrashCloneCfg{})
	f.second.startProcess()
	f.second.RequireCorrect(1, f.second.waitForHead())
}

func TestDamagedBackupFallsBackToOlderOne(t *testing.T) {
	f := newFixture(t, genpinv1.Store_STORE_FEATURE, enableFrequentCheckpoints)
	f.SetBackupWriter(f.first.name)
	f.first.startProcess()
	head := f.AppendRandom(20)
	f.WaitForReport(f.first.name, "two backups of the head", func(report *genpinv1.ReplicaReport) bool { return report.BackupGeneration == head })
	f.first.cutPower(vfs.CrashCloneCfg{})
	f.TrimLog(head)

	paths, err := filepath.Glob(filepath.Join(f.Config.DataDirectory, "_backups", "*", "*", "*", "*.checkpoint"))
	require.NoError(t, err)
	require.Len(t, paths, 2)
	info, err := os.Stat(paths[1])
	require.NoError(t, err)
	flipByte(t, vfs.Default, paths[1], info.Size()-20)
	f.second.startProcess()
	f.second.RequireCorrect(1, f.second.waitForHead())
	require.EqualValues(t, 1, f.second.getCounter("restores_total", "backup"))
}
