package source

import (
	"math"
	"math/rand/v2"

	"github.com/bilmora/genpin/internal/bench/profile"
)

const (
	// topicCosine is the expected cosine of two vectors of one synthetic topic.
	topicCosine = 0.6
	// realNoiseNorm is the expected length of the noise that is added to a unit vector of a real set.
	realNoiseNorm    = 0.05
	noiseOffsetCount = 1 << 16
)

// VectorID identifies a vector: the centroid of a topic plus three windows of the noise table. In a real set every
// vector is a topic, and a Noise of 0 leaves it unchanged.
type VectorID struct {
	Topic int
	Noise uint64
}

// vectorTable holds the terms of all vectors. Documents use the first documentTopicCount topics.
type vectorTable struct {
	centroids, noise   []float32
	documentTopicCount int
	firstQueryTopic    int
	queryTopicCount    int
	// zeros is nil for synthetic topics.
	zeros []float32
}

func newVectorTable(p *profile.Profile, random *rand.Rand) vectorTable {
	dimension := float64(p.Dimension)
	if p.Vectors == nil {
		return vectorTable{
			centroids:          drawNormals(random, p.TopicCount*p.Dimension, topicCosine/dimension),
			noise:              drawNormals(random, noiseOffsetCount+p.Dimension, (1-topicCosine)/3/dimension),
			documentTopicCount: p.TopicCount,
			queryTopicCount:    p.TopicCount,
		}
	}
	return vectorTable{
		centroids:          p.Vectors.Values,
		noise:              drawNormals(random, noiseOffsetCount+p.Dimension, realNoiseNorm*realNoiseNorm/3/dimension),
		documentTopicCount: p.Vectors.DocumentCount,
		firstQueryTopic:    p.Vectors.DocumentCount,
		queryTopicCount:    p.Vectors.QueryCount,
		zeros:              make([]float32, p.Dimension),
	}
}

func drawNormals(random *rand.Rand, count int, variance float64) []float32 {
	values := make([]float32, count)
	for i := range values {
		values[i] = float32(random.NormFloat64() * math.Sqrt(variance))
	}
	return values
}

func (d *Dataset) drawQueryVector(random *Random) VectorID {
	return VectorID{Topic: d.vectors.firstQueryTopic + random.IntN(d.vectors.queryTopicCount), Noise: random.Uint64()}
}

// getTerms returns slices that start with the four terms of a vector.
func (d *Dataset) getTerms(id VectorID) (centroid, first, second, third []float32) {
	table := &d.vectors
	centroid = table.centroids[id.Topic*d.Profile.Dimension:]
	if id.Noise == 0 && table.zeros != nil {
		return centroid, table.zeros, table.zeros, table.zeros
	}
	random := d.NewRandom(uint64(id.Topic), id.Noise)
	offsets := random.Uint64()
	return centroid, table.noise[offsets%noiseOffsetCount:], table.noise[offsets>>16%noiseOffsetCount:], table.noise[offsets>>32%noiseOffsetCount:]
}

// FillVector sets vector, which has the profile's dimension, to the vector with the given id.
func (d *Dataset) FillVector(vector []float32, id VectorID) {
	centroid, first, second, third := d.getTerms(id)
	centroid = centroid[:len(vector)]
	first = first[:len(vector)]
	second = second[:len(vector)]
	third = third[:len(vector)]
	for i := range vector {
		vector[i] = centroid[i] + first[i] + second[i] + third[i]
	}
}

// ComputeDot returns the inner product, computed in float64, of other and the vector with the given id.
func (d *Dataset) ComputeDot(other []float64, id VectorID) float64 {
	centroid, first, second, third := d.getTerms(id)
	centroid = centroid[:len(other)]
	first = first[:len(other)]
	second = second[:len(other)]
	third = third[:len(other)]
	sum, count := sumLeadingProducts(other, centroid, first, second, third)
	for i := count; i < len(other); i++ {
		sum += other[i] * float64(centroid[i]+first[i]+second[i]+third[i])
	}
	return sum
}
