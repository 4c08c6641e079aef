package schema

import (
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/row"
)

func parseJSON[Message proto.Message](t *testing.T, message Message, text string) Message {
	require.NoError(t, protojson.Unmarshal([]byte(text), message))
	return message
}

func newTestSchema(t *testing.T) *genpinv1.Schema {
	result, err := Extend(nil, parseJSON(t, &genpinv1.Schema{}, `{"documents": {"dimension": 2, "metric": "METRIC_COSINE"},
		"feature_groups": [{"name": "churn", "columns": [{"name": "risk", "type": "COLUMN_TYPE_FLOAT32"}]}]}`))
	require.NoError(t, err)
	return result
}

func TestExtendOnlyAdds(t *testing.T) {
	current := newTestSchema(t)
	same, err := Extend(current, current)
	require.NoError(t, err)
	require.True(t, proto.Equal(current, same))

	grown, err := Extend(current, parseJSON(t, &genpinv1.Schema{}, `{"feature_groups": [{"name": "churn", "columns": [{"name": "age", "type": "COLUMN_TYPE_INT64"}]}]}`))
	require.NoError(t, err)
	require.EqualValues(t, 2, grown.Version)
	require.Equal(t, "age", grown.FeatureGroups[0].Columns[1].Name)
	require.Len(t, current.FeatureGroups[0].Columns, 1)

	for text, field := range map[string]string{
		`{"feature_groups": [{"name": "churn", "columns": [{"name": "risk", "type": "COLUMN_TYPE_BOOL"}]}]}`: "feature_groups[0].columns[0].type",
		`{"feature_groups": [{"name": "new", "columns": [{"name": "x"}]}]}`:                                  "feature_groups[0].columns[0].type",
		`{"feature_groups": [{}]}`:                                          "feature_groups[0].name",
		`{"documents": {"dimension": 3, "metric": "METRIC_COSINE"}}`:        "documents.dimension",
		`{"documents": {"dimension": 2, "metric": "METRIC_INNER_PRODUCT"}}`: "documents.metric",
	} {
		_, err := Extend(current, parseJSON(t, &genpinv1.Schema{}, text))
		require.Equal(t, field, apierror.FromError(err).Metadata[apierror.KeyField], text)
	}
}

func TestConvertProducesDocumentedMutations(t *testing.T) {
	index := NewIndex(newTestSchema(t))
	var converter Converter
	for _, test := range []struct {
		event, key, subkey, value string
		store                     genpinv1.Store
		isDelete                  bool
	}{
		{`{"put_features": {"entity_id": "c", "group": "churn", "values": {"risk": 0.5}}}`, "c", "churn", string(row.AppendFloat32s(nil, []float32{0.5})), genpinv1.Store_STORE_FEATURE, false},
		{`{"put_node": {"id": "n", "type": "t"}}`, "n", "", "\x1a\x01t", genpinv1.Store_STORE_GRAPH, false},
		{`{"put_edge": {"source_id": "a", "type": "has", "target_id": "b"}}`, "a", "has\x00b", "", genpinv1.Store_STORE_GRAPH, false},
		{`{"delete_edge": {"source_id": "a", "type": "has", "target_id": "b"}}`, "a", "has\x00b", "", genpinv1.Store_STORE_GRAPH, true},
		{`{"retract_document": {"id": "d"}}`, "d", "", "", genpinv1.Store_STORE_DOCUMENT, true},
	} {
		store, mutation, err := converter.Convert(index, parseJSON(t, &genpinv1.Event{}, test.event))
		require.Nil(t, err, test.event)
		require.Equal(t, []any{test.store, test.key, test.subkey, test.value, test.isDelete},
			[]any{store, string(mutation.Key), string(mutation.Subkey), string(mutation.Value), mutation.Delete})
	}
}

func TestConvertNamesFieldAndValue(t *testing.T) {
	index := NewIndex(newTestSchema(t))
	var converter Converter
	for text, expected := range map[string]string{
		`{}`: `change is ""`,
		`{"put_features": {"entity_id": "c", "group": "other"}}`:                                                                 `put_features.group is "other"`,
		`{"put_features": {"group": "churn"}}`:                                                                                   `put_features.entity_id is ""`,
		`{"put_features": {"entity_id": "c", "group": "churn", "values": {"x": 1}}}`:                                             `put_features.values is "x"`,
		`{"put_features": {"entity_id": "c", "group": "churn", "values": {"risk": "a"}}}`:                                        `put_features.values.risk is "a"`,
		`{"put_edge": {"source_id": "a", "type": "x\u0000y", "target_id": "b"}}`:                                                 `put_edge.type is`,
		`{"put_document": {"id": "d", "vector": [1, 2, 3]}}`:                                                                     `put_document.vector is "3 components": expected dimension 2`,
		`{"put_document": {"id": "d", "vector": [1, "NaN"]}}`:                                                                    `put_document.vector[1] is "NaN"`,
		`{"put_document": {"id": "d", "vector": [0, 0]}}`:                                                                        `put_document.vector is "all zeros"`,
		`{"put_document": {"id": "d", "vector": [1, 0], "labels": ["plain"]}}`:                                                   `put_document.labels is "plain"`,
		`{"put_document": {"id": "d", "vector": [1, 0], "text": "` + strings.Repeat("x", limits.MaxValueBytes) + `"}}`:           `put_document.text has`,
		`{"put_node": {"id": "n", "type": "t", "properties": {"a": ` + strings.Repeat("[", 20) + strings.Repeat("]", 20) + `}}}`: `levels of nesting`,
	} {
		_, _, err := converter.Convert(index, parseJSON(t, &genpinv1.Event{}, text))
		require.ErrorContains(t, err, expected)
	}
	packedNaN := &genpinv1.PutFeatures{EntityId: "c", Group: "churn", PackedRow: row.AppendFloat32s(nil, []float32{float32(math.NaN())})}
	_, _, err := converter.Convert(index, &genpinv1.Event{Change: &genpinv1.Event_PutFeatures{PutFeatures: packedNaN}})
	require.ErrorContains(t, err, `column "risk": expected a finite number, got NaN`)
}
