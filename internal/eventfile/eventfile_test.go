package eventfile

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/schema"
)

const sample = `{"put_node": {"id": "12345678901234567890", "type": "customer", "properties": {"id": 7, "city": "Kraków"}}}
{"events": [{"put_edge": {"source_id": "1", "type": "has", "target_id": "-2"}}, {"delete_node": {"id": "3"}}]}
`

func readRecords(content string, options Options) ([]Record, error) {
	var records []Record
	options.Name = "events.jsonl"
	err := Read(context.Background(), strings.NewReader(content), options, func(record Record) error {
		records = append(records, record)
		return nil
	})
	return records, err
}

func TestSavedFormsGiveTheSameEvents(t *testing.T) {
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(sample)
	require.NoError(t, err)
	for name, content := range map[string]string{
		"plain":            sample,
		"BOM":              "\uFEFF" + sample,
		"concatenated":     strings.ReplaceAll(sample, "\n", "\n\uFEFF"),
		"UTF-16":           utf16,
		"CRLF":             strings.ReplaceAll(sample, "\n", "\r\n"),
		"blank lines":      "\n" + strings.ReplaceAll(sample, "\n", "\n \t\n"),
		"no final newline": strings.TrimSpace(sample),
		"numeric ids":      strings.NewReplacer(`"12345678901234567890"`, "12345678901234567890", `"1"`, "1", `"-2"`, "-2", `"3"`, "3").Replace(sample),
	} {
		t.Run(name, func(t *testing.T) {
			records, err := readRecords(content, Options{})
			require.NoError(t, err)
			require.Len(t, records, 2)
			put := records[0].Events[0].GetPutNode()
			assert.Equal(t, "12345678901234567890", put.Id)
			assert.Equal(t, map[string]any{"id": 7.0, "city": "Kraków"}, put.Properties.AsMap())
			require.Len(t, records[1].Events, 2)
			assert.Equal(t, "1", records[1].Events[0].GetPutEdge().SourceId)
			assert.Equal(t, "-2", records[1].Events[0].GetPutEdge().TargetId)
			assert.Equal(t, "3", records[1].Events[1].GetDeleteNode().Id)
		})
	}
}

func TestBadLineIsNamedAfterEarlierRecordsAreDelivered(t *testing.T) {
	for line, expected := range map[string]string{
		`[{"delete_node": {"id": "1"}}]`:        "expected one JSON object on each line",
		`{`:                                     "expected one complete JSON object on each line",
		`{"delete_node": {"id": "1"}},`:         "expected one complete JSON object on each line",
		`{"remove_node": {"id": "1"}}`:          `unknown field "remove_node"`,
		`{"delete_node": {"id": 1, "id": 2}}`:   `duplicate field "id"`,
		`{"delete_node": {"id": 1.0}}`:          `delete_node.id is "1.0": expected a string or an integer`,
		"{\"delete_node\": {\"id\": \"\xe9\"}}": "invalid UTF-8",
		`{}`:                                    "an event needs one change",
		`{"events": []}`:                        "events is empty",
		`{"events": [{"delete_node": {"id": "1"}}, {"delete_node": {}}]}`:               `events[1].delete_node.id is ""`,
		`{"put_node": {"id": "1", "type": "a", "properties": {"n": 9007199254740993}}}`: `put_node.properties.n is "9007199254740993"`,
		`{"put_features": {"entity_id": "1", "group": "usage"}}`:                        `put_features.group is "usage"`,
		`{"retract_document": {"id": "1"}}`:                                             "changes the document store, expected the graph store",
	} {
		records, err := readRecords(sample+"\n"+line+"\n"+sample, Options{Store: genpinv1.Store_STORE_GRAPH})
		assert.ErrorContains(t, err, "events.jsonl:4: ", line)
		assert.ErrorContains(t, err, expected, line)
		assert.Len(t, records, 2, line)
	}
}

