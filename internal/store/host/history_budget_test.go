package host

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/storekit"
)

func TestHistoryBudgetExemptsAPublishedBacklogUntilTheFloorPassesIt(t *testing.T) {
	budget := historyBudget{budgetBytes: 1000}
	for generation := uint64(2); generation <= 16; generation++ {
		budget.recordCommit(generation, 100)
		budget.recordPublication(1, generation, 1)
		require.EqualValues(t, 1000, budget.getLimit(), "nothing is exempt during the stall")
	}
	for _, step := range []struct{ published, floor, expectedLimit uint64 }{{4, 1, 1300}, {16, 1, 2000}, {16, 15, 2000}, {16, 16, 1000}} {
		budget.recordPublication(step.published, 16, step.floor)
		require.Equal(t, step.expectedLimit, budget.getLimit(), "%+v", step)
	}
}

func TestHistoryBudgetExemptsOnlyOneCommitWhilePublicationKeepsUp(t *testing.T) {
	budget := historyBudget{budgetBytes: 1000}
	for generation := uint64(2); generation < 100; generation++ {
		budget.recordCommit(generation, 10)
		budget.recordPublication(generation-1, generation, 1)
		budget.recordPublication(generation, generation, 1)
		require.EqualValues(t, 1010, budget.getLimit())
	}
}

func TestHistoryBudgetExemptsTheCatchUpOfTheSlowestReplica(t *testing.T) {
	const head, loadedBytes = 20, 500
	budget := historyBudget{budgetBytes: 1000}
	budget.recordCommit(10, loadedBytes)
	budget.recordPublication(10, head, 1)
	require.EqualValues(t, 1000, budget.getLimit(), "published history that was loaded is not exempt")
	for generation := uint64(11); generation <= head; generation++ {
		budget.recordCommit(generation, 90)
		budget.recordPublication(generation-1, head, 1)
		budget.recordPublication(generation, head, 1)
		require.Equal(t, 1000+90*(generation-10), budget.getLimit())
	}
	budget.recordPublication(head, head, head)
	require.EqualValues(t, 1000, budget.getLimit())
}

func TestHistoryBudgetKeepsFewSamplesOfSmallCommits(t *testing.T) {
	budget := historyBudget{budgetBytes: 1 << 20}
	for generation := range budget.budgetBytes {
		budget.recordCommit(generation+1, 1)
	}
	require.Len(t, budget.unpublished, samplesPerBudget)
}

func TestHistoryBudgetExemptsWhatABackfillHasDeletedUntilTheFloorPassesIt(t *testing.T) {
	budget := historyBudget{budgetBytes: 1000}
	budget.recordLiveBytes(2, 9000, 5000, true)
	budget.recordLiveBytes(3, 5000, 2000, true)
	require.EqualValues(t, 1000+7000, budget.getLimit())
	budget.recordLiveBytes(4, 2000, 3000, false)
	require.EqualValues(t, 1000+6000, budget.getLimit(), "new rows take the space of deleted ones")
	budget.recordPublication(4, 4, 2)
	require.EqualValues(t, 1000+2000, budget.getLimit())
	budget.recordPublication(4, 4, 3)
	require.EqualValues(t, 1000, budget.getLimit())
	budget.recordLiveBytes(5, 3000, 0, false)
	require.EqualValues(t, 1000, budget.getLimit(), "the deletes of live events count")
}

func TestHistoryBudgetBoundsRowsThatAreInsertedAndDeletedInTurn(t *testing.T) {
	budget := historyBudget{budgetBytes: 1000}
	for generation := uint64(2); generation < 100; generation += 2 {
		budget.recordLiveBytes(generation, 0, 100, true)
		budget.recordLiveBytes(generation+1, 100, 0, true)
	}
	require.EqualValues(t, 1100, budget.getLimit())
	require.Len(t, budget.peaks, 1)
}

func TestHistoryBudgetKeepsFewSamplesOfSmallDeletes(t *testing.T) {
	budget := historyBudget{budgetBytes: 1 << 20}
	for generation := range budget.budgetBytes {
		budget.recordLiveBytes(generation+1, budget.budgetBytes-generation, budget.budgetBytes-generation-1, true)
	}
	require.Len(t, budget.peaks, samplesPerBudget)
}

func TestPeaksOfLoadedHistoryEqualThoseOfItsCommits(t *testing.T) {
	const floor = 2
	scan := peakScan{changes: map[uint64]liveChange{}}
	for _, row := range []struct {
		key                   string
		generation, byteCount int
		isBackfill            bool
	}{
		{"a", 3, 0, true}, {"a", 1, 4000, false},
		{"b", 6, 100, false}, {"b", 4, 500, true}, {"b", 2, 3000, true},
		{"c", 5, 700, true},
		{"d", 2, 0, true}, {"d", 1, 9000, false},
	} {
		mutation := storekit.Mutation{Key: []byte(row.key), Value: make([]byte, max(row.byteCount-1, 0)), Delete: row.byteCount == 0, Backfill: row.isBackfill}
		scan.addVersion(storekit.Version{Mutation: mutation, Generation: uint64(row.generation)}, floor)
	}
	committed := historyBudget{budgetBytes: 1000}
	committed.recordLiveBytes(3, 7000, 3000, true)
	committed.recordLiveBytes(4, 3000, 500, true)
	committed.recordLiveBytes(5, 500, 1200, true)
	committed.recordLiveBytes(6, 1200, 800, false)
	committed.recordLiveBytes(7, 800, 0, true)
	loaded := historyBudget{budgetBytes: 1000}
	loaded.recordLiveBytes(7, 800, 0, true)
	loaded.mergePeaks(scan.listPeaks(800))
	require.Equal(t, committed, loaded)
}
