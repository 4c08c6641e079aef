package walk

import "bytes"

const (
	// maxGapCacheBytes is the size at which the cache starts again.
	maxGapCacheBytes = 256 << 10
	gapOverheadBytes = 96
)

// gapStart identifies the range of a node's edges that follows the child afterID.
type gapStart struct {
	hop      int
	sourceID string
	afterID  string
}

// gapEnd is the inclusive end of a range that has no visible edge.
type gapEnd struct {
	throughID []byte
	// isLast means that the range extends to the end of the edges.
	isLast bool
}

// gapCache remembers long ranges of deleted or too new edges, so that a walk which reaches a node by many paths scans
// them once.
type gapCache struct {
	ends      map[gapStart]gapEnd
	byteCount int
}

// recordGap notes that v has no child between lastFetchedID and scannedThroughID or, without hasMore, after it.
func (c *gapCache) recordGap(v *vertex) {
	if c.ends == nil || c.byteCount > maxGapCacheBytes {
		*c = gapCache{ends: map[gapStart]gapEnd{}}
	}
	start := gapStart{v.hop, string(v.id), string(v.lastFetchedID)}
	known, isKnown := c.ends[start]
	if known.isLast || v.hasMore && bytes.Compare(known.throughID, v.scannedThroughID) >= 0 {
		return
	}
	if !isKnown {
		c.byteCount += gapOverheadBytes + len(v.id) + len(v.lastFetchedID)
	}
	c.byteCount += len(v.scannedThroughID) - len(known.throughID)
	c.ends[start] = gapEnd{throughID: bytes.Clone(v.scannedThroughID), isLast: !v.hasMore}
}

// skipKnownGap moves the scan of v past the range that an earlier scan of the same node found empty.
func (w *Walker) skipKnownGap(v *vertex) {
	if w.gaps.ends == nil || !v.hasMore {
		return
	}
	end := w.gaps.ends[gapStart{v.hop, string(v.id), string(v.lastFetchedID)}]
	if end.isLast {
		v.hasMore = false
	} else if bytes.Compare(end.throughID, v.scannedThroughID) > 0 {
		v.scannedThroughID = append(v.scannedThroughID[:0], end.throughID...)
	}
}
