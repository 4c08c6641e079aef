package values

import (
	"math"
	"strconv"

	"github.com/bilmora/genpin/internal/wire"
)

// The biased exponents of float32 for which decimalScales is exact, and the spacing is below 1.
const (
	minFastExponent = 77
	maxFastExponent = 149
)

// decimalScale describes the float32 values of one exponent. 10^-digitCount is the largest power of ten up to their spacing.
type decimalScale struct {
	digitCount int
	// fine is 10^digitCount, and coarse a tenth of it.
	coarse, fine float64
	halfSpacing  float64
}

var decimalScales = func() (scales [maxFastExponent + 1]decimalScale) {
	for exponent := minFastExponent; exponent <= maxFastExponent; exponent++ {
		spacing := math.Ldexp(1, exponent-150)
		digitCount := -int(math.Floor(math.Log10(spacing)))
		scales[exponent] = decimalScale{digitCount, math.Pow10(digitCount - 1), math.Pow10(digitCount), spacing / 2}
	}
	return scales
}()

// findShortestDecimal returns the shortest decimal that identifies value, as the integer mantissa / scale.fine.
// scale is nil if the value needs the general algorithm.
func findShortestDecimal(value float32) (mantissa float64, scale *decimalScale) {
	exponent := math.Float32bits(value) >> 23 & 0xff
	isPowerOfTwo := math.Float32bits(value)<<9 == 0 // its spacing differs on the two sides
	if exponent < minFastExponent || exponent > maxFastExponent || isPowerOfTwo {
		return 0, nil
	}
	// Within half a spacing there is at most one multiple of 1/coarse, and at least one of 1/fine.
	scale = &decimalScales[exponent]
	number := float64(value)
	short := math.RoundToEven(number * scale.coarse)
	if math.Abs(short/scale.coarse-number) < scale.halfSpacing {
		return 10 * short, scale
	}
	return math.RoundToEven(number * scale.fine), scale
}

// WidenFloat32 returns the float64 of the shortest decimal that identifies a float32, so that 0.1 is read back as 0.1
// and not as 0.10000000149011612. The result rounds to the same float32.
func WidenFloat32(value float32) float64 {
	if mantissa, scale := findShortestDecimal(value); scale != nil {
		return mantissa / scale.fine
	}
	return widenSlowly(value)
}

func widenSlowly(value float32) float64 {
	if value == 0 {
		return float64(value)
	}
	var buffer [32]byte
	shortest, err := strconv.ParseFloat(string(strconv.AppendFloat(buffer[:0], float64(value), 'g', -1, 32)), 64)
	if err != nil || float32(shortest) != value {
		return float64(value)
	}
	return shortest
}

// AppendFloat32 appends the JSON form of WidenFloat32(value).
func AppendFloat32(destination []byte, value float32) []byte {
	mantissa, scale := findShortestDecimal(value)
	if scale == nil || math.Abs(float64(value)) < 2*minPlainMagnitude {
		return wire.AppendJSONNumber(destination, WidenFloat32(value), 64)
	}
	if value < 0 {
		destination = append(destination, '-')
	}
	// The mantissa has at most 9 digits, and the fraction at most 13.
	digits := [16]byte([]byte("0000000000000000"))
	start := len(digits)
	for rest := uint32(math.Abs(mantissa)); rest > 0; rest /= 10 {
		start--
		digits[start] = '0' + byte(rest%10)
	}
	pointIndex := len(digits) - scale.digitCount
	end := len(digits)
	for end > pointIndex && digits[end-1] == '0' {
		end--
	}
	destination = append(destination, digits[min(start, pointIndex-1):pointIndex]...)
	if end == pointIndex {
		return destination
	}
	return append(append(destination, '.'), digits[pointIndex:end]...)
}
