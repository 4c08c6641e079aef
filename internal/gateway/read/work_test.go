package read

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/gateway/cache"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/predicate"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/internal/storewire"
)

// fakeStores runs attempts against rows in memory, at generation 1. Searches have no hits.
type fakeStores struct {
	t     *testing.T
	index *schema.Index
	rows  map[string][]*genpinv1.Row
	// declinesSearches applies to the declinable ones.
	declinesSearches bool
	isTimeSliceOver  bool
	// Unless isInOrder is set, the results arrive in a random order.
	isInOrder bool

	pending     []fakeResult
	isSuspended bool
	// The statistics of the last attempt. acceptedBytes is the size of the results that it took without an error.
	// sentBytes is that of all results of its lookups.
	acceptedBytes, sentBytes, maxRetainedBytes, suspensionCount int
}

type fakeResult struct {
	query   Query
	encoded []byte
}

func newFakeStores(t *testing.T, addition *genpinv1.Schema) *fakeStores {
	extended, err := schema.Extend(nil, addition)
	require.NoError(t, err)
	return &fakeStores{t: t, index: schema.NewIndex(extended), rows: map[string][]*genpinv1.Row{}}
}

func (f *fakeStores) applyEvent(event *genpinv1.Event) {
	var converter schema.Converter
	store, mutation, err := converter.Convert(f.index, event)
	require.Nil(f.t, err)
	key := fmt.Sprint(store, string(mutation.Key))
	position, _ := slices.BinarySearchFunc(f.rows[key], mutation.Subkey, func(row *genpinv1.Row, subkey []byte) int { return bytes.Compare(row.Subkey, subkey) })
	added := &genpinv1.Row{Subkey: bytes.Clone(mutation.Subkey), Value: bytes.Clone(mutation.Value), WrittenGeneration: 1}
	f.rows[key] = slices.Insert(f.rows[key], position, added)
}

func (f *fakeStores) AddLookup(query Query, store genpinv1.Store, lookup *storewire.Lookup) {
	result := &genpinv1.LookupResult{}
	byteCount, scannedCount := 0, 0
	for _, row := range f.rows[fmt.Sprint(store, string(lookup.Key))] {
		isScanned := lookup.ScanLimit > 0 && bytes.HasPrefix(row.Subkey, lookup.ScanPrefix) && bytes.Compare(row.Subkey, lookup.ScanAfter) > 0
		if !isScanned && !slices.Contains(lookup.Subkeys, string(row.Subkey)) {
			continue
		}
		if byteCount += len(row.Subkey) + len(row.Value); byteCount > lookup.ByteLimit && len(result.Rows) == 0 {
			result.RequiredBytes = uint32(byteCount)
			break
		}
		if isScanned {
			scannedCount++
		}
		if result.HasMore = byteCount > lookup.ByteLimit || scannedCount > lookup.ScanLimit; result.HasMore {
			break
		}
		result.Rows = append(result.Rows, row)
	}
	encoded, err := result.MarshalVT()
	require.NoError(f.t, err)
	f.sentBytes += len(encoded)
	f.pending = append(f.pending, fakeResult{query, encoded})
}

func (f *fakeStores) AddSearch(query Query, encodedSearch []byte) (resultCount int) {
	var search genpinv1.SearchQuery
	require.NoError(f.t, search.UnmarshalVT(encodedSearch))
	result := &genpinv1.SearchResult{HasAppliedPredicate: true, HasAppliedVectorName: true}
	result.KeywordWeights = &genpinv1.KeywordWeights{AverageLength: 5, Terms: []float32{1}}
	if f.declinesSearches && search.IsDeclinable {
		result = &genpinv1.SearchResult{IsDeclined: true}
	}
	encoded, err := result.MarshalVT()
	require.NoError(f.t, err)
	f.pending = append(f.pending, fakeResult{query, encoded})
	return 1
}

func (*fakeStores) CanRunWalk([]byte) bool        { return false }
func (*fakeStores) AddWalk(Query, []byte, []byte) {}
func (*fakeStores) GetSearchShare() float64       { return 1 }
func (*fakeStores) TryStartRound(Query, int) bool { return true }
func (*fakeStores) EndRound(Query)                {}
func (f *fakeStores) IsTimeSliceOver() bool       { return f.isTimeSliceOver }

func (f *fakeStores) TrySuspend(int) bool {
	f.isSuspended = true
	f.suspensionCount++
	return true
}

