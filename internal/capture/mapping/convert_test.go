package mapping_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/capture/mapping"
	"github.com/bilmora/genpin/internal/capture/postgres/pgtext"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/internal/values"
	"github.com/bilmora/genpin/internal/values/valuestest"
)

// convertRow returns the put of one mapping for a row with the columns a and b, and a vector v.
func convertRow(t *testing.T, mappings string, types [2]mapping.Type, texts [2]string) (*genpinv1.Event, error) {
	file, err := mapping.Parse("m.yaml", []byte("tables: [{table: t, on_invalid: stop, "+mappings+"}]"))
	require.NoError(t, err)
	columns := []mapping.Column{{Name: "a", Type: types[0]}, {Name: "b", Type: types[1]}, {Name: "v", Type: mapping.Type{Kind: mapping.Vector}, TypeModifier: 1}}
	for index := range columns {
		columns[index].Decoder = pgtext.Decoder{}
	}
	binding, err := mapping.Bind(file.Tables[0], columns, nil)
	if err != nil {
		return nil, err
	}
	extended, err := binding.ExtendSchema(nil)
	require.NoError(t, err)
	binding.SetSchema(extended)
	var row []mapping.Value
	for _, text := range []string{texts[0], texts[1], "[1]"} {
		row = append(row, mapping.Value{State: mapping.Present, Text: []byte(text)})
	}
	events, _, err := binding.AppendEvents(nil, nil, row)
	if err != nil {
		return nil, err
	}
	return events[0], nil
}

func convertValue(t *testing.T, mappings string, valueType mapping.Type, text string) (*genpinv1.Event, error) {
	return convertRow(t, mappings, [2]mapping.Type{valueType}, [2]string{text, "1"})
}

const (
	idMapping       = `nodes: [{type: n, id: "{a}"}]`
	propertyMapping = `nodes: [{type: n, id: "{b}", properties: [a]}]`
	labelMapping    = `documents: [{id: "{b}", vector: v, labels: [a]}]`
)

// checkValue checks the property of a value, and that its labels are those that a filter from a walk looks for.
func checkValue(t *testing.T, valueType mapping.Type, text string, expectedProperty any, expectedLabelValues ...string) {
	t.Helper()
	node, err := convertValue(t, propertyMapping, valueType, text)
	require.NoError(t, err, text)
	property := node.GetPutNode().Properties.Fields["a"]
	assert.Equal(t, expectedProperty, property.AsInterface(), text)
	encoded, err := proto.Marshal(property)
	require.NoError(t, err)
	var collected, labelValues []string
	values.VisitTexts(encoded, func(text []byte) { collected = append(collected, string(text)) })
	assert.Equal(t, expectedLabelValues, collected, text)

	document, err := convertValue(t, labelMapping, valueType, text)
	require.NoError(t, err, text)
	for _, label := range document.GetPutDocument().Labels {
		labelValues = append(labelValues, strings.TrimPrefix(label, "a="))
	}
	assert.Equal(t, expectedLabelValues, labelValues, text)
}

func TestNumbersHaveTheExpectedForms(t *testing.T) {
	for _, number := range valuestest.ListNumbers(t) {
		kinds := map[mapping.Kind]bool{mapping.Numeric: true, mapping.Float64: number.IsFloat64, mapping.Float32: number.IsFloat32}
		for _, text := range number.Texts {
			checkValue(t, mapping.Type{Kind: mapping.Numeric}, text, number.Property, number.Label)
			for kind, canHoldNumber := range kinds {
				if canHoldNumber {
					node, err := convertValue(t, idMapping, mapping.Type{Kind: kind}, text)
					require.NoError(t, err)
					assert.Equal(t, number.ID, node.GetPutNode().Id)
				}
			}
			float, err := values.ParseNumber([]byte(text))
			require.Equal(t, number.IsFloat64, err == nil, text)
			_, featureErr := convertValue(t, `features: [{group: g, id: "{b}", columns: [a]}]`, mapping.Type{Kind: mapping.Numeric}, text)
			assert.Equal(t, number.IsFloat64, featureErr == nil, text)
			if number.IsFloat64 {
				checkValue(t, mapping.Type{Kind: mapping.Float64}, text, float, number.Label)
				checkValue(t, mapping.Type{Kind: mapping.JSON}, text, float, number.Label)
			} else {
				_, err := convertValue(t, propertyMapping, mapping.Type{Kind: mapping.JSON}, `{"account": `+text+`}`)
				assert.ErrorContains(t, err, "would round")
			}
		}
	}
}

