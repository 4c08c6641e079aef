package storetest

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strings"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/predicate/predicatetest"
	"github.com/bilmora/genpin/internal/storewire"
)

type modelVersion struct {
	*genpinv1.Mutation
	generation uint64
	isBackfill bool
}

// model holds every version ever written, by key and subkey, oldest first.
type model map[string]map[string][]modelVersion

func (m model) applyGeneration(generation uint64, content Generation, backfillGeneration uint64) {
	for index, mutation := range slices.Concat(content.Live, content.Backfill) {
		key, subkey, isBackfill := string(mutation.Key), string(mutation.Subkey), index >= len(content.Live)
		if storewire.IsErasure(mutation.Subkey) {
			m.applyErasure(key, generation)
			continue
		}
		if m[key] == nil {
			m[key] = map[string][]modelVersion{}
		}
		isSkipped := isBackfill && slices.ContainsFunc(m[key][subkey], func(version modelVersion) bool {
			return !version.isBackfill && version.generation > backfillGeneration
		})
		if !isSkipped {
			m[key][subkey] = append(m[key][subkey], modelVersion{mutation, generation, isBackfill})
		}
	}
}

// getRow returns nil for a row that is absent or deleted.
func (m model) getRow(key, subkey string, generation uint64) *genpinv1.Row {
	for _, version := range slices.Backward(m[key][subkey]) {
		if version.generation > generation {
			continue
		}
		if version.Delete {
			return nil
		}
		return &genpinv1.Row{Subkey: version.Subkey, Value: version.Value, WrittenGeneration: version.generation}
	}
	return nil
}

func (m model) answerLookup(lookup *genpinv1.Lookup) *genpinv1.LookupResult {
	result, key := &genpinv1.LookupResult{}, string(lookup.Key)
	for _, subkey := range lookup.Subkeys {
		if row := m.getRow(key, string(subkey), lookup.Generation); row != nil {
			result.Rows = append(result.Rows, row)
		}
	}
	if lookup.ScanLimit == 0 {
		return result
	}
	maxRowCount := len(result.Rows) + int(lookup.ScanLimit)
	for _, subkey := range slices.Sorted(maps.Keys(m[key])) {
		row := m.getRow(key, subkey, lookup.Generation)
		if row == nil || !strings.HasPrefix(subkey, string(lookup.ScanPrefix)) || len(lookup.ScanAfter) > 0 && subkey <= string(lookup.ScanAfter) {
			continue
		}
		if result.HasMore = len(result.Rows) == maxRowCount; result.HasMore {
			break
		}
		result.Rows = append(result.Rows, row)
	}
	return result
}

// answerSearch scores by inner product. The values of its hits have no vector.
func (m model) answerSearch(query *genpinv1.SearchQuery, getKeyShard func([]byte) uint32) (*genpinv1.SearchResult, error) {
	var hits []*genpinv1.SearchHit
	var invalidCount, missingCount uint64
	for key := range m {
		if len(query.Shards) > 0 && !slices.Contains(query.Shards, getKeyShard([]byte(key))) {
			continue
		}
		row, document := m.getRow(key, "", query.Generation), &genpinv1.StoredDocument{}
		if row == nil {
			continue
		}
		if storewire.IsMark(row.Value) {
			invalidCount++
			continue
		}
		if err := document.UnmarshalVT(row.GetValue()); err != nil {
			return nil, err
		}
		if query.VectorName != "" {
			document.Vector = m.findNamedVector(key, document.Text, query)
		}
		if len(document.Vector) == 0 {
			missingCount++
		}
		isExcluded := slices.ContainsFunc(query.Filters, func(filter *genpinv1.LabelSet) bool {
			return !slices.ContainsFunc(document.Labels, func(label string) bool { return slices.Contains(filter.Labels, label) })
		})
		item := predicatetest.Item{Labels: document.Labels, Properties: document.Properties}
		if len(document.Vector) == 0 || isExcluded || !predicatetest.Match(query.Predicate, item) {
			continue
		}
		hit := &genpinv1.SearchHit{Id: []byte(key), WrittenGeneration: row.WrittenGeneration}
		for index, component := range document.Vector {
			hit.Score += component * query.Vector[index]
		}
		if query.IncludeValues {
			hit.Value = row.Value
		}
		hits = append(hits, hit)
	}
	slices.SortFunc(hits, func(a, b *genpinv1.SearchHit) int {
		return cmp.Or(cmp.Compare(b.Score, a.Score), bytes.Compare(a.Id, b.Id))
	})
	result := &genpinv1.SearchResult{Hits: hits[:min(len(hits), int(query.K))], InvalidDocumentCount: invalidCount}
	result.MissingVectorCount = missingCount
	result.HasAppliedVectorName = query.VectorName != ""
	result.HasAppliedPredicate = query.Predicate != nil
	return result, removeVectors(result)
}

// removeVectors normalizes a result, because a replica may leave the vectors out of its values.
func removeVectors(result *genpinv1.SearchResult) (err error) {
	for _, hit := range result.Hits {
		document := &genpinv1.StoredDocument{}
		// This is what a gateway takes from the value.
		_, beforeVector := storewire.SplitDocument(hit.Value)
		if err := document.UnmarshalVT(beforeVector); err != nil {
			return err
		}
		if hit.Score == 0 {
			hit.Score = 0 // Negative zero has another encoding.
		}
		if hit.Value, err = encodeDocument(document); err != nil {
			return err
		}
	}
	return nil
}
