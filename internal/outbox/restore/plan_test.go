package restore

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/backup"
)

const (
	lastGeneration = 40
	// The generations in [spanFirst, spanLast) hold a part of a transaction.
	spanFirst = 20
	spanLast  = 26
)

func isComplete(generation uint64) bool { return generation < spanFirst || generation >= spanLast }

// newRandomInventory returns archives with gaps and overlaps, and up to two backups of each shard.
func newRandomInventory(random *rand.Rand) *inventory {
	objects := &inventory{backups: make([][]backup.Backup, 3), archives: make([]backup.Segments, 2)}
	for shard := range objects.backups {
		older := 1 + random.Uint64N(lastGeneration/2)
		objects.backups[shard] = []backup.Backup{{Generation: older + random.Uint64N(lastGeneration/2)}, {Generation: older}}[random.IntN(5)/2:]
	}
	for set := range objects.archives {
		for after := uint64(0); after < lastGeneration; {
			segment := backup.Segment{After: after - random.Uint64N(min(after, 2)+1), Through: after + 1 + random.Uint64N(5), Complete: spanFirst - 1}
			if isComplete(segment.Through) {
				segment.Complete = segment.Through
			}
			if random.IntN(12) > 0 {
				objects.archives[set] = objects.archives[set].Insert(segment)
			}
			after = segment.Through
		}
	}
	return objects
}

func holdsRange(segments backup.Segments, first, last uint64) bool {
	for generation := first; generation <= last; generation++ {
		if !slices.ContainsFunc(segments, func(s backup.Segment) bool { return s.After < generation && generation <= s.Through }) {
			return false
		}
	}
	return true
}

// findNewestGeneration tries every generation.
func findNewestGeneration(objects *inventory) uint64 {
	for generation := uint64(2 * lastGeneration); generation > 0; generation-- {
		first := min(objects.selectBackups(generation).oldestBackup+1, generation)
		hasGap := slices.ContainsFunc(objects.archives, func(segments backup.Segments) bool { return !holdsRange(segments, first, generation) })
		if isComplete(generation) && !hasGap {
			return generation
		}
	}
	return 0
}

func TestPlanHasTheNewestConsistentGeneration(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	failureCount := 0
	for range 5000 {
		objects := newRandomInventory(random)
		expected := findNewestGeneration(objects)
		selected, err := objects.createPlan()
		if expected == 0 {
			require.ErrorContains(t, err, "no generation can be restored")
			failureCount++
			continue
		}
		require.NoError(t, err, "%+v", objects)
		require.Equal(t, expected, selected.generation, "%+v", objects)
		for _, chain := range selected.chains {
			require.True(t, holdsRange(chain, min(selected.oldestBackup+1, expected), expected), "%+v", selected)
			require.Less(t, chain[:len(chain)-1].GetEnd(), expected)
		}
	}
	require.Positive(t, failureCount)
}
