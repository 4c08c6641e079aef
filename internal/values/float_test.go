package values

import (
	"flag"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/wire"
)

var checksEveryFloat32 = flag.Bool("every-float32", false, "check WidenFloat32 for every value")

func TestParseFloatAgreesWithStrconv(t *testing.T) {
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
		number, err := ParseFloat([]byte(text), 32)
		require.NoError(t, err)
		require.Equal(t, math.Float64bits(expected), math.Float64bits(number), text)
	}
	for _, text := range []string{"", "NULL", "NaN", "1e39", "-", "0.1x", "{1"} {
		_, err := ParseFloat([]byte(text), 32)
		assert.Error(t, err, text)
	}
}

// With -every-float32, this checks all values, which takes over a quarter of an hour.
func TestWidenFloat32AgreesWithStrconv(t *testing.T) {
	step := uint64(4099)
	if *checksEveryFloat32 {
		step = 1
	}
	for bits := uint64(0); bits < 0x7f800000; bits += step {
		for _, number := range []float32{math.Float32frombits(uint32(bits | bits<<31)), -math.Float32frombits(uint32(bits >> 23 << 23))} {
			expected := widenSlowly(number)
			expectedText := string(wire.AppendJSONNumber(nil, expected, 64))
			if WidenFloat32(number) != expected || string(AppendFloat32(nil, number)) != expectedText {
				require.Equal(t, expected, WidenFloat32(number))
				require.Equal(t, expectedText, string(AppendFloat32(nil, number)))
			}
		}
	}
}
