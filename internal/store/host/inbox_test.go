package host

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/lineage"
	"github.com/bilmora/genpin/internal/store/shard"
	"github.com/bilmora/genpin/storekit"
)

func encodeKey(key string) []byte {
	encoded, _ := (&genpinv1.MutationList{Mutations: []*genpinv1.Mutation{{Key: []byte(key)}}}).MarshalVT()
	return encoded
}

// However the responses of the sets interleave, mutations leave in the order (generation, set), and none leaves
// before every set has delivered its generation.
func TestInboxMergesSetsInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const lastGeneration = 12
		setCount := rapid.IntRange(1, 3).Draw(t, "setCount")
		var expected, actual []string
		slicesBySet := make([][lastGeneration + 1]*genpinv1.GenerationSlice, setCount)
		for generation := uint64(1); generation <= lastGeneration; generation++ {
			for set := range setCount {
				if key := fmt.Sprint(generation, "/", set); rapid.Bool().Draw(t, key) {
					slicesBySet[set][generation] = &genpinv1.GenerationSlice{Generation: generation, LiveMutations: encodeKey(key)}
					expected = append(expected, key)
				}
			}
		}
		box, sent := newInbox(&genpinv1.ReplicaState{}, setCount, 1), make([]uint64, setCount)
		for through := uint64(0); through < lastGeneration; {
			set := rapid.IntRange(0, setCount-1).Draw(t, "set")
			for sent[set] == lastGeneration {
				set = (set + 1) % setCount
			}
			response := &genpinv1.SubscribeResponse{HistoryId: 1, AfterGeneration: sent[set]}
			response.ThroughGeneration = rapid.Uint64Range(sent[set]+1, lastGeneration).Draw(t, "through")
			for ; sent[set] < response.ThroughGeneration; sent[set]++ {
				if slice := slicesBySet[set][sent[set]+1]; slice != nil {
					response.Slices = append(response.Slices, slice)
				}
			}
			require.NoError(t, box.addResponse(set, response))
			for {
				var merged [1]pendingSlice
				_, through, _ = box.takeGeneration(merged[:])
				slice := merged[0]
				for _, generation := range sent {
					require.LessOrEqual(t, through, generation)
				}
				if slice.GenerationSlice == nil {
					break
				}
				require.NoError(t, storekit.VisitMutations(slice.GenerationSlice, func(mutation storekit.Mutation) error {
					actual = append(actual, string(mutation.Key))
					return nil
				}))
			}
		}
		require.Equal(t, expected, actual)
		for _, queue := range box.queues {
			require.Zero(t, queue.byteCount)
		}
	})
}

func TestInboxRefusesInvalidResponses(t *testing.T) {
	type slices = []*genpinv1.GenerationSlice
	for message, response := range map[string]*genpinv1.SubscribeResponse{
		"after_generation is 6":       {HistoryId: 1, AfterGeneration: 6, ThroughGeneration: 7},
		"after_generation is 4":       {HistoryId: 1, AfterGeneration: 4, ThroughGeneration: 7},
		"history_id is":               {HistoryId: 2, AfterGeneration: 5, ThroughGeneration: 7},
		"covers generations (5, 4]":   {HistoryId: 1, AfterGeneration: 5, ThroughGeneration: 4},
		"covers generations (5, 7]":   {AfterGeneration: 5, ThroughGeneration: 7},
		"slices[0].generation is 5":   {HistoryId: 1, AfterGeneration: 5, ThroughGeneration: 7, Slices: slices{{Generation: 5}}},
		"slices[0].generation is 8":   {HistoryId: 1, AfterGeneration: 5, ThroughGeneration: 7, Slices: slices{{Generation: 8}}},
		"slices[1].generation is 6":   {HistoryId: 1, AfterGeneration: 5, ThroughGeneration: 7, Slices: slices{{Generation: 7}, {Generation: 6}}},
		"shard_offset is 1":           {HistoryId: 1, AfterGeneration: 5, ThroughGeneration: 7, Slices: slices{{Generation: 7, ShardOffset: 1}}},
		"additional_shard_count is 2": {HistoryId: 1, AfterGeneration: 5, ThroughGeneration: 7, AdditionalShardCount: 2},
		"slices[0].repeats_control":   {HistoryId: 1, AfterGeneration: 5, ThroughGeneration: 7, Slices: slices{{Generation: 6, RepeatsControl: true}}},
		"slices[1].repeats_control": {HistoryId: 1, AfterGeneration: 5, ThroughGeneration: 7, Slices: slices{
			{Generation: 6, Control: &genpinv1.StoreControl{}}, {Generation: 7, RepeatsControl: true},
		}},
		"decode mutation list": {HistoryId: 1, AfterGeneration: 5, ThroughGeneration: 7, Slices: slices{{Generation: 6, LiveMutations: []byte{0x0a, 9}}}},
	} {
		box := newInbox(&genpinv1.ReplicaState{HistoryId: 1, Generation: 5}, 1, 1)
		require.ErrorContains(t, box.addResponse(0, response), message)
		_, through, isFound := box.takeGeneration(make([]pendingSlice, 1))
		require.False(t, isFound)
		require.EqualValues(t, 5, through)
	}
}

