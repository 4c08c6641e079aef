package host

import (
	"context"
	"sync"
)

const (
	// collectStepVersions is the work of one collection step, beyond what keeps pace with the last commit.
	collectStepVersions = 1024
	// Shards that commit concurrentCollectMutations together are collected on a goroutine of their own. For fewer,
	// waking another thread costs more than it saves.
	concurrentCollectMutations = 512
)

// collection is the result of one member's Backend.Collect.
type collection struct {
	hasGarbage bool
	err        error
}

// collectVersions runs one step of collection on each member. batches and the result are indexed like members.
func collectVersions(ctx context.Context, members []*member, batches []shardBatch) []collection {
	collections := make([]collection, len(members))
	collectRange := func(start, end int) {
		for index := start; index < end; index++ {
			versionLimit := collectStepVersions + 2*batches[index].mutationCount
			collections[index].hasGarbage, collections[index].err = members[index].Backend.Collect(ctx, versionLimit)
		}
	}
	var collecting sync.WaitGroup
	unassignedStart := 0
	unassignedCount := 0
	// The caller's goroutine takes the last range.
	for index := range len(members) - 1 {
		unassignedCount += batches[index].mutationCount
		if unassignedCount >= concurrentCollectMutations {
			start := unassignedStart
			collecting.Go(func() { collectRange(start, index+1) })
			unassignedStart = index + 1
			unassignedCount = 0
		}
	}
	collectRange(unassignedStart, len(members))
	collecting.Wait()
	return collections
}
