package upgrade

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/clustertest"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

// In release 1f8b8a7, two members pair while the third is silent: each ignores the third until the other releases it.
func TestUpgradeOfAPairedMemberReleasesItsPartner(t *testing.T) {
	t.Parallel()
	previous := buildRelease(t, format3ReleaseCommit)
	installedPath := filepath.Join(t.TempDir(), "genpin")
	installBinary(t, installedPath, previous.binary)
	config := nodetest.NewConfig(t, cluster.Shape{OutboxNodeCount: 3, PartitionCount: 1})
	processes := clustertest.Start(t, config, supervisor.Options{Binary: installedPath})
	waitForEveryGroup := func(name, message string) {
		waitUntil(t, name+" logs "+message, func() bool {
			return strings.Count(readLog(t, processes, name), message) >= config.Outbox.PartitionCount+2
		})
	}
	require.NoError(t, processes.Pause("outbox-2"))
	waitForEveryGroup("outbox-0", "a peer can now restart without the silent member")
	waitForEveryGroup("outbox-1", "a peer can now restart without the silent member")
	clustertest.RunCommand(t, previous.binary, processes, `{"put_node": {"id": "a", "type": "while-paired"}}`, "append", "-")

	require.NoError(t, processes.Kill("outbox-1"))
	installBinary(t, installedPath, clustertest.GetBinary(t))
	require.NoError(t, processes.Start("outbox-1"))
	require.NoError(t, processes.Resume("outbox-2"))
	require.NoError(t, processes.WaitUntilServing(t.Context()))
	waitForEveryGroup("outbox-0", "the pairing has ended")

	require.NoError(t, processes.Kill("outbox-1"))
	clustertest.RunCommand(t, previous.binary, processes, `{"put_node": {"id": "b", "type": "released"}}`, "append", "-")
	require.Contains(t, clustertest.RunCommand(t, previous.binary, processes, "", "read", "a", "--omit-features"), "while-paired")
}
