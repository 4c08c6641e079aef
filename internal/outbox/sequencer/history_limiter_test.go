package sequencer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

func TestBackfillTakesHalfOfTheHistoryThatLiveEventsLeave(t *testing.T) {
	const store = genpinv1.Store_STORE_GRAPH
	limiter, now := HistoryLimiter{RetentionWindow: time.Minute}, time.Unix(1, 0)
	recordUsage := func(watermark, historyBytes uint64) bool {
		usages := []*genpinv1.HistoryUsage{{Store: store, HistoryBytes: historyBytes, BudgetBytes: 1000}}
		return limiter.RecordUsage(&genpinv1.SyncHeadRequest{Watermark: watermark, HistoryUsages: usages}, now)
	}
	require.True(t, limiter.CanAdmit(store), "a coordinator of the first release reports no usage")

	recordUsage(1, 600)
	limiter.RecordAdmission(store, 2, 199, now)
	require.True(t, limiter.CanAdmit(store))
	limiter.RecordAdmission(store, 3, 1, now)
	require.False(t, limiter.CanAdmit(store), "chunks count before they are applied")
	require.True(t, limiter.CanAdmit(genpinv1.Store_STORE_FEATURE))
	require.True(t, recordUsage(3, 600), "chunks of new keys add no history")

	limiter.RecordAdmission(store, 4, 200, now)
	now = now.Add(limiter.RetentionWindow)
	require.False(t, recordUsage(4, 800))
	require.False(t, limiter.CanAdmit(store))
	now = now.Add(limiter.RetentionWindow + time.Second)
	require.True(t, recordUsage(4, 800), "history that outlasts the chunks is that of live events")

	limiter.RecordAdmission(store, 5, 1, now)
	recordUsage(5, 0)
	recordUsage(5, 500)
	require.False(t, limiter.CanAdmit(store), "the limit falls with the history of live events")
}

func TestDiscardedAdmissionsUseNoHistoryBudget(t *testing.T) {
	const store = genpinv1.Store_STORE_GRAPH
	limiter, now := HistoryLimiter{RetentionWindow: time.Minute}, time.Unix(1, 0)
	limiter.RecordUsage(&genpinv1.SyncHeadRequest{HistoryUsages: []*genpinv1.HistoryUsage{{Store: store, BudgetBytes: 1000}}}, now)
	limiter.RecordAdmission(store, 2, 499, now)
	limiter.RecordAdmission(store, 3, 1, now)
	limiter.RecordAdmission(store, 3, 1, now)
	limiter.DiscardAdmissions(3)
	require.True(t, limiter.CanAdmit(store))
	limiter.RecordAdmission(store, 3, 1, now)
	require.False(t, limiter.CanAdmit(store), "the admission to generation 2 still counts")
}
