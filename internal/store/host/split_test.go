package host

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/checkpoint"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/store/shard"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/storekit"
)

const (
	testInitialCount  = 3
	maxTestSplitCount = 3
)

// drawShardIDs returns distinct shards, which may contain each other, in the order of ShardID.Compare.
func drawShardIDs(t *rapid.T) []cluster.ShardID {
	generator := rapid.Custom(func(t *rapid.T) cluster.ShardID {
		splitCount := rapid.Uint32Range(0, maxTestSplitCount).Draw(t, "split count")
		return cluster.ShardID{Index: rapid.Uint32Range(0, testInitialCount<<splitCount-1).Draw(t, "index"), SplitCount: splitCount}
	})
	return slices.SortedFunc(slices.Values(rapid.SliceOfDistinct(generator, rapid.ID).Draw(t, "shards")), cluster.ShardID.Compare)
}

func listFinestShards(id cluster.ShardID) []uint32 {
	return cluster.SplitShards([]uint32{id.Index}, maxTestSplitCount-id.SplitCount)
}

func TestSearchIsResolvedOnlyToShardsWithExactlyItsKeys(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var shards []*heldShard
		for _, id := range drawShardIDs(t) {
			shards = append(shards, &heldShard{Shard: &shard.Shard{ID: id}})
		}
		table := newShardTable(testInitialCount, rapid.Uint32Range(0, maxTestSplitCount).Draw(t, "table's split count"), shards)
		splitCount := rapid.Uint32Range(0, maxTestSplitCount).Draw(t, "query's split count")
		listed := rapid.SliceOfNDistinct(rapid.Uint32Range(0, testInitialCount<<splitCount-1), 1, -1, rapid.ID).Draw(t, "listed")
		slices.Sort(listed)
		expected := cluster.SplitShards(listed, maxTestSplitCount-splitCount)
		isPartial := slices.ContainsFunc(table.held, func(held *heldShard) bool {
			parts := listFinestShards(held.ID)
			missing := slices.DeleteFunc(slices.Clone(parts), func(part uint32) bool { return slices.Contains(expected, part) })
			return len(missing) > 0 && len(missing) < len(parts)
		})

		indexes, isExact := table.resolveShards(listed, splitCount)
		require.Equal(t, !isPartial, isExact)
		if isPartial {
			return
		}
		var covered []uint32
		for _, index := range indexes {
			held := table.byIndex[index]
			if held == nil {
				// The search is refused, which is right only if the host lacks some of its keys.
				absent := listFinestShards(cluster.ShardID{Index: index, SplitCount: table.splitCount})
				require.True(t, slices.ContainsFunc(absent, func(part uint32) bool { return slices.Contains(expected, part) }))
				return
			}
			require.Equal(t, table.getIndex(held), index)
			covered = append(covered, listFinestShards(held.ID)...)
		}
		require.Equal(t, expected, covered)
	})
}

func TestDividedSlicesHaveTheMutationsOfEachShardInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		store := genpinv1.Store(rapid.IntRange(1, 3).Draw(t, "store"))
		var identities []*genpinv1.ShardIdentity
		for _, id := range drawShardIDs(t) {
			identities = append(identities, checkpoint.GetRelative(&genpinv1.ShardIdentity{Store: store, ShardCount: testInitialCount}, id))
		}
		var mutations []*genpinv1.Mutation
		for index, number := range rapid.SliceOf(rapid.IntRange(0, 40)).Draw(t, "keys") {
			mutation := &genpinv1.Mutation{Key: fmt.Append(nil, "key-", number), Value: fmt.Append(nil, index)}
			if number == 0 && store == genpinv1.Store_STORE_DOCUMENT {
				mutation.Key[0] = storewire.IndexKeyPrefix
			} else if number == 0 {
				mutation.Subkey = []byte(storewire.ErasureSubkey)
			}
			mutations = append(mutations, mutation)
		}
		encodeMutations := func(shard, shardCount uint32) []byte {
			list := &genpinv1.MutationList{}
			for _, mutation := range mutations {
				isCommon := string(mutation.Key[1:]) == "ey-0" && store != genpinv1.Store_STORE_FEATURE
				if isCommon || cluster.GetKeyBytesShard(mutation.Key, int(shardCount)) == int(shard) {
					list.Mutations = append(list.Mutations, mutation)
				}
			}
			encoded, err := list.MarshalVT()
			require.NoError(t, err)
			return encoded
		}
		var control *genpinv1.StoreControl
		if rapid.Bool().Draw(t, "has control") {
			control = &genpinv1.StoreControl{OpenGeneration: 1}
		}
		divider := newSliceDivider(identities)
		var initialSlices []pendingSlice
		for _, initial := range divider.initialShards {
			list := encodeMutations(initial, testInitialCount)
			slice := &genpinv1.GenerationSlice{Generation: 7, LiveMutations: list, BackfillMutations: list, Control: control}
			initialSlices = append(initialSlices, pendingSlice{GenerationSlice: slice})
		}

		for index, slice := range divider.divideSlices(initialSlices) {
			expected := string(encodeMutations(identities[index].Shard, identities[index].ShardCount))
			require.Equal(t, expected, string(slice.GetLiveMutations()))
			require.Equal(t, expected, string(slice.GetBackfillMutations()))
			require.Same(t, control, slice.GetControl())
			if identities[index].SplitCount > 0 && slice.GenerationSlice != nil {
				mutationCount := 0
				require.NoError(t, storekit.VisitMutations(slice.GenerationSlice, func(storekit.Mutation) error { mutationCount++; return nil }))
				require.Equal(t, mutationCount, slice.mutationCount)
				require.EqualValues(t, 7, slice.Generation)
			}
		}
	})
}
