package values_test

import (
	"bytes"
	"cmp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/values"
)

// requireOrder checks the keys of groups, which ascend. The texts of a group are equal, and separated by "|".
func requireOrder(t *testing.T, appendKey func(destination, text []byte) ([]byte, bool), groups, invalidTexts []string) {
	rankByText := map[string]int{}
	for rank, group := range groups {
		for text := range strings.SplitSeq(group, "|") {
			rankByText[text] = rank
		}
	}
	for left, leftRank := range rankByText {
		leftKey, hasKey := appendKey(nil, []byte(left))
		require.True(t, hasKey, left)
		for right, rightRank := range rankByText {
			rightKey, _ := appendKey(nil, []byte(right))
			assert.Equal(t, cmp.Compare(leftRank, rightRank), bytes.Compare(leftKey, rightKey), "%s and %s", left, right)
		}
	}
	for _, text := range invalidTexts {
		key, hasKey := appendKey(nil, []byte(text))
		assert.False(t, hasKey || len(key) > 0, text)
	}
}

func TestNumberKeysCompareExactly(t *testing.T) {
	requireOrder(t, values.AppendNumberKey, []string{
		"-1e400", "-10", "-1.21", "-1.2|-12E-1", "-1", "-1e-400", "0|-0|0.00|0e9", "1e-400", "0.1", "0.10000000000000001", "1|1.0",
		"9", "10|1e+1", "9007199254740992", "9007199254740993", "1e400",
	}, []string{"", "-", "+1", "01", "1.", ".5", "1.e2", "1e", "1e1000000", "1 ", "0x10", "1_0", "NaN", "Infinity", "2030-01-01"})
}

func TestTimeKeysCompareInstants(t *testing.T) {
	requireOrder(t, values.AppendTimeKey, []string{
		"-infinity", "0044-03-15 08:00:00.5+00 BC", "0001-12-31 BC", "0001-01-01", "1969-12-31 23:59:59.999999999",
		"1970-01-01|1970-01-01T00:00|1970-01-01t00:00:00z|1970-01-01T01:00:00+0100|1969-12-31 18:29:45-05:30:15",
		"1970-01-01 00:00:00.000000000001", "1970-01-01 00:00:00.00000000002",
		"1970-01-01 00:00:00.000000001|1970-01-01 00:00:00.000000001000", "2016-12-31T23:59:59.9999999999999999999999Z",
		"2016-12-31T23:59:60Z|2017-01-01T05:29:60+05:30", "2016-12-31T23:59:60.5Z", "2017-01-01",
		"2028-02-29 12:00:00.5+00|2028-02-29T13:00:00.500+01:00", "9999-12-31", "10000-01-01", "infinity",
	}, []string{
		"", "2030", "2030-1-2", "2030-02-29", "2030-13-01", "2030-00-10", "2030-01-01 24:00:00", "2030-01-01 10:60", "2030-01-01 10:00:60",
		"2030-01-01T10", "2030-01-01+01", "2030-01-01T10:00+24", "2030-01-01 ", "2030-01-01\n", "10:00:00", "1893456000",
		"2016-12-31T23:59:61Z", "2016-12-31T23:59:60+01:00",
	})
}
