package cluster

import "cmp"

// formerDiskEngine is the name of EngineDisk in the cluster files of release 1f8b8a7.
const formerDiskEngine Engine = "pebble"

const (
	defaultCacheSize     = 1 * GiB
	defaultHistoryBudget = 2 * GiB
	// unlimitedHistoryBudget exceeds any disk.
	unlimitedHistoryBudget = 1 << 20 * GiB
)

// GetCacheSize returns the size of the cache of each host of the disk engine.
func (s *Store) GetCacheSize() ByteSize { return cmp.Or(s.CacheSize, defaultCacheSize) }

// GetHistoryBudget returns the size of the superseded versions at which a replica pauses. The history of the disk engine
// takes no memory, so by default only the free space of its disk bounds it. That of shared documents is in the vector index too.
func (c *Config) GetHistoryBudget(kind StoreKind) ByteSize {
	switch s := c.GetStore(kind); {
	case s.HistoryBudget != 0:
		return s.HistoryBudget
	case s.Engine == EngineDisk && kind != StoreDocument:
		return unlimitedHistoryBudget
	}
	return defaultHistoryBudget
}
