package cluster

import (
	"cmp"
	"fmt"
)

// MaxSplitCount is the number of splits that take a store from one shard to one for each slot.
const MaxSplitCount = slotBits

// ShardID names a range of a store's slots, for ever.
//
// The shards of the cluster file are the initial shards, and have a SplitCount of 0. A split divides shard i into its
// halves 2i and 2i + 1. So the shards of all split counts form a binary tree under each initial shard, and two of them
// either share no key, or one contains the other.
type ShardID struct {
	Index      uint32
	SplitCount uint32
}

// ShardMessage is a protocol message that names a shard.
type ShardMessage interface {
	GetShard() uint32
	GetSplitCount() uint32
}

// GetShardID returns the shard that message names.
func GetShardID(message ShardMessage) ShardID {
	return ShardID{Index: message.GetShard(), SplitCount: message.GetSplitCount()}
}

// IsValidSplitCount reports whether a store of initialCount shards has at most one for each slot after splitCount splits.
func IsValidSplitCount(initialCount int, splitCount uint32) bool {
	return splitCount <= MaxSplitCount && initialCount<<splitCount <= SlotCount
}

// IsValid reports whether a store of initialCount shards can have s.
func (s ShardID) IsValid(initialCount int) bool {
	return IsValidSplitCount(initialCount, s.SplitCount) && int(s.Index) < initialCount<<s.SplitCount
}

// GetAncestor returns the shard that contains s and has splitCount, which must not exceed that of s.
func (s ShardID) GetAncestor(splitCount uint32) ShardID {
	return ShardID{Index: s.Index >> (s.SplitCount - splitCount), SplitCount: splitCount}
}

// GetHalves returns the shards into which a split divides s.
func (s ShardID) GetHalves() [2]ShardID {
	return [2]ShardID{{2 * s.Index, s.SplitCount + 1}, {2*s.Index + 1, s.SplitCount + 1}}
}

// GetRange returns the indexes [first, end) of the shards with splitCount that share keys with s.
func (s ShardID) GetRange(splitCount uint32) (first, end uint32) {
	if splitCount < s.SplitCount {
		first = s.GetAncestor(splitCount).Index
		return first, first + 1
	}
	shift := splitCount - s.SplitCount
	return s.Index << shift, (s.Index + 1) << shift
}

// Contains reports whether every key of other belongs to s.
func (s ShardID) Contains(other ShardID) bool {
	return s.SplitCount <= other.SplitCount && other.GetAncestor(s.SplitCount) == s
}

// Compare orders shards by their first slot, and a shard before those that it contains.
func (s ShardID) Compare(other ShardID) int {
	first, _ := s.GetRange(MaxSplitCount)
	otherFirst, _ := other.GetRange(MaxSplitCount)
	return cmp.Or(cmp.Compare(first, otherFirst), cmp.Compare(s.SplitCount, other.SplitCount))
}

// Pack returns one number for s, which for an initial shard is its index. Commit logs store it.
func (s ShardID) Pack() uint32 { return s.SplitCount<<slotBits | s.Index }

// UnpackShardID is the inverse of ShardID.Pack.
func UnpackShardID(number uint32) ShardID {
	return ShardID{Index: number % SlotCount, SplitCount: number >> slotBits}
}

// String returns the text for s in the names of directories and objects, which for an initial shard is its index.
func (s ShardID) String() string {
	if s.SplitCount == 0 {
		return fmt.Sprint(s.Index)
	}
	return fmt.Sprintf("%d-split-%d", s.Index, s.SplitCount)
}

// ParseShardID is the inverse of ShardID.String.
func ParseShardID(text string) (id ShardID, isValid bool) {
	// The comparison decides, because the second number is optional.
	_, _ = fmt.Sscanf(text, "%d-split-%d", &id.Index, &id.SplitCount)
	return id, id.String() == text
}

// SplitShards returns the shards into which splitCount further splits divide indexes. It returns indexes itself for 0.
func SplitShards(indexes []uint32, splitCount uint32) []uint32 {
	if splitCount == 0 {
		return indexes
	}
	var divided []uint32
	for _, index := range indexes {
		first, end := ShardID{Index: index}.GetRange(splitCount)
		for part := first; part < end; part++ {
			divided = append(divided, part)
		}
	}
	return divided
}
