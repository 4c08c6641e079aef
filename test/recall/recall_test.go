// Package recall_test checks on a cluster of processes that the recall of approximate search holds under filters, and
// is repaired after drift and mass retraction. It uses a small synthetic set, unless GENPIN_VECTOR_SETS names the
// prefix of a real one, of which it takes up to GENPIN_DOCUMENT_COUNT rows.
package recall_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/clustertest"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/vector/vectortest"
)

const (
	targetRecall = 0.95
	// A vector's topic is the nearest of the first topicCount documents.
	topicCount         = 64
	measuredQueryCount = 400
	appendBatchSize    = 500
	quickQueryCount    = 64
	repairTimeout      = 10 * time.Minute
)

// filterDivisors gives the filters that match one document in each of these numbers, whatever its vector.
var filterDivisors = []int{2, 10, 50, 200, 1000}

func TestMain(m *testing.M) { clustertest.Main(m) }

// item is a document or a query.
type item struct {
	number, topic int
	vector        []float32
}

func loadItems(t *testing.T) (documents, queries []item) {
	var base, held [][]float32
	if prefix := os.Getenv("GENPIN_VECTOR_SETS"); prefix != "" {
		var err error
		base, err = vectortest.ReadVectors(prefix + "-base.fvecs")
		require.NoError(t, err)
		held, err = vectortest.ReadVectors(prefix + "-query.fvecs")
		require.NoError(t, err)
	} else {
		draw := vectortest.NewClustered(32, 200, 0.5)
		random := rand.New(rand.NewPCG(1, 0))
		for range 16_000 + 4096 {
			base = append(base, draw(random))
		}
		held = base[16_000:]
		base = base[:16_000]
	}
	random := rand.New(rand.NewPCG(2, 0))
	random.Shuffle(len(base), func(i, j int) { base[i], base[j] = base[j], base[i] })
	random.Shuffle(len(held), func(i, j int) { held[i], held[j] = held[j], held[i] })
	if count, err := strconv.Atoi(os.Getenv("GENPIN_DOCUMENT_COUNT")); err == nil {
		base = base[:min(count, len(base))]
	}
	return assignTopics(base, base[:topicCount]), assignTopics(held, base[:topicCount])
}

func assignTopics(vectors, topics [][]float32) (items []item) {
	for number, vector := range vectors {
		scores := make([]float32, len(topics))
		for topic, center := range topics {
			var score float32
			for index, value := range center {
				score += value * vector[index]
			}
			scores[topic] = score
		}
		items = append(items, item{number, slices.Index(scores, slices.Max(scores)), vector})
	}
	return items
}

// selectTopics returns the items of the topics in [first, end).
func selectTopics(items []item, first, end int) []item {
	return slices.DeleteFunc(slices.Clone(items), func(member item) bool { return member.topic < first || member.topic >= end })
}

type filterCase struct {
	name    string
	filters []*genpinv1.LabelFilter
}

func listFilterCases() []filterCase {
	cases := []filterCase{{name: "no filter"}}
	for _, divisor := range filterDivisors {
		filter := &genpinv1.LabelFilter{Name: "divisor", Values: []string{strconv.Itoa(divisor)}}
		cases = append(cases, filterCase{fmt.Sprint("1 in ", divisor), []*genpinv1.LabelFilter{filter}})
	}
	// The documents of these are far from most queries.
	for _, topics := range [][]string{{"0"}, {"0", "1", "2", "3", "4", "5", "6", "7"}} {
		cases = append(cases, filterCase{fmt.Sprint(len(topics), " topics"), []*genpinv1.LabelFilter{{Name: "topic", Values: topics}}})
	}
	return cases
}

type recallTest struct {
	*testing.T
	client *client.Client
	// traffic has the queries that the cluster samples. No measurement uses them.
	traffic atomic.Pointer[[]item]
}