// runAttempt returns the read as a loop would deliver it.
func (f *fakeStores) runAttempt(request *genpinv1.GetContextRequest, maxWorkBytes int) *Read {
	encoded, err := request.MarshalVT()
	require.NoError(f.t, err)
	r := NewFactory(&cluster.Config{ClusterID: "test"}, fixedSchema{f.index}).Decode(encoded, 0, 0)
	require.Nil(f.t, r.Err)
	f.pending = nil
	f.acceptedBytes, f.sentBytes, f.maxRetainedBytes, f.suspensionCount = 0, 0, 0, 0
	random := rand.New(rand.NewPCG(uint64(len(encoded)), 1))
	r.Err = r.Start(1, f, &Workspace{Cache: cache.New(1 << 20), MaxWorkBytes: maxWorkBytes})
	for r.Err == nil && !r.IsComplete() {
		if f.isSuspended {
			require.Empty(f.t, f.pending)
			f.isSuspended = false
			r.Err = r.Resume()
			continue
		}
		index := 0
		if !f.isInOrder {
			index = random.IntN(len(f.pending))
		}
		result := f.pending[index]
		f.pending = slices.Delete(f.pending, index, index+1)
		if r.Err = r.AddResult(result.query, result.encoded); r.Err == nil {
			f.acceptedBytes += len(result.encoded)
		}
		f.maxRetainedBytes = max(f.maxRetainedBytes, r.GetRetainedBytes())
	}
	r.Stop()
	return r
}

func (f *fakeStores) completeRead(r *Read) *genpinv1.GetContextResponse {
	require.True(f.t, r.ApplyCachedSchema())
	r.Complete()
	require.Nil(f.t, r.Err)
	response := &genpinv1.GetContextResponse{}
	require.NoError(f.t, response.UnmarshalVT(r.AppendResponse(nil)))
	return response
}

// K1381: another client waits for the values that a read evaluates in the main loop.
func TestMainLoopEvaluatesABoundedNumberOfListElements(t *testing.T) {
	const nodeCount, elementCount, maxEvaluatedCount = 220, 200, 10_000
	f := newFakeStores(t, &genpinv1.Schema{Documents: &genpinv1.DocumentSchema{Dimension: 1, Metric: genpinv1.Metric_METRIC_COSINE}})
	properties, err := structpb.NewStruct(map[string]any{"day": "2026-01-01", "days": slices.Repeat([]any{"2026-01-01"}, elementCount)})
	require.NoError(t, err)
	for number := range nodeCount + 1 {
		id := fmt.Sprint(number)
		f.applyEvent(&genpinv1.Event{Change: &genpinv1.Event_PutNode{PutNode: &genpinv1.PutNode{Id: id, Type: "t", Properties: properties}}})
		f.applyEvent(&genpinv1.Event{Change: &genpinv1.Event_PutEdge{PutEdge: &genpinv1.PutEdge{SourceId: "0", Type: "e", TargetId: id}}})
	}
	for name, buildRequest := range map[string]func(property string) *genpinv1.GetContextRequest{
		"filter": func(property string) *genpinv1.GetContextRequest {
			parsed, err := predicate.Parse(property + " >= 2030-01-01")
			require.NoError(t, err)
			filters := []*genpinv1.HopFilter{{Hop: 1, Node: parsed}}
			return &genpinv1.GetContextRequest{Walk: &genpinv1.WalkQuery{StartNodeId: "0", EdgeTypes: []string{"e"}, Filters: filters}}
		},
		"collector": func(property string) *genpinv1.GetContextRequest {
			filters := []*genpinv1.LabelFilter{{Name: "day", FromWalk: &genpinv1.WalkProperty{Hop: 1, Property: property}}}
			return &genpinv1.GetContextRequest{
				Walk:      &genpinv1.WalkQuery{StartNodeId: "0", EdgeTypes: []string{"e"}, PageSize: 1},
				Documents: &genpinv1.DocumentQuery{Vector: []float32{1}, Filters: filters},
			}
		},
	} {
		require.Nil(t, f.runAttempt(buildRequest("day"), limits.MaxReadWorkBytes).Err, name)
		resultBytes := f.acceptedBytes
		require.Same(t, ErrOversized, f.runAttempt(buildRequest("days"), limits.MaxReadWorkBytes).Err, name)
		if name == "filter" {
			// A filter evaluates each result as it arrives.
			require.Less(t, nodeCount*elementCount*f.acceptedBytes/resultBytes, maxEvaluatedCount)
		}
		require.Nil(t, f.runAttempt(buildRequest("days"), math.MaxInt).Err, name)
	}
}

