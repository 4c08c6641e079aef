package store_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
)

const smallHistoryBudget = 64 << 10

// startHostAtItsBudget returns a host whose shard has paused at generation paused, ahead of publication.
func startHostAtItsBudget(t *testing.T) (f *fixture, paused uint64) {
	f = newHostFixture(t, genpinv1.Store_STORE_FEATURE, 1, func(config *cluster.Config) { config.Stores.Feature.HistoryBudget = smallHistoryBudget })
	f.first.startProcess()
	f.SetPublished(f.appendOverwrite(smallHistoryBudget))
	f.first.waitForHead()
	paused = f.appendOverwrite(smallHistoryBudget / 2)
	f.WaitForPhase(f.first.name, genpinv1.ReplicaPhase_REPLICA_PHASE_HISTORY_FULL)
	return f, paused
}

func (f *fixture) appendOverwrite(valueBytes int) uint64 {
	return f.AppendLive(f.NewPut("key", "", strings.Repeat("x", valueBytes)))
}

func TestBacklogOfAPublicationStallDoesNotPauseTheShardAfterIt(t *testing.T) {
	f, paused := startHostAtItsBudget(t)
	f.appendOverwrite(smallHistoryBudget)
	f.WaitForMoreReports(3)
	require.Equal(t, paused, f.GetReport(f.first.name).DurableGeneration, "the budget holds during the stall")

	f.SetPublished(paused)
	f.SetPublished(f.first.waitForHead())
	f.WaitForPhase(f.first.name, genpinv1.ReplicaPhase_REPLICA_PHASE_SERVING)
	f.appendOverwrite(1)
	f.SetPublished(f.first.waitForHead())
	report := f.WaitForPhase(f.first.name, genpinv1.ReplicaPhase_REPLICA_PHASE_HISTORY_FULL)
	require.Greater(t, report.HistoryBytes, uint64(2*smallHistoryBudget))
	f.first.RequireCorrect(1, f.GetHead())
}

func TestReplicaDoesNotPauseBelowThePublishedGeneration(t *testing.T) {
	f, _ := startHostAtItsBudget(t)
	for range 8 {
		// A faster sibling has the generation, so it is published.
		f.SetPublished(f.appendOverwrite(smallHistoryBudget))
		f.first.waitForHead()
	}
	f.first.RequireCorrect(1, f.GetHead())
}
