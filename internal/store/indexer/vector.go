package indexer

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/definition"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/predicate"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/internal/vector"
)

const (
	// storedQueryCount stored vectors are queries of each calibration, and show which share of the rows is new.
	storedQueryCount = 256
	// labelSampleSize documents give the selectivity of a filter. 1% of them is 20.
	labelSampleSize = 2048
	// changeSampleSize rows of one shard show, at each poll, which share of the rows has changed.
	changeSampleSize = 100
)

func trainVectorDefinition(ctx context.Context, input stepInput) ([]byte, error) {
	options, err := vector.NewOptions(schema.NewIndex(input.schema).FindVector(input.key.Name))
	if err != nil {
		return nil, err
	}
	trainer, err := vector.NewTrainer(options, int(input.index.RowCount))
	if err != nil {
		return nil, err
	}
	request := &genpinv1.SampleRowsRequest{Kind: input.key.Kind, Name: input.key.Name, Limit: uint32(trainer.GetSampleSize())}
	err = input.topology.sampleRows(ctx, request, func(row *genpinv1.SampledRow) error {
		return trainer.AddVector(row.Document.GetVector())
	})
	if err != nil {
		return nil, err
	}
	return trainer.TrainDefinition(ctx)
}

// estimateNewRowShare returns the share of the rows of shard that was written after generation.
func estimateNewRowShare(shard Shard, key definition.Key, generation uint64) float64 {
	var rowCount, newRowCount int
	request := &genpinv1.SampleRowsRequest{Kind: key.Kind, Name: key.Name, Limit: changeSampleSize}
	// A shard that has been closed ends the controller's role at the next poll.
	_ = shard.Store.SampleRows(request, shard.State.Generation, func(row *genpinv1.SampledRow) error {
		rowCount++
		if row.WrittenGeneration > generation {
			newRowCount++
		}
		return nil
	})
	return float64(newRowCount) / float64(max(rowCount, 1))
}

// calibrate measures the recall of a definition of the manifest, with at most queryCount queries of each class.
// previous is as in definition.Calibrate.
func (c *controller) calibrate(
	ctx context.Context, input stepInput, reference *genpinv1.DefinitionReference, previous *genpinv1.Calibration,
	queryCount int,
) (_ *genpinv1.Calibration, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("measure the recall: %w", err)
		}
	}()
	startTime := time.Now()
	memory := c.getMemory(input.key)
	if err := memory.addSampledQueries(ctx, input); err != nil {
		return nil, err
	}
	stored, newRowShare, err := sampleStoredProbes(ctx, input, reference.TrainedGeneration)
	if err != nil {
		return nil, err
	}
	rand.Shuffle(len(stored), func(i, j int) { stored[i], stored[j] = stored[j], stored[i] })
	targetRecall := input.index.TargetRecall
	// classes is indexed like groups.
	groups := [][]probe{stored[:min(len(stored), queryCount)]}
	classes := []genpinv1.QueryClass{genpinv1.QueryClass_QUERY_CLASS_STORED}
	for _, class := range slices.Sorted(maps.Keys(memory.queries)) {
		queries := memory.queries[class]
		for _, group := range definition.GroupByShape(queries[max(len(queries)-queryCount, 0):]) {
			probes := make([]probe, len(group))
			for index, query := range group {
				probes[index].query = query
			}
			groups = append(groups, probes)
			classes = append(classes, class)
		}
	}
	curvesByGroup, err := measureCurves(ctx, c.node, groups, reference.Id, targetRecall)
	if err != nil {
		return nil, err
	}
	curves := map[genpinv1.QueryClass][]definition.Curve{}
	var filterGroups []definition.FilterGroup
	for index, class := range classes {
		curves[class] = append(curves[class], curvesByGroup[index]...)
		if definition.IsFiltered(class) {
			filterGroups = append(filterGroups, definition.FilterGroup{Class: class, Curves: curvesByGroup[index]})
		}
	}
	chooseEfforts := definition.Calibrate
	if queryCount < definition.QuerySampleSize {
		chooseEfforts = definition.CheckCalibration
	}
	calibration := chooseEfforts(curves, filterGroups, targetRecall, vector.MaxEffort, previous)
	definition.AddHigherTargets(calibration, curves, filterGroups, vector.MaxEffort)
	calibration.Generation = input.topology.publishedGeneration
	calibration.RowCount = input.index.RowCount
	calibration.NewRowShare = newRowShare
	// The pause before the next calibration follows the CPU time.
	memory.lastCalibration.recordEnd(time.Since(startTime) * time.Duration(countConcurrentBatches()))
	c.node.Logger.Info("calibrated an index", "name", input.key.Name, "calibration", calibration.String(), "elapsed", time.Since(startTime))
	return calibration, nil
}