// Each copy of a control counts towards the size of a commit, whether or not the outbox has sent it.
func TestInboxGivesEveryShardTheControl(t *testing.T) {
	control := &genpinv1.StoreControl{Schema: &genpinv1.Schema{Version: 3}, OpenGeneration: 1}
	box := newInbox(&genpinv1.ReplicaState{}, 1, 4)
	require.NoError(t, box.addResponse(0, &genpinv1.SubscribeResponse{
		HistoryId: 1, ThroughGeneration: 1, AdditionalShardCount: 3,
		Slices: []*genpinv1.GenerationSlice{
			{Generation: 1, Control: control},
			{Generation: 1, ShardOffset: 1, Control: control},
			{Generation: 1, ShardOffset: 2, RepeatsControl: true},
			{Generation: 1, ShardOffset: 3, RepeatsControl: true},
		},
	}))
	merged := make([]pendingSlice, 4)
	box.takeGeneration(merged)
	for _, slice := range merged {
		require.Same(t, control, slice.Control)
		require.False(t, slice.RepeatsControl)
		require.Equal(t, control.SizeVT()+sliceOverheadBytes, slice.getByteCount())
	}
}

func TestInboxMergesOnlyOneLineage(t *testing.T) {
	epoch := lineage.Lineage(nil).BeginEpoch(6, 1, 0)
	jump := &genpinv1.SubscribeResponse{HistoryId: 1, AfterGeneration: 5, ThroughGeneration: epoch.FindNext(6), Lineage: epoch}
	newResponse := func(through uint64) *genpinv1.SubscribeResponse {
		return &genpinv1.SubscribeResponse{HistoryId: 1, AfterGeneration: 5, ThroughGeneration: through}
	}
	newTwoSetInbox := func(appliedGenerations ...uint64) *inbox {
		box := newInbox(&genpinv1.ReplicaState{HistoryId: 1, Generation: 5}, 2, 1)
		box.appliedGenerations = appliedGenerations
		return box
	}
	requireThrough := func(box *inbox, expected uint64) {
		t.Helper()
		_, through, _ := box.takeGeneration(make([]pendingSlice, 1))
		require.Equal(t, expected, through)
	}

	box := newTwoSetInbox(5, 6)
	require.NoError(t, box.addResponse(1, newResponse(6)))
	require.NoError(t, box.addResponse(0, jump))
	requireThrough(box, 6)

	box = newTwoSetInbox(5, 8)
	require.Equal(t, shard.DiscardedError{Generation: 8}, box.addResponse(0, jump), "a shard is on the other branch")

	box = newTwoSetInbox(5)
	require.NoError(t, box.addResponse(1, newResponse(7)))
	require.Equal(t, shard.DiscardedError{Generation: 7}, box.addResponse(0, jump), "a queue is on the other branch")
	requireThrough(box, 5)

	box = newTwoSetInbox(5)
	require.NoError(t, box.addResponse(0, jump))
	require.ErrorContains(t, box.addResponse(1, newResponse(7)), "skipped")
	requireThrough(box, 5)
}

func TestOnlySetIsAwaitedOnceItsDeliveryIsOverdue(t *testing.T) {
	box := newInbox(&genpinv1.ReplicaState{}, 1, 1)
	requireNoAwaitedSet := func(tickCount int, clusterHead uint64) {
		t.Helper()
		for range tickCount {
			require.False(t, box.observeTick(clusterHead))
			require.Nil(t, box.findAwaitedSet())
		}
	}
	deliverGeneration := func(generation uint64, slices ...*genpinv1.GenerationSlice) {
		require.NoError(t, box.addResponse(0, &genpinv1.SubscribeResponse{HistoryId: 1, AfterGeneration: generation - 1, ThroughGeneration: generation, Slices: slices}))
	}
	// The cluster is idle.
	requireNoAwaitedSet(2*overdueDeliveryTicks, 0)
	// A generation is always in flight.
	for generation := uint64(1); generation <= 3; generation++ {
		requireNoAwaitedSet(overdueDeliveryTicks-1, 9)
		deliverGeneration(generation)
	}
	// The follower is slow.
	deliverGeneration(4, &genpinv1.GenerationSlice{Generation: 4})
	requireNoAwaitedSet(2*overdueDeliveryTicks, 9)
	box.takeGeneration(make([]pendingSlice, 1))

	requireNoAwaitedSet(overdueDeliveryTicks-1, 9)
	require.True(t, box.observeTick(9))
	require.Equal(t, new(uint32(0)), box.findAwaitedSet())
	deliverGeneration(5)
	require.Nil(t, box.findAwaitedSet())
}
