package kernel

// The length of every vector here is a positive multiple of ExactWidth. Sums may differ between sets by their rounding.

// Widen copies narrow, which is finite, to wide. It returns the largest magnitude.
func (s *Set) Widen(wide []float64, narrow []float32) float32 {
	return s.widen(&wide[:len(narrow)][0], &narrow[0], len(narrow))
}

// Quantize sets codes to gain*values, rounded to nearest. The products must fit an int8.
// It returns the sum of the codes, of their squares, and of the squares of their errors.
func (s *Set) Quantize(values []float64, gain float64, codes []int8) (codeSum, codeSquares, errorSquares float64) {
	return s.quantize(&values[0], len(values), gain, &codes[:len(values)][0])
}

// SubtractCenter returns the sums of the squares and of the magnitudes of weight*values - centerGain*center.
// It sets bit i%8 of signs[i/8] if element i of that is positive, and clears it if it is negative.
func (s *Set) SubtractCenter(values []float64, weight float64, center []float32, centerGain float64, signs []byte) (squares, absoluteSum float64) {
	return s.subtractCenter(&values[0], weight, &center[:len(values)][0], centerGain, len(values), &signs[:len(values)/8][0])
}
