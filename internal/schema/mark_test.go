package schema_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/row"
)

func convertJSONEvent(t *testing.T, text string) (genpinv1.Store, *genpinv1.Mutation, *apierror.Error) {
	event := &genpinv1.Event{}
	require.NoError(t, protojson.Unmarshal([]byte(text), event))
	index := schema.NewIndex(&genpinv1.Schema{FeatureGroups: []*genpinv1.FeatureGroupSchema{{Name: "g"}}})
	return new(schema.Converter).Convert(index, event)
}

func TestMarkReplacesTheRowOfItsItem(t *testing.T) {
	for _, test := range []struct{ put, mark, description string }{
		{
			`"put_features": {"entity_id": "a", "group": "g"}`,
			`"store": "STORE_FEATURE", "item": {"id": "a", "group": "g"}`, `feature group "g" of entity "a"`,
		},
		{`"put_node": {"id": "a", "type": "n"}`, `"store": "STORE_GRAPH", "item": {"id": "a", "node_type": "n"}`, `node "a"`},
		{
			`"put_edge": {"source_id": "a", "type": "e", "target_id": "b"}`,
			`"store": "STORE_GRAPH", "item": {"id": "a", "edge_type": "e", "target_id": "b"}`, `edge "e" from "a" to "b"`,
		},
		{`"put_document": {"id": "a"}`, `"store": "STORE_DOCUMENT", "item": {"id": "a"}`, `document "a"`},
	} {
		putStore, put, err := convertJSONEvent(t, "{"+test.put+"}")
		require.Nil(t, err)
		store, mark, err := convertJSONEvent(t, `{"mark_invalid": {`+test.mark+`, "row": "t 7", "column": "c", "cause": "NaN"}}`)
		require.Nil(t, err)
		assert.Equal(t, []any{putStore, put.Key, string(put.Subkey), false}, []any{store, mark.Key, string(mark.Subkey), mark.Delete})
		assert.False(t, storewire.IsMark(put.Value))
		require.True(t, storewire.IsMark(mark.Value))
		assert.NotEqual(t, schema.HashValue(store, put.Subkey, put.Value), schema.HashValue(store, mark.Subkey, mark.Value))

		failure := schema.NewInvalidItemError(mark.Value, 9)
		assert.Equal(t, apierror.InvalidItem, failure.Reason)
		assert.Equal(t, test.description+` is invalid since generation 9: row t 7: column "c": NaN`, failure.Message)
		assert.Equal(t, map[string]string{"store": apierror.GetStoreName(store), "row": "t 7", "column": "c"}, failure.Metadata)
	}
}

func TestMalformedMarkIsRefused(t *testing.T) {
	const document = `"store": "STORE_DOCUMENT", "item": {"id": "a"}`
	for fields, expectedField := range map[string]string{
		``:                                  "item.id",
		`"item": {"id": "a"}, "cause": "x"`: "store",
		`"store": "STORE_DOCUMENT", "cause": "x"`: "item.id",
		document: "cause",
		document + `, "cause": "x", "row": "` + strings.Repeat("r", limits.MaxMarkTextBytes+1) + `"`:    "row",
		`"store": "STORE_FEATURE", "item": {"id": "a", "group": "unknown"}, "cause": "x"`:               "item.group",
		`"store": "STORE_GRAPH", "item": {"id": "a"}, "cause": "x"`:                                     "item.node_type",
		`"store": "STORE_GRAPH", "item": {"id": "a", "edge_type": "e"}, "cause": "x"`:                   "item.target_id",
		`"store": "STORE_GRAPH", "item": {"id": "a", "node_type": "n", "target_id": "b"}, "cause": "x"`: "item.edge_type",
		`"store": "STORE_DOCUMENT", "item": {"id": "a", "node_type": "n"}, "cause": "x"`:                "item",
	} {
		_, _, err := convertJSONEvent(t, `{"mark_invalid": {`+fields+`}}`)
		require.NotNil(t, err, fields)
		assert.Equal(t, "mark_invalid."+expectedField, err.Metadata[apierror.KeyField], fields)
	}
}

// A producer chooses the bytes of a packed row, so the largest group must refuse one that looks like a mark.
func TestPackedRowCannotPassForMark(t *testing.T) {
	columns := make([]*genpinv1.Column, limits.MaxColumnsPerGroup)
	require.ErrorIs(t, row.Check(columns, []byte(storewire.MarkPrefix+"\x00")), row.ErrUnknownColumns)
}
