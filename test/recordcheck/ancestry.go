package main

import (
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/bilmora/genpin/test/audit/history"
)

const (
	// minEpochGap separates two epochs, which begin at random offsets of up to 2^39.
	minEpochGap = 1 << 24
	// trunk is the branch of the generations that no rollback has discarded.
	trunk = -1
)

type interval struct{ start, end time.Duration }

func listIntervals(faults []*history.Fault, startKind, endKind string) (intervals []interval) {
	for _, fault := range faults {
		switch fault.Kind {
		case startKind:
			intervals = append(intervals, interval{fault.Time, math.MaxInt64})
		case endKind:
			intervals[len(intervals)-1].end = fault.Time
		}
	}
	return intervals
}

func findInterval(intervals []interval, moment time.Duration) int {
	return slices.IndexFunc(intervals, func(i interval) bool { return i.start <= moment && moment <= i.end })
}

type epoch struct {
	firstGeneration uint64
	// firstSeen is when a client first received one of its generations.
	firstSeen time.Duration
	branch    int
}

// ancestry tells which generations contain which. It is derived from the times of the rollbacks, and not from the
// cluster's own lineage.
type ancestry struct {
	branches []interval
	// epochs ascend by firstGeneration.
	epochs []epoch
}

// newAncestry takes the time at which each generation was first received.
func newAncestry(firstSeen map[uint64]time.Duration, faults []*history.Fault) ancestry {
	a := ancestry{branches: listIntervals(faults, branchStart, branchEnd), epochs: []epoch{{}}}
	var previous uint64
	for _, generation := range slices.Sorted(maps.Keys(firstSeen)) {
		if generation-previous > minEpochGap {
			a.epochs = append(a.epochs, epoch{firstGeneration: generation, firstSeen: math.MaxInt64})
		}
		last := &a.epochs[len(a.epochs)-1]
		last.firstSeen = min(last.firstSeen, firstSeen[generation])
		previous = generation
	}
	for index := range a.epochs {
		a.epochs[index].branch = findInterval(a.branches, a.epochs[index].firstSeen)
	}
	return a
}

func (a ancestry) getEpoch(generation uint64) epoch {
	return a.epochs[sort.Search(len(a.epochs), func(index int) bool { return a.epochs[index].firstGeneration > generation })-1]
}

// contains reports whether generation is ancestor or one of its descendants.
func (a ancestry) contains(generation, ancestor uint64) bool {
	own := a.getEpoch(generation)
	other := a.getEpoch(ancestor)
	precedesBranch := other.branch == trunk && own.branch != trunk && other.firstSeen < a.branches[own.branch].start
	return ancestor <= generation && (own.branch == other.branch || precedesBranch)
}

// isDiscardedAt reports whether a rollback before moment has discarded generation.
func (a ancestry) isDiscardedAt(generation uint64, moment time.Duration) bool {
	branch := a.getEpoch(generation).branch
	return branch != trunk && a.branches[branch].end < moment
}
