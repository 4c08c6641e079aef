package archive

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/backup"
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
