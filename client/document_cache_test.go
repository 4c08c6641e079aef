package client

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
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
	require.Equal(t, 1, cache.bodies.count)
}

func TestResponsesDoNotWaitForAnotherUpdateOfTheCache(t *testing.T) {
	cache := NewDocumentCache(1 << 20)
	isExpanded := func(historyID uint64, text string, action genpinv1.CacheAction) bool {
		_, isComplete := new(responseExpander).expandResponse(cache, encodeCachedResponse(historyID, text, action))
		return isComplete
	}
	require.True(t, isExpanded(1, "first", genpinv1.CacheAction_CACHE_ACTION_STORE))
	cache.mutex.Lock()
	require.True(t, isExpanded(1, "", genpinv1.CacheAction_CACHE_ACTION_RENEW))
	require.True(t, isExpanded(2, "second", genpinv1.CacheAction_CACHE_ACTION_STORE))
	cache.applyUpdatesAndUnlock()
	require.True(t, isExpanded(2, "", genpinv1.CacheAction_CACHE_ACTION_LOAD))
}

func TestBodiesThatARequestAnnouncesOutlastASlowRead(t *testing.T) {
	const bodyCount = 640
	// Each response has another body, of the same size.
	text := strings.Repeat("x", 1000)
	cache := NewDocumentCache(bodyCount * (len(text) + cachedBodyOverheadBytes))
	var historyID uint64
	addBodies := func(count int) {
		for range count {
			historyID++
			new(responseExpander).expandResponse(cache, encodeCachedResponse(historyID, text, genpinv1.CacheAction_CACHE_ACTION_STORE))
		}
	}
	addBodies(2 * bodyCount)
	isHeldAfterRead := func(addedCount int) bool {
		var state genpinv1.DocumentCache
		require.NoError(t, state.UnmarshalVT(*cache.encodedState.Load()))
		startAddedBytes := cache.addedBytes.Load()
		addBodies(addedCount)
		cache.observeLag(startAddedBytes)
		addBodies(bodyCount / 32)
		return state.OldestEpoch > cache.firstEpoch
	}
	require.False(t, isHeldAfterRead(bodyCount/4))
	require.True(t, isHeldAfterRead(bodyCount/4))

	addBodies(2 * bodyCount)
	require.False(t, isHeldAfterRead(bodyCount/4), "the reserve must shrink again")
}

func TestConcurrentResponsesKeepTheSizeExactAndWithinTheLimit(t *testing.T) {
	const limitBytes = 64 << 10
	cache := NewDocumentCache(limitBytes)
	var group sync.WaitGroup
	for seed := range uint64(4) {
		group.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for range 5000 {
				historyID := 1 + random.Uint64N(300)
				text := strings.Repeat("x", int(historyID))
				action := genpinv1.CacheAction(1 + random.IntN(3))
				response := encodeCachedResponse(historyID, "", action)
				if action == genpinv1.CacheAction_CACHE_ACTION_STORE {
					response = encodeCachedResponse(historyID, text, action)
				}
				if expanded, isComplete := new(responseExpander).expandResponse(cache, response); isComplete {
					assert.Equal(t, encodeCachedResponse(0, text, genpinv1.CacheAction_CACHE_ACTION_UNSPECIFIED), expanded)
				} else {
					assert.NotEqual(t, genpinv1.CacheAction_CACHE_ACTION_STORE, action)
				}
				assert.LessOrEqual(t, cache.GetStatistics().SizeBytes, limitBytes)
			}
		})
	}
	group.Wait()
	heldBytes := 0
	slots := cache.bodies.getSlots()
	for index := range slots {
		if body := slots[index].body.Load(); body != nil {
			_, foundIndex := slots.findBody(body.key)
			require.Equal(t, index, foundIndex)
			heldBytes += body.getSize()
		}
	}
	require.Equal(t, heldBytes, cache.GetStatistics().SizeBytes)
	require.Greater(t, heldBytes, limitBytes/2)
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
