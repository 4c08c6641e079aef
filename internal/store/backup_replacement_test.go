package store_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/store/storetest"
)

func (f *fixture) listBackupPaths(pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(f.Config.DataDirectory, "_backups", "*", "*", "*", pattern))
	require.NoError(f.t, err)
	return paths
}

// startWithFullBackups returns a disk shard of the format version that has two full backups of 1,000 keys.
func startWithFullBackups(t *testing.T, version uint32) *fixture {
	f := newFixture(t, genpinv1.Store_STORE_FEATURE, enableDiskEngine)
	require.NoError(t, f.MarkBackupLocation().GetArchive(0).WriteSegment(t.Context(), backup.Segment{Through: 1000, Complete: 1000}, nil))
	var puts []*genpinv1.Mutation
	for index := range 1000 {
		puts = append(puts, f.NewPut(fmt.Sprint("key", index), "a", strings.Repeat("x", 200)))
	}
	f.AppendGeneration(storetest.Generation{Live: puts, ChangeControl: func(control *genpinv1.StoreControl, _ uint64) { control.FormatVersion = version }})
	f.first.startProcess()
	require.Len(t, f.first.measureBackups(), 2)
	return f
}

// requireRestorable restores the second replica from the newest backup.
func (f *fixture) requireRestorable() {
	head := f.first.waitForHead()
	f.first.Stop()
	f.TrimLog(head)
	f.second.startProcess()
	f.second.RequireCorrect(head, f.second.waitForHead())
	require.EqualValues(f.t, 1, f.second.getMetric("restores_total", "backup"))
}

func TestNoIncrementIsWrittenThatAnEarlierRestoreWouldAccept(t *testing.T) {
	f := startWithFullBackups(t, format.V4)
	f.AppendLive(f.NewDelete("key1", "a"))
	f.first.measureBackups()
	require.Empty(t, f.listBackupPaths("*.after-*"))
}

func TestFullBackupReplacesAnIncrementOfADamagedParent(t *testing.T) {
	f := startWithFullBackups(t, format.V5)
	for _, path := range f.listBackupPaths("*.checkpoint") {
		require.NoError(t, os.Truncate(path, 100_000))
	}
	f.AppendLive(f.NewDelete("key1", "a"))
	f.first.measureBackups()
	require.Empty(t, f.listBackupPaths("*.after-*.verified"))
	require.Zero(t, f.first.getMetric("backups_total", "failure"))
	f.requireRestorable()
}

// restartWithRareBackups makes the next regular backup due only after the test, although the archive is listed every 10 s.
func (f *fixture) restartWithRareBackups() {
	f.first.Stop()
	f.ForgetReport(f.first.name)
	f.Config.Checkpoint.Interval = 1000 * time.Hour
	f.first.startProcess()
}

func TestUncheckedIncrementsAreReplacedAtOnce(t *testing.T) {
	f := startWithFullBackups(t, format.V5)
	f.AppendLive(f.NewDelete("key1", "a"))
	require.Len(t, f.first.measureBackups(), 4)
	f.first.Stop()
	for _, path := range f.listBackupPaths("*.checked*") {
		require.NoError(t, os.Rename(path, strings.ReplaceAll(path, ".checked", "")))
	}
	// That stands for the raise of the format version.
	f.AppendLive()
	f.restartWithRareBackups()
	f.first.measureBackups()
	f.WaitUntil("the increments are removed", func() bool { return len(f.listBackupPaths("*.after-*")) == 0 })
	f.requireRestorable()
}

func TestGapOfTheArchiveMakesBackupsDue(t *testing.T) {
	f := newFixture(t, genpinv1.Store_STORE_FEATURE, func(config *cluster.Config) { config.Checkpoint.Interval = 1000 * time.Hour })
	history := f.MarkBackupLocation()
	archived := f.AppendRandom(5)
	gapEnd := f.AppendRandom(5)
	head := f.AppendRandom(5)
	for _, segment := range []backup.Segment{{Through: archived, Complete: archived}, {After: gapEnd, Through: head, Complete: head}} {
		require.NoError(t, history.GetArchive(0).WriteSegment(t.Context(), segment, nil))
	}
	f.first.startProcess()
	f.first.waitForHead()
	f.SetBackupWriter(f.first.name)
	f.WaitUntil("a backup follows the gap", func() bool { return len(f.listBackupPaths(fmt.Sprintf("%020d-*.verified", head))) > 0 })
	f.requireRestorable()
}
