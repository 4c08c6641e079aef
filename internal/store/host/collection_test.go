package host

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/store/shard"
	"github.com/bilmora/genpin/storekit"
)

type collectingBackend struct {
	storekit.Backend
	collect func(versionLimit int) (bool, error)
}

func (b collectingBackend) Collect(_ context.Context, versionLimit int) (bool, error) {
	return b.collect(versionLimit)
}

func TestShardsWithLargeCommitsAreCollectedConcurrently(t *testing.T) {
	errCollect := errors.New("the collection failed")
	lastStarted := make(chan struct{})
	mutationCounts := []int{concurrentCollectMutations, 1, 2}
	versionLimits := make([]int, len(mutationCounts))
	results := []func() (bool, error){
		func() (bool, error) {
			select {
			case <-lastStarted:
				return true, nil
			case <-time.After(time.Minute):
				return false, errors.New("the last shard waited for the first")
			}
		},
		func() (bool, error) { return false, errCollect },
		func() (bool, error) {
			close(lastStarted)
			return false, nil
		},
	}
	var members []*member
	var batches []shardBatch
	for index, mutationCount := range mutationCounts {
		backend := collectingBackend{collect: func(versionLimit int) (bool, error) {
			versionLimits[index] = versionLimit
			return results[index]()
		}}
		members = append(members, &member{Shard: &shard.Shard{Backend: backend}})
		batches = append(batches, shardBatch{mutationCount: mutationCount})
	}

	expected := []collection{{hasGarbage: true}, {err: errCollect}, {}}
	require.Equal(t, expected, collectVersions(t.Context(), members, batches))
	for index, mutationCount := range mutationCounts {
		require.Equal(t, collectStepVersions+2*mutationCount, versionLimits[index])
	}
}
