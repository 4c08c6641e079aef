package tablefile

import (
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
	"google.golang.org/protobuf/encoding/protojson"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/capture/mapping"
)

func inspectLocations(t *testing.T, locations ...string) (*Table, error) {
	input, err := ListInput(t.Context(), locations)
	if err != nil {
		return nil, err
	}
	return input.Inspect(t.Context(), func(int) {})
}

// readNodes returns each row as the JSON of a node that has the id "{id}", and all columns as properties.
func readNodes(t *testing.T, idColumn string, locations ...string) (nodes []string, err error) {
	table, err := inspectLocations(t, locations...)
	if err != nil {
		return nil, err
	}
	content := fmt.Sprintf(`{tables: [{table: t, nodes: [{type: n, id: "{%s}", properties: all}]}]}`, idColumn)
	file, err := mapping.Parse("mapping.yaml", []byte(content))
	require.NoError(t, err)
	binding, err := mapping.Bind(file.Tables[0], table.ListColumns(), nil)
	require.NoError(t, err)
	if err := table.SelectColumns(binding.ListColumnUses()); err != nil {
		return nil, err
	}
	binding, err = mapping.Bind(file.Tables[0], table.ListColumns(), func(_ string, cause error) { t.Error(cause) })
	require.NoError(t, err)
	binding.SetSchema(&genpinv1.Schema{})
	err = table.ReadBatches(t.Context(), func(batch *Batch) error {
		for index := range batch.CountRows() {
			var row Row
			if err := batch.ConvertRow(index, &row); err != nil {
				return err
			}
			for columnIndex, value := range row.Values {
				if value.State == mapping.Invalid {
					return fmt.Errorf("%s: column %q: %s", batch.LocateRow(index), table.columns[columnIndex].name, value.Text)
				}
			}
			binding.SetKinds(row.Kinds)
			events, _, err := binding.AppendEvents(nil, nil, row.Values)
			require.NoError(t, err)
			encoded, err := protojson.Marshal(events[0].GetPutNode().Properties)
			require.NoError(t, err)
			nodes = append(nodes, string(encoded))
		}
		return nil
	})
	if err == nil {
		require.Len(t, nodes, int(table.RowCount))
	}
	return nodes, err
}

func requireNodes(t *testing.T, expected, idColumn string, locations ...string) {
	t.Helper()
	nodes, err := readNodes(t, idColumn, locations...)
	require.NoError(t, err, locations)
	assert.JSONEq(t, expected, "["+strings.Join(nodes, ",")+"]", locations)
}

func writeFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "input")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// sameNodes is the table of testdata/write_files.py.
const sameNodes = `[
	{"id": 1, "score": 0.25, "count": 3, "is_active": true, "code": "007", "note": "Zoë, \"the first\"\nline", "region": "north"},
	{"id": 2, "score": 1e-7, "is_active": false, "code": "+4912", "note": "plain", "region": "north"},
	{"id": "9007199254740993", "score": -12, "count": 5, "is_active": true, "code": "10", "region": "south"}]`

func TestFilesOfEachToolGiveTheSameRows(t *testing.T) {
	paths, err := filepath.Glob("testdata/same/*")
	require.NoError(t, err)
	require.Len(t, paths, 11)
	for _, path := range paths {
		requireNodes(t, sameNodes, "id", path)
	}
}

func TestSpreadsheetFilesGiveTheSameRows(t *testing.T) {
	const content = "id;score;count;is_active;code; note ;region;\r\n" +
		"1;0,25;3;TRUE;007;\"Zoë, \"\"the first\"\"\nline\";north;\r\n2;1,00E-07;;FALSE;+4912;plain;north;\r\n" +
		"9007199254740993;-12;5;TRUE;10;;south;\r\n;;;;;;;\r\n"
	requireNodes(t, sameNodes, "id", writeFile(t, byteOrderMark+content))
	requireNodes(t, sameNodes, "id", writeFile(t, "sep=;\r\n"+content))
	withTabs := strings.NewReplacer(";", "\t", "0,25", "0.25", "1,00", "1.00").Replace(content)
	encoded, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(withTabs)
	require.NoError(t, err)
	requireNodes(t, sameNodes, "id", writeFile(t, encoded))
}

func TestTypedFileReadsLikeACleanOne(t *testing.T) {
	requireNodes(t, `[{"id": 1, "a": 0.5, "b": "x, y"}]`, "id", writeFile(t, "id, a, b\n  \n1, 0.5, \"x, y\"\n"))
	requireNodes(t, `[{"id": 1, "a": 1.2}, {"id": 2, "a": 0.25}]`, "id", writeFile(t, "id;a\n1;1.200\n2;0.250\n"))
}

func TestParquetTypesHaveTheTextsOfCapture(t *testing.T) {
	for _, path := range []string{"testdata/typed/duckdb.parquet", "testdata/typed/spark"} {
		requireNodes(t, `[{"fee": -12.5, "total": "-123456789012345678901.25", "day": "1969-12-31", "ratio": 0.1,
			"seen": "2030-01-31 12:00:00.25+00", "embedding": [0.5, -1], "tags": ["a\"", null], "address.city": "Ulm"}]`, "day", path)
	}
}

func TestParquetListsCrossPagesAndRowGroups(t *testing.T) {
	type sourceRow struct {
		ID      int64     `parquet:"id"`
		Numbers []float32 `parquet:"numbers,list"`
	}
	var rows []sourceRow
	var expected []string
	for id := range 5000 {
		rows = append(rows, sourceRow{ID: int64(id), Numbers: make([]float32, id%7)})
		expected = append(expected, fmt.Sprintf(`{"id": %d, "numbers": [%s]}`, id, strings.TrimSuffix(strings.Repeat("0,", id%7), ",")))
	}
	path := writeFile(t, "")
	require.NoError(t, parquet.WriteFile(path, rows, parquet.PageBufferSize(500), parquet.MaxRowsPerRowGroup(1700)))
	requireNodes(t, "["+strings.Join(expected, ",")+"]", "id", path)
}

