package vector

import "time"

// A bulk writer can be faster than the merges, and every search scans the rows that wait for one. See journal/index-warm-up.md.
const (
	// The interval between bulk inserts grows with the codes in the tails, up to maxBulkInterval at maxBulkTailBytes.
	maxBulkInterval  = 100 * time.Microsecond
	maxBulkTailBytes = 4 << 20
	// maxSearchAge is how long a search slows bulk inserts.
	maxSearchAge = 100 * time.Millisecond
	// minBulkDelay keeps the number of sleeps low.
	minBulkDelay = time.Millisecond
)

func (x *Index) isBeingSearched() bool {
	return time.Since(x.startTime)-time.Duration(x.lastSearchTime.Load()) < maxSearchAge
}

// PaceBulkInsert precedes an insert that may be delayed in favor of searches. It
// sleeps only while the index is being searched, and returns for how long.
func (x *Index) PaceBulkInsert() time.Duration {
	if !x.isBeingSearched() {
		return 0
	}
	delay := x.reserveBulkInsert(time.Now())
	if delay < minBulkDelay {
		return 0
	}
	// The sleep is a cost of the tails too, so it brings the next merge forward.
	x.chargeTailTime(delay)
	time.Sleep(delay)
	return delay
}

// reserveBulkInsert returns the time from now until the insert is due. All shards share one schedule.
func (x *Index) reserveBulkInsert(now time.Time) time.Duration {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	tailBytes := min(x.countTailRows()*x.stride, maxBulkTailBytes)
	interval := maxBulkInterval * time.Duration(tailBytes) / maxBulkTailBytes
	delay := max(x.lastBulkInsert.Sub(now), 0) + interval
	x.lastBulkInsert = now.Add(delay)
	return delay
}