// K1382
func TestNamedFeaturesCountWithTheirNames(t *testing.T) {
	const columnCount = 5000
	group := &genpinv1.FeatureGroupSchema{Name: "flags"}
	values := &structpb.Struct{Fields: map[string]*structpb.Value{}}
	for number := range columnCount {
		name := fmt.Sprintf("%0250d", number)
		group.Columns = append(group.Columns, &genpinv1.Column{Name: name, Type: genpinv1.ColumnType_COLUMN_TYPE_BOOL})
		values.Fields[name] = structpb.NewNullValue()
	}
	f := newFakeStores(t, &genpinv1.Schema{FeatureGroups: []*genpinv1.FeatureGroupSchema{group}})
	putRow := func(id string, values *structpb.Struct) *genpinv1.EntityReference {
		f.applyEvent(&genpinv1.Event{Change: &genpinv1.Event_PutFeatures{PutFeatures: &genpinv1.PutFeatures{EntityId: id, Group: "flags", Values: values}}})
		return &genpinv1.EntityReference{Id: id}
	}
	var entities []*genpinv1.EntityReference
	for number := range limits.MaxEntities {
		entities = append(entities, putRow(fmt.Sprint(number), values))
	}
	readEntities := func(entities []*genpinv1.EntityReference, isPacked bool, maxWorkBytes int) *Read {
		return f.runAttempt(&genpinv1.GetContextRequest{Features: &genpinv1.FeatureQuery{Entities: entities, Packed: isPacked}}, maxWorkBytes)
	}
	require.Nil(t, readEntities(entities, true, limits.MaxReadWorkBytes).Err)
	require.Same(t, ErrOversized, readEntities(entities[:1], false, limits.MaxReadWorkBytes).Err)
	sparse := putRow("sparse", &structpb.Struct{Fields: map[string]*structpb.Value{group.Columns[columnCount-1].Name: structpb.NewBoolValue(true)}})
	require.Nil(t, readEntities([]*genpinv1.EntityReference{sparse}, false, limits.MaxReadWorkBytes).Err)

	r := readEntities(entities[:10], false, math.MaxInt)
	retainedBytes := r.GetRetainedBytes()
	require.InEpsilon(t, f.completeRead(r).SizeVT(), retainedBytes, 0.1)

	r = readEntities(entities, false, math.MaxInt)
	require.True(t, r.ApplyCachedSchema())
	require.Nil(t, r.rewriteFeatures())
	require.Less(t, len(r.features), limits.MaxResponseBytes+limits.MaxSchemaBytes)
	require.Equal(t, apierror.LimitExceeded, r.checkResponseSize().Reason)
}

// K1850
func TestFeaturesOfManyEntitiesAreRequestedWithinTheLimits(t *testing.T) {
	for _, test := range []struct {
		rowBytes, maxWorkBytes, maxSentBytes int
		expected                             *apierror.Error
	}{
		{5 << 10, limits.MaxReadWorkBytes, limits.MaxReadWorkBytes, nil},
		{60 << 10, limits.MaxReadWorkBytes, 2 * limits.MaxReadWorkBytes, ErrOversized},
		{600 << 10, limits.MaxReadWorkBytes, 2 * limits.MaxReadWorkBytes, ErrOversized},
		{600 << 10, math.MaxInt, limits.MaxResponseBytes, nil},
		{900 << 10, math.MaxInt, limits.MaxResponseBytes, errResponseTooLarge},
	} {
		columns := []*genpinv1.Column{{Name: "text", Type: genpinv1.ColumnType_COLUMN_TYPE_STRING}}
		f := newFakeStores(t, &genpinv1.Schema{FeatureGroups: []*genpinv1.FeatureGroupSchema{{Name: "notes", Columns: columns}}})
		f.isInOrder = true
		values := &structpb.Struct{Fields: map[string]*structpb.Value{"text": structpb.NewStringValue(strings.Repeat("x", test.rowBytes))}}
		query := &genpinv1.FeatureQuery{Packed: true}
		for number := range limits.MaxEntities {
			id := fmt.Sprint(number)
			f.applyEvent(&genpinv1.Event{Change: &genpinv1.Event_PutFeatures{PutFeatures: &genpinv1.PutFeatures{EntityId: id, Group: "notes", Values: values}}})
			query.Entities = append(query.Entities, &genpinv1.EntityReference{Id: id})
		}
		require.Equal(t, test.expected, f.runAttempt(&genpinv1.GetContextRequest{Features: query}, test.maxWorkBytes).Err, test)
		require.Less(t, f.sentBytes, test.maxSentBytes, test)
	}
}

