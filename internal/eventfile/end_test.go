package eventfile

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEndRecordChangesNoPosition(t *testing.T) {
	expected, err := readRecords(sample, Options{})
	require.NoError(t, err)
	for _, end := range []string{EndRecord, EndRecord + "\n", `{ "end" : true }` + "\r\n\r\n"} {
		for _, requiresEnd := range []bool{false, true} {
			records, err := readRecords(sample+end, Options{RequiresEnd: requiresEnd})
			require.NoError(t, err)
			require.Len(t, records, len(expected))
			assert.Equal(t, expected[1].Position, records[1].Position)
		}
	}
}

func TestEveryProperPrefixOfAPipeIsRefused(t *testing.T) {
	content := sample + EndRecord
	records, err := readRecords(content, Options{RequiresEnd: true})
	require.NoError(t, err)
	for _, resumeAfter := range [][]byte{nil, records[0].Position, records[1].Position} {
		for length := range len(content) {
			_, err := readRecords(content[:length], Options{RequiresEnd: true, ResumeAfter: resumeAfter})
			require.Error(t, err, "%q", content[:length])
		}
	}
}

func TestEndRecordMustBeTrueAndLast(t *testing.T) {
	_, err := readRecords(EndRecord+"\n"+sample, Options{})
	assert.ErrorContains(t, err, "events.jsonl:2: this line follows the end record")
	_, err = readRecords(sample+`{"end":false}`, Options{RequiresEnd: true})
	assert.ErrorContains(t, err, `events.jsonl:3: unknown field "end"`)
}
