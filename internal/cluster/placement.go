package cluster

import "github.com/cespare/xxhash/v2"

const slotBits = 12

// SlotCount is the fixed number of slots. A key's slot is the top 12 bits of its xxhash64, so a hash table
// inside one shard must not index by those bits.
const SlotCount = 1 << slotBits

// GetKeyShard returns the shard, in [0, shardCount), that holds key. Each shard owns a contiguous range of slots.
func GetKeyShard(key string, shardCount int) int {
	return getHashShard(xxhash.Sum64String(key), shardCount)
}

// GetKeyBytesShard is GetKeyShard for a key held as bytes.
func GetKeyBytesShard(key []byte, shardCount int) int {
	return getHashShard(xxhash.Sum64(key), shardCount)
}

func getHashShard(hash uint64, shardCount int) int {
	return GetSlotShard(int(hash>>(64-slotBits)), shardCount)
}

// GetSlotShard returns the shard, in [0, shardCount), that owns slot. With twice as many shards, shard i becomes 2i and 2i + 1.
func GetSlotShard(slot, shardCount int) int { return slot * shardCount / SlotCount }

// GetStreamPartition returns the live partition, in [0, partitionCount), that holds a stream.
func GetStreamPartition(stream string, partitionCount int) int {
	return int(xxhash.Sum64String(stream) % uint64(partitionCount))
}

// GetBulkPartition returns the index of the bulk partition, which follows the live partitions.
func (o *Outbox) GetBulkPartition() int {
	return o.PartitionCount
}

// GetPartitionSet returns the set that replicates a partition. The bulk partition is in set 0.
func (o *Outbox) GetPartitionSet(partition int) int {
	if partition == o.GetBulkPartition() {
		return 0
	}
	return partition * len(o.Sets) / o.PartitionCount
}

// GetSetPartitions returns the live partitions of a set as the range [first, end).
func (o *Outbox) GetSetPartitions(set int) (first, end int) {
	setCount := len(o.Sets)
	return (set*o.PartitionCount + setCount - 1) / setCount, ((set+1)*o.PartitionCount + setCount - 1) / setCount
}
