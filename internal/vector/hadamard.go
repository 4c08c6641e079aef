package vector

import (
	"math"
	"math/bits"
	"math/rand/v2"
)

// mixingError exceeds the rounding error of mixer.mixElements, relative to the norm: each of its 26 steps rounds once.
const mixingError = 32 * float32Epsilon

// mixer is a fixed rotation that spreads a large element over many. The step of an int8 code
// follows the largest element, so a few dimensions with a high variance would loosen every bound.
//
// It applies the Walsh-Hadamard transform with random signs twice, to the first and to the last elements, as many as the largest power of two that fits.
type mixer struct {
	// weights has the signs of each transform, divided by the square root of its length.
	weights [2][]float32
}

// newMixer returns a rotation of vectors whose length is width, which is at least 4.
func newMixer(width int) mixer {
	length := 1 << (bits.Len(uint(width)) - 1)
	magnitude := float32(1 / math.Sqrt(float64(length)))
	random := rand.New(rand.NewPCG(uint64(width), 0))
	var m mixer
	for i := range m.weights {
		for range length {
			m.weights[i] = append(m.weights[i], magnitude*float32(1-2*random.IntN(2)))
		}
	}
	return m
}

func (m *mixer) mixElements(values []float32) {
	length := len(m.weights[0])
	transformElements(values[:length], m.weights[0])
	transformElements(values[len(values)-length:], m.weights[1])
}

// transformElements multiplies values by weights and applies the Walsh-Hadamard transform. Its first two levels are unrolled.
func transformElements(values, weights []float32) {
	for i := 0; i < len(values); i += 4 {
		v := (*[4]float32)(values[i:])
		w := (*[4]float32)(weights[i:])
		firstSum := v[0]*w[0] + v[1]*w[1]
		firstDifference := v[0]*w[0] - v[1]*w[1]
		secondSum := v[2]*w[2] + v[3]*w[3]
		secondDifference := v[2]*w[2] - v[3]*w[3]
		*v = [4]float32{firstSum + secondSum, firstDifference + secondDifference, firstSum - secondSum, firstDifference - secondDifference}
	}
	for half := 4; half < len(values); half *= 2 {
		for first := 0; first < len(values); first += 2 * half {
			low := values[first:][:half]
			high := values[first+half:][:half]
			for i, value := range low {
				low[i] = value + high[i]
				high[i] = value - high[i]
			}
		}
	}
}
