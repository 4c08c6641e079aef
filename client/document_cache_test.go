package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/wire"
	"github.com/bilmora/genpin/internal/wire/fieldnumber"
)

// encodeCachedResponse returns a response with one document, whose fields are in a gateway's order.
func encodeCachedResponse(historyID uint64, text string, action genpinv1.CacheAction) []byte {
	document, _ := (&genpinv1.Document{Id: "a", WrittenGeneration: 7, Text: text}).MarshalVT()
	document = wire.AppendFixed32(document, fieldnumber.DocumentScore, 1)
	document = wire.AppendVarint(document, fieldnumber.DocumentCacheAction, uint64(action))
	response := wire.AppendVarint(nil, fieldnumber.GetContextResponseGeneration, 9)
	response = wire.AppendBytes(response, fieldnumber.GetContextResponseDocuments, document)
	response = wire.AppendVarint(response, fieldnumber.GetContextResponseCacheHistoryID, historyID)
	return wire.AppendVarint(response, fieldnumber.GetContextResponseInvalidDocumentCount, 3)
}

func TestBodiesOfDifferentHistoriesAreKeptApart(t *testing.T) {
	cache := NewDocumentCache(1 << 20)
	texts := []string{"first", "second"}
	for index, text := range texts {
		historyID := uint64(index + 1)
		reference := encodeCachedResponse(historyID, "", genpinv1.CacheAction_CACHE_ACTION_LOAD)
		_, isComplete := new(responseExpander).expandResponse(cache, reference)
		require.False(t, isComplete)

		for _, response := range [][]byte{encodeCachedResponse(historyID, text, genpinv1.CacheAction_CACHE_ACTION_STORE), reference} {
			expanded, isComplete := new(responseExpander).expandResponse(cache, response)
			require.True(t, isComplete)
			require.Equal(t, encodeCachedResponse(0, text, genpinv1.CacheAction_CACHE_ACTION_UNSPECIFIED), expanded)
		}
	}
}

// A gateway compares 16 bits of the epochs, and a corpus that fits never ends an epoch by eviction.
func TestRangeOfEpochsStaysBoundedWhileBodiesAreReceivedAgain(t *testing.T) {
	cache := NewDocumentCache(epochsPerLimit * cachedBodyOverheadBytes)
	response := encodeCachedResponse(1, "text", genpinv1.CacheAction_CACHE_ACTION_STORE)
	for range 2 * maxEpochCount {
		new(responseExpander).expandResponse(cache, response)
	}
	var state genpinv1.DocumentCache
	require.NoError(t, state.UnmarshalVT(*cache.encodedState.Load()))
	require.EqualValues(t, 2*maxEpochCount, state.Epoch)
	require.Less(t, state.Epoch-state.OldestEpoch, uint32(maxEpochCount))
	require.Equal(t, 1, cache.bodies.Len())
}
