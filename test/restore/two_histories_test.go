package restore_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster"
)

func TestRestoreRefusesSegmentsOfTwoHistories(t *testing.T) {
	c := startCluster(t, cluster.Shape{}, useDefaults)
	snapshot, mountPoint := c.saveDisks(), t.TempDir()
	// runCluster returns the end of the archive, which is above generation.
	runCluster := func(generation uint64) uint64 {
		require.NoError(t, c.StartAll())
		c.waitUntil("the head has passed the generation", func() bool {
			marker, err := c.client.CreateSourceMarker(c.ctx)
			return err == nil && marker > generation
		})
		c.waitForArchive(generation + 1)
		c.loseDisks()
		return c.waitForArchive(generation + 1).GetEnd()
	}
	archiveEnd := runCluster(10)

	c.replaceDisks(snapshot, c.Config.ListNodes()...)
	c.linkBackupLocation(mountPoint)
	runCluster(archiveEnd)

	// An operator moves the later segments from the mount point to the volume.
	var movedPaths []string
	directory := filepath.Dir(c.listObjects(c.Config.ClusterID, "outbox-0", "*.segment")[0])
	for _, segment := range c.waitForArchive(archiveEnd + 1).FindChain(archiveEnd) {
		path := filepath.Join(directory, segment.String())
		require.NoError(t, os.Rename(strings.Replace(path, c.backupDirectory, mountPoint, 1), path))
		movedPaths = append(movedPaths, path)
	}
	c.linkBackupLocation(c.backupDirectory)
	sourceID := c.renameCluster("restored")
	c.requireFailedRestore(sourceID, "the archive has two histories")

	for _, path := range movedPaths {
		require.NoError(t, os.Remove(path))
	}
	require.Equal(t, archiveEnd, c.runRestore(sourceID).RestoredGeneration)
}
