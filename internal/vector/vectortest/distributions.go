// Package vectortest generates vectors for tests and benchmarks.
package vectortest

import (
	"math"
	"math/rand/v2"
)

// Distribution draws a vector.
type Distribution func(random *rand.Rand) []float32

// NewUniform returns unit vectors in uniformly random directions.
func NewUniform(dimension int) Distribution {
	return func(random *rand.Rand) []float32 {
		values := make([]float32, dimension)
		var squares float64
		for i := range values {
			values[i] = float32(random.NormFloat64())
			squares += float64(values[i]) * float64(values[i])
		}
		for i := range values {
			values[i] /= float32(math.Sqrt(squares))
		}
		return values
	}
}

// NewClustered returns vectors around topicCount topics. Two of one topic have the given expected cosine.
func NewClustered(dimension, topicCount int, cosine float64) Distribution {
	uniform, topics := NewUniform(dimension), make([][]float32, topicCount)
	for i := range topics {
		topics[i] = uniform(rand.New(rand.NewPCG(uint64(i), 7)))
	}
	return func(random *rand.Rand) []float32 {
		values := uniform(random)
		for i, value := range topics[random.IntN(topicCount)] {
			values[i] = float32(math.Sqrt(cosine))*value + float32(math.Sqrt(1-cosine))*values[i]
		}
		return values
	}
}

// ScaleRandomly multiplies each vector by 2 to a power in [minExponent, maxExponent].
func (d Distribution) ScaleRandomly(minExponent, maxExponent float64) Distribution {
	return func(random *rand.Rand) []float32 {
		values, gain := d(random), math.Exp2(minExponent+random.Float64()*(maxExponent-minExponent))
		for i := range values {
			values[i] = float32(float64(values[i]) * gain)
		}
		return values
	}
}

// Mix draws from one of parts, each as often.
func Mix(parts ...Distribution) Distribution {
	return func(random *rand.Rand) []float32 { return parts[random.IntN(len(parts))](random) }
}
