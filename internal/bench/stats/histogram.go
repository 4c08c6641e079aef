// Package stats records latencies in histograms that can be merged across seconds and machines.
package stats

import (
	"math"
	"math/bits"
	"time"
)

// Infinite is the latency of an operation that failed. It is finite so that JSON can carry it: 1e9 ms.
const Infinite = 1e9 * time.Millisecond

// A bucket covers 1/64 of a power of two of microseconds, so a quantile is at most 1.6% too high.
const precisionBits = 6

// Histogram counts durations. The zero value is empty. It is not safe for concurrent use.
type Histogram struct {
	Buckets       []uint32
	Count         int
	InfiniteCount int
	// Max is the highest finite duration.
	Max time.Duration
}

func getBucket(microseconds uint64) int {
	shift := max(bits.Len64(microseconds)-precisionBits-1, 0)
	return shift<<precisionBits + int(microseconds>>shift)
}

func getUpperBound(bucket int) time.Duration {
	shift := max(bucket>>precisionBits-1, 0)
	return time.Duration(bucket-shift<<precisionBits+1) << shift * time.Microsecond
}

func (h *Histogram) grow(bucketCount int) {
	h.Buckets = append(h.Buckets, make([]uint32, max(bucketCount-len(h.Buckets), 0))...)
}

// Add counts duration, which may be Infinite.
func (h *Histogram) Add(duration time.Duration) {
	h.Count++
	if duration >= Infinite {
		h.InfiniteCount++
		return
	}
	bucket := getBucket(uint64(max(duration, 0).Microseconds()))
	h.grow(bucket + 1)
	h.Buckets[bucket]++
	h.Max = max(h.Max, duration)
}

// Merge adds the counts of other.
func (h *Histogram) Merge(other *Histogram) {
	h.grow(len(other.Buckets))
	for bucket, count := range other.Buckets {
		h.Buckets[bucket] += count
	}
	h.Count, h.InfiniteCount, h.Max = h.Count+other.Count, h.InfiniteCount+other.InfiniteCount, max(h.Max, other.Max)
}

// GetFiniteCount returns the number of durations that are not Infinite.
func (h *Histogram) GetFiniteCount() int { return h.Count - h.InfiniteCount }

// GetQuantile returns an upper bound on the quantile, which is in (0, 1]. It is 0 for an empty histogram.
func (h *Histogram) GetQuantile(quantile float64) time.Duration {
	if h.Count == 0 {
		return 0
	}
	remaining := int(math.Ceil(quantile * float64(h.Count)))
	for bucket, count := range h.Buckets {
		if remaining -= int(count); remaining <= 0 {
			return min(getUpperBound(bucket), h.Max)
		}
	}
	return Infinite
}

// ToMilliseconds converts duration, rounded to microseconds.
func ToMilliseconds(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }
