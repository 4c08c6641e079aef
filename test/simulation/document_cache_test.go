package simulation_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/test/simulation"
)

const (
	cachedDocumentCount = 200
	cachedTextBytes     = 1000
)

// cacheTest has documents in groups of 20, each of which one search returns.
type cacheTest struct {
	entityTest
	uncached *client.Client
}

func runCacheTest(t *testing.T, scenario func(cacheTest)) {
	t.Parallel()
	simulation.Run(t, simulation.Options{}, func(c *simulation.Cluster) { scenario(startCacheTest(c, "first")) })
}

func startCacheTest(c *simulation.Cluster, revision string) cacheTest {
	d := cacheTest{entityTest: entityTest{c}}
	d.uncached = d.openClient(client.NewDocumentCache(0))
	c.WaitForOutput("schema extend -", `{"documents": {"dimension": 1, "metric": "METRIC_INNER_PRODUCT"}}`, "")
	events := []string{`{"put_own_document": {"owner_id": "ann", "document":
		{"id": "document-0", "text": "own", "vector": [150], "labels": ["group=0"]}}}`}
	for index := range cachedDocumentCount {
		events = append(events, formatCachedDocument(index, revision))
	}
	d.appendEvents(events...)
	return d
}

func formatCachedDocument(index int, revision string) string {
	return fmt.Sprintf(`{"put_document": {"id": "document-%d", "text": %q, "vector": [%[1]d], "labels": ["group=%[3]d"],
		"properties": {"revision": %[4]q}}}`, index, revision+strings.Repeat(".", cachedTextBytes), index/20, revision)
}

// openClient uses one gateway, so that the test knows what was sent before.
func (d cacheTest) openClient(cache *client.DocumentCache) *client.Client {
	options := d.ClientOptions
	options.Gateways = options.Gateways[:1]
	options.DocumentCache = cache
	opened, err := client.New(options)
	require.NoError(d.T, err)
	d.T.Cleanup(func() { _ = opened.Close() })
	return opened
}

func newGroupSearch(group int) *genpinv1.GetContextRequest {
	filters := []*genpinv1.LabelFilter{{Name: "group", Values: []string{fmt.Sprint(group)}}}
	return &genpinv1.GetContextRequest{Documents: &genpinv1.DocumentQuery{Vector: []float32{1}, Filters: filters}}
}

// requireSameAnswer compares the answer of cached with that of a client without a cache at the same generation.
func (d cacheTest) requireSameAnswer(cached *client.Client, request *genpinv1.GetContextRequest) {
	d.T.Helper()
	actual, err := cached.GetContext(d.T.Context(), request)
	require.NoError(d.T, err)
	require.Len(d.T, actual.Documents, 20)
	require.Zero(d.T, actual.CacheHistoryId)
	leased := proto.CloneOf(request)
	leased.LeaseToken = actual.LeaseToken
	expected, err := d.uncached.GetContext(d.T.Context(), leased)
	require.NoError(d.T, err)
	require.EqualExportedValues(d.T, expected.Documents, actual.Documents)
}

func TestClientsOfOneCacheReceiveEachBodyOnce(t *testing.T) {
	runCacheTest(t, func(d cacheTest) {
		cache := client.NewDocumentCache(1 << 20)
		d.requireSameAnswer(d.openClient(cache), newGroupSearch(0))
		require.Negative(t, cache.GetStatistics().SavedBytes)

		second := d.openClient(cache)
		d.requireSameAnswer(second, newGroupSearch(0))
		require.Greater(t, cache.GetStatistics().SavedBytes, int64(20*cachedTextBytes))

		// The own document has the id and the written generation of a cached one.
		withOwner := newGroupSearch(0)
		withOwner.Documents.OwnerId = "ann"
		withoutText := newGroupSearch(0)
		withoutText.Documents.OmitText = true
		for _, request := range []*genpinv1.GetContextRequest{withOwner, withOwner, withoutText, newGroupSearch(0)} {
			d.requireSameAnswer(second, request)
		}
		require.Zero(t, cache.GetStatistics().RepeatedReadCount)
	})
}

func TestCachesOfAnySizeChangeNoAnswerWhileDocumentsChange(t *testing.T) {
	runCacheTest(t, func(d cacheTest) {
		random := rand.New(rand.NewPCG(1, 2))
		for _, limitBytes := range []int{1, 10 << 10, 150 << 10} {
			cache := client.NewDocumentCache(limitBytes)
			cached := d.openClient(cache)
			for step := range 60 {
				if step%10 == 9 {
					d.appendEvents(formatCachedDocument(random.IntN(cachedDocumentCount), fmt.Sprint(limitBytes, "-", step)))
				}
				d.requireSameAnswer(cached, newGroupSearch(random.IntN(1+random.IntN(cachedDocumentCount/20))))
				require.LessOrEqual(t, cache.GetStatistics().SizeBytes, limitBytes)
			}
			require.Zero(t, cache.GetStatistics().RepeatedReadCount, "the gateway must follow the evictions")
			require.Equal(t, limitBytes > 100<<10, cache.GetStatistics().SavedBytes > 0)
		}
	})
}

func TestBodiesInUseStayCachedWhileOthersAreEvicted(t *testing.T) {
	runCacheTest(t, func(d cacheTest) {
		cache := client.NewDocumentCache(150 << 10)
		cached := d.openClient(cache)
		d.requireSameAnswer(cached, newGroupSearch(0))
		for step := range 27 {
			d.requireSameAnswer(cached, newGroupSearch(1+step%9))
			savedBytes := cache.GetStatistics().SavedBytes
			d.requireSameAnswer(cached, newGroupSearch(0))
			require.Greater(t, cache.GetStatistics().SavedBytes-savedBytes, int64(20*cachedTextBytes), "step %d", step)
		}
		require.Zero(t, cache.GetStatistics().RepeatedReadCount)
	})
}

func TestReadIsRepeatedIfTheResponseWithItsBodiesWasNotReceived(t *testing.T) {
	runCacheTest(t, func(d cacheTest) {
		cache := client.NewDocumentCache(1 << 20)
		cached := d.openClient(cache)
		d.requireSameAnswer(cached, newGroupSearch(1))
		canceled, cancel := context.WithCancel(d.T.Context())
		cancel()
		_, err := cached.GetContext(canceled, newGroupSearch(0))
		require.Error(t, err)
		d.requireSameAnswer(d.uncached, newGroupSearch(0))
		for range 2 {
			d.requireSameAnswer(cached, newGroupSearch(0))
			require.EqualValues(t, 1, cache.GetStatistics().RepeatedReadCount)
		}
	})
}
