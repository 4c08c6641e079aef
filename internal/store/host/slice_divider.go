package host

import (
	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/checkpoint"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/internal/wire"
)

// commonSlot stands for the slot of a mutation that every part of an initial shard gets.
const commonSlot = -1

// sliceDivider turns the slices of the initial shards, by which the log is divided for ever, into those of a follower's shards.
type sliceDivider struct {
	// initialShards has the initial shards that contain shards, ascending.
	initialShards []uint32
	// shards is in the order of cluster.ShardID.Compare. offsets has the position of each in initialShards.
	shards  []*genpinv1.ShardIdentity
	offsets []int
	// divided is the result of divideSlices.
	divided []pendingSlice
}

// slotMutation is one field of an encoded MutationList, and the slot of its key.
type slotMutation struct {
	slot  int
	field []byte
}

func newSliceDivider(shards []*genpinv1.ShardIdentity) *sliceDivider {
	d := &sliceDivider{shards: shards, divided: make([]pendingSlice, len(shards))}
	for _, shard := range shards {
		initial := cluster.GetShardID(shard).GetAncestor(0).Index
		if count := len(d.initialShards); count == 0 || d.initialShards[count-1] != initial {
			d.initialShards = append(d.initialShards, initial)
		}
		d.offsets = append(d.offsets, len(d.initialShards)-1)
	}
	return d
}

// divideSlices takes one generation's slice of each initial shard, and returns that of each shard. The result is valid
// until the next call. It keeps the order of the mutations, and hashes each key once.
func (d *sliceDivider) divideSlices(initialSlices []pendingSlice) []pendingSlice {
	var allLive, allBackfill []slotMutation
	listedOffset := -1
	for index, shard := range d.shards {
		offset := d.offsets[index]
		whole := initialSlices[offset]
		d.divided[index] = whole
		if shard.SplitCount == 0 || whole.GenerationSlice == nil {
			continue
		}
		if offset != listedOffset {
			allLive = listMutations(allLive[:0], whole.LiveMutations, shard.Store)
			allBackfill = listMutations(allBackfill[:0], whole.BackfillMutations, shard.Store)
			listedOffset = offset
		}
		live, liveCount := selectMutations(allLive, shard)
		backfill, backfillCount := selectMutations(allBackfill, shard)
		part := whole
		part.GenerationSlice = nil
		part.mutationCount = liveCount + backfillCount
		if part.mutationCount > 0 || whole.Control != nil {
			part.GenerationSlice = &genpinv1.GenerationSlice{
				Generation: whole.Generation, LiveMutations: live, BackfillMutations: backfill, Control: whole.Control,
			}
		}
		d.divided[index] = part
	}
	return d.divided
}

// listMutations appends the mutations of encoded, a MutationList that validateResponse has accepted.
func listMutations(mutations []slotMutation, encoded []byte, store genpinv1.Store) []slotMutation {
	list := wire.Reader{Rest: encoded}
	for rest := list.Rest; list.Next(); rest = list.Rest {
		if list.Number != storewire.ListMutations {
			continue
		}
		var key, subkey []byte
		for fields := (wire.Reader{Rest: list.Bytes}); fields.Next(); {
			switch fields.Number {
			case storewire.MutationKey:
				key = fields.Bytes
			case storewire.MutationSubkey:
				subkey = fields.Bytes
			}
		}
		slot := cluster.GetKeyBytesShard(key, cluster.SlotCount)
		if checkpoint.IsCommonRow(store, key, subkey) {
			slot = commonSlot
		}
		mutations = append(mutations, slotMutation{slot: slot, field: rest[:len(rest)-len(list.Rest)]})
	}
	return mutations
}

// selectMutations returns the MutationList of those of mutations that belong to shard.
func selectMutations(mutations []slotMutation, shard *genpinv1.ShardIdentity) (encoded []byte, mutationCount int) {
	isSelected := func(mutation slotMutation) bool {
		return mutation.slot == commonSlot || cluster.GetSlotShard(mutation.slot, int(shard.ShardCount)) == int(shard.Shard)
	}
	byteCount := 0
	for _, mutation := range mutations {
		if isSelected(mutation) {
			byteCount += len(mutation.field)
			mutationCount++
		}
	}
	encoded = make([]byte, 0, byteCount)
	for _, mutation := range mutations {
		if isSelected(mutation) {
			encoded = append(encoded, mutation.field...)
		}
	}
	return encoded, mutationCount
}
