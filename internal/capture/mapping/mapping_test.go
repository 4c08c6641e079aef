package mapping_test

import (
	"encoding/binary"
	"strings"
	"testing"
	"unicode/utf16"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/capture/mapping"
)

const sampleFile = `tables:
  - table: devices
    nodes:
      - {type: device, id: "d-{id}", properties: [model]}
`

func TestParseAcceptsFilesAsEditorsSaveThem(t *testing.T) {
	var utf16File []byte
	for _, unit := range utf16.Encode([]rune("\ufeff" + sampleFile)) {
		utf16File = binary.LittleEndian.AppendUint16(utf16File, unit)
	}
	for _, content := range []string{sampleFile, "\ufeff" + sampleFile, strings.ReplaceAll(sampleFile, "\n", "\r\n\r\n"), string(utf16File)} {
		file, err := mapping.Parse("m.yaml", []byte(content))
		require.NoError(t, err)
		assert.Equal(t, "genpin", file.Name)
		assert.Equal(t, "public.devices", file.Tables[0].String())
		assert.Contains(t, file.Tables[0].FormatDefinition(), `nodes device "d-{id}"`)
	}
}

func TestParseNamesFileLineAndCause(t *testing.T) {
	replace := func(old, replacement string) string { return strings.Replace(sampleFile, old, replacement, 1) }
	for content, expected := range map[string]string{
		"":                                  "m.yaml: the mapping file is empty",
		"tables: []":                        "m.yaml: tables is empty",
		"tables: [null]":                    `tables[0] needs the key "table"`,
		"tables: [{table: a}]":              "m.yaml:1: table public.a: expected at least one of",
		"name: A-b\n" + sampleFile:          `name "A-b" must have`,
		replace("properties", "propertys"):  `m.yaml:4: unknown key "propertys"`,
		replace(`"d-{id}"`, "{id}"):         "m.yaml:4: expected a template in quotes",
		replace("{id}", "id"):               `m.yaml:4: template "d-id" must name a column`,
		replace("{id}", "{id"):              "has a brace",
		replace("{id}", "{a}{b}"):           "needs a separator",
		replace("[model]", "model"):         "m.yaml:4: expected all or a list",
		replace("type: device, ", ""):       `m.yaml:2: table public.devices: nodes: type is ""`,
		replace(`id: "d-{id}", `, ""):       "nodes: id must be a template",
		sampleFile + "    on_invalid: skip": `on_invalid "skip" must be`,
		sampleFile + "    on_invalid: yes":  `on_invalid "yes" must be`,
		sampleFile + `    features: [{group: g, id: "{id}"}]`:                                "columns must be all or a list",
		sampleFile + `    features: [{group: g, id: "{id}", columns: all, types: {a: int}}]`: `"int" of column "a"`,
		sampleFile + `    documents: [{id: "{id}", vector: v, metric: l2}]`:                  `metric "l2"`,
		sampleFile + `  - {table: devices, nodes: [{type: a, id: "a-{id}"}]}`:                "m.yaml:5: table public.devices: the table is listed twice",
		sampleFile + `  - {table: drivers, nodes: [{type: a, id: "d-{number}"}]}`:            "of table public.devices, can produce the same ids",
	} {
		_, err := mapping.Parse("m.yaml", []byte(content))
		assert.ErrorContains(t, err, expected)
	}
}

func TestUnquotedNullIsRefusedAsAName(t *testing.T) {
	for _, format := range []string{
		`features: [{group: g, id: "{id}", columns: [a, NAME]}]`,
		`features: [{group: g, id: "{id}", columns: all, types: {NAME : string}}]`,
		`nodes: [{type: n, id: "{id}", properties: [NAME]}]`,
		`nodes: [{type: n, id: "{id}", properties: all, rename: {NAME : a}}]`,
		`nodes: [{type: n, id: "{id}", properties: all, rename: {a: NAME}}]`,
		`documents: [{id: "{id}", vector: v, labels: [NAME]}]`,
		`documents: [{id: "{id}", vector: v, text: NAME}]`,
		`schema: NAME, nodes: [{type: n, id: "{id}", properties: null, rename: ~}], edges: null`,
	} {
		parseWithName := func(name string) (*mapping.File, error) {
			return mapping.Parse("m.yaml", []byte("tables:\n- {table: t, "+strings.Replace(format, "NAME", name, 1)+"}"))
		}
		for _, name := range []string{"null", "NULL", "~"} {
			_, err := parseWithName(name)
			assert.ErrorContains(t, err, "m.yaml:2: "+name+" is YAML's null value", format)
			file, err := parseWithName(`"` + name + `"`)
			require.NoError(t, err, format)
			assert.Contains(t, file.Tables[0].String()+file.Tables[0].FormatDefinition(), name)
		}
	}
}

// Read as an absent owner, each of these would show every customer's documents to all others.
func TestOwnerWithoutAValueIsRefused(t *testing.T) {
	const prefix = "tables:\n- table: t\n  documents:\n  - id: '{id}'\n    text: body\n    owner: "
	for _, value := range []string{"", "null", "~", "#{customer_id}"} {
		_, err := mapping.Parse("m.yaml", []byte(prefix+value))
		assert.ErrorContains(t, err, "m.yaml:6: owner has no value", value)
	}
	_, err := mapping.Parse("m.yaml", []byte(prefix+"'#{customer_id}'"))
	assert.NoError(t, err)
}

