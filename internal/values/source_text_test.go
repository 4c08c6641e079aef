package values

import (
	"math"
	"math/big"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestValuesHaveTheTextsOfPostgreSQL(t *testing.T) {
	for expected, actual := range map[string][]byte{
		"0001-01-01":               AppendDate(nil, time.Time{}),
		"0001-12-31 BC":            AppendDate(nil, time.Time{}.Add(-time.Second)),
		"1969-12-31 23:59:58.5+00": AppendTimestamp(nil, AddToEpoch(-1500, time.Millisecond), true),
		"123456789012345":          AppendFloatText(nil, 123456789012345, 64),
		"1e+15":                    AppendFloatText(nil, 1e15, 64),
		"0.0001":                   AppendFloatText(nil, 1e-4, 64),
		"1e-05":                    AppendFloatText(nil, 1e-5, 64),
		"1.234567e+06":             AppendFloatText(nil, 1234567, 32),
		"Infinity":                 AppendFloatText(nil, math.Inf(1), 64),
		"-0.005":                   AppendScaledInteger(nil, DecodeTwosComplement([]byte{0xfb}), 3),
		"0":                        AppendScaledInteger(nil, new(big.Int), -2),
	} {
		assert.Equal(t, expected, string(actual))
	}
}

func TestIntervalKeepsItsTextUntilItIsJustified(t *testing.T) {
	for text, justified := range map[string]string{
		"00:00:00": "00:00:00", "1 year 2 mons": "1 year 2 mons", "36:00:00": "1 day 12:00:00", "-00:00:00.5": "-00:00:00.5",
		"-1 mons +2 days -36:00:00.5": "-29 days -12:00:00.5", "-1 days +00:00:01": "-23:59:59", "390 days": "1 year 1 mon",
	} {
		interval, err := ParseInterval(text)
		require.NoError(t, err, text)
		assert.Equal(t, text, string(interval.AppendText(nil)))
		assert.Equal(t, justified, string(interval.Justify().AppendText(nil)))
	}
	_, err := ParseInterval("P1Y")
	assert.Error(t, err)
}

func TestOnlyPrintedFloatsAreFloatTexts(t *testing.T) {
	for _, text := range []string{"19.90", "0.30000000000000004", "0.10000000000000001", "1.000000000000000056e-01", "0.500000000000000000", "1E+23"} {
		assert.True(t, IsFloatText([]byte(text)), text)
	}
	for _, text := range []string{"9007199254740993.0", "90071992547409.91", "0.123456789012345678", "1e-400", "1e400"} {
		assert.False(t, IsFloatText([]byte(text)), text)
	}
}
