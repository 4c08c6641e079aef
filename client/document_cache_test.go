package client

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/storewire"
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

// BenchmarkDocumentCache reports what a full cache costs for a response with 20 bodies of 1 KB.
func BenchmarkDocumentCache(b *testing.B) {
	const heldCount = 100_000
	text := strings.Repeat("x", 1000)
	var response, document []byte
	expandResponse := func(cache *DocumentCache, action genpinv1.CacheAction, drawID func() int) {
		response = response[:0]
		for range 20 {
			document = wire.AppendBytes(document[:0], storewire.DocumentID, strconv.Itoa(drawID()))
			document = wire.AppendVarint(document, fieldnumber.DocumentWrittenGeneration, 7)
			if action == genpinv1.CacheAction_CACHE_ACTION_STORE {
				document = wire.AppendBytes(document, storewire.DocumentText, text)
			}
			document = wire.AppendFixed32(document, fieldnumber.DocumentScore, 1)
			document = wire.AppendVarint(document, fieldnumber.DocumentCacheAction, uint64(action))
			response = wire.AppendBytes(response, fieldnumber.GetContextResponseDocuments, document)
		}
		response = wire.AppendVarint(response, fieldnumber.GetContextResponseCacheHistoryID, 1)
		expander := responseExpanderPool.Get().(*responseExpander)
		defer expander.release()
		if _, isComplete := expander.expandResponse(cache, response); !isComplete {
			b.Fatal("the cache lacks a body")
		}
	}
	cache := NewDocumentCache(defaultDocumentCacheBytes)
	lastID := 0
	drawNewID := func() int {
		lastID++
		return lastID
	}
	for lastID < 3*heldCount {
		expandResponse(cache, genpinv1.CacheAction_CACHE_ACTION_STORE, drawNewID)
	}
	b.Run("held", func(b *testing.B) {
		for b.Loop() {
			expandResponse(cache, genpinv1.CacheAction_CACHE_ACTION_LOAD, func() int { return lastID - rand.IntN(heldCount) })
		}
	})
	b.Run("new", func(b *testing.B) {
		for b.Loop() {
			expandResponse(cache, genpinv1.CacheAction_CACHE_ACTION_STORE, drawNewID)
		}
	})
}
