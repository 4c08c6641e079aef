package capture_test

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/cluster/clustertest"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
)

// restoreCluster runs genpin restore for a new cluster_id, beside the running cluster.
func (f *fixture) restoreCluster(clusterID string) {
	config := *f.processes.Config
	config.ClusterID = clusterID
	path := clustertest.NewSupervisor(f.t, &config, supervisor.Options{}).GetConfigPath()
	output, err := exec.CommandContext(f.t.Context(), f.binary, "restore", "--config", path, "--from", f.processes.Config.ClusterID).CombinedOutput()
	require.NoError(f.t, err, "%s", output)
	require.Contains(f.t, string(output), "\n"+streamName+" ")
}

func TestRestoredClusterGetsWhatItsArchiveLacked(t *testing.T) {
	c := startScores(t, scoresMapping)
	config := c.processes.Config
	c.executeSQL("INSERT INTO scores (id, score) VALUES (101, 1)")
	c.waitForSource()
	generation, err := c.client.CreateSourceMarker(t.Context())
	require.NoError(t, err)
	c.waitUntil("the generation is archived", func() bool {
		records, err := backup.ReadClusterRecords(t.Context(), config.BackupURL, config.ClusterID)
		require.NoError(t, err)
		if len(records.ArchivedHistories) == 0 {
			return false
		}
		segments, err := backup.ListArchive(t.Context(), config, 0, records.ArchivedHistories[0])
		require.NoError(t, err)
		return segments.GetEnd() >= generation
	})
	// The copy is taken early, so it lacks commits that the slot has released.
	c.restoreCluster("restored")
	c.executeSQL("DELETE FROM scores WHERE id = 101; INSERT INTO scores (id, score) VALUES (102, 2)")
	position := c.queryText("pg_current_wal_lsn()")
	c.waitUntil("the slot has released the commit", func() bool {
		return c.queryText("(SELECT confirmed_flush_lsn + 1 >= '"+position+"' FROM pg_replication_slots WHERE slot_name = $slot)") == "true"
	})
	c.stop()
	originalSlotName := c.getSlotName()
	for _, spec := range config.ListNodes() {
		require.NoError(t, c.processes.Kill(spec.Name))
		require.NoError(t, os.RemoveAll(c.processes.GetDataDirectory(spec.Name)))
	}

	config.ClusterID = "restored"
	c.useCluster(clustertest.Start(t, config, supervisor.Options{}))
	assert.Equal(t, newScore(1.0), c.readFeatures("c-101"))
	c.startCapture(scoresMapping).waitForSource()
	assert.Nil(t, c.readFeatures("c-101"))
	assert.Equal(t, newScore(2.0), c.readFeatures("c-102"))
	// The original cluster could still need its slot.
	c.requireReportOfSlot(originalSlotName)
	c.executeSQL("SELECT pg_drop_replication_slot('" + originalSlotName + "')")
	c.waitUntil("the report ends", func() bool {
		state, err := c.client.GetStream(t.Context(), streamName)
		return err == nil && state.SourceStatus == ""
	})
}
