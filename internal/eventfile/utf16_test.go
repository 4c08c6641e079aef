package eventfile

import (
	"encoding/binary"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"unicode/utf16"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

var byteOrders = []binary.AppendByteOrder{binary.LittleEndian, binary.BigEndian}

func toCodeUnits(text string) []uint16 { return utf16.Encode([]rune(text)) }

func encodeCodeUnits(byteOrder binary.AppendByteOrder, parts ...[]uint16) string {
	var encoded []byte
	for _, unit := range slices.Concat(parts...) {
		encoded = byteOrder.AppendUint16(encoded, unit)
	}
	return string(encoded)
}

func TestValidUTF16IsKeptAcrossReadBoundaries(t *testing.T) {
	expected := "\uFEFF" + strings.Repeat("aó\uFFFD\U0001F600", 2000)
	for _, byteOrder := range byteOrders {
		encoded := encodeCodeUnits(byteOrder, toCodeUnits(expected))
		for _, input := range []io.Reader{strings.NewReader(encoded), iotest.OneByteReader(strings.NewReader(encoded))} {
			text, _, err := NewTextReader(input)
			require.NoError(t, err)
			decoded, err := io.ReadAll(text)
			require.NoError(t, err)
			require.Equal(t, expected, string(decoded))
		}
	}
}

func TestInvalidUTF16IsRefusedAfterEarlierRecordsAreDelivered(t *testing.T) {
	prefix := toCodeUnits("\uFEFF" + sample + `{"delete_node": {"id": "a`)
	suffix := toCodeUnits(`b"}}`)
	for _, byteOrder := range byteOrders {
		for name, content := range map[string]string{
			"high surrogate":       encodeCodeUnits(byteOrder, prefix, []uint16{0xD83D}, suffix),
			"low surrogate":        encodeCodeUnits(byteOrder, prefix, []uint16{0xDE00}, suffix),
			"reversed pair":        encodeCodeUnits(byteOrder, prefix, []uint16{0xDE00, 0xD83D}, suffix),
			"final surrogate":      encodeCodeUnits(byteOrder, prefix, suffix, []uint16{0xD83D}),
			"incomplete code unit": encodeCodeUnits(byteOrder, prefix, suffix) + "\n",
		} {
			records, err := readRecords(content, Options{})
			require.ErrorContains(t, err, "events.jsonl:3: invalid UTF-16", name)
			require.Len(t, records, 2, name)
		}
	}
}

func TestMessageIsReadOnlyFromValidUTF16(t *testing.T) {
	prefix := toCodeUnits("\uFEFF" + `{"entity_id": "`)
	suffix := toCodeUnits(`"}`)
	for _, byteOrder := range byteOrders {
		query := &genpinv1.FeatureQuery{}
		paired := encodeCodeUnits(byteOrder, prefix, []uint16{0xD83D, 0xDE00}, suffix)
		require.NoError(t, ReadMessage(strings.NewReader(paired), "query.json", query))
		require.Equal(t, "\U0001F600", query.EntityId)
		unpaired := encodeCodeUnits(byteOrder, prefix, []uint16{0xD83D}, suffix)
		require.ErrorContains(t, ReadMessage(strings.NewReader(unpaired), "query.json", query), "query.json: invalid UTF-16")
	}
}

func TestInputThatEndsInsideALineIsReportedAsIncomplete(t *testing.T) {
	prefix, line := "\uFEFF"+sample, `{"put_node": {"id": "ó\n😀", "type": "a", "properties": {"n": -1.5, "b": true}}}`
	for _, encode := range []func(string) string{
		func(text string) string { return text },
		func(text string) string { return encodeCodeUnits(binary.LittleEndian, toCodeUnits(text)) },
	} {
		content := encode(prefix + line)
		for size := len(encode(prefix + "{")); size < len(content); size++ {
			records, err := readRecords(content[:size], Options{})
			require.ErrorIs(t, err, ErrIncompleteLine, "%q", content[:size])
			require.Len(t, records, 2)
		}
		_, err := readRecords(content, Options{})
		require.NoError(t, err)
	}
}
