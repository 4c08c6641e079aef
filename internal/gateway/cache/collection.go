package cache

const (
	// The cache is compacted while more than one in maxDeadShareDivisor of its bytes belongs to no body.
	maxDeadShareDivisor = 8
	// maxCollectedBodies bounds one step of collection.
	maxCollectedBodies = 512
)

// documentVersion names a body by the hash of its id and its written generation.
type documentVersion struct{ idHash, generation uint64 }

// getKey multiplies by a large odd number, so that the versions of one document do not fill adjacent buckets.
func (v documentVersion) getKey() uint64 { return v.idHash + v.generation*0x9e3779b97f4a7c15 }

// supersededBody cannot be read at successor or any later generation.
type supersededBody struct{ key, successor uint64 }

// bodyCollector finds the cached bodies that no retained generation has. Without it, the cache of a corpus that
// is being updated grows until it has used its whole budget.
type bodyCollector struct {
	// newestGenerations maps the hash of an id to its newest cached version.
	newestGenerations map[uint64]uint64
	// superseded is a FIFO queue, in roughly ascending order of successor.
	superseded []supersededBody
}

func (c *bodyCollector) recordAddition(version documentVersion) {
	newest, exists := c.newestGenerations[version.idHash]
	if exists && newest != version.generation {
		older := documentVersion{version.idHash, min(newest, version.generation)}
		c.superseded = append(c.superseded, supersededBody{older.getKey(), max(newest, version.generation)})
	}
	c.newestGenerations[version.idHash] = max(newest, version.generation)
}

func (c *bodyCollector) recordEviction(version documentVersion) {
	if c.newestGenerations[version.idHash] == version.generation {
		delete(c.newestGenerations, version.idHash)
	}
}

// CollectBodies forgets bodies that were superseded at or below floor, and compacts at most one segment.
func (c *Cache) CollectBodies(floor uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for count := 0; count < maxCollectedBodies && len(c.superseded) > 0 && c.superseded[0].successor <= floor; count++ {
		c.removeLocation(c.superseded[0].key)
		c.superseded = c.superseded[1:]
	}
	if c.expiredCount > 0 || len(c.segments) < minSegmentCount || c.deadBytes <= c.size/maxDeadShareDivisor {
		return
	}
	number, oldest := c.firstSegment, c.segments[0]
	for _, version := range oldest.versions {
		// An addition may evict the segment, after which none of its bodies has a location.
		if location, exists := c.locations.Get(version.getKey()); exists && location.segment == number {
			c.header = c.header[:0]
			c.appendBody(version, oldest.data[location.start:location.end])
		}
	}
	if c.firstSegment == number {
		c.dropOldestSegment()
	}
}

// removeLocation leaves the bytes of a body, if it is cached, to be dropped with its segment.
func (c *Cache) removeLocation(key uint64) {
	if location, exists := c.locations.Get(key); exists {
		size := int(location.end-location.start) + cacheEntryOverheadBytes
		c.segments[location.segment-c.firstSegment].deadBytes += size
		c.deadBytes += size
		c.locations.Delete(key)
	}
}