func TestEqualValuesHaveOneForm(t *testing.T) {
	for kind, expectedByText := range map[mapping.Kind]map[string]string{
		mapping.PaddedText:        {"ab  ": "ab", " a b": " a b"},
		mapping.CaselessText:      {"Ann": "ann", "ÉMILE": "émile"},
		mapping.ASCIICaselessText: {"ÉMILE": "Émile"},
		mapping.Interval: {
			"24:00:00": "1 day", "30 days": "1 mon", "1 year 2 mons 3 days 04:05:06.5": "1 year 2 mons 3 days 04:05:06.5", "00:00:00": "00:00:00",
			"1 day -01:00:00": "23:00:00", "-1 days +00:00:10": "-23:59:50", "-00:00:00.000001": "-00:00:00.000001", "-390 days": "-1 years -1 mons",
			"1 mon -720:00:00": "00:00:00", "-infinity": "-infinity",
		},
	} {
		for text, expected := range expectedByText {
			checkValue(t, mapping.Type{Kind: kind}, text, expected, expected)
			node, err := convertValue(t, idMapping, mapping.Type{Kind: kind}, text)
			require.NoError(t, err)
			assert.Equal(t, expected, node.GetPutNode().Id)
		}
	}
	checkValue(t, mapping.Type{Kind: mapping.Float64}, "9.999999999999999e+22", 1e23, "1e+23")
	checkValue(t, mapping.Type{Kind: mapping.JSON}, `["fiber", [1.50, true], null]`, []any{"fiber", []any{1.5, true}, nil}, "fiber", "1.5", "true")
	checkValue(t, mapping.Type{Kind: mapping.Numeric, IsArray: true}, "{{1.0,2},{3,NULL}}", []any{[]any{1.0, 2.0}, []any{3.0, nil}}, "1", "2", "3")
	checkValue(t, mapping.Type{Kind: mapping.Bool, IsArray: true}, "{}", []any{})
}

func TestValuesWithoutAnExactFormAreRefused(t *testing.T) {
	for _, test := range []struct {
		mappings       string
		valueType      mapping.Type
		text, expected string
	}{
		{idMapping, mapping.Type{Kind: mapping.JSON}, "1.0", "cannot be part of an id"},
		{idMapping, mapping.Type{Kind: mapping.Numeric, IsArray: true}, "{1.0}", "cannot be part of an id"},
		{labelMapping, mapping.Type{Kind: mapping.GetKind("numrange")}, "[1.0,2)", "cannot be part of a label"},
		{labelMapping, mapping.Type{Kind: mapping.JSON}, `[{"a": 1}]`, "has an object"},
		{propertyMapping, mapping.Type{IsArray: true}, "[0:1]={a,b}", "do not start at 1"},
		{strings.Replace(labelMapping, "]}", "], rename: {a: "+strings.Repeat("n", 300)+"}}", 1), mapping.Type{}, "x", "the limit is 256"},
	} {
		_, err := convertValue(t, test.mappings, test.valueType, test.text)
		assert.ErrorContains(t, err, test.expected)
	}
}

