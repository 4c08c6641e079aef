package capped

import (
	"math"
	"slices"
)

// The threshold is lowered by these, so that a row below it stays below k others after their scores are scaled and rounded.
const (
	relativeSlack = 1e-6
	absoluteSlack = 1e-15
)

// finalistSet collects the rows that may be among the best k.
type finalistSet struct {
	k         int
	finalists []Finalist
	// positions maps a row to its index in finalists.
	positions map[uint32]int
	// lowerBounds has the k highest lower bounds of finalists, in ascending order.
	lowerBounds []float32
	// A row whose rank score is below threshold is not among the best k. No cap below capThreshold reaches it.
	threshold    float32
	capThreshold int16
}

func (f *finalistSet) reset(k int) {
	// Clearing a map takes time in proportion to the largest size that it had.
	if len(f.positions) > 1024 || f.positions == nil {
		f.positions = map[uint32]int{}
	}
	clear(f.positions)
	f.k = k
	f.finalists = f.finalists[:0]
	f.lowerBounds = f.lowerBounds[:0]
	f.threshold = -math.MaxFloat32
	f.capThreshold = lowestCap
}

// convertCap returns the limit that an entry's cap puts on the rank score of a row. It is at most the cap.
func convertCap(entryCap int16, estimate float32) float32 {
	return float32(float32(entryCap)/capUnit) + float32((min(estimate, 1)-1)*tieBreakGain)
}

// addFinalist takes one entry of a qualifying row. The row keeps the highest cap of its entries.
func (f *finalistSet) addFinalist(row uint32, estimate, estimateError float32, entryCap int16) {
	limit := convertCap(entryCap, estimate)
	added := Finalist{row, min(estimate-estimateError, limit), min(estimate+estimateError, limit), estimate}
	if added.UpperBound < f.threshold {
		return
	}
	position, isKnown := f.positions[row]
	if !isKnown {
		f.positions[row] = len(f.finalists)
		f.finalists = append(f.finalists, added)
		f.addLowerBound(added.LowerBound)
		return
	}
	known := &f.finalists[position]
	if added.LowerBound > known.LowerBound {
		if index, isFound := slices.BinarySearch(f.lowerBounds, known.LowerBound); isFound {
			f.lowerBounds = slices.Delete(f.lowerBounds, index, index+1)
		}
		f.addLowerBound(added.LowerBound)
		known.LowerBound = added.LowerBound
	}
	known.UpperBound = max(known.UpperBound, added.UpperBound)
}

func (f *finalistSet) addLowerBound(bound float32) {
	index, _ := slices.BinarySearch(f.lowerBounds, bound)
	switch {
	case len(f.lowerBounds) < f.k:
		f.lowerBounds = slices.Insert(f.lowerBounds, index, bound)
	case index > 0:
		copy(f.lowerBounds, f.lowerBounds[1:index])
		f.lowerBounds[index-1] = bound
	}
	if len(f.lowerBounds) == f.k {
		lowest := float64(f.lowerBounds[0])
		f.threshold = float32(lowest - math.Abs(lowest)*relativeSlack - absoluteSlack)
		f.capThreshold = saturateInt16(math.Floor(float64(f.threshold) * capUnit))
	}
}

// appendFinalists appends the finalists that reach the threshold, with their scores multiplied by scale.
func (f *finalistSet) appendFinalists(finalists []Finalist, scale float64) []Finalist {
	// Adding 0 removes the sign of a negative zero.
	convert := func(score float32) float32 { return float32(float64(score)*scale) + 0 }
	for _, member := range f.finalists {
		if member.UpperBound >= f.threshold {
			finalists = append(finalists,
				Finalist{member.Row, convert(member.LowerBound), convert(member.UpperBound), convert(member.Estimate)})
		}
	}
	return finalists
}
