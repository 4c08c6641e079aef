package mvcc

import (
	"cmp"
	"maps"
	"math"
	"slices"
)

const (
	// Compaction keeps the garbage below 1/maxGarbageDivisor of the data segments, and below the argument of LimitGarbage down
	// to 1/minGarbageDivisor. See journal/disk-engine.md.
	maxGarbageDivisor = 5
	minGarbageDivisor = 20
	// A compaction moves at least 1/minMovedDivisor of the data or a whole segment, so that segments do not keep shrinking.
	minMovedDivisor = 32
	// A segment is small below 1/smallSegmentDivisor of a full one. They are merged once there are more than maxSmallCount.
	smallSegmentDivisor = 8
	maxSmallCount       = 16
	// maxWideTombstones bounds the collected tombstones in one segment that the scans of wide keys have to pass.
	maxWideTombstones = 1024
)

// compactionPolicy selects the segments to compact. It is a pure function of their counters.
type compactionPolicy struct {
	segmentBytes, garbageLimit                int64
	collectedTombstones, rememberedGeneration uint64
	// erasureGeneration is the result of getPendingErasure. filterGeneration is that of the RowFilter.
	erasureGeneration, filterGeneration uint64
	// oldestNumber is set by selectVictims. Removals that concern only older segments are garbage.
	oldestNumber uint32
}

func (e *DiskEngine) getCompactionPolicy() compactionPolicy {
	return compactionPolicy{
		segmentBytes:         int64(e.segmentBytes),
		garbageLimit:         e.garbageLimit,
		collectedTombstones:  e.collectedTombstones.Load(),
		rememberedGeneration: e.rememberedGeneration.Load(),
		erasureGeneration:    e.getPendingErasure(),
		filterGeneration:     e.getRowFilter().Generation,
	}
}

// LimitGarbage makes later flushes keep less garbage than usual if that exceeds byteCount, at the cost of more writes. It
// belongs to the writer.
func (e *DiskEngine) LimitGarbage(byteCount int64) { e.garbageLimit = byteCount }

// hasExcess reports whether data segments of totalBytes have too much garbage.
func (p compactionPolicy) hasExcess(garbageBytes, totalBytes int64) bool {
	return garbageBytes > min(max(p.garbageLimit, totalBytes/minGarbageDivisor), totalBytes/maxGarbageDivisor)
}

// getGarbageBytes returns about what compacting s would free.
func (p compactionPolicy) getGarbageBytes(s *segment) int64 {
	garbageBytes := s.garbageBytes
	if s.tombstoneGeneration <= min(p.collectedTombstones, p.rememberedGeneration) {
		garbageBytes += s.tombstoneBytes
	}
	garbageBytes = min(garbageBytes, s.footerOffset)
	if s.lastRootSegment < p.oldestNumber {
		garbageBytes += s.removalBytes
	}
	return garbageBytes
}

// findOldestNumber returns the lowest number of the data segments that are not in excluded.
func findOldestNumber(segments, excluded map[uint32]*segment) uint32 {
	oldestNumber := uint32(math.MaxUint32)
	for number, s := range segments {
		if !s.isHistory && excluded[number] == nil {
			oldestNumber = min(oldestNumber, number)
		}
	}
	return oldestNumber
}

func (p compactionPolicy) getGarbageShare(s *segment) float64 {
	return float64(p.getGarbageBytes(s)) / float64(s.byteCount)
}

// selectVictims returns the data segments to compact, which have about maxMovedBytes that are not garbage at most.
func (p compactionPolicy) selectVictims(segments map[uint32]*segment, maxMovedBytes int64) (victims []*segment) {
	p.oldestNumber = findOldestNumber(segments, nil)
	var candidates []*segment
	var totalBytes, garbageBytes int64
	smallCount := 0
	isSmall := func(s *segment) bool { return s.byteCount < p.segmentBytes/smallSegmentDivisor }
	for _, s := range segments {
		if s.isHistory {
			continue
		}
		candidates = append(candidates, s)
		totalBytes += s.byteCount
		garbageBytes += p.getGarbageBytes(s)
		if isSmall(s) {
			smallCount++
		}
	}
	slices.SortFunc(candidates, func(a, b *segment) int {
		return cmp.Or(cmp.Compare(p.getGarbageShare(b), p.getGarbageShare(a)), cmp.Compare(a.number, b.number))
	})
	minMovedBytes := int64(0)
	if p.hasExcess(garbageBytes, totalBytes) {
		minMovedBytes = min(totalBytes/minMovedDivisor, p.segmentBytes)
	}
	var movedBytes int64
	var due []*segment
	for _, s := range candidates {
		freedBytes := p.getGarbageBytes(s)
		hasExcess := p.hasExcess(garbageBytes, totalBytes)
		fillsSegment := movedBytes < minMovedBytes && freedBytes > s.byteCount/maxGarbageDivisor
		slowsScans := s.wideTombstoneCount > maxWideTombstones && s.tombstoneGeneration <= p.collectedTombstones
		isMerged := smallCount > maxSmallCount && isSmall(s)
		isEmpty := freedBytes == s.footerOffset+s.removalBytes
		if movedBytes < maxMovedBytes && (hasExcess || fillsSegment || slowsScans || isMerged || isEmpty) {
			victims = append(victims, s)
			movedBytes += s.byteCount - freedBytes
			totalBytes -= freedBytes
			garbageBytes -= freedBytes
		} else if p.isErasureDue(s) {
			due = append(due, s)
		}
	}
	// A leaf is older than its parent, which has a tombstone's key for as long as the leaf does.
	slices.SortFunc(due, func(a, b *segment) int { return cmp.Compare(a.number, b.number) })
	for _, s := range due {
		if movedBytes < maxMovedBytes {
			victims = append(victims, s)
			movedBytes += s.byteCount - p.getGarbageBytes(s)
		}
	}
	return victims
}

// moveBlocks rewrites every bucket that has a block in one of victims, after which nothing refers to those.
func (r *rewriter) moveBlocks(victims []*segment) (err error) {
	e := r.engine
	r.victims = map[uint32]*segment{}
	for _, victim := range victims {
		r.victims[victim.number] = victim
	}
	oldestNumber := findOldestNumber(e.view.Load().segments, r.victims)
	var changes []bucketChanges
	var items []footerItem
	wideBuckets := map[uint64]bool{}
	for _, victim := range victims {
		r.session.Reset()
		if items, err = r.session.readFooter(e, victim, items); err != nil {
			return err
		}
		for index, item := range items {
			e.index.Prefetch(items[min(index+prefetchCount, len(items)-1)].bucket)
			switch root := location(e.index.Get(item.bucket)); {
			case root == 0 && item.kind == removalItem && item.lastRootSegment >= oldestNumber:
				err = r.addRemoval(item.bucket, item.lastRootSegment)
			case root == 0:
			case root == item.location:
				changes = append(changes, bucketChanges{bucket: item.bucket})
			case item.kind == childItem && r.victims[root.getSegmentNumber()] == nil:
				wideBuckets[item.bucket] = true
			}
			if err == nil && index%maxWindowCount == 0 {
				err = r.pause()
			}
			if err != nil {
				return err
			}
		}
	}
	for _, bucket := range slices.Sorted(maps.Keys(wideBuckets)) {
		isAffected, err := r.hasVictim(location(e.index.Get(bucket)), math.MaxInt)
		if err != nil {
			return err
		}
		if isAffected {
			changes = append(changes, bucketChanges{bucket: bucket})
		}
	}
	return r.rewriteAll(changes)
}
