package jsoninput

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/values/valuestest"
)

var messageByInput = map[string]proto.Message{
	`{"features": {"entityId": "a\u00e9\n", "groups": ["x", ""], "packed": true}, "walk": {"page_size": "12"}, "lease_token": null,
		"documents": {"vector": [1, -0.25, "3e2", 0.123456789012], "k": 2e1, "omit_text": false,
		"filters": [{"name": "n", "from_walk": {}}, {"values": ["v"]}]}, "max_staleness": "0.2s",
		"document_cache": {"id": "18446744073709551615"}}`: &genpinv1.GetContextRequest{},
	`{"stream": "s", "epoch": "18446744073709551615", "first_sequence": 1.0, "source_checkpoint": "_-8", "transactions": [{}, {"events": [
		{"put_node": {"id": "1", "properties": {"": null, "a\"": [1.5, [], {}, {"b": true}], "c": "\ud83d\ude00", "d": -0}}},
		{"put_features": {"values": {"a": 0.10000000000000001, "b": null, "c": "7"}, "packed_row": "/+8="}, "put_edge": null},
		{"put_document": {"vector": [], "labels": ["a=b"]}}, {"delete_node": {}}]}]}`: &genpinv1.AppendRequest{},
	`{"feature_groups": [{"columns": [{"type": "COLUMN_TYPE_BOOL"}, {"type": 2}]}], "documents": {"recall": 0.95}}`: &genpinv1.Schema{},
}

func TestResultIsThatOfProtojson(t *testing.T) {
	for input, message := range messageByInput {
		expected, actual := proto.Clone(message), proto.Clone(message)
		require.NoError(t, protojson.Unmarshal([]byte(input), expected))
		require.NoError(t, Unmarshal([]byte(input), actual))
		assert.True(t, proto.Equal(expected, actual), "expected %v, got %v", expected, actual)
	}
}

func FuzzResultIsThatOfProtojson(f *testing.F) {
	for input := range messageByInput {
		f.Add([]byte(input))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		for _, message := range messageByInput {
			expected, actual := proto.Clone(message), proto.Clone(message)
			if Unmarshal(input, actual) == nil && protojson.Unmarshal(input, expected) == nil {
				require.True(t, proto.Equal(expected, actual), "expected %v, got %v", expected, actual)
			}
		}
	})
}

func TestNumbersAreKeptExactlyOrRefused(t *testing.T) {
	for _, number := range valuestest.ListNumbers(t) {
		for _, text := range number.Texts {
			var filter genpinv1.LabelFilter
			require.NoError(t, Unmarshal(fmt.Appendf(nil, `{"values": [%s, true]}`, text), &filter))
			assert.Equal(t, []string{number.Label, "true"}, filter.Values)

			var node genpinv1.PutNode
			if !strings.ContainsAny(text, ".eE") {
				require.NoError(t, Unmarshal(fmt.Appendf(nil, `{"id": %s}`, text), &node))
				assert.Equal(t, number.ID, node.Id)
			}
			err := Unmarshal(fmt.Appendf(nil, `{"properties": {"a": {"b": [%s]}}}`, text), &node)
			if number.IsFloat64 {
				assert.NoError(t, err, text)
			} else if assert.ErrorContains(t, err, "write it as a string", text) {
				assert.Equal(t, "properties.a.b", apierror.FromError(err).Metadata[apierror.KeyField])
			}
			isFraction := strings.Contains(number.ID, ".")
			err = Unmarshal(fmt.Appendf(nil, `{"values": {"a": %s}}`, text), &genpinv1.PutFeatures{})
			assert.Equal(t, number.IsFloat64 || isFraction, err == nil, text)
		}
	}
}

func TestRefusalsNameReasonAndField(t *testing.T) {
	newRequest := func(events string) string { return `{"transactions": [{"events": [` + events + `]}]}` }
	const prefix = "transactions[0].events[0]."
	document := `{"put_document": {"text": "` + strings.Repeat("a", 1<<20) + `"}},`
	for _, test := range []struct {
		input  string
		reason apierror.Reason
		field  string
	}{
		{`[]`, apierror.InvalidArgument, ""},
		{`{} {}`, apierror.InvalidArgument, ""},
		{`{"epoch": 1`, apierror.InvalidArgument, ""},
		{`{"first_sequence": 1, "firstSequence": 1}`, apierror.InvalidArgument, ""},
		{newRequest(`{"put_node": {}, "put_edge": {}}`), apierror.InvalidArgument, ""},
		{`{"epoch": -1}`, apierror.InvalidArgument, "epoch"},
		{`{"epoch": 1e99999}`, apierror.InvalidArgument, "epoch"},
		{`{"transactions": [null]}`, apierror.InvalidArgument, "transactions[0]"},
		{newRequest(`{"put_node": {"type": 1}}`), apierror.InvalidArgument, prefix + "put_node.type"},
		{newRequest(`{"put_node": {"properties": {"a": 1e-400}}}`), apierror.InvalidArgument, prefix + "put_node.properties.a"},
		{newRequest(`{"put_features": {"values": {"a": 1.0000000000000000001}}}`), apierror.InvalidArgument, prefix + "put_features.values.a"},
		{newRequest(`{"put_features": {"values": {"a": [1]}}}`), apierror.InvalidArgument, prefix + "put_features.values.a"},
		{newRequest(`{"put_document": {"vector": [1, 1e39]}}`), apierror.InvalidArgument, prefix + "put_document.vector[1]"},
		// The inputs below are cut off, so only a refusal before their end names the field.
		{newRequest(`{"put_node": {"properties": {"a": ` + strings.Repeat("[", 2<<20)), apierror.InvalidArgument, prefix + "put_node.properties.a"},
		{newRequest(`{"put_node": {"properties": {"a": [` + strings.Repeat("0,", 1<<20)), apierror.LimitExceeded, prefix + "put_node.properties.a"},
		{newRequest(`{"put_document": {"vector": [` + strings.Repeat("0,", 1<<20)), apierror.LimitExceeded, prefix + "put_document.vector"},
		{newRequest(`{"put_document": {"labels": [` + strings.Repeat(`"",`, 1<<20)), apierror.LimitExceeded, prefix + "put_document.labels"},
		{`{"transactions": [` + strings.Repeat("{},", 1<<20), apierror.LimitExceeded, "transactions"},
		{`{"transactions": [` + strings.Repeat(`{"events": [{}, {}]},`, 1<<17), apierror.LimitExceeded, "request"},
		{newRequest(strings.Repeat(document, 33)), apierror.LimitExceeded, "request"},
	} {
		var before, after runtime.MemStats
		input := []byte(test.input)
		runtime.ReadMemStats(&before)
		err := Unmarshal(input, &genpinv1.AppendRequest{})
		runtime.ReadMemStats(&after)
		require.Error(t, err, "%.100s", input)
		assert.Equal(t, test.reason, apierror.GetReason(err), err)
		assert.Equal(t, test.field, apierror.FromError(err).Metadata[apierror.KeyField], err)
		assert.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(8*limits.MaxAppendRequestBytes), err)
	}
}
