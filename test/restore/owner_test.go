package restore_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster"
)

func TestRestoreByRootKeepsTheOwnerOfTheSource(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can change the owner of a file")
	}
	const userID, groupID = 65534, 65533
	c := startCluster(t, cluster.Shape{}, useDefaults)
	receipt, err := c.client.Append(c.ctx, newNode("customer", "text"))
	require.NoError(t, err)
	c.waitForArchive(receipt.Generation)
	c.loseDisks()
	sourceID, target := c.Config.ClusterID, filepath.Join(c.backupDirectory, "restored")
	require.NoError(t, os.Chown(filepath.Join(c.backupDirectory, sourceID), userID, groupID))
	c.renameCluster("restored")
	requireOwner := func() {
		require.NoError(t, filepath.Walk(target, func(path string, info fs.FileInfo, err error) error {
			require.NoError(t, err)
			owner := info.Sys().(*syscall.Stat_t)
			require.Equal(t, []uint32{userID, groupID}, []uint32{owner.Uid, owner.Gid}, path)
			return nil
		}))
	}
	c.runRestore(sourceID)
	requireOwner()

	// This is the state after an interruption between the manifest and the last change of owner.
	require.NoError(t, os.Chown(target, 0, 0))
	result := c.runRestore(sourceID)
	requireOwner()
	c.startRestored(result)
}