func (r *recallTest) appendEvents(documents []item, buildEvent func(item) *genpinv1.Event) {
	for batch := range slices.Chunk(documents, appendBatchSize) {
		var events []*genpinv1.Event
		for _, document := range batch {
			events = append(events, buildEvent(document))
		}
		_, err := r.client.Append(r.Context(), events...)
		require.NoError(r, err)
	}
}

func buildPut(document item) *genpinv1.Event {
	put := &genpinv1.PutDocument{Id: strconv.Itoa(document.number), Vector: document.vector, Labels: []string{fmt.Sprint("topic=", document.topic)}}
	for _, divisor := range filterDivisors {
		if document.number%divisor == 0 {
			put.Labels = append(put.Labels, fmt.Sprint("divisor=", divisor))
		}
	}
	return &genpinv1.Event{Change: &genpinv1.Event_PutDocument{PutDocument: put}}
}

func buildRetraction(document item) *genpinv1.Event {
	return &genpinv1.Event{Change: &genpinv1.Event_RetractDocument{RetractDocument: &genpinv1.RetractDocument{Id: strconv.Itoa(document.number)}}}
}

// sendTraffic searches until ctx ends, half of the time with a filter. No search may fail.
func (r *recallTest) sendTraffic(ctx context.Context) {
	random := rand.New(rand.NewPCG(3, 0))
	cases := listFilterCases()
	for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
		queries := *r.traffic.Load()
		query := &genpinv1.DocumentQuery{Vector: queries[random.IntN(len(queries))].vector}
		if random.IntN(2) == 0 {
			query.Filters = cases[1+random.IntN(len(cases)-1)].filters
		}
		_, err := r.client.GetContext(ctx, &genpinv1.GetContextRequest{Documents: query})
		assert.True(r, err == nil || ctx.Err() != nil, "error: %v", err)
	}
}

// measureRecall returns the mean and the 5th percentile.
func (r *recallTest) measureRecall(queries []item, filters []*genpinv1.LabelFilter) (mean, p05 float64) {
	recalls := make([]float64, min(len(queries), measuredQueryCount))
	var searches sync.WaitGroup
	permits := make(chan struct{}, 8)
	for index := range recalls {
		permits <- struct{}{}
		searches.Go(func() {
			defer func() { <-permits }()
			query := &genpinv1.DocumentQuery{Vector: queries[index].vector, Filters: filters, Exact: true}
			exact, err := r.client.GetContext(r.Context(), &genpinv1.GetContextRequest{Documents: query})
			if !assert.NoError(r, err) || !assert.NotEmpty(r, exact.Documents) {
				return
			}
			query.Exact = false
			found, err := r.client.GetContext(r.Context(), &genpinv1.GetContextRequest{Documents: query, LeaseToken: exact.LeaseToken})
			assert.NoError(r, err)
			assert.Len(r, found.GetDocuments(), len(exact.Documents))
			lowestScore := exact.Documents[len(exact.Documents)-1].Score
			hits := slices.DeleteFunc(found.GetDocuments(), func(hit *genpinv1.Document) bool { return hit.Score < lowestScore })
			recalls[index] = float64(len(hits)) / float64(len(exact.Documents))
		})
	}
	searches.Wait()
	slices.Sort(recalls)
	for _, recall := range recalls {
		mean += recall / float64(len(recalls))
	}
	return mean, recalls[len(recalls)/20]
}

