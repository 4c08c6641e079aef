package tablefile

import (
	"path/filepath"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/capture/mapping"
)

// readEvents converts files as a load does, and returns the events and the resulting schema.
func readEvents(t *testing.T, mappings string, current *genpinv1.Schema, locations ...string) (events []*genpinv1.Event, _ *genpinv1.Schema, _ error) {
	file, err := mapping.Parse("mapping.yaml", []byte("tables: [{table: t, "+mappings+"}]"))
	require.NoError(t, err)
	table, err := inspectLocations(t, locations...)
	require.NoError(t, err)
	require.NoError(t, table.UseAsVectors(t.Context(), file.Tables[0].ListNamedColumns().Vectors))
	bind := func() *mapping.Binding {
		binding, err := mapping.Bind(file.Tables[0], table.ListColumns(), func(string, error) {})
		require.NoError(t, err)
		binding.AdoptFeatureTypes(current)
		return binding
	}
	if err := table.SelectColumns(bind().ListColumnUses()); err != nil {
		return nil, nil, err
	}
	binding := bind()
	extended, err := binding.ExtendSchema(current)
	require.NoError(t, err)
	binding.SetSchema(extended)
	err = table.ReadBatches(t.Context(), func(batch *Batch) (err error) {
		var row Row
		for index := 0; index < batch.CountRows() && err == nil; index++ {
			if err = batch.ConvertRow(index, &row); err == nil {
				binding.SetKinds(row.Kinds)
				events, _, err = binding.AppendEvents(events, nil, row.Values)
			}
		}
		return err
	})
	return events, extended, err
}

const scoreMapping = `features: [{group: g, id: "{id}", columns: [score]}]`

func TestLongDecimalsAreKeptOrInvalid(t *testing.T) {
	const expected = `[{"id": "8948020000000000001", "a": "12345678901234567.89"}, {"id": "8948020000000000002", "a": 0.1}]`
	requireNodes(t, expected, "id", writeFile(t, "id,a\n8948020000000000001.0,12345678901234567.89\n8948020000000000002.0,0.10000000000000001\n"))
	requireNodes(t, expected, "id", writeFile(t, `{"id": 8948020000000000001.0, "a": 12345678901234567.89}`+"\n"+`{"id": 8948020000000000002.0, "a": 0.1}`))
	events, _, err := readEvents(t, scoreMapping, nil, writeFile(t, "id,score\n1,0.30000000000000004\n2,90071992547409.91\n3,1e-400\n"))
	require.NoError(t, err)
	assert.NotNil(t, events[0].GetPutFeatures())
	assert.Contains(t, events[1].GetMarkInvalid().GetCause(), "would round")
	assert.Contains(t, events[2].GetMarkInvalid().GetCause(), "would round")
}

func TestValueOfAFormatWithTypesKeepsItsKind(t *testing.T) {
	const rows = `{"id": 1, "a": ["x", "y"]}` + "\n" + `{"id": 2, "a": "z"}` + "\n" + `{"id": 3, "a": 7}` + "\n" + `{"id": 4, "a": "[7]"}`
	requireNodes(t, `[{"id": 1, "a": ["x", "y"]}, {"id": 2, "a": "z"}, {"id": 3, "a": 7}, {"id": 4, "a": "[7]"}]`, "id", writeFile(t, rows))
	for _, content := range []string{rows, "id,a\n1,\"[\"\"x\"\",\"\"y\"\"]\"\n2,z\n"} {
		events, _, err := readEvents(t, `documents: [{id: "{id}", labels: [a]}]`, nil, writeFile(t, content))
		require.NoError(t, err)
		assert.Equal(t, []string{"a=x", "a=y"}, events[0].GetPutDocument().Labels)
		assert.Equal(t, []string{"a=z"}, events[1].GetPutDocument().Labels)
	}
}

func writeDoubles(t *testing.T, id, score float64) string {
	type sourceRow struct {
		ID    float64 `parquet:"id"`
		Score float64 `parquet:"score"`
	}
	path := writeFile(t, "")
	require.NoError(t, parquet.WriteFile(path, []sourceRow{{id, score}}))
	return path
}

func TestParquetDoubleAmongTextsHasNoExponent(t *testing.T) {
	const mappings = `features: [{group: g, id: "{id}", columns: [score], types: {score: string}}]`
	texts := writeFile(t, "id,score\nx,y\n")
	events, _, err := readEvents(t, mappings, nil, writeDoubles(t, 1234567, 7654321), texts)
	require.NoError(t, err)
	assert.Equal(t, "1234567", events[0].GetPutFeatures().EntityId)
	assert.Contains(t, string(events[0].GetPutFeatures().PackedRow), "7654321")
	_, _, err = readEvents(t, mappings, nil, writeDoubles(t, 1<<60, 0), texts)
	assert.ErrorContains(t, err, "may have been rounded")
}

