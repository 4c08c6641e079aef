package lineage_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/lineage"
)

// branch is one path through the tree of generations. generations lists all of it, as the reference.
type branch struct {
	lineage     lineage.Lineage
	generations []uint64
}

func (b branch) getHead() uint64 { return b.generations[len(b.generations)-1] }

// buildBranches returns the state after each cut of a history whose cold starts continue from arbitrary earlier states.
func buildBranches(random *rand.Rand) []branch {
	branches := []branch{{generations: []uint64{1}}}
	var claimedEpoch uint64
	for range 40 {
		current := branches[len(branches)-1]
		next := current.getHead() + 1
		if random.IntN(3) == 0 {
			current = branches[random.IntN(len(branches))]
			claimedEpoch += 1 + random.Uint64N(2)
			current.lineage = current.lineage.BeginEpoch(current.getHead(), claimedEpoch, random.Uint64())
			next = current.lineage.GetNewestEpoch().FirstGeneration
		}
		branches = append(branches, branch{current.lineage, append(slices.Clip(current.generations), next)})
	}
	return branches
}

func TestLineageMatchesTheTreeOfGenerations(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		branches := buildBranches(rand.New(rand.NewPCG(seed, 0)))
		for _, own := range branches {
			for _, other := range branches {
				generation := other.getHead()
				index, isAncestor := slices.BinarySearch(own.generations, generation)
				if generation > own.getHead() {
					require.False(t, own.lineage.HasSkipped(generation), "seed %d", seed)
					continue
				}
				require.Equal(t, !isAncestor, own.lineage.HasSkipped(generation), "seed %d", seed)
				if isAncestor {
					require.True(t, slices.Equal(other.lineage, own.lineage.Truncate(generation)), "seed %d", seed)
					index++
					require.Equal(t, generation, own.lineage.FindByCount(uint64(index)), "seed %d", seed)
				}
				require.EqualValues(t, index, own.lineage.CountThrough(generation), "seed %d", seed)
				expectedNext := append(slices.Clip(own.generations), own.getHead()+1)[index]
				require.Equal(t, expectedNext, own.lineage.FindNext(generation), "seed %d", seed)
			}
		}
	}
}

func TestEpochNumberThatIsClaimedTwiceGivesOtherGenerations(t *testing.T) {
	t.Parallel()
	discarded := lineage.Lineage(nil).BeginEpoch(5, 1, 1000)
	current := lineage.Lineage(nil).BeginEpoch(5, 1, 9000)
	require.True(t, current.HasSkipped(discarded.FindNext(5)))
	require.EqualValues(t, 1, lineage.GetEpoch(current.FindNext(5)))
}

func TestGenerationsOfTheLastEpochFitASignedInteger(t *testing.T) {
	t.Parallel()
	first := lineage.Lineage(nil).BeginEpoch(5, lineage.MaxEpoch, math.MaxUint64).FindNext(5)
	require.EqualValues(t, lineage.MaxEpoch, lineage.GetEpoch(first+1<<39))
	require.LessOrEqual(t, first+1<<39, uint64(math.MaxInt64))
}
