package document

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/mvcc"
	"github.com/bilmora/genpin/internal/vector"
)

func TestHeavyKeywordSearchIsDeclinedOrWaitsForAPermitUntilItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		index := NewIndex(Options{CoreCount: 2})
		store := index.NewStore(mvcc.NewMemoryEngine())
		defer func() { require.NoError(t, store.Close()) }()
		require.NoError(t, store.SetSchema(&genpinv1.Schema{Keywords: &genpinv1.KeywordSchema{FirstGeneration: 1}}))
		var commonText string
		for number := range 200 {
			commonText += fmt.Sprint(" w", number)
		}
		for number := range 2000 {
			value := encodeDocument(&genpinv1.StoredDocument{Text: fmt.Sprint("rare", number, commonText)})
			_, err := store.Apply(1, mvcc.Mutation{Key: formatKey(number), Value: value})
			require.NoError(t, err)
		}
		search := func(text string, isDeclinable bool) Result {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			request := &genpinv1.SearchQuery{Generation: 1, K: 5, Text: text, IsDeclinable: isDeclinable}
			return index.Search(ctx, []Query{{Request: request, Stores: []*Store{store}}})[0]
		}

		require.NoError(t, index.heavyPermits.acquire(t.Context()))
		require.Len(t, search("rare7", true).Hits, 1)
		require.Equal(t, Result{IsDeclined: true}, search(commonText, true))
		require.ErrorIs(t, search(commonText, false).Err, context.DeadlineExceeded)

		// The search passes its permit on after a time slice, and ends at its deadline without one.
		var result Result
		var goroutines sync.WaitGroup
		goroutines.Go(func() { result = search(commonText, false) })
		synctest.Wait()
		goroutines.Go(func() { _ = index.heavyPermits.acquire(t.Context()) })
		synctest.Wait()
		index.heavyPermits.release()
		goroutines.Wait()
		require.ErrorIs(t, result.Err, context.DeadlineExceeded)

		index.heavyPermits.release()
		require.Len(t, search(commonText, false).Hits, 5)
		require.Empty(t, index.heavyPermits)
	})
}

func TestHeavyVectorSearchesEndWithTheirContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	results := newHeavyPermits(1).searchVectors(ctx, fakeSearcher{search: func(queries []vector.Query, _ vector.Parallelizer) []vector.Result {
		cancel()
		return echoGenerations(queries)
	}}, make([]vector.Query, maxPassQueries+1))
	require.NoError(t, results[maxPassQueries-1].Err)
	require.Equal(t, []vector.Result{{Err: context.Canceled}}, results[maxPassQueries:])
}
