package mapping

import (
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestParseVectorAgreesWithStrconv(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	texts := []string{"0", "-0", "-0.0", "1e-07", "1.5e+10", "12.5", "1.", "0.1234567890123456789"}
	for range 100_000 {
		number := float32(random.NormFloat64() * math.Pow10(1-random.IntN(6)))
		midpoint := (float64(number) + float64(math.Nextafter32(number, 0))) / 2
		texts = append(texts, strconv.FormatFloat(float64(number), 'g', -1, 32), strconv.FormatFloat(midpoint, 'f', 8+random.IntN(8), 64))
	}
	for _, text := range texts {
		expected, err := strconv.ParseFloat(text, 32)
		require.NoError(t, err)
		vector, err := parseVector([]byte("[1," + text + "]"))
		require.NoError(t, err)
		require.Equal(t, math.Float32bits(float32(expected)), math.Float32bits(vector[1]), text)
	}
	for _, text := range []string{"{}", "{1,NULL}", "{NaN}", "{1e39}", "{-}", "{0.1x}", "{{1,2},{3,4}}"} {
		_, err := parseVector([]byte(text))
		assert.Error(t, err, text)
	}
}
