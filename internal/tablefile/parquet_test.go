package tablefile

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// The files are those of testdata/write_encodings.py.

func TestParquetDeltasWiderThanTheirColumnAreRead(t *testing.T) {
	var expected []string
	for id := range int64(300) {
		expected = append(expected, fmt.Sprintf(`{"id": %d, "signed": %d, "unsigned": %d, "list": [%[2]d, null]}`,
			id, id*2654435761%(1<<32)-1<<31, 1<<32-1-id*id))
	}
	requireNodes(t, "["+strings.Join(expected, ",")+"]", "id", "testdata/encodings/delta.parquet")
}

func TestParquetTimesHaveTheTextsOfPostgreSQL(t *testing.T) {
	requireNodes(t, `[{"id": 1, "future": "infinity", "past": "-infinity", "ancient": "0044-03-15 10:00:00+00 BC", "distant": "10000-01-01",
		"midnight": "24:00:00", "zoned": "12:00:00+00", "term": "1 year 2 mons 1 day 12:00:00"}]`, "id", "testdata/encodings/times.parquet")
}

func TestArrowTypesKeepTheirMeaning(t *testing.T) {
	requireNodes(t, `[{"id": 1, "seconds": "00:01:30", "millis": ["00:01:30"], "call.nanos": "-00:01:30", "clock": "00:00:01.5",
		"halves": [0.5, -2]}]`, "id", "testdata/encodings/arrow.parquet")
	_, err := readNodes(t, "id", "testdata/encodings/period.parquet")
	assert.ErrorContains(t, err, `column "month" has a type that cannot be read`)
	_, err = readNodes(t, "id", "testdata/encodings/repeated.parquet")
	assert.ErrorContains(t, err, `has column "id" twice`)
}