func TestDifferentKeysGiveDifferentIDs(t *testing.T) {
	textsByKind := map[mapping.Kind][]string{
		mapping.Text:      {"", "a", "a-", "-", "--", "a-1", "1", "-1", "1-a", "a.1", "1.1", "2030", "01-02", "a-2030-01"},
		mapping.Numeric:   {"1", "-1", "1.1", "11", "2"},
		mapping.Formatted: {"2030-01-02", "2030-01-02 BC"},
	}
	for _, separator := range []string{"-", "--", ".", "1", " "} {
		for firstKind, firstTexts := range textsByKind {
			for secondKind, secondTexts := range textsByKind {
				keyByID := map[string][2]string{}
				for index := range len(firstTexts) * len(secondTexts) {
					key := [2]string{firstTexts[index%len(firstTexts)], secondTexts[index/len(firstTexts)]}
					mappings := fmt.Sprintf(`nodes: [{type: n, id: "{a}%s{b}"}]`, separator)
					node, err := convertRow(t, mappings, [2]mapping.Type{{Kind: firstKind}, {Kind: secondKind}}, key)
					if err != nil {
						require.ErrorContains(t, err, "the separator")
						require.False(t, separator == "-" && firstKind != mapping.Text, "%q must be accepted", key)
						continue
					}
					require.NotContains(t, keyByID, node.GetPutNode().Id, "%q gives the id of %q", key, keyByID[node.GetPutNode().Id])
					keyByID[node.GetPutNode().Id] = key
				}
			}
		}
	}
}

func TestDeclaredFloatTypeDoesNotRoundAnInteger(t *testing.T) {
	convert := func(kind mapping.Kind, featureType, text string) (*genpinv1.Event, error) {
		return convertValue(t, `features: [{group: g, id: "{b}", columns: [a], types: {a: `+featureType+`}}]`, mapping.Type{Kind: kind}, text)
	}
	for _, text := range []string{"16777217", "-16777217", "1073741800", "1.234567890123e+30"} {
		_, err := convert(mapping.Float64, "float32", text)
		assert.ErrorContains(t, err, "a float32 would round the integer", text)
	}
	for _, test := range []struct {
		kind              mapping.Kind
		featureType, text string
		expected          float64
	}{
		{mapping.Float64, "float32", "0.1", float64(float32(0.1))},
		{mapping.Float64, "float32", "16777217.5", 16777218},
		{mapping.Float64, "float32", "16777218", 16777218},
		{mapping.Float64, "float32", "1.152921504606847e+18", 1 << 60},
		{mapping.Float64, "float32", "1e+30", float64(float32(1e30))},
		{mapping.Float32, "float64", "0.1", 0.1},
		{mapping.Float32, "float64", "1.0737418e+09", 1 << 30},
		{mapping.Float32, "float64", "-1.0737418e+09", -1 << 30},
	} {
		actual, err := convert(test.kind, test.featureType, test.text)
		require.NoError(t, err, test.text)
		// A column of the feature's own type is not converted.
		kind, bitSize := mapping.Float64, 64
		if test.featureType == "float32" {
			kind, bitSize = mapping.Float32, 32
		}
		expected, err := convert(kind, test.featureType, strconv.FormatFloat(test.expected, 'g', -1, bitSize))
		require.NoError(t, err)
		assert.True(t, proto.Equal(expected, actual), "%s as %s: expected %v, got %v", test.text, test.featureType, expected, actual)
	}
}

func TestRecordWithAWidenedFloatIsNotRounded(t *testing.T) {
	file, err := mapping.Parse("m.yaml", []byte(`tables: [{table: t, features: [{group: g, id: "{id}", columns: [value]}]}]`))
	require.NoError(t, err)
	current := &genpinv1.Schema{FeatureGroups: []*genpinv1.FeatureGroupSchema{
		{Name: "g", Columns: []*genpinv1.Column{{Name: "value", Type: genpinv1.ColumnType_COLUMN_TYPE_FLOAT32}}},
	}}
	columns := []mapping.Column{{Name: "id"}, {Name: "value", Type: mapping.Type{Kind: mapping.Float64}}}
	binding, err := mapping.BindRecords(file.Tables[0], columns, schema.NewIndex(current), ignoreInvalidValue)
	require.NoError(t, err)
	binding.SetSchema(current)
	for text, isExact := range map[string]bool{"1234567.89": false, "1e-60": false, "0.1": true, "0.10000000149011612": true} {
		events, _, err := binding.AppendEvents(nil, nil, newTextRow(text))
		require.NoError(t, err)
		assert.Equal(t, isExact, events[0].GetMarkInvalid() == nil, text)
	}
}
