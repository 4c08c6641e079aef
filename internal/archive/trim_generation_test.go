package archive

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/outboxpb"
)

func TestArchiveIsKeptForTheBackupThatARestoreNeeds(t *testing.T) {
	fromTen := backup.Segments{{After: 10, Through: 15, Complete: 15}}
	fromStart := backup.Segments{{Through: 15, Complete: 15}}
	for name, test := range map[string]struct {
		generations []uint64
		segments    backup.Segments
		expected    uint64
	}{
		"no backup":                     {nil, fromTen, 0},
		"one backup":                    {[]uint64{12}, fromTen, 12},
		"two backups":                   {[]uint64{20, 12}, fromStart, 12},
		"archive not yet listed":        {[]uint64{21, 20, 12}, nil, 12},
		"overlapping writers":           {[]uint64{21, 20, 10}, fromTen, 10},
		"reached overlapping writers":   {[]uint64{15, 15, 10}, fromTen, 15},
		"overlapping first writers":     {[]uint64{21, 20}, fromStart, 0},
		"late backup below the archive": {[]uint64{20, 12, 5}, fromTen, 12},
	} {
		var backups []backup.Backup
		for _, generation := range test.generations {
			backups = append(backups, backup.Backup{Generation: generation})
		}
		required, err := findRequiredGeneration(backups, test.segments, func() (uint64, error) { return 15, nil })
		require.NoError(t, err)
		require.Equal(t, test.expected, required, name)
	}
}

func TestMissingArchiveRequiresNoFurtherBackup(t *testing.T) {
	backups := []backup.Backup{{Generation: 21}, {Generation: 20}, {Generation: 12}}
	required, err := findRequiredGeneration(backups, nil, func() (uint64, error) { return math.MaxUint64, nil })
	require.NoError(t, err)
	require.EqualValues(t, 20, required)
}

func TestRestorableGenerationIgnoresRemovalByAnotherNodeUnlessBackupsAreMissing(t *testing.T) {
	segments := backup.Segments{{After: 20, Through: 30}, {After: 30, Through: 40}, {After: 50, Through: 60}}
	for _, trimGeneration := range []uint64{0, 10, 25} {
		require.EqualValues(t, 40, backupSummary{trimGeneration: trimGeneration}.findRestorableGeneration(segments, 25), trimGeneration)
	}
	require.Zero(t, backupSummary{missingErr: errors.New("no backup")}.findRestorableGeneration(segments, 25))
}

func TestOnlyCurrentBackupsStandForTheMarker(t *testing.T) {
	directory := t.TempDir()
	config := &cluster.Config{ClusterID: "test", BackupURL: "file://" + directory}
	config.Stores.Graph.ShardCount = 2
	a := New(t.Context(), config, 0, getMaxHead)
	writeBackup := func(shard int, generation uint64) {
		name := filepath.Join(directory, fmt.Sprintf("test/graph-%d/%016x/%020d-0", shard, testHistoryID, generation))
		require.NoError(t, os.MkdirAll(filepath.Dir(name), 0o700))
		require.NoError(t, errors.Join(os.WriteFile(name+".checkpoint", nil, 0o600), os.WriteFile(name+".verified", nil, 0o600)))
	}
	tryToMark := func(trimGeneration uint64) error {
		require.NoError(t, a.MarkIfBackupsAreCurrent(&outboxpb.Cut{HistoryId: testHistoryID, TrimGeneration: trimGeneration}))
		return a.RefreshSegments(testHistoryID)
	}
	require.ErrorIs(t, tryToMark(0), backup.ErrUnmarked)
	writeBackup(0, 10)
	writeBackup(1, 9)
	require.ErrorIs(t, tryToMark(10), backup.ErrUnmarked)
	writeBackup(1, 10)
	require.NoError(t, tryToMark(10))
}

func TestGapIsAnErrorUntilEveryShardHasALaterBackup(t *testing.T) {
	interrupted := backup.Segments{{After: 20, Through: 30}, {After: 50, Through: 60}}
	require.ErrorContains(t, backupSummary{restoreStart: 25, archiveStart: 20}.checkGaps(interrupted), "lacks generation 50")
	require.ErrorContains(t, backupSummary{restoreStart: 49, archiveStart: 50}.checkGaps(interrupted[1:]), "lacks generation 50")
	require.NoError(t, backupSummary{restoreStart: 50, archiveStart: 50}.checkGaps(interrupted))
	require.NoError(t, backupSummary{restoreStart: 25, archiveStart: 20}.checkGaps(interrupted[1:]), "the writer has trimmed since the listing")
	require.NoError(t, backupSummary{}.checkGaps(nil))
}