func TestKindOfAColumnHoldsTheValuesOfAllFiles(t *testing.T) {
	requireNodes(t, `[{"id": "1.10", "a": 1, "b": "1", "c": "12345678901234567890"}, {"id": "1.1", "a": 0.5, "b": "x", "c": "1"}, {"id": 2, "a": 1, "b": 1, "c": 1}]`, "id",
		writeFile(t, "id,a,b,c\n1.10,1,1,12345678901234567890\n"), writeFile(t, ""), writeFile(t, "id,a,b,c\n1.1,0.5,x,1\n"),
		writeFile(t, `{"id": 2, "a": 1, "b": 1, "c": 1}`))
}

func TestBadInputNamesItsRowAndCause(t *testing.T) {
	parquetContent, err := os.ReadFile("testdata/same/pandas.parquet")
	require.NoError(t, err)
	for content, expected := range map[string]string{
		"id,a\n1,2\n3\n":                "input:3: the row has 1 cells, but the header has 2",
		"id,a\n1,2\n3,#N/A\n":           `input:3: column "a": the value is #N/A`,
		"id,a\n1,x\n2,caf\xe9\n":        `input:3: column "a": the value is not UTF-8`,
		"id,a\n1,\"x\\\"y\"\n":          "input:2: extraneous or missing",
		"id,a\n1,2\n8.94902E+18,3\n":    `input:3: column "id" is part of an id, but its value has an exponent`,
		"id\n99999\n1e+05\n":            `input:3: column "id" is part of an id, but its value has an exponent`,
		"id\n1.0\n1.2345678E7\n":        `input:3: column "id" is part of an id, but its value has an exponent`,
		"id\n1.0\n9007199254740992.0\n": `input:3: column "id": the column is part of an id, but has floats`,
		"id;a\n1;7\n2;1.200\n":          `input:3: column "a" has a number like 1.200`,
		"id,a\r1,2\r":                   "CR alone",
		"id,id\n1,2\n":                  `input:1: the header has column "id" twice`,
		"{\"id\": 1}\n\n{\"id\": ":      "input:3: expected one JSON object",
		`{"id": 1} {"id": 2}`:           "input:1: expected one JSON object on the line: text follows",
		`{"id": 1, "id": 2}`:            "duplicate",
		`[{"id": 1}]`:                   "not a list",
		"PK\x03\x04":                    "workbook",
		"\x1f\x8b\x08":                  "unexpected EOF",
		string(parquetContent[:1000]):   "input is incomplete or damaged",
		"id\n\"" + strings.Repeat("x", maxRowBytes+sampleBytes): "a quote is not closed",
	} {
		_, err := readNodes(t, "id", writeFile(t, content))
		assert.ErrorContains(t, err, expected)
	}
	_, err = readNodes(t, "id", writeFile(t, "id,a\n1,2\n"), writeFile(t, "id\n2\n"))
	assert.ErrorContains(t, err, `lacks column "a"`)
}

func TestDirectoryOfAnUnfinishedJobIsRefused(t *testing.T) {
	for _, emptyPath := range []string{"_temporary/part-1", "month=7/_temporary/0/part-1", "part-1.parquet"} {
		directory := filepath.Dir(writeFile(t, "id\n1\n"))
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(directory, emptyPath)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(directory, emptyPath), nil, 0o600))
		_, err := readNodes(t, "id", directory)
		assert.ErrorContains(t, err, "has not finished", emptyPath)
	}
}

func TestParquetFloatThatMayBeARoundedIDIsRefused(t *testing.T) {
	type sourceRow struct {
		Single float32 `parquet:"single"`
		Double float64 `parquet:"double"`
	}
	path := writeFile(t, "")
	require.NoError(t, parquet.WriteFile(path, []sourceRow{{1<<24 - 1, 1<<53 - 1}, {1 << 24, 1 << 53}}))
	for _, name := range []string{"single", "double"} {
		_, err := readNodes(t, name, path)
		assert.ErrorContains(t, err, fmt.Sprintf("row 2: column %q: the column is part of an id, but has floats", name))
	}
}

func TestRowOverridesTheValueOfItsDirectory(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "month=7"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "month=7", "rows"), []byte(`{"id": 1, "month": 8}`+"\n"+`{"id": 2}`), 0o600))
	requireNodes(t, `[{"id": 1, "month": 8}, {"id": 2, "month": 7}]`, "id", directory)
}

func TestObjectsGiveTheSameRows(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	backend := s3mem.New()
	require.NoError(t, backend.CreateBucket("exports"))
	require.NoError(t, filepath.WalkDir("testdata/same", func(path string, entry os.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		_, err = backend.PutObject("exports", path, nil, strings.NewReader(string(content)), int64(len(content)), nil)
		return err
	}))
	server := httptest.NewServer(gofakes3.New(backend).Server())
	defer server.Close()
	formatURL := func(name string) string {
		return "s3://exports/testdata/same/" + name + "?region=us-east-1&use_path_style=true&endpoint=" + server.URL
	}
	for _, name := range []string{"pandas.csv", "duckdb.parquet", "spark-parquet", "spark-json/"} {
		requireNodes(t, sameNodes, "id", formatURL(name))
	}
	_, err := readNodes(t, "id", formatURL("spark"))
	assert.ErrorContains(t, err, "has no data file")
}
