package ingest

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/entry"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/internal/wire/fieldnumber"
)

func newSingleShardLayout() *entry.Layout {
	store := cluster.Store{ShardCount: 1}
	return entry.NewLayout(&cluster.Config{Stores: cluster.Stores{Feature: store, Graph: store, Document: store}})
}

// newRulesWithGroup returns rules with the feature group "g", whose columns are "c0" and so on.
func newRulesWithGroup(columnCount int) Rules {
	group := &genpinv1.FeatureGroupSchema{Name: "g"}
	for index := range columnCount {
		group.Columns = append(group.Columns, &genpinv1.Column{Name: fmt.Sprint("c", index), Type: genpinv1.ColumnType_COLUMN_TYPE_FLOAT32})
	}
	return Rules{Schema: schema.NewIndex(&genpinv1.Schema{FeatureGroups: []*genpinv1.FeatureGroupSchema{group}}), FormatVersion: format.Current}
}

func encodeEventText(t testing.TB, text string) []byte {
	event := &genpinv1.Event{}
	require.NoError(t, protojson.Unmarshal([]byte(text), event))
	encoded, err := event.MarshalVT()
	require.NoError(t, err)
	return encoded
}

func wrapEvent(event []byte) []byte {
	return wrapFields(event, fieldnumber.AppendRequestTransactions, fieldnumber.TransactionEvents)
}

// Concatenated events exercise the rules by which the decoder merges and replaces messages.
func TestDeferredFieldsAreStoredAndForwardedLikeDecodedOnes(t *testing.T) {
	var parts [][]byte
	for _, text := range []string{
		`{"put_features": {"entity_id": "a", "group": "g", "values": {"c1": 1}}}`,
		`{"put_features": {"entity_id": "b", "group": "g", "packed_row": "AA=="}}`,
		`{"put_features": {"values": {}}}`,
		`{"put_node": {"id": "a", "type": "t", "properties": {"p": [1, {"q": null}]}}}`,
		`{"put_node": {"id": "b", "properties": {"p": "replaced"}}}`,
		`{"put_edge": {"source_id": "a", "type": "t", "target_id": "b", "properties": {"p": true}}}`,
		`{"put_document": {"id": "a", "text": "x", "labels": ["k=v"], "properties": {"p": 1}}}`,
		`{"put_document": {"id": "b", "labels": ["k=w"]}}`,
		`{"put_own_document": {"owner_id": "o", "document": {"id": "a", "labels": ["k=v"], "properties": {"p": 1}}}}`,
		`{"put_own_document": {"owner_id": "o"}}`,
		`{"delete_node": {"id": "a"}}`,
	} {
		parts = append(parts, encodeEventText(t, text))
	}
	const unknownField = 99
	parts = append(parts, wrapFields(nil, unknownField), wrapFields([]byte("x"), fieldnumber.EventPutNode, unknownField))
	rules := newRulesWithGroup(2)
	encoder := AcquireEncoder(newSingleShardLayout(), NewBudget())
	defer encoder.Release()
	encodeRequest := func(request *genpinv1.AppendRequest) string {
		if refusal := encoder.EncodeAppend(rules, request, 0); refusal != nil {
			return refusal.Error()
		}
		var body []byte
		for _, section := range encoder.IterateSections() {
			body = append(body, section...)
		}
		return string(body)
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		var event []byte
		for range 1 + random.IntN(3) {
			event = append(event, parts[random.IntN(len(parts))]...)
		}
		encoded, err := (&genpinv1.AppendRequest{Stream: "s", Epoch: 1}).MarshalVT()
		require.NoError(t, err)
		encoded = slices.Concat(wrapEvent(event), encoded, wrapFields(event, fieldnumber.AppendRequestPart, fieldnumber.TransactionPartEvents))
		var expected, deferred, forwarded genpinv1.AppendRequest
		require.NoError(t, expected.UnmarshalVT(encoded))
		require.NoError(t, DecodeRequest(encoded, &deferred))
		clear(encoded)
		for range 2 {
			require.Equal(t, encodeRequest(&expected), encodeRequest(&deferred))
		}
		encoded, err = deferred.MarshalVT()
		require.NoError(t, err)
		require.NoError(t, forwarded.UnmarshalVT(encoded))
		require.True(t, proto.Equal(&expected, &forwarded), "expected %v, got %v", &expected, &forwarded)
		oldRules := Rules{FormatVersion: format.V3}
		require.Equal(t, oldRules.CheckForwardedAppend(&expected), oldRules.CheckForwardedAppend(&deferred))
	}
}

func measureLiveBytes() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