// waitForRepair waits until nothing is due, and the last calibration has sampled searches and follows the last write.
func (r *recallTest) waitForRepair(phase string) *genpinv1.IndexEntry {
	startTime := time.Now()
	newest, err := r.client.GetContext(r.Context(), &genpinv1.GetContextRequest{Walk: &genpinv1.WalkQuery{StartNodeId: "absent"}})
	require.NoError(r, err)
	var index *genpinv1.IndexStatus
	for ; ; time.Sleep(100 * time.Millisecond) {
		require.Less(r, time.Since(startTime), repairTimeout, "%v", index)
		status, err := r.client.GetStatus(r.Context())
		require.NoError(r, err)
		if len(status.Indexes) == 0 {
			continue
		}
		index = status.Indexes[0]
		calibration := index.Entry.Calibration
		isCalibrated := calibration.GetGeneration() >= newest.Generation && len(calibration.GetMeasurements()) >= 3
		// A quick calibration has too few queries to tell 0.94 from the target, so a whole one is due after it.
		isCalibrated = isCalibrated && calibration.Measurements[0].QueryCount > quickQueryCount
		// These are the conditions under which the cluster trains again.
		isFit := calibration.GetNewRowShare() < 0.5 && 2*calibration.GetRowCount() > index.Entry.Active.GetRowCount()
		if isCalibrated && isFit && index.Activity == "" && index.Entry.Staged == nil {
			r.Logf("%s: repaired after %v: %v", phase, time.Since(startTime).Round(time.Second), index.Entry)
			return index.Entry
		}
	}
}

// checkPhase sends half of queries as traffic, makes change, and measures with the other half.
func (r *recallTest) checkPhase(phase string, queries []item, change func()) *genpinv1.IndexEntry {
	r.traffic.Store(new(queries[:len(queries)/2]))
	measured := queries[len(queries)/2:]
	change()
	mean, p05 := r.measureRecall(measured[len(measured)/2:], nil)
	r.Logf("%s, at once: recall %.3f, p05 %.2f", phase, mean, p05)
	entry := r.waitForRepair(phase)
	for _, filter := range listFilterCases() {
		mean, p05 := r.measureRecall(measured[:len(measured)/2], filter.filters)
		r.Logf("%s, %s: recall %.3f, p05 %.2f", phase, filter.name, mean, p05)
		// Two standard errors of the measurement.
		assert.GreaterOrEqual(r, mean, targetRecall-0.01, "%s, %s", phase, filter.name)
	}
	return entry
}

func TestRecallHoldsAfterDriftAndRetraction(t *testing.T) {
	if testing.Short() {
		t.Skip("the test waits for periodic calibrations")
	}
	documents, queries := loadItems(t)
	config := nodetest.NewConfig(t, cluster.Shape{DocumentShardCount: 2, DocumentShardsPerHost: 1})
	clustertest.Start(t, config, supervisor.Options{})
	r := &recallTest{T: t}
	var err error
	r.client, err = client.New(client.Options{Gateways: cluster.ListAddresses(config.Gateways)})
	require.NoError(t, err)
	defer r.client.Close()
	vector := &genpinv1.DocumentSchema{Dimension: uint32(len(queries[0].vector)), Metric: genpinv1.Metric_METRIC_COSINE}
	_, err = r.client.ExtendSchema(t.Context(), &genpinv1.Schema{Documents: vector})
	require.NoError(t, err)
	const firstNewTopic = topicCount * 5 / 8
	r.appendEvents(selectTopics(documents, 0, firstNewTopic), buildPut)

	ctx, cancel := context.WithCancel(t.Context())
	var traffic sync.WaitGroup
	defer traffic.Wait()
	defer cancel()
	first := r.checkPhase("first definition", selectTopics(queries, 0, firstNewTopic), func() {
		traffic.Go(func() { r.sendTraffic(ctx) })
		_, err := r.client.SetRecall(ctx, "", targetRecall)
		require.NoError(t, err)
	})
	assert.Less(t, first.Calibration.Measurements[1].Recall, 1.0, "the search is exact")

	r.checkPhase("drift", selectTopics(queries, firstNewTopic, topicCount), func() {
		r.appendEvents(selectTopics(documents, firstNewTopic, topicCount), buildPut)
	})

	last := r.checkPhase("retraction", queries, func() {
		r.appendEvents(selectTopics(documents, topicCount/8, topicCount), buildRetraction)
	})
	assert.NotEqual(t, first.Active.Id, last.Active.Id, "the definition was not trained again")
}
