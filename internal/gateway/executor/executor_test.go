package executor

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

func TestDocumentCacheKeepsUsedBodiesWithinBudget(t *testing.T) {
	const budget = 16 * segmentBytes
	cache := newDocumentCache(budget)
	addDocument := func(id string, generation uint64, text string) []byte {
		stored, err := (&genpinv1.StoredDocument{Text: text, Vector: []float32{1}}).MarshalVT()
		require.NoError(t, err)
		return cache.addBody([]byte(id), generation, stored)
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
			requireBody(cache.getBody([]byte("hot"), 1), "hot", "used often")
		}
	}
	require.Nil(t, cache.getBody([]byte("hot"), 2))
	require.Nil(t, cache.getBody([]byte("cold"), 1))
	requireBody(evicted, "cold", "used once")
	require.Less(t, len(cache.locations), budget/1000)

	large := strings.Repeat("y", 2*budget)
	requireBody(addDocument("large", 1, large), "large", large)
	require.Empty(t, cache.locations)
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

func TestStandingQueueIsRefusedAndKeptShort(t *testing.T) {
	servedCount, refusedCount, lastDelay := simulateQueue(0, 90)
	require.Greater(t, servedCount, 85_000)
	require.Greater(t, refusedCount, 170_000)
	require.Less(t, lastDelay, 100*time.Millisecond)
}
