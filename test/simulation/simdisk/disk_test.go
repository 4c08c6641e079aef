package simdisk

import (
	"bytes"
	"io"
	"io/fs"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func createFile(t *testing.T, disk *Disk, name string, content []byte) vfs.File {
	file, err := disk.Create(name, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(content)
	require.NoError(t, err)
	return file
}

func readFile(t *testing.T, disk *Disk, name string) []byte {
	file, err := disk.Open(name)
	require.NoError(t, err)
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	return content
}

func syncRoot(t *testing.T, disk *Disk) {
	root, err := disk.OpenDir("/")
	require.NoError(t, err)
	require.NoError(t, root.Sync())
}

func TestPowerLossKeepsOnlyWhatIsSynced(t *testing.T) {
	disk := New()
	file := createFile(t, disk, "/log", []byte("synced"))
	require.NoError(t, file.Sync())
	_, err := disk.LosePower(nil).Open("/log")
	require.ErrorIs(t, err, fs.ErrNotExist, "the directory was not synced")

	syncRoot(t, disk)
	_, err = file.WriteAt([]byte("overwritten"), 2)
	require.NoError(t, err)
	require.NoError(t, disk.Remove("/log"))
	require.Equal(t, "synced", string(readFile(t, disk.LosePower(nil), "/log")))
}

func TestCloneStaysExposedToPowerLoss(t *testing.T) {
	disk := New()
	createFile(t, disk, "/log", []byte("unsynced"))
	syncRoot(t, disk)
	clone := disk.Clone()
	disk.SyncAll()
	require.Equal(t, "unsynced", string(readFile(t, clone, "/log")))
	require.Empty(t, readFile(t, clone.LosePower(nil), "/log"))
}

func TestRandomPowerLossTearsWritesButNotRenames(t *testing.T) {
	disk := New()
	oldContent, newContent := bytes.Repeat([]byte{'o'}, 2*sectorBytes), bytes.Repeat([]byte{'n'}, 2*sectorBytes)
	log := createFile(t, disk, "/log", oldContent)
	createFile(t, disk, "/state", []byte("old"))
	createFile(t, disk, "/state.tmp", []byte("new"))
	disk.SyncAll()
	_, err := log.WriteAt(newContent, 0)
	require.NoError(t, err)
	require.NoError(t, disk.Rename("/state.tmp", "/state"))

	random := rand.New(rand.NewPCG(1, 2))
	logOutcomes, stateOutcomes := map[string]bool{}, map[string]bool{}
	for range 100 {
		survivor := disk.LosePower(random)
		logOutcomes[string(readFile(t, survivor, "/log"))] = true
		stateOutcomes[string(readFile(t, survivor, "/state"))] = true
	}
	require.Len(t, logOutcomes, 4, "each of two sectors is old or new")
	require.Equal(t, map[string]bool{"old": true, "new": true}, stateOutcomes)
}