func TestDeclinedSearchBecomesALargeRead(t *testing.T) {
	f := newFakeStores(t, &genpinv1.Schema{Keywords: &genpinv1.KeywordSchema{}})
	f.declinesSearches = true
	request := &genpinv1.GetContextRequest{Documents: &genpinv1.DocumentQuery{Text: "plan"}}
	require.Same(t, ErrOversized, f.runAttempt(request, limits.MaxReadWorkBytes).Err)
	require.Nil(t, f.runAttempt(request, math.MaxInt).Err)
}

func newOwnerStores(t *testing.T) *fakeStores {
	return newFakeStores(t, &genpinv1.Schema{
		Documents: &genpinv1.DocumentSchema{Dimension: 2, Metric: genpinv1.Metric_METRIC_INNER_PRODUCT},
		Vectors:   []*genpinv1.VectorSchema{{Name: "wide", Dimension: 2, Metric: genpinv1.Metric_METRIC_COSINE}},
		Keywords:  &genpinv1.KeywordSchema{},
	})
}

func (f *fakeStores) putOwnDocument(id, text string, vector ...float32) {
	document := &genpinv1.PutDocument{Id: id, Text: text, Vector: vector}
	f.applyEvent(&genpinv1.Event{Change: &genpinv1.Event_PutOwnDocument{PutOwnDocument: &genpinv1.PutOwnDocument{OwnerId: "ann", Document: document}}})
}

// K1380
func TestRankingOwnDocumentsByKeywordsCountsAsWork(t *testing.T) {
	f := newOwnerStores(t)
	for number := range 90 {
		f.putOwnDocument(fmt.Sprint(number), strings.Repeat("тариф и ", 280), 1, 1)
	}
	byKeywords := &genpinv1.GetContextRequest{Documents: &genpinv1.DocumentQuery{OwnerId: "ann", Text: "тариф", K: 1}}
	require.Same(t, ErrOversized, f.runAttempt(byKeywords, limits.MaxReadWorkBytes).Err)
	byVector := &genpinv1.GetContextRequest{Documents: &genpinv1.DocumentQuery{OwnerId: "ann", Vector: []float32{1, 0}, K: 1}}
	require.Nil(t, f.runAttempt(byVector, limits.MaxReadWorkBytes).Err)
}

// K1912
func TestMainLoopRanksNoOwnDocument(t *testing.T) {
	f := newOwnerStores(t)
	for number := range 4 {
		f.putOwnDocument(fmt.Sprint(number), strings.Repeat("тариф ", 1+number)+strings.Repeat("и ", 9000), 1, 1)
	}
	r := f.runAttempt(&genpinv1.GetContextRequest{Documents: &genpinv1.DocumentQuery{OwnerId: "ann", Text: "тариф", K: 2}}, limits.MaxReadWorkBytes)
	require.Nil(t, r.Err)
	require.Nil(t, r.documents.own.ranker)
	require.True(t, r.IsSlowToComplete())
	require.Greater(t, r.GetRetainedBytes(), f.acceptedBytes)
	documents := f.completeRead(r).Documents
	require.Len(t, documents, 2)
	require.Equal(t, []string{"3", "2"}, []string{documents[0].Id, documents[1].Id})
}

