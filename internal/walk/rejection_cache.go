package walk

const (
	// minCachedValueBytes is the size from which a value costs more to evaluate than its outcome costs to cache.
	minCachedValueBytes = 4 << 10
	// maxRejectionCacheBytes is the size at which the cache starts again.
	maxRejectionCacheBytes = 256 << 10
	rejectionOverheadBytes = 64
)

// filteredItem identifies a node at hop or, with a sourceID, the edge that leads to it. A walk reads one generation, so
// an item has one value.
type filteredItem struct {
	hop      int
	sourceID string
	id       string
}

// rejectionCache remembers whether the filters reject large values, so that a walk which reaches an item by many paths
// evaluates it once.
type rejectionCache struct {
	isRejected map[filteredItem]bool
	byteCount  int
}

// rejectsValue reports whether the filters reject value. That is the node of target if source is nil, and otherwise the
// edge between the two.
func (w *Walker) rejectsValue(source, target *vertex, value []byte) bool {
	filters := w.query.Filters
	if filters == nil {
		return false
	}
	evaluate := filters.rejectsNode
	var sourceID []byte
	if source != nil {
		evaluate = filters.rejectsEdge
		sourceID = source.id
	}
	if len(value) < minCachedValueBytes {
		return evaluate(target.hop, value, &w.RemainingWork)
	}
	cache := &w.rejections
	item := filteredItem{target.hop, string(sourceID), string(target.id)}
	if isRejected, isKnown := cache.isRejected[item]; isKnown {
		return isRejected
	}
	if cache.isRejected == nil || cache.byteCount > maxRejectionCacheBytes {
		*cache = rejectionCache{isRejected: map[filteredItem]bool{}}
	}
	isRejected := evaluate(target.hop, value, &w.RemainingWork)
	cache.isRejected[item] = isRejected
	cache.byteCount += rejectionOverheadBytes + len(item.sourceID) + len(item.id)
	return isRejected
}
