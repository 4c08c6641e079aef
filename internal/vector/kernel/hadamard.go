package kernel

import (
	"math"
	"math/bits"
	"math/rand/v2"
)

// MixingError exceeds the rounding error of Mixer.MixElements, relative to the norm: each of its 26 steps rounds once.
const MixingError = 32 * 0x1p-24

// Mixer is a fixed rotation that spreads a large element over many. The step of an int8 code
// follows the largest element, so a few dimensions with a high variance would loosen every bound.
//
// It applies the Walsh-Hadamard transform with random signs twice, to the first and to the last elements, as many as the largest power of two that fits.
type Mixer struct {
	// weights has the signs of each transform, divided by the square root of its length.
	weights [2][]float32
}

// NewMixer returns a rotation of vectors whose length is width, which is at least 4.
func NewMixer(width int) Mixer {
	length := 1 << (bits.Len(uint(width)) - 1)
	magnitude := float32(1 / math.Sqrt(float64(length)))
	random := rand.NewPCG(uint64(width), 0)
	var m Mixer
	for i := range m.weights {
		for range length {
			m.weights[i] = append(m.weights[i], magnitude*float32(1-2*int(random.Uint64()&1)))
		}
	}
	return m
}

// MixElements rotates values. Every processor returns the same bits, and encoded definitions depend on them.
func (m *Mixer) MixElements(values []float32) {
	length := len(m.weights[0])
	transform := transformElements
	if length >= minAcceleratedLength {
		transform = acceleratedTransform
	}
	transform(values[:length], m.weights[0])
	transform(values[len(values)-length:], m.weights[1])
}

// acceleratedTransform gives the bits of transformElements for at least minAcceleratedLength values.
var acceleratedTransform = detectTransform()

const minAcceleratedLength = 8

// transformElements multiplies values by weights and applies the Walsh-Hadamard transform. Its first two levels are unrolled.
func transformElements(values, weights []float32) {
	for i := 0; i < len(values); i += 4 {
		v := (*[4]float32)(values[i:])
		w := (*[4]float32)(weights[i:])
		// The conversions keep a product from being fused with a sum.
		firstSum := float32(v[0]*w[0]) + float32(v[1]*w[1])
		firstDifference := float32(v[0]*w[0]) - float32(v[1]*w[1])
		secondSum := float32(v[2]*w[2]) + float32(v[3]*w[3])
		secondDifference := float32(v[2]*w[2]) - float32(v[3]*w[3])
		*v = [4]float32{firstSum + secondSum, firstDifference + secondDifference, firstSum - secondSum, firstDifference - secondDifference}
	}
	for half := 4; half < len(values); half *= 2 {
		for first := 0; first < len(values); first += 2 * half {
			for i := first; i < first+half; i += 4 {
				low := (*[4]float32)(values[i:])
				high := (*[4]float32)(values[i+half:])
				low[0], high[0] = low[0]+high[0], low[0]-high[0]
				low[1], high[1] = low[1]+high[1], low[1]-high[1]
				low[2], high[2] = low[2]+high[2], low[2]-high[2]
				low[3], high[3] = low[3]+high[3], low[3]-high[3]
			}
		}
	}
}
