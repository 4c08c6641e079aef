package client

import "time"

// expiryInterval is half of the longest time for which a DocumentCache keeps a body. The cache does not learn of
// deletions, so a deleted document would otherwise stay for as long as there is room.
const expiryInterval = 30 * time.Minute

// scheduleExpiry requires c.mutex. The timer runs only while the cache has bodies, so an unused cache can be collected.
func (c *DocumentCache) scheduleExpiry() {
	if !c.isExpiryScheduled && c.sizeBytes > 0 {
		c.isExpiryScheduled = true
		time.AfterFunc(expiryInterval, c.expireEpochs)
	}
}

// expireEpochs evicts the epochs that had ended at its previous call, and ends the current one.
func (c *DocumentCache) expireEpochs() {
	c.mutex.Lock()
	defer c.applyUpdatesAndUnlock()
	for c.expiringEpochCount > 0 {
		c.evictOldestBodies(0)
	}
	c.expiringEpochCount = len(c.epochs)
	c.beginEpoch()
	c.isExpiryScheduled = false
}
