package cache

import (
	"fmt"
	"strings"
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
	require.Less(t, cache.locations.Len(), budget/1000)

	large := strings.Repeat("y", 2*budget)
	requireBody(addDocument("large", 1, large), "large", large)
	require.Zero(t, cache.locations.Len())
}

func TestCacheBelowOneSegmentKeepsBodies(t *testing.T) {
	cache := New(segmentBytes / 2)
	cache.AddBody([]byte("a"), 1, nil)
	hits := []Entry{{ID: []byte("a"), Generation: 1}}
	cache.FindBodies(hits)
	require.NotNil(t, hits[0].Body)
}
