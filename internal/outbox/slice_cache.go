package outbox

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/outbox/entry"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// One load covers generations up to loadBytes of this set's entries, and at least one.
	loadBytes           = 4 << 20
	maxLoadGenerations  = 1024
	maxConcurrentLoads  = 4
	generationOverhead  = 256
	shardSliceOverhead  = 48
	backfillSliceOffset = 1
	// maxCachedGenerations keeps a light load from filling the cache with generations that are minutes old.
	maxCachedGenerations = 2 * maxLoadGenerations
)

// generationSlices is one generation of this set, split by shard. It is immutable.
type generationSlices struct {
	cut *genpinv1.Cut
	// lists[2*shard] holds the shard's live mutations and lists[2*shard+backfillSliceOffset] its
	// backfill mutations. It is nil if the generation has no mutation in this set.
	lists     [][]byte
	byteCount int
}

func (g *generationSlices) getLists(shard int) (live, backfill []byte) {
	if g.lists == nil {
		return nil, nil
	}
	return g.lists[2*shard], g.lists[2*shard+backfillSliceOffset]
}

// sliceCache splits each generation once for all subscribers that are near each other, whether they
// follow the head or replay old entries. It evicts in the order of loading.
type sliceCache struct {
	server    *server
	loadSlots *semaphore.Weighted

	mutex       sync.RWMutex
	generations map[uint64]*generationSlices
	loadOrder   []*generationSlices
	byteCount   int
	// loads maps the first generation of each running load to a channel that is closed when it ends.
	loads map[uint64]chan struct{}
}

func newSliceCache(s *server) *sliceCache {
	return &sliceCache{
		server: s, loadSlots: semaphore.NewWeighted(maxConcurrentLoads),
		generations: map[uint64]*generationSlices{}, loads: map[uint64]chan struct{}{},
	}
}

func (c *sliceCache) findGenerationsLocked(first, last uint64) (found []*generationSlices) {
	for generation := first; generation <= last && len(found) < maxLoadGenerations && c.generations[generation] != nil; generation++ {
		found = append(found, c.generations[generation])
	}
	return found
}

// getGenerations returns consecutive generations from first to at most last, at least one. This
// node must have applied their entries.
func (c *sliceCache) getGenerations(ctx context.Context, first, last uint64) ([]*generationSlices, error) {
	for {
		c.mutex.RLock()
		found := c.findGenerationsLocked(first, last)
		c.mutex.RUnlock()
		if len(found) > 0 {
			return found, nil
		}
		c.mutex.Lock()
		loaded, isLoading := c.loads[first]
		if c.generations[first] != nil {
			c.mutex.Unlock()
			continue
		}
		if !isLoading {
			loaded = make(chan struct{})
			c.loads[first] = loaded
			c.mutex.Unlock()
			return c.runSharedLoad(ctx, first, last, loaded)
		}
		c.mutex.Unlock()
		if err := wait.Receive(ctx, loaded); err != nil {
			return nil, err
		}
	}
}

func (c *sliceCache) runSharedLoad(ctx context.Context, first, last uint64, loaded chan struct{}) ([]*generationSlices, error) {
	defer func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		delete(c.loads, first)
		close(loaded)
	}()
	if err := c.loadSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer c.loadSlots.Release(1)
	c.server.metrics.cacheMisses.Inc()
	return c.loadGenerations(ctx, first, last)
}

// loadGenerations is getGenerations without a lookup.
func (c *sliceCache) loadGenerations(ctx context.Context, first, last uint64) ([]*generationSlices, error) {
	cuts, err := c.readCutRange(ctx, first, last)
	if err != nil {
		return nil, err
	}
	generations, err := c.splitEntries(cuts)
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, generation := range generations {
		if c.generations[generation.cut.Generation] == nil {
			c.generations[generation.cut.Generation] = generation
			c.loadOrder, c.byteCount = append(c.loadOrder, generation), c.byteCount+generation.byteCount
		}
	}
	for (c.byteCount > c.server.options.sliceCacheBytes || len(c.loadOrder) > maxCachedGenerations) && len(c.loadOrder) > len(generations) {
		delete(c.generations, c.loadOrder[0].cut.Generation)
		c.byteCount -= c.loadOrder[0].byteCount
		c.loadOrder[0], c.loadOrder = nil, c.loadOrder[1:]
	}
	return generations, nil
}

