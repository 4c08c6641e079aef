package executor

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
)

func TestDocumentCacheKeepsUsedBodiesWithinBudget(t *testing.T) {
	const budget = 16 * segmentBytes
	cache := newDocumentCache(budget)
	addDocument := func(id string, generation uint64, text string) []byte {
		stored, err := (&genpinv1.StoredDocument{Text: text, Vector: []float32{1}}).MarshalVT()
		require.NoError(t, err)
		return cache.addBody([]byte(id), generation, stored)
	}
	getBody := func(id string, generation uint64) []byte {
		hits := []hit{{id: []byte(id), generation: generation}}
		cache.getBodies(hits)
		return hits[0].body
	}
	requireBody := func(body []byte, id, text string) {
		var document genpinv1.Document
		require.NoError(t, proto.Unmarshal(body, &document))
		require.True(t, proto.Equal(&genpinv1.Document{Id: id, WrittenGeneration: 1, Text: text}, &document), "document %s", id)
	}
	addDocument("hot", 1, "used often")
	evicted := addDocument("cold", 1, "used once")
	for i := range 20_000 {
		addDocument(fmt.Sprint(i), 1, strings.Repeat("x", 1000))
		require.LessOrEqual(t, cache.size, budget)
		if i%100 == 0 {
			requireBody(getBody("hot", 1), "hot", "used often")
		}
	}
	require.Nil(t, getBody("hot", 2))
	require.Nil(t, getBody("cold", 1))
	requireBody(evicted, "cold", "used once")
	require.Less(t, cache.locations.count, budget/1000)

	large := strings.Repeat("y", 2*budget)
	requireBody(addDocument("large", 1, large), "large", large)
	require.Zero(t, cache.locations.count)
}

func TestDocumentCacheBelowOneSegmentKeepsBodies(t *testing.T) {
	cache := newDocumentCache(segmentBytes / 2)
	cache.addBody([]byte("a"), 1, nil)
	hits := []hit{{id: []byte("a"), generation: 1}}
	cache.getBodies(hits)
	require.NotNil(t, hits[0].body)
}

// simulateQueue serves 30 reads a millisecond for three seconds, and returns the counts of served and refused reads.
func simulateQueue(burst, arrivalsPerMillisecond int) (servedCount, refusedCount int, lastDelay time.Duration) {
	var detector overloadDetector
	queue, isRefusing := make([]time.Duration, burst), false
	for now := time.Duration(0); now < 3*time.Second; now += time.Millisecond {
		for range arrivalsPerMillisecond {
			if isRefusing {
				refusedCount++
			} else {
				queue = append(queue, now)
			}
		}
		count := min(30, len(queue))
		queue, servedCount, lastDelay = queue[count:], servedCount+count, 0
		if len(queue) > 0 {
			lastDelay = now - queue[0]
		}
		isRefusing = detector.shouldRefuse(len(queue), lastDelay, now)
	}
	return servedCount, refusedCount, lastDelay
}

func TestDrainingBurstIsNotRefused(t *testing.T) {
	servedCount, refusedCount, _ := simulateQueue(20_000, 20)
	require.Equal(t, 80_000, servedCount)
	require.Zero(t, refusedCount)
}

func TestBacklogOfAFailoverIsNotRefusedWhileItDrains(t *testing.T) {
	for _, isIgnored := range []bool{false, true} {
		var detector overloadDetector
		require.False(t, detector.shouldRefuse(3, 0, 0))
		if isIgnored {
			detector.ignoreBurst()
		}
		require.False(t, detector.shouldRefuse(5000, 0, time.Millisecond))
		require.Equal(t, !isIgnored, detector.shouldRefuse(2000, standingPeriod, standingPeriod+time.Millisecond))
	}
}

func TestStandingQueueIsRefusedAndKeptShort(t *testing.T) {
	servedCount, refusedCount, lastDelay := simulateQueue(0, 90)
	require.Greater(t, servedCount, 85_000)
	require.Greater(t, refusedCount, 170_000)
	require.Less(t, lastDelay, 100*time.Millisecond)
}

// BenchmarkCachedDocuments merges two shards' results, finds 20 of 100,000 cached bodies and encodes them.
func BenchmarkCachedDocuments(b *testing.B) {
	const documentCount, resultCount = 100_000, 8192
	e := New(Options{Config: &cluster.Config{}, Tuning: DefaultTuning, Metrics: prometheus.NewRegistry()})
	random := rand.New(rand.NewPCG(1, 1))
	for i := range documentCount {
		stored, _ := (&genpinv1.StoredDocument{Text: strings.Repeat("x", 100+random.IntN(1900))}).MarshalVT()
		e.documents.addBody(fmt.Append(nil, "document-", i), 1, stored)
	}
	results := make([][]byte, resultCount)
	for i := range results {
		result := &genpinv1.SearchResult{}
		for score := float32(1); len(result.Hits) < 20; score -= random.Float32() {
			result.Hits = append(result.Hits, &genpinv1.SearchHit{Id: fmt.Append(nil, "document-", random.IntN(documentCount)), Score: score, WrittenGeneration: 1})
		}
		results[i], _ = result.MarshalVT()
	}
	read := e.newRead(e.NewArrival(e.unaryClient), 0)
	read.documentQuery.K = 20
	var response []byte
	for _, isEncoded := range []bool{false, true} {
		b.Run(fmt.Sprint("encode=", isEncoded), func(b *testing.B) {
			for b.Loop() {
				read.hits, read.searchResults, read.searchEnds = read.hits[:0], read.searchResults[:0], read.searchEnds[:0]
				for pendingCount := range slices.Backward([]int{0, 1}) {
					read.pendingCounts[searchQuery] = int32(pendingCount)
					if err := e.addSearchResult(read, results[random.IntN(resultCount)]); err != nil {
						b.Fatal(err)
					}
				}
				if isEncoded {
					response = read.AppendResponse(response[:0])
				}
			}
		})
	}
}

func TestShortQueueIsRefusedOnlyAfterLongDelay(t *testing.T) {
	var detector overloadDetector
	// Nothing drains, and 200 reads a second arrive.
	const arrivalInterval = 5 * time.Millisecond
	now := arrivalInterval
	for ; now < time.Minute && !detector.shouldRefuse(int(now/arrivalInterval), now, now); now += arrivalInterval {
	}
	require.Greater(t, now, shortQueueDelay)
	require.LessOrEqual(t, now, shortQueueDelay+standingPeriod)
}