// sampleStoredProbes also returns the share of the sampled rows that was written after trainedGeneration.
func sampleStoredProbes(ctx context.Context, input stepInput, trainedGeneration uint64) (probes []probe, newRowShare float64, err error) {
	newRowCount := 0
	request := &genpinv1.SampleRowsRequest{Kind: input.key.Kind, Name: input.key.Name, Limit: storedQueryCount}
	err = input.topology.sampleRows(ctx, request, func(row *genpinv1.SampledRow) error {
		query := &genpinv1.SearchQuery{Vector: row.Document.GetVector(), VectorName: input.key.Name, K: limits.DefaultK + 1}
		probes = append(probes, probe{query: query, excludedID: row.Id})
		if row.WrittenGeneration > trainedGeneration {
			newRowCount++
		}
		return nil
	})
	return probes, float64(newRowCount) / float64(max(len(probes), 1)), err
}

// addSampledQueries takes the samples of the hosts of shard 0, one of which gets each search. They displace the oldest
// queries of their classes.
func (m *indexMemory) addSampledQueries(ctx context.Context, input stepInput) error {
	var mutex sync.Mutex
	var queries []*genpinv1.SearchQuery
	input.topology.callHosts(ctx, callTimeout, func(ctx context.Context, host *peerHost) {
		if len(host.state.GetIndexes()) == 0 {
			return
		}
		request := &genpinv1.GetIndexStateRequest{TakeQueriesOf: input.key.NewEntry()}
		// The sample of a host that fails is not needed.
		state, _ := genpinv1.NewIndexServiceClient(host.connection).GetIndexState(ctx, request)
		mutex.Lock()
		defer mutex.Unlock()
		queries = append(queries, state.GetSampledQueries()...)
	})
	sortOldestFirst(queries)
	var documents []*genpinv1.StoredDocument
	for _, query := range queries {
		class := genpinv1.QueryClass_QUERY_CLASS_UNFILTERED
		sampled := definition.SampledQuery{SearchQuery: query, Selectivity: 1}
		if len(query.Filters) > 0 || query.Predicate != nil {
			if documents == nil {
				request := &genpinv1.SampleRowsRequest{Kind: input.key.Kind, Name: input.key.Name, Limit: labelSampleSize, OnlyLabels: true}
				if err := input.topology.sampleRows(ctx, request, func(row *genpinv1.SampledRow) error {
					documents = append(documents, row.Document)
					return nil
				}); err != nil {
					return err
				}
			}
			sampled.Selectivity = estimateSelectivity(query, documents)
			class = definition.ClassifyFilter(sampled.Selectivity)
		}
		// A restriction of the schema may refuse a filter from a walk at a later generation.
		for _, set := range query.Filters {
			set.Name = ""
			set.WalkProperty = ""
		}
		m.queries[class] = append(m.queries[class], sampled)
	}
	for class, sample := range m.queries {
		m.queries[class] = selectNewestQueries(sample)
	}
	return nil
}

// sortOldestFirst orders queries by generation, and randomly within one. A quick calibration takes the last ones, so it
// measures the searches that have followed the change of the documents.
func sortOldestFirst(queries []*genpinv1.SearchQuery) {
	rand.Shuffle(len(queries), func(i, j int) { queries[i], queries[j] = queries[j], queries[i] })
	slices.SortStableFunc(queries, func(a, b *genpinv1.SearchQuery) int { return cmp.Compare(a.Generation, b.Generation) })
}

// selectNewestQueries returns a copy of the longest suffix of queries that is within the limits of a sample.
func selectNewestQueries(queries []definition.SampledQuery) []definition.SampledQuery {
	queries = queries[max(len(queries)-definition.QuerySampleSize, 0):]
	byteCount := 0
	for index, query := range slices.Backward(queries) {
		if byteCount += query.SizeVT(); byteCount > definition.MaxSampleBytes {
			return slices.Clone(queries[index+1:])
		}
	}
	return slices.Clone(queries)
}

// estimateSelectivity returns the share of documents that the filters and the predicate of query match.
func estimateSelectivity(query *genpinv1.SearchQuery, documents []*genpinv1.StoredDocument) float64 {
	isMatch, err := predicate.CompileSearch(query)
	if err != nil {
		return 0
	}
	matchCount := 0
	for _, document := range documents {
		if isMatch(document) {
			matchCount++
		}
	}
	return float64(matchCount) / float64(max(len(documents), 1))
}
