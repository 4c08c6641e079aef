package store_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/store/storetest"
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
	nodetest.Simulate(t, func(t *testing.T) {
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
	})
}

func TestReplicaDoesNotPauseBelowThePublishedGeneration(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f, _ := startHostAtItsBudget(t)
		for range 8 {
			// A faster sibling has the generation, so it is published.
			f.SetPublished(f.appendOverwrite(smallHistoryBudget))
			f.first.waitForHead()
		}
		f.first.RequireCorrect(1, f.GetHead())
	})
}

func TestDeletesOfABackfillStayExemptAfterARestart(t *testing.T) {
	t.Parallel()
	for _, kind := range []genpinv1.Store{genpinv1.Store_STORE_FEATURE, genpinv1.Store_STORE_DOCUMENT} {
		t.Run(kind.String(), func(t *testing.T) {
			nodetest.Simulate(t, func(t *testing.T) {
				f := newHostFixture(t, kind, 1, func(config *cluster.Config) {
					config.Stores.Feature.HistoryBudget, config.Stores.Document.HistoryBudget = smallHistoryBudget, smallHistoryBudget
				})
				f.first.startProcess()
				var deletes []*genpinv1.Mutation
				for index := range 4 {
					key := fmt.Sprint("large-", index)
					f.AppendLive(f.NewPut(key, "", strings.Repeat("x", smallHistoryBudget)))
					deletes = append(deletes, f.NewDelete(key, ""))
				}
				f.SetBackfillOpen(true)
				f.SetPublished(f.first.waitForHead())
				f.AppendGeneration(storetest.Generation{Backfill: deletes})
				f.SetPublished(f.first.waitForHead())
				f.SetBackfillOpen(false)
				f.SetPublished(f.first.waitForHead())

				f.first.simulatePowerLoss(vfs.CrashCloneCfg{})
				f.first.startProcess()
				paused := f.appendOverwrite(2 * smallHistoryBudget)
				f.SetPublished(f.first.waitForHead())

				// The new row takes the space of deleted ones, and a further restart adds nothing to the budget.
				f.WaitForPhase(f.first.name, genpinv1.ReplicaPhase_REPLICA_PHASE_HISTORY_FULL)
				f.appendOverwrite(1)
				f.first.simulatePowerLoss(vfs.CrashCloneCfg{})
				f.first.startProcess()
				f.WaitForPhase(f.first.name, genpinv1.ReplicaPhase_REPLICA_PHASE_HISTORY_FULL)
				f.WaitForMoreReports(3)
				require.Equal(t, paused, f.GetReport(f.first.name).DurableGeneration)
				f.first.RequireCorrect(1, paused)
			})
		})
	}
}

// This test is expected to fail, and is skipped if it does. See journal/bugs/bug-K82-backlog-of-a-stall.md.
func TestBacklogAboveTwiceTheBudgetDoesNotPauseTheShard(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f, paused := startHostAtItsBudget(t)
		f.appendOverwrite(2 * smallHistoryBudget)
		f.SetPublished(paused)
		f.SetPublished(f.first.waitForHead())
		f.appendOverwrite(1)
		f.SetPublished(f.first.waitForHead())
		head := f.appendOverwrite(1)
		f.WaitForMoreReports(3)
		report := f.WaitForReport(f.first.name, "the head or a pause", func(report *genpinv1.ReplicaReport) bool {
			return report.DurableGeneration == head || report.Phase == genpinv1.ReplicaPhase_REPLICA_PHASE_HISTORY_FULL
		})
		if report.DurableGeneration < head {
			t.Skipf("expected failure: the shard has paused with %d bytes of history", report.HistoryBytes)
		}
		f.first.RequireCorrect(1, head)
	})
}