// newBinding binds mappings to a table with the columns id and value.
func newBinding(t *testing.T, mappings string, valueType mapping.Type, onInvalid func(string, error)) *mapping.Binding {
	file, err := mapping.Parse("m.yaml", []byte("tables: [{table: t, "+mappings+"}]"))
	require.NoError(t, err)
	binding, err := mapping.Bind(file.Tables[0], []mapping.Column{{Name: "id"}, {Name: "value", Type: valueType, TypeModifier: 2}}, onInvalid)
	require.NoError(t, err)
	extended, err := binding.ExtendSchema(nil)
	require.NoError(t, err)
	binding.SetSchema(extended)
	return binding
}

func newRow(value mapping.Value) []mapping.Value {
	return []mapping.Value{{State: mapping.Present, Text: []byte("1")}, value}
}

func TestInvalidValuesUnderEachPolicy(t *testing.T) {
	const (
		feature  = `features: [{group: g, id: "{id}", columns: [value]}]`
		property = `nodes: [{type: n, id: "{id}", properties: [value]}]`
		document = `documents: [{id: "{id}", vector: value}]`
		edge     = `edges: [{type: e, source: "{value}", target: "{id}"}]`
	)
	for _, test := range []struct {
		mappings           string
		kind               mapping.Kind
		text, expected     string
		isWholeItemOmitted bool
	}{
		{feature, mapping.Float64, "NaN", "NaN", false},
		{feature, mapping.Float32, "-Infinity", "infinite", false},
		{feature, mapping.Float64, "1" + strings.Repeat("0", 400), "out of range", false},
		{strings.Replace(feature, "]}", "], types: {value: int64}}", 1), mapping.Text, "secret", "not a 64-bit integer", false},
		{feature, mapping.Text, strings.Repeat("secret", 1<<20), "the limit is", false},
		{property, mapping.Float64, "NaN", "NaN", false},
		{property, mapping.JSON, `{"secret": 1e999}`, "out of range", false},
		{property, mapping.JSON, strings.Repeat(`{"secret":`, 20) + "1" + strings.Repeat("}", 20), "levels of nesting", false},
		{property, mapping.JSON, `{"secret": 9007199254740993}`, "would round", false},
		{feature, mapping.Numeric, "1234567890123456800", "would round the integer", false},
		{feature, mapping.Numeric, "89480312345678901234", `set "types: {COLUMN: string}"`, false},
		{strings.Replace(feature, "]}", "], types: {value: float32}}", 1), mapping.Integer, "16777217", "would round", false},
		{strings.Replace(feature, "]}", "], types: {value: float32}}", 1), mapping.Integer, "123456790", "would round the integer", false},
		{document, mapping.Vector, "{{1,2},{3,4}}", "not a number", true},
		{document, mapping.Vector, "{1,NULL}", "not a number", true},
		{strings.Replace(edge, "{value}", "{value}-{id}", 1), mapping.Text, "secret-1", `the separator "-"`, true},
		{document, mapping.Vector, "[0,0]", "all zeros", true},
		{document, mapping.Vector, "[1,2,3]", "expected dimension 2", true},
		{document, mapping.Vector, "[1,1e30]", "magnitude", true},
		{edge, mapping.Text, "", "an id of 0 bytes", true},
		{edge, mapping.Text, strings.Repeat("secret", 200), "an id of 1200 bytes", true},
	} {
		oldRow := func() []mapping.Value { return newRow(mapping.Value{State: mapping.Present, Text: []byte("old")}) }
		invalidRow := newRow(mapping.Value{State: mapping.Present, Text: []byte(test.text)})
		requireMarkedItem(t, test.mappings, test.kind, test.text, test.expected)

		_, _, err := newBinding(t, test.mappings+", on_invalid: stop", mapping.Type{Kind: test.kind}, nil).AppendEvents(nil, oldRow(), invalidRow)
		for _, part := range []string{"table public.t", `column "value"`, test.expected, "on_invalid: stop"} {
			require.ErrorContains(t, err, part)
		}
		assert.NotContains(t, err.Error(), "secret")

		omissionCount := 0
		binding := newBinding(t, test.mappings+", on_invalid: omit", mapping.Type{Kind: test.kind}, func(string, error) { omissionCount++ })
		events, _, err := binding.AppendEvents(nil, oldRow(), invalidRow)
		require.NoError(t, err)
		require.Len(t, events, 1)
		assert.Equal(t, 1, omissionCount)
		assert.Equal(t, test.isWholeItemOmitted, !strings.HasPrefix(events[0].String(), "put_"), "%s: %v", test.expected, events[0])
	}
}

func TestValuesThatTheSourceDidNotSend(t *testing.T) {
	unavailable := mapping.Value{State: mapping.Unavailable}
	_, _, err := newBinding(t, `nodes: [{type: n, id: "{id}", properties: [value]}]`, mapping.Type{}, nil).AppendEvents(nil, newRow(unavailable), newRow(unavailable))
	assert.ErrorContains(t, err, `column "value": the value is an unchanged TOAST value`)
	_, _, err = newBinding(t, `edges: [{type: e, source: "{value}", target: "{id}"}]`, mapping.Type{}, nil).AppendEvents(nil, newRow(unavailable), nil)
	assert.ErrorContains(t, err, `previous value of column "value"`)
}
