package workloads

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/bench/source"
	"github.com/bilmora/genpin/internal/vector/vectortest"
)

const (
	searchDocumentCount, searchDimension = 100_000, 128
	bruteForceQueryCount                 = 10
	// Document i has the label bucket=(i mod bucketCount), and below=N for each listed N above its bucket.
	bucketCount = 1000
)

var selectedBucketCounts = []int{1, 10, 100, 500}

// corpus is a cluster that holds only documents.
type corpus struct {
	*testCluster
	vectors   [][]float32
	drawQuery vectortest.Distribution
}

func startCorpus(b *testing.B, documents, queries vectortest.Distribution) *corpus {
	b.Helper()
	c := &corpus{testCluster: startCluster(b), drawQuery: queries}
	random := rand.New(rand.NewPCG(1, 1))
	for range searchDocumentCount {
		c.vectors = append(c.vectors, documents(random))
	}
	c.loadEvents(b, searchDocumentCount, func(index int) []*genpinv1.Event {
		labels := []string{fmt.Sprint("bucket=", index%bucketCount)}
		for _, count := range selectedBucketCounts {
			if index%bucketCount < count {
				labels = append(labels, fmt.Sprint("below=", count))
			}
		}
		return []*genpinv1.Event{{Change: &genpinv1.Event_PutDocument{PutDocument: &genpinv1.PutDocument{
			Id: strconv.Itoa(index), Text: "text", Labels: labels, Vector: c.vectors[index],
		}}}}
	})
	return c
}

func computeCosine(first, second []float32) float64 {
	var product, firstSquares, secondSquares float64
	for i := range first {
		x, y := float64(first[i]), float64(second[i])
		product, firstSquares, secondSquares = product+x*y, firstSquares+x*x, secondSquares+y*y
	}
	return product / math.Sqrt(firstSquares*secondSquares)
}

// runSearches times searches that are expected to consider the documents of the first visibleBucketCount buckets,
// after comparing some with a brute-force search.
func (c *corpus) runSearches(b *testing.B, name string, visibleBucketCount int, filters ...*genpinv1.LabelFilter) {
	b.Helper()
	search := func(ctx context.Context, vector []float32) (*genpinv1.GetContextResponse, error) {
		return c.client.GetContext(ctx, &genpinv1.GetContextRequest{Documents: &genpinv1.DocumentQuery{Vector: vector, Filters: filters}})
	}
	for seed := range uint64(bruteForceQueryCount) {
		query := c.drawQuery(rand.New(rand.NewPCG(seed, 2)))
		var scores []float64
		for index, vector := range c.vectors {
			if index%bucketCount < visibleBucketCount {
				scores = append(scores, -computeCosine(query, vector))
			}
		}
		slices.Sort(scores)
		response, err := search(b.Context(), query)
		require.NoError(b, err)
		require.Len(b, response.Documents, source.K)
		for rank, document := range response.Documents {
			require.InDelta(b, -scores[rank], document.Score, 1e-6)
		}
	}
	c.runClosedLoops(b, name, func(ctx context.Context, random *source.Random) error {
		response, err := search(ctx, c.drawQuery(rand.New(random)))
		for _, document := range response.GetDocuments() {
			if index, _ := strconv.Atoi(document.Id); index%bucketCount >= visibleBucketCount {
				return fmt.Errorf("document %s is outside the first %d buckets", document.Id, visibleBucketCount)
			}
		}
		return err
	})
}

func newClusteredDistribution() vectortest.Distribution {
	return vectortest.NewClustered(searchDimension, 1000, 0.6)
}

// BenchmarkFilters searches 0.1% to 50% of the documents, selected by one label or by any of many.
func BenchmarkFilters(b *testing.B) {
	clustered := newClusteredDistribution()
	c := startCorpus(b, clustered, clustered)
	c.runSearches(b, "none", bucketCount)
	for _, count := range selectedBucketCounts {
		name := fmt.Sprintf("percent=%g", 100*float64(count)/bucketCount)
		c.runSearches(b, name+"/values=1", count, &genpinv1.LabelFilter{Name: "below", Values: []string{strconv.Itoa(count)}})
		if count > 1 {
			filter := &genpinv1.LabelFilter{Name: "bucket"}
			for bucket := range count {
				filter.Values = append(filter.Values, strconv.Itoa(bucket))
			}
			c.runSearches(b, fmt.Sprintf("%s/values=%d", name, count), count, filter)
		}
	}
}

// BenchmarkVectors searches distributions that defeat pruning or quantization.
func BenchmarkVectors(b *testing.B) {
	clustered, uniform := newClusteredDistribution(), vectortest.NewUniform(searchDimension)
	for _, distribution := range []struct {
		name      string
		documents vectortest.Distribution
		queries   vectortest.Distribution
	}{
		{"clustered", clustered, clustered},
		{"uniform", uniform, uniform},
		{"duplicates=100", vectortest.NewClustered(searchDimension, 1000, 1), uniform},
		{"duplicates=10000", vectortest.NewClustered(searchDimension, 10, 1), uniform},
		{"near_duplicates=100", vectortest.NewClustered(searchDimension, 1000, 0.9999), uniform},
		{"near_duplicates=10000", vectortest.NewClustered(searchDimension, 10, 0.9999), uniform},
	} {
		b.Run(distribution.name, func(b *testing.B) {
			startCorpus(b, distribution.documents, distribution.queries).runSearches(b, "search", bucketCount)
		})
	}
}

// BenchmarkMassRetraction searches just after one transaction has retracted most documents, which leases still keep.
func BenchmarkMassRetraction(b *testing.B) {
	clustered := newClusteredDistribution()
	c := startCorpus(b, clustered, clustered)
	visibleBucketCount := bucketCount
	for _, remainingBucketCount := range []int{500, 100, 10} {
		var events []*genpinv1.Event
		for index := range searchDocumentCount {
			if bucket := index % bucketCount; bucket >= remainingBucketCount && bucket < visibleBucketCount {
				events = append(events, &genpinv1.Event{Change: &genpinv1.Event_RetractDocument{RetractDocument: &genpinv1.RetractDocument{Id: strconv.Itoa(index)}}})
			}
		}
		require.NoError(b, c.publishEvents(b.Context(), events))
		visibleBucketCount = remainingBucketCount
		c.runSearches(b, fmt.Sprintf("percent=%d", 100-100*visibleBucketCount/bucketCount), visibleBucketCount)
	}
}
