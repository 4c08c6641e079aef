package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/store/shard"
)

func TestSlowUploadDoesNotPauseTheReplica(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t, genpinv1.Store_STORE_FEATURE, func(config *cluster.Config) {
			enableFrequentCheckpoints(config)
			config.Stores.Feature.HistoryBudget = smallHistoryBudget
		})
		f.first.startProcess()
		backupGeneration := f.AppendRandom(20)
		f.SetPublished(backupGeneration)
		f.first.waitForHead()
		f.first.setPaused(shard.FailpointBackupUpload, true)
		f.SetBackupWriter(f.first.name)
		f.first.waitUntilPaused(shard.FailpointBackupUpload)
		// A former writer finishes its backup and begins no other.
		f.SetBackupWriter("")

		f.appendOverwrite(2 * smallHistoryBudget) // It creates the row, and adds no history.
		for range 4 {
			f.SetPublished(f.appendOverwrite(2 * smallHistoryBudget))
			f.first.collectHistory()
		}

		f.first.setPaused(shard.FailpointBackupUpload, false)
		f.WaitUntil("the backup is written", func() bool { return f.first.getMetric("backups_total", "success") == 1 })
		f.first.Stop()
		f.SetFloor(0)
		f.TrimLog(backupGeneration)
		f.second.startProcess()
		f.second.RequireCorrect(1, f.second.waitForHead())
		require.EqualValues(t, 1, f.second.getMetric("restores_total", "backup"))
	})
}
