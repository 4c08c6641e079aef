// Package lineage says which generations precede which. It does no I/O.
//
// Invariant: within one history, a generation number has one content.
//
// A sequencer that starts without a serving majority may have old disks, and cannot tell. The numbers after its head may
// therefore have been used already. So it claims an epoch number in the backup location, and continues with generation
// numbers that begin with that epoch number. Its head becomes the parent of the epoch's first generation.
//
// The generations of a history thus form a tree, and each node knows one path through it: its lineage. A generation
// is an ancestor of the node's newest one if it is not above that, and the lineage has not skipped it. Numbers ascend along
// every path, so comparing two generations of one lineage needs nothing else. Subtracting them is meaningless.
package lineage

import (
	"slices"
	"sort"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

const (
	// counterBits are the bits of a generation number below its epoch number.
	counterBits = 40
	// offsetCount bounds the counter at which an epoch begins. The rest lasts for 17 years at one cut per millisecond.
	offsetCount = 1 << (counterBits - 1)
	// nearDistance is about three days at the default cut interval, and 1 in 32,768 of the offsets.
	nearDistance = 1 << 24
	// MaxEpoch keeps generation numbers within a signed 64-bit integer. Below epoch 8,192 they are also exact in a float64.
	MaxEpoch = 1<<(63-counterBits) - 1
)

// GetEpoch returns the epoch number of generation. A new history begins in epoch 0.
func GetEpoch(generation uint64) uint64 { return generation >> counterBits }

// Lineage lists the epochs that lead to some generation, ascending. It is immutable, as are its elements.
// The zero value is that of a history that has never skipped a number.
type Lineage []*genpinv1.Epoch

// BeginEpoch returns the lineage of the first generation of epoch, which follows parentGeneration, the newest generation
// of l. It requires GetEpoch(parentGeneration) < epoch <= MaxEpoch.
//
// The first generation has an offset that is taken from random. If the backup location was rolled back together with the
// disks, epoch has been claimed before, and only that offset separates the two sets of numbers.
func (l Lineage) BeginEpoch(parentGeneration, epoch, random uint64) Lineage {
	firstGeneration := epoch<<counterBits + random%offsetCount
	return append(slices.Clip(l), &genpinv1.Epoch{ParentGeneration: parentGeneration, FirstGeneration: firstGeneration})
}

// GetNewestEpoch returns the last element of l, or nil.
func (l Lineage) GetNewestEpoch() *genpinv1.Epoch {
	if len(l) == 0 {
		return nil
	}
	return l[len(l)-1]
}

// Truncate returns the lineage of generation, which is one of l's.
func (l Lineage) Truncate(generation uint64) Lineage {
	if generation >= l.GetNewestEpoch().GetFirstGeneration() {
		return l
	}
	return l[:sort.Search(len(l), func(index int) bool { return l[index].FirstGeneration > generation })]
}

// HasSkipped reports whether generation lies between an epoch and its parent. Such a generation has either never
// existed or was discarded by a rollback, and no later generation of l descends from it.
func (l Lineage) HasSkipped(generation uint64) bool {
	next := len(l.Truncate(generation))
	return next < len(l) && generation > l[next].ParentGeneration
}

// FindNext returns the lowest generation above after that l has not skipped.
func (l Lineage) FindNext(after uint64) uint64 {
	if next := len(l.Truncate(after)); next < len(l) && after >= l[next].ParentGeneration {
		return l[next].FirstGeneration
	}
	return after + 1
}

// CountThrough returns how many generations from 1 through generation l has not skipped.
func (l Lineage) CountThrough(generation uint64) uint64 {
	count := generation
	for _, epoch := range l {
		if generation > epoch.ParentGeneration {
			count -= min(generation, epoch.FirstGeneration-1) - epoch.ParentGeneration
		}
	}
	return count
}

// FindByCount reverses CountThrough: it returns the generation of l that has count-1 predecessors, or 0 if count is 0.
func (l Lineage) FindByCount(count uint64) uint64 {
	generation := count
	for _, epoch := range l {
		if generation > epoch.ParentGeneration {
			generation += epoch.FirstGeneration - 1 - epoch.ParentGeneration
		}
	}
	return generation
}

// IsNear reports whether two generations are so close that one descends from the other, for a caller without a lineage.
// A result of false proves nothing.
func IsNear(first, second uint64) bool { return max(first, second)-min(first, second) < nearDistance }