func TestNewFeatureIsNoStringIfItMayHaveNumbers(t *testing.T) {
	for _, content := range []string{
		`{"id": 1, "score": 0.5}` + "\n" + `{"id": 2, "score": ""}`, `{"id": 1, "score": 5}` + "\n" + `{"id": 2, "score": "007"}`,
		"id,score\n1,0.5\n2,007\n", "id,score\n1,NaN\n", "id\tscore\n1\t0,5\n", "id,score\n1,0.5\n2,true\n", "id;score\n1;0,5\n2;0.5\n",
	} {
		_, _, err := readEvents(t, scoreMapping, nil, writeFile(t, content))
		assert.ErrorContains(t, err, "give the feature the type string", content)
	}
	_, _, err := readEvents(t, scoreMapping, nil, writeDoubles(t, 1, 0.5), writeFile(t, `{"id": 2, "score": "unknown"}`))
	assert.ErrorContains(t, err, "has a text here")
	for content, expected := range map[string]genpinv1.ColumnType{
		"1,.5": genpinv1.ColumnType_COLUMN_TYPE_FLOAT64, "1, 0.5": genpinv1.ColumnType_COLUMN_TYPE_FLOAT64,
		"1, 7": genpinv1.ColumnType_COLUMN_TYPE_INT64, "1,007\n2,10115": genpinv1.ColumnType_COLUMN_TYPE_STRING,
		"1,NA\n2,DE": genpinv1.ColumnType_COLUMN_TYPE_STRING, "1,10.0.100.200": genpinv1.ColumnType_COLUMN_TYPE_STRING,
	} {
		events, extended, err := readEvents(t, scoreMapping, nil, writeFile(t, "id,score\n"+content))
		require.NoError(t, err, content)
		assert.Equal(t, expected, extended.FeatureGroups[0].Columns[0].Type, content)
		assert.NotNil(t, events[0].GetPutFeatures(), content)
	}
	_, extended, err := readEvents(t, scoreMapping, nil, writeFile(t, "id,score\n1,\n"))
	require.NoError(t, err)
	assert.Empty(t, extended.FeatureGroups[0].Columns, "a column without a value fixes no type")
}

func TestBadCellMakesOnlyItsOwnRowInvalid(t *testing.T) {
	current := &genpinv1.Schema{FeatureGroups: []*genpinv1.FeatureGroupSchema{
		{Name: "g", Columns: []*genpinv1.Column{{Name: "score", Type: genpinv1.ColumnType_COLUMN_TYPE_FLOAT32}}},
	}}
	for _, bad := range []string{"NaN", "#N/A", "high", "caf\xe9"} {
		events, _, err := readEvents(t, scoreMapping, current, writeFile(t, "id;score\n1;0,123456789\n2;"+bad))
		require.NoError(t, err, bad)
		assert.NotNil(t, events[0].GetPutFeatures(), bad)
		assert.NotNil(t, events[1].GetMarkInvalid(), bad)
	}
	for _, bad := range []string{"[]", "[NaN, NaN]", "[1,null]", "[1 2]", "[1,2,3]", "x"} {
		events, _, err := readEvents(t, `documents: [{id: "{id}", vector: v}]`, nil, writeFile(t, "id;v\n1;"+bad+"\n2;[1, 0]\n3;{0,1}\n"))
		require.NoError(t, err, bad)
		assert.Empty(t, events[0].GetPutDocument().Vector, bad)
		assert.Equal(t, []float32{1, 0}, events[1].GetPutDocument().Vector, bad)
		assert.Equal(t, []float32{0, 1}, events[2].GetPutDocument().Vector, bad)
	}
}

func TestPartitionNameIsUnescaped(t *testing.T) {
	directory := t.TempDir()
	putFile(t, filepath.Join(directory, "r%C3%A9gion=Nord", "discount=50%", "rows"), "id\n1\n")
	requireNodes(t, `[{"id": 1, "région": "Nord", "discount": "50%"}]`, "id", directory)
}

func TestNegativeZeroIsTheIDZero(t *testing.T) {
	for _, content := range []string{"id\n-0\n", "id\n-0\n1.0\n", `{"id": -0}`} {
		events, _, err := readEvents(t, `nodes: [{type: n, id: "x-{id}"}]`, nil, writeFile(t, content))
		require.NoError(t, err)
		assert.Equal(t, "x-0", events[0].GetPutNode().GetId(), content)
	}
}
