package host

import (
	"slices"

	"github.com/bilmora/genpin/internal/cluster"
)

// shardTable is an immutable set of shards, which may contain each other.
//
// An index counts the store's shards after splitCount splits. A held shard with a lower split count is undivided: it
// answers for several indexes, and stands at the first of them wherever one is needed.
type shardTable struct {
	// splitCount is at least that of every shard.
	splitCount uint32
	// held has the shards that no other one contains, ascending. Only they are read, reported and backed up.
	held []*heldShard
	// pending has the other shards, which are being filled to replace one of held.
	pending []*heldShard
	// byIndex has the element of held that contains each index, or nil.
	byIndex []*heldShard
	// firstIndexes has the first index of each element of byIndex, and its own index for one that is nil.
	firstIndexes []uint32
	// isSplitting is set if one of held is undivided.
	isSplitting bool
}

// newShardTable takes ownership of shards. It raises splitCount to theirs.
func newShardTable(initialCount int, splitCount uint32, shards []*heldShard) *shardTable {
	for _, held := range shards {
		splitCount = max(splitCount, held.ID.SplitCount)
	}
	t := &shardTable{splitCount: splitCount, byIndex: make([]*heldShard, initialCount<<splitCount)}
	for index := range t.byIndex {
		t.firstIndexes = append(t.firstIndexes, uint32(index))
	}
	slices.SortFunc(shards, func(a, b *heldShard) int { return a.ID.Compare(b.ID) })
	for _, held := range shards {
		first, end := held.ID.GetRange(splitCount)
		if t.byIndex[first] != nil {
			t.pending = append(t.pending, held)
			continue
		}
		t.held = append(t.held, held)
		t.isSplitting = t.isSplitting || t.isUndivided(held)
		for index := first; index < end; index++ {
			t.byIndex[index] = held
			t.firstIndexes[index] = first
		}
	}
	return t
}

func (t *shardTable) getInitialCount() int { return len(t.byIndex) >> t.splitCount }

func (t *shardTable) listShards() []*heldShard { return slices.Concat(t.held, t.pending) }

func (t *shardTable) withShard(added *heldShard) *shardTable {
	return newShardTable(t.getInitialCount(), t.splitCount, append(t.listShards(), added))
}

// withoutShard returns a table in which the halves of removed, if there are any, take its place.
func (t *shardTable) withoutShard(removed *heldShard) *shardTable {
	shards := slices.DeleteFunc(t.listShards(), func(held *heldShard) bool { return held == removed })
	return newShardTable(t.getInitialCount(), t.splitCount, shards)
}

func (t *shardTable) isUndivided(held *heldShard) bool { return held.ID.SplitCount < t.splitCount }

// getIndex returns the first index of one of the table's shards.
func (t *shardTable) getIndex(held *heldShard) uint32 {
	return held.ID.Index << (t.splitCount - held.ID.SplitCount)
}

// findShard returns the element of held that contains id, or nil. id need not be valid.
func (t *shardTable) findShard(id cluster.ShardID) *heldShard {
	if !id.IsValid(t.getInitialCount()) {
		return nil
	}
	first, _ := id.GetRange(t.splitCount)
	if held := t.byIndex[first]; held != nil && held.ID.Contains(id) {
		return held
	}
	return nil
}

// findPending returns nil unless id is one of pending.
func (t *shardTable) findPending(id cluster.ShardID) *heldShard {
	for _, held := range t.pending {
		if held.ID == id {
			return held
		}
	}
	return nil
}

// resolveShards returns the indexes that have exactly the keys of shards, which are valid, ascending and have
// splitCount: the first index of each held shard, and each absent index. isExact is false, and the only index names the
// cause, if shards has only a part of a held shard. A search cannot leave out the other part.
func (t *shardTable) resolveShards(shards []uint32, splitCount uint32) (indexes []uint32, isExact bool) {
	if splitCount == t.splitCount && !t.isSplitting {
		return shards, true
	}
	for len(shards) > 0 {
		id := cluster.ShardID{Index: shards[0], SplitCount: splitCount}
		first, end := id.GetRange(t.splitCount)
		coveredCount := 1
		if held := t.findShard(id); held != nil {
			heldFirst, heldEnd := held.ID.GetRange(splitCount)
			coveredCount = int(heldEnd - heldFirst)
			if shards[0] != heldFirst || len(shards) < coveredCount || shards[coveredCount-1] != heldEnd-1 {
				return []uint32{first}, false
			}
		}
		indexes = append(indexes, t.firstIndexes[first:end]...)
		shards = shards[coveredCount:]
	}
	return slices.Compact(indexes), true
}