func TestLargeInputKeepsItsOrderAndResumes(t *testing.T) {
	var content strings.Builder
	for index := range 30_000 {
		fmt.Fprintf(&content, "{\"delete_node\": {\"id\": \"%d\"}}\n", index)
	}
	records, err := readRecords(content.String(), Options{})
	require.NoError(t, err)
	require.Len(t, records, 30_000)
	for index, record := range records[1:] {
		require.Equal(t, fmt.Sprint(index+1), record.Events[0].GetDeleteNode().Id)
		require.Positive(t, bytes.Compare(record.Position, records[index].Position))
	}

	options := Options{ResumeAfter: records[19_999].Position}
	rest, err := readRecords(strings.ReplaceAll(content.String(), "\n", "\r\n"), options)
	require.NoError(t, err)
	require.Len(t, rest, 10_000)
	assert.Equal(t, 20_001, rest[0].LineNumber)

	rest, err = readRecords(strings.Replace(content.String(), `"5"`, `"five"`, 1), options)
	assert.ErrorIs(t, err, ErrDifferentInput)
	assert.Empty(t, rest)
}

func TestInteractiveInputIsDeliveredBeforeItEnds(t *testing.T) {
	reader, writer := io.Pipe()
	defer writer.Close()
	go fmt.Fprint(writer, sample)
	errDelivered := errors.New("delivered")
	err := Read(t.Context(), reader, Options{IsInteractive: true}, func(Record) error { return errDelivered })
	assert.ErrorIs(t, err, errDelivered)
}

func TestDifferentInputIsRefusedBeforeItEnds(t *testing.T) {
	const otherLine = `{"delete_node": {"id": "other"}}` + "\n"
	records, err := readRecords(sample, Options{})
	require.NoError(t, err)
	position := records[1].Position
	firstLine, _, _ := strings.Cut(sample, "\n")
	for _, testCase := range []struct {
		content string
		saved   []byte
	}{
		{otherLine, position},
		{firstLine + "\n" + otherLine, position},
		{otherLine + otherLine, position[:hashEndOffset]},
		{otherLine, []byte("foreign")},
	} {
		input := io.MultiReader(strings.NewReader(testCase.content), iotest.ErrReader(errors.New("read past the difference")))
		err := Read(t.Context(), input, Options{ResumeAfter: testCase.saved, IsInteractive: true}, func(Record) error { return nil })
		assert.ErrorIs(t, err, ErrDifferentInput, testCase.content)
	}
}

func TestPositionOfTheFirstReleaseResumes(t *testing.T) {
	firstLine, _, _ := strings.Cut(sample, "\n")
	saved := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, 1), xxhash.Sum64String(firstLine))
	records, err := readRecords(sample, Options{ResumeAfter: saved})
	require.NoError(t, err)
	require.Len(t, records, 1)
	assert.Equal(t, 2, records[0].LineNumber)
}

func TestLineAboveTheSizeOfATransactionIsRefused(t *testing.T) {
	const eventCount = 64
	properties, err := structpb.NewStruct(map[string]any{"text": strings.Repeat("x", limits.MaxTransactionBytes/eventCount)})
	require.NoError(t, err)
	event := &genpinv1.Event{Change: &genpinv1.Event_PutNode{PutNode: &genpinv1.PutNode{Id: "n", Type: "t", Properties: properties}}}
	events := slices.Repeat([]*genpinv1.Event{event}, eventCount)
	var checker eventChecker
	assert.ErrorContains(t, checker.checkWithIndex(&schema.Converter{}, schema.NewIndex(nil), events), "LIMIT_EXCEEDED")
	assert.NoError(t, checker.checkWithIndex(&schema.Converter{}, schema.NewIndex(nil), events[1:]))
}

func TestReadMessageNamesTheLine(t *testing.T) {
	message := &genpinv1.Schema{}
	require.NoError(t, ReadMessage(strings.NewReader("\uFEFF{\r\n\"documents\": {\"dimension\": 3}}"), "schema.json", message))
	assert.EqualValues(t, 3, message.Documents.Dimension)
	assert.EqualError(t, ReadMessage(strings.NewReader("{\n\"size\": 3}"), "schema.json", message), `schema.json:2: unknown field "size"`)
}

func FuzzDecodeLine(f *testing.F) {
	for line := range strings.Lines(sample) {
		f.Add([]byte(strings.ReplaceAll(line, `"1"`, "1")))
	}
	f.Fuzz(func(t *testing.T, line []byte) {
		if len(line) > 0 {
			if events, err := decodeLine(line); err == nil {
				assert.NotEmpty(t, events)
			}
		}
	})
}