// K1390
func TestOwnerOfManyDocumentsIsSearchedInRoundsWithBoundedMemory(t *testing.T) {
	const documentCount, k = 6000, 7
	f := newOwnerStores(t)
	f.isTimeSliceOver = true
	random := rand.New(rand.NewPCG(1, 2))
	type scoredID struct {
		id    string
		score int
	}
	rankings := map[string][]scoredID{}
	missingCount := 0
	for number := range documentCount {
		// The scores have many ties, which the ids decide.
		id, planCount, length, slope := fmt.Sprint(number), random.IntN(200), random.IntN(1000), 1+random.IntN(1000)
		text := strings.Repeat("plan ", planCount) + strings.Repeat("bill ", 200-planCount) + strings.Repeat(" ", 3000)
		f.putOwnDocument(id, text, float32(length), 1)
		rankings["keywords"] = append(rankings["keywords"], scoredID{id, planCount})
		rankings["default"] = append(rankings["default"], scoredID{id, length})
		if random.IntN(3) == 0 {
			missingCount++
			continue
		}
		// Some vectors have no document.
		for _, vectorID := range []string{id, id + "-orphan"} {
			write := &genpinv1.PutVector{Id: vectorID, OwnerId: "ann", Name: "wide", Vector: []float32{float32(slope), 2000}, ComputedFrom: &genpinv1.PutVector_Text{Text: text}}
			f.applyEvent(&genpinv1.Event{Change: &genpinv1.Event_PutVector{PutVector: write}})
		}
		rankings["named"] = append(rankings["named"], scoredID{id, slope})
	}
	for name, query := range map[string]*genpinv1.DocumentQuery{
		"keywords": {Text: "plan"}, "default": {Vector: []float32{1, 0}}, "named": {Vector: []float32{1, 0}, VectorName: "wide"},
	} {
		query.OwnerId, query.K = "ann", k
		response := f.completeRead(f.runAttempt(&genpinv1.GetContextRequest{Documents: query}, math.MaxInt))
		slices.SortFunc(rankings[name], func(a, b scoredID) int { return cmp.Or(b.score-a.score, cmp.Compare(a.id, b.id)) })
		require.Len(t, response.Documents, k, name)
		for rank, document := range response.Documents {
			require.Equal(t, rankings[name][rank].id, document.Id, name)
		}
		require.EqualValues(t, map[string]int{"named": missingCount}[name], response.MissingVectorCount, name)
		require.Greater(t, f.acceptedBytes, 16<<20, name)
		require.Less(t, f.maxRetainedBytes, 3*maxOwnScanBytes, name)
		require.Greater(t, f.suspensionCount, 10, name)
	}
}

// K1950
func TestOwnDocumentsExceedTheResponseLimitOnlyIfTheyAreInTheAnswer(t *testing.T) {
	const longCount, shortCount, longBytes = 40, 30, limits.MaxResponseBytes / 36
	f := newOwnerStores(t)
	for number := range longCount {
		f.putOwnDocument(fmt.Sprint("call-", number), strings.Repeat("x", longBytes), float32(number), 1)
	}
	for number := range shortCount {
		f.putOwnDocument(fmt.Sprint("note-", number), "short", float32(longCount+number), 1)
	}
	searchOwner := func(k uint32) *Read {
		return f.runAttempt(&genpinv1.GetContextRequest{Documents: &genpinv1.DocumentQuery{OwnerId: "ann", Vector: []float32{1, 0}, K: k}}, math.MaxInt)
	}
	documents := f.completeRead(searchOwner(longCount)).Documents
	require.Len(t, documents, longCount)
	for rank, document := range documents[shortCount:] {
		require.Equal(t, fmt.Sprint("call-", longCount-1-rank), document.Id)
		require.Equal(t, longBytes, len(document.Text))
	}

	r := searchOwner(longCount + shortCount)
	require.True(t, r.ApplyCachedSchema())
	r.Complete()
	require.Same(t, errResponseTooLarge, r.Err)
}

// K1853
func TestExactSearchesAndThoseWithManyHitsOrLabelsAreHeavy(t *testing.T) {
	f := newOwnerStores(t)
	isHeavy := func(query *genpinv1.DocumentQuery) bool {
		query.Vector = []float32{1, 0}
		return f.runAttempt(&genpinv1.GetContextRequest{Documents: query}, math.MaxInt).HasHeavySearch()
	}
	filter := &genpinv1.LabelFilter{Name: "a"}
	for number := range 300 {
		filter.Values = append(filter.Values, fmt.Sprint(number))
	}
	require.False(t, isHeavy(&genpinv1.DocumentQuery{K: storewire.MaxLightK}))
	require.True(t, isHeavy(&genpinv1.DocumentQuery{K: storewire.MaxLightK + 1}))
	require.True(t, isHeavy(&genpinv1.DocumentQuery{Exact: true}))
	require.True(t, isHeavy(&genpinv1.DocumentQuery{Filters: []*genpinv1.LabelFilter{filter}}))
}
