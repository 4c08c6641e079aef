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
		for i := range values {
			values[i] = float32(random.NormFloat64())
		}
		return normalizeVector(values)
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
		mixVectors(values, topics[random.IntN(topicCount)], cosine)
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

// NewEmbedding returns unit vectors that resemble text embeddings. The variance of element i falls
// like 1/(i+10), the vectors form loose topics of unequal sizes, and two vectors have about the given cosine from a common component.
func NewEmbedding(dimension int, commonCosine float64) Distribution {
	const topicCount, topicCosine = 4096, 0.35
	uniform := NewUniform(dimension)
	setup := rand.New(rand.NewPCG(uint64(dimension), 11))
	common := uniform(setup)
	drawSkewed := func(random *rand.Rand) []float32 {
		values := uniform(random)
		for i := range values {
			values[i] /= float32(math.Sqrt(float64(i + 10)))
		}
		return normalizeVector(values)
	}
	topics := make([][]float32, topicCount)
	for i := range topics {
		topics[i] = drawSkewed(setup)
	}
	return func(random *rand.Rand) []float32 {
		values := drawSkewed(random)
		mixVectors(values, topics[random.IntN(1+random.IntN(topicCount))], topicCosine)
		mixVectors(values, common, commonCosine)
		return normalizeVector(values)
	}
}

// mixVectors gives other the given share of the energy of values. Both are nearly orthogonal unit vectors.
func mixVectors(values, other []float32, share float64) {
	for i, value := range other {
		values[i] = float32(math.Sqrt(share))*value + float32(math.Sqrt(1-share))*values[i]
	}
}

func normalizeVector(values []float32) []float32 {
	var squares float64
	for _, value := range values {
		squares += float64(value) * float64(value)
	}
	for i := range values {
		values[i] /= float32(math.Sqrt(squares))
	}
	return values
}
