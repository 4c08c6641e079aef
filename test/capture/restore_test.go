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

// waitForArchive waits until the archive holds every event that has been saved.
func (f *fixture) waitForArchive() {
	config := f.processes.Config
	generation, err := f.client.CreateSourceMarker(f.t.Context())
	require.NoError(f.t, err)
	f.waitUntil("the generation is archived", func() bool {
		records, err := backup.ReadClusterRecords(f.t.Context(), config.BackupURL, config.ClusterID)
		require.NoError(f.t, err)
		if len(records.ArchivedHistories) == 0 {
			return false
		}
		segments, err := backup.ListArchive(f.t.Context(), config, 0, records.ArchivedHistories[0])
		require.NoError(f.t, err)
		return segments.GetEnd() >= generation
	})
}

// replaceCluster destroys the running cluster, and starts the one that restoreCluster created for clusterID.
func (f *fixture) replaceCluster(clusterID string) {
	config := f.processes.Config
	for _, spec := range config.ListNodes() {
		require.NoError(f.t, f.processes.Kill(spec.Name))
		require.NoError(f.t, os.RemoveAll(f.processes.GetDataDirectory(spec.Name)))
	}
	config.ClusterID = clusterID
	f.useCluster(clustertest.Start(f.t, config, supervisor.Options{}))
}

func TestRestoredClusterGetsWhatItsArchiveLacked(t *testing.T) {
	c := startScores(t, scoresMapping)
	c.executeSQL("INSERT INTO scores (id, score) VALUES (101, 1)")
	c.waitForSource()
	c.waitForArchive()
	// The copy is taken early, so it lacks commits that the slot has released.
	c.restoreCluster("restored")
	c.executeSQL("DELETE FROM scores WHERE id = 101; INSERT INTO scores (id, score) VALUES (102, 2)")
	position := c.queryText("pg_current_wal_lsn()")
	c.waitUntil("the slot has released the commit", func() bool {
		return c.queryText("(SELECT confirmed_flush_lsn + 1 >= '"+position+"' FROM pg_replication_slots WHERE slot_name = $slot)") == "true"
	})
	c.stop()
	originalSlotName := c.getSlotName()
	c.replaceCluster("restored")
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

func TestRestoredClusterKeepsAndClearsMarks(t *testing.T) {
	f := newFixture(t, fixtureOptions{}, scoresSQL+phonesSQL+invalidPhonesSQL)
	mapping := "max_source_lag: 8760h\n" + phonesMapping
	c := f.startCapture(mapping)
	c.waitForSource()
	f.waitForArchive()
	f.restoreCluster("restored")
	c.stop()
	f.replaceCluster("restored")
	f.requireInvalidPhones()

	f.executeSQL(`DELETE FROM phones WHERE name <> 'good' AND name <> 'nan'; UPDATE phones SET price = 2`)
	f.startCapture(mapping).waitForSource()
	assert.Empty(t, f.listMarks())
	assert.Equal(t, []string{"p-nan"}, listTargets(f.readWalk("c-2", "owns")))
	assert.Equal(t, []string{"p-good", "p-nan"}, f.listDocumentIDs())
}
