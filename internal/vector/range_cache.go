package vector

import (
	"sync"

	"github.com/bilmora/genpin/internal/predicate"
)

// A range is cached from its minRangeUseCount-th use in a period of rangePeriodUseCount uses of its column, until a period
// in which it has fewer. So a column has at most 2*rangePeriodUseCount/minRangeUseCount bitmaps, and rare bounds get none.
const (
	minRangeUseCount    = 64
	rangePeriodUseCount = 4096
)

// entryRange is the entries of a sortedColumn that are Below, or AtLeast, the entry at boundary.
type entryRange struct {
	kind     predicate.Kind
	boundary int
}

// rangeCache has the rows of the frequent ranges of one immutable column. Many searches share a bound, such as the
// first day of a year. The zero value is empty.
type rangeCache struct {
	mutex    sync.Mutex
	ranges   map[entryRange]cachedRange
	useCount int
}

type cachedRange struct {
	useCount int
	rows     bitmap
}

// getRows returns nil unless key is frequent. It then calls buildRows once.
func (c *rangeCache) getRows(key entryRange, buildRows func() bitmap) bitmap {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.useCount%rangePeriodUseCount == 0 {
		c.beginPeriod()
	}
	c.useCount++
	cached := c.ranges[key]
	if cached.useCount++; cached.useCount == minRangeUseCount && cached.rows == nil {
		cached.rows = buildRows()
	}
	c.ranges[key] = cached
	return cached.rows
}

func (c *rangeCache) beginPeriod() {
	previous := c.ranges
	c.ranges = map[entryRange]cachedRange{}
	for key, cached := range previous {
		if cached.useCount >= minRangeUseCount {
			c.ranges[key] = cachedRange{rows: cached.rows}
		}
	}
}
