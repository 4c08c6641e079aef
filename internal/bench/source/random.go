package source

import (
	"math"
	"math/bits"
)

// Random is a SplitMix64 generator. Its value is its state, so creating one costs nothing.
type Random uint64

func mix(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// Uint64 returns 64 random bits.
func (r *Random) Uint64() uint64 {
	*r += 0x9e3779b97f4a7c15
	return mix(uint64(*r))
}

// IntN returns an integer in [0, n).
func (r *Random) IntN(n int) int {
	high, _ := bits.Mul64(r.Uint64(), uint64(n))
	return int(high)
}

// Float64 returns a number in [0, 1).
func (r *Random) Float64() float64 { return float64(r.Uint64()>>11) / (1 << 53) }

// zipf draws ranks with probability proportional to (rank+1)^-skew. The first two ranks are exact and the
// others follow the continuous approximation of Gray et al., SIGMOD 1994.
type zipf struct {
	count                             int
	firstShare, headShare, eta, alpha float64
}

func newZipf(count int, skew float64) zipf {
	exactCount := min(count, 1000)
	var sum float64
	for rank := range exactCount {
		sum += math.Pow(float64(rank+1), -skew)
	}
	sum += (math.Pow(float64(count)+0.5, 1-skew) - math.Pow(float64(exactCount)+0.5, 1-skew)) / (1 - skew)
	headShare := (1 + math.Pow(2, -skew)) / sum
	eta := (1 - math.Pow(2/float64(count), 1-skew)) / (1 - headShare)
	return zipf{count: count, firstShare: 1 / sum, headShare: headShare, eta: eta, alpha: 1 / (1 - skew)}
}

func (z *zipf) drawRank(random *Random) int {
	switch uniform := random.Float64(); {
	case uniform < z.firstShare:
		return 0
	case uniform < z.headShare:
		return 1
	default:
		return min(int(float64(z.count)*math.Pow(z.eta*(uniform-1)+1, z.alpha)), z.count-1)
	}
}
