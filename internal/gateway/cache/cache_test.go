package cache

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

func TestCacheKeepsUsedBodiesWithinBudget(t *testing.T) {
	const budget = 16 * segmentBytes
	cache := New(budget)
	addDocument := func(id string, generation uint64, text string) []byte {
		stored, err := (&genpinv1.StoredDocument{Text: text, Vector: []float32{1}}).MarshalVT()
		require.NoError(t, err)
		return cache.AddBody([]byte(id), generation, stored)
	}
	getBody := func(id string, generation uint64) []byte {
		hits := []Entry{{ID: []byte(id), Generation: generation}}
		cache.FindBodies(hits)
		return hits[0].Body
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
	require.Less(t, len(cache.locations.listLocations()), budget/1000)

	large := strings.Repeat("y", 2*budget)
	requireBody(addDocument("large", 1, large), "large", large)
	require.Zero(t, len(cache.locations.listLocations()))
}

func TestCacheBelowOneSegmentKeepsBodies(t *testing.T) {
	cache := New(segmentBytes / 2)
	cache.AddBody([]byte("a"), 1, nil)
	hits := []Entry{{ID: []byte("a"), Generation: 1}}
	cache.FindBodies(hits)
	require.NotNil(t, hits[0].Body)
}

func TestLookupsBesideEvictionsFindOnlyTheirOwnBody(t *testing.T) {
	cache := New(segmentBytes)
	var workers sync.WaitGroup
	for worker := range uint64(4) {
		workers.Go(func() {
			random := rand.New(rand.NewPCG(worker, 0))
			for range 5000 {
				number := random.IntN(300)
				hits := []Entry{{ID: fmt.Append(nil, number), Generation: 1 + random.Uint64N(2)}}
				text := strings.Repeat(fmt.Sprint(number, hits[0].Generation), number)
				stored, _ := (&genpinv1.StoredDocument{Text: text}).MarshalVT()
				cache.FindBodies(hits)
				if hits[0].Body == nil {
					hits[0].Body = cache.AddBody(hits[0].ID, hits[0].Generation, stored)
				}
				var document genpinv1.Document
				if document.UnmarshalVT(hits[0].Body) != nil || document.Id != string(hits[0].ID) || document.Text != text {
					t.Errorf("document %s of generation %d has the body %q", hits[0].ID, hits[0].Generation, hits[0].Body)
					return
				}
				cache.CollectBodies(2)
			}
		})
	}
	workers.Wait()
	require.Positive(t, cache.GetStatistics().HitCount)
}