// K1383
func TestWaitingRequestTakesASmallMultipleOfItsCharge(t *testing.T) {
	const elementCount, maxFactor = 1000, 3
	emptyLists := bytes.Repeat(wrapFields(nil, fieldnumber.ListValueValues, fieldnumber.ValueListValue), elementCount)
	properties := wrapFields(emptyLists, fieldnumber.StructFields, fieldnumber.FieldsEntryValue, fieldnumber.ValueListValue)
	labels := bytes.Repeat(wrapFields([]byte("k="), fieldnumber.PutDocumentLabels), elementCount)
	for name, event := range map[string][]byte{
		"node":         wrapFields(properties, fieldnumber.EventPutNode, fieldnumber.PutNodeProperties),
		"edge":         wrapFields(properties, fieldnumber.EventPutEdge, fieldnumber.PutEdgeProperties),
		"features":     wrapFields(properties, fieldnumber.EventPutFeatures, fieldnumber.PutFeaturesValues),
		"document":     wrapFields(properties, fieldnumber.EventPutDocumentWithProperties, fieldnumber.PutDocumentProperties),
		"own document": wrapFields(properties, fieldnumber.EventPutOwnDocument, fieldnumber.PutOwnDocumentDocument, fieldnumber.PutDocumentProperties),
		"labels":       wrapFields(labels, fieldnumber.EventPutDocument),
		"tiny events":  encodeEventText(t, `{"put_document": {"id": "a"}}`),
	} {
		encoded := bytes.Repeat(wrapEvent(event), (1<<20)/len(wrapEvent(event)))
		initialBytes := measureLiveBytes()
		request := &genpinv1.AppendRequest{}
		require.NoError(t, DecodeRequest(encoded, request), name)
		require.Less(t, measureLiveBytes()-initialBytes, maxFactor*ComputeCharge(len(encoded), CountEvents(request)), name)
		runtime.KeepAlive(request)
		runtime.KeepAlive(encoded)
	}
}

// K1860
func TestListsAboveALimitAreRefusedBeforeDecoding(t *testing.T) {
	repeatEmpty := func(number protowire.Number, count int) []byte { return bytes.Repeat(wrapFields(nil, number), count) }
	values := wrapFields(repeatEmpty(fieldnumber.StructFields, maxValuesPerEvent+1), fieldnumber.EventPutFeatures, fieldnumber.PutFeaturesValues)
	node := wrapFields(repeatEmpty(fieldnumber.StructFields, maxValuesPerEvent), fieldnumber.EventPutNode, fieldnumber.PutNodeProperties)
	for _, test := range []struct {
		message proto.Message
		encoded []byte
	}{
		{&genpinv1.EraseRequest{}, repeatEmpty(entityIDsField, limits.MaxEventsPerRequest+1)},
		{&genpinv1.OpenStreamRequest{}, repeatEmpty(1, limits.MaxSchemaBytes)},
		{&genpinv1.AppendRequest{}, wrapEvent(values)},
		{&genpinv1.AppendRequest{}, wrapEvent(bytes.Repeat(node, 2))},
	} {
		require.Equal(t, apierror.LimitExceeded, apierror.GetReason(DecodeRequest(test.encoded, test.message)))
		require.Zero(t, proto.Size(test.message))
	}
}

// K1861
func TestBodiesThatOutgrowTheirRequestsCountTowardsALimit(t *testing.T) {
	const columnCount, rowBytes = 1024, 1024 / 4
	rules := newRulesWithGroup(columnCount)
	values := &structpb.Struct{Fields: map[string]*structpb.Value{fmt.Sprint("c", columnCount-1): structpb.NewNumberValue(1)}}
	event := &genpinv1.Event{Change: &genpinv1.Event_PutFeatures{PutFeatures: &genpinv1.PutFeatures{EntityId: "a", Group: "g", Values: values}}}
	events := slices.Repeat([]*genpinv1.Event{event}, (1<<20)/rowBytes)
	request := &genpinv1.AppendRequest{Transactions: []*genpinv1.Transaction{{Events: events}}}
	budget := NewBudget()
	const initialBytes = limits.MaxQueuedAppendBytes - 1<<20
	budget.expansionBytes[0].Store(initialBytes)
	first, second := AcquireEncoder(newSingleShardLayout(), budget), AcquireEncoder(newSingleShardLayout(), budget)

	require.Nil(t, first.EncodeAppend(rules, request, 0))
	require.Equal(t, apierror.Overloaded, second.EncodeAppend(rules, request, 0).Reason)
	require.Nil(t, second.EncodeChunk(rules, &genpinv1.BackfillChunk{Store: genpinv1.Store_STORE_FEATURE, Events: events}, nil))
	first.Release()
	require.Nil(t, second.EncodeAppend(rules, request, 0))
	second.Release()
	require.EqualValues(t, initialBytes, budget.expansionBytes[0].Load())
	require.Zero(t, budget.expansionBytes[genpinv1.Store_STORE_FEATURE].Load())
}

// BenchmarkDecodeAndEncode reports the time of a request of 1,000 events. "eager" decodes without deferred fields.
func BenchmarkDecodeAndEncode(b *testing.B) {
	rules := newRulesWithGroup(8)
	for name, text := range map[string]string{
		"packed": `{"put_features": {"entity_id": "customer-1", "group": "g", "packed_row": "AgAAgD8="}}`,
		"values": `{"put_features": {"entity_id": "customer-1", "group": "g", "values": {"c0": 1, "c1": 2, "c2": 3, "c3": 4, "c4": 5, "c7": 6}}}`,
		"node":   `{"put_node": {"id": "contract-1", "type": "contract", "properties": {"status": "active", "plan": "large", "fee": 20}}}`,
		"edge":   `{"put_edge": {"source_id": "customer-1", "type": "has", "target_id": "contract-1"}}`,
	} {
		encoded := bytes.Repeat(wrapEvent(encodeEventText(b, text)), 1000)
		for _, mode := range []string{"eager", "deferred"} {
			b.Run(name+"/"+mode, func(b *testing.B) {
				encoder := AcquireEncoder(newSingleShardLayout(), NewBudget())
				defer encoder.Release()
				for b.Loop() {
					request := &genpinv1.AppendRequest{}
					scanned := newScannedRequest(request)
					if mode == "eager" {
						scanned.decode = request.UnmarshalVT
					}
					scanned.visitBytes(encoded)
					require.Nil(b, encoder.EncodeAppend(rules, request, 0))
				}
			})
		}
	}
}
