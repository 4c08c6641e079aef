package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

func TestBlockerNamesAnOutboxSetIfEveryShardWaitsForItOrItIsDown(t *testing.T) {
	h := newHarness()
	first, second := h.connect("a", 0), h.connect("b", 1)
	h.report(1, first, second)
	h.publishAfter(0)
	h.outbox.freshness.addSample(5, h.now)
	h.publishAfter(time.Second)
	first.report.AwaitedOutboxSet, second.report.AwaitedOutboxSet = new(uint32(1)), new(uint32(1))
	blocker := h.findBlocker(h.now)
	require.Zero(t, blocker.Store)
	require.Contains(t, blocker.Cause, "outbox set 1")

	second.report.DurableGeneration = 5
	blocker = h.findBlocker(h.now)
	require.Equal(t, graphStore, blocker.Store)
	require.Equal(t, "a waits for outbox set 1", blocker.Cause)

	h.outbox.unavailableSets = []uint32{2}
	require.Equal(t, graphStore, h.findBlocker(h.now).Store)
	h.outbox.unavailableSets = []uint32{1, 2}
	blocker = h.findBlocker(h.now)
	require.Zero(t, blocker.Store)
	require.Equal(t, "outbox set 1 has no serving node", blocker.Cause)
}

func TestHistoryUsageIsThatOfTheReplicaNearestToItsBudget(t *testing.T) {
	h := newHarness()
	large, small, unlimited := h.connect("large", 0), h.connect("small", 1), h.connect("unlimited", 1)
	h.report(1, large, small, unlimited)
	require.Empty(t, h.listHistoryUsages())
	large.report.HistoryBytes, large.report.HistoryBudgetBytes = 500, 1000
	small.report.HistoryBytes, small.report.HistoryBudgetBytes = 10, 100
	require.Equal(t, []*genpinv1.HistoryUsage{{Store: graphStore, HistoryBytes: 10, BudgetBytes: 100}}, h.listHistoryUsages())
}

// K1193
func TestReplicaThatStaysBehindHoldsOnlyTheArchive(t *testing.T) {
	h := newHarness()
	a, slow, b := h.connect("a", 0), h.connect("slow", 0), h.connect("b", 1)
	runUntil := func(generation uint64, duration time.Duration) {
		for end := h.now + duration; h.now < end; {
			h.now += time.Second
			h.report(generation, a, b)
			h.recordReport(slow, slow.report, h.now)
		}
		a.report.BackupGeneration, b.report.BackupGeneration = generation, generation
	}
	h.report(10, a, slow, b)
	runUntil(100, maxLogHoldTime/2)
	require.False(t, slow.isInSync)
	require.EqualValues(t, 10, h.computeDeliveredGeneration())
	runUntil(200, maxLogHoldTime)
	require.EqualValues(t, 200, h.computeDeliveredGeneration())
	require.EqualValues(t, 10, h.computeTrimGeneration())

	h.recordReport(slow, &genpinv1.ReplicaReport{RestoreGeneration: 200}, h.now)
	runUntil(300, maxLogHoldTime/2)
	require.EqualValues(t, 200, h.computeDeliveredGeneration())
	runUntil(400, maxLogHoldTime)
	require.EqualValues(t, 400, h.computeDeliveredGeneration())
	require.EqualValues(t, 200, h.computeTrimGeneration())
}