// readCutRange returns the cut before first, then the cuts of one load. Generation 1 has no
// entries, so it stands for its own predecessor.
func (c *sliceCache) readCutRange(ctx context.Context, first, last uint64) ([]*genpinv1.Cut, error) {
	last = min(last, first+maxLoadGenerations-1)
	var cuts []*genpinv1.Cut
	for next := max(first-1, 1); next <= first; next = cuts[len(cuts)-1].Generation + 1 {
		more, err := c.server.cuts.readCuts(ctx, next, int(last-next+1))
		if err != nil {
			return nil, err
		}
		cuts = append(cuts, more...)
	}
	if first == 1 {
		cuts = slices.Insert(cuts, 0, cuts[0])
	}
	for end := 2; end < len(cuts); end++ {
		var byteCount uint64
		for _, member := range c.server.allPartitions {
			byteCount += cuts[end].ByteCounts[member.index] - cuts[0].ByteCounts[member.index]
		}
		if byteCount > loadBytes {
			return cuts[:end], nil
		}
	}
	return cuts, nil
}

// section is part of an entry's body; list indexes generationSlices.lists.
type section struct {
	list int
	data []byte
}

// splitEntries builds the generations of cuts[1:].
func (c *sliceCache) splitEntries(cuts []*genpinv1.Cut) ([]*generationSlices, error) {
	sections := make([][]section, len(cuts))
	for _, member := range c.server.allPartitions {
		if err := c.collectSections(member, cuts, sections); err != nil {
			return nil, fmt.Errorf("read %s for generations %d to %d: %w", member.name, cuts[1].Generation, cuts[len(cuts)-1].Generation, err)
		}
	}
	generations := make([]*generationSlices, 0, len(cuts)-1)
	lengths := make([]int, 2*c.server.shards.totalCount)
	for i, cut := range cuts[1:] {
		generation := &generationSlices{cut: cut, byteCount: generationOverhead + cut.SizeVT()}
		if generations = append(generations, generation); len(sections[i+1]) == 0 {
			continue
		}
		clear(lengths)
		totalLength := 0
		for _, section := range sections[i+1] {
			lengths[section.list] += len(section.data)
			totalLength += len(section.data)
		}
		buffer := make([]byte, totalLength)
		generation.lists = make([][]byte, len(lengths))
		generation.byteCount += totalLength + shardSliceOverhead*c.server.shards.totalCount
		for list, length := range lengths {
			generation.lists[list], buffer = buffer[:0:length], buffer[length:]
		}
		for _, section := range sections[i+1] {
			generation.lists[section.list] = append(generation.lists[section.list], section.data...)
		}
	}
	return generations, nil
}

// collectSections appends the sections of member's entries in cuts[i] to sections[i]. Every entry
// carries the partition's running byte count, so a missing or foreign entry is an error, never a
// generation with fewer mutations.
func (c *sliceCache) collectSections(member *partitionMember, cuts []*genpinv1.Cut, sections [][]section) error {
	lastCut, listOffset := cuts[len(cuts)-1], 0
	if member == c.server.bulk {
		listOffset = backfillSliceOffset
	}
	byteCount, cutIndex := cuts[0].ByteCounts[member.index], 1
	collect := func(offset uint64, decoded *entry.Entry) error {
		byteCount += decoded.GetSize()
		if header := &decoded.Header; header.HistoryId != lastCut.HistoryId || header.ByteCount != 0 && header.ByteCount != byteCount {
			return fmt.Errorf("it has byte count %d of history %d, expected %d of history %d", header.ByteCount, header.HistoryId, byteCount, lastCut.HistoryId)
		}
		for offset > cuts[cutIndex].Offsets[member.index] {
			cutIndex++
		}
		for shard, data := range decoded.IterateSections() {
			if shard >= c.server.shards.totalCount {
				return fmt.Errorf("it names shard %d of %d", shard, c.server.shards.totalCount)
			}
			sections[cutIndex] = append(sections[cutIndex], section{2*shard + listOffset, data})
		}
		return nil
	}
	for next, last := cuts[0].Offsets[member.index]+1, lastCut.Offsets[member.index]; next <= last; {
		var err error
		if next, err = member.visitEntries(next, last, loadBytes, collect); err != nil {
			return err
		}
	}
	if byteCount != lastCut.ByteCounts[member.index] {
		return fmt.Errorf("the entries end at byte count %d, but the cut claims %d", byteCount, lastCut.ByteCounts[member.index])
	}
	return nil
}
