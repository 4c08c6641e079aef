package feed

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/internal/wire"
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
	cut *outboxpb.Cut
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
	config    *Config
	loadLimit *semaphore.Weighted

	mutex       sync.RWMutex
	generations map[uint64]*generationSlices
	loadOrder   []*generationSlices
	byteCount   int
	// loads maps the first generation of each running load to a channel that is closed when it ends.
	loads map[uint64]chan struct{}
}

func newSliceCache(config *Config) *sliceCache {
	return &sliceCache{
		config: config, loadLimit: semaphore.NewWeighted(maxConcurrentLoads),
		generations: map[uint64]*generationSlices{}, loads: map[uint64]chan struct{}{},
	}
}

func (c *sliceCache) findGenerationsLocked(first, last uint64) (found []*generationSlices) {
	for generation := first; generation <= last && len(found) < maxLoadGenerations && c.generations[generation] != nil; generation++ {
		found = append(found, c.generations[generation])
	}
	return found
}

// getGenerations returns successive generations from first to at most last, at least one. If the lineage has skipped
// first, they begin with the next one. This node must have applied their entries.
func (c *sliceCache) getGenerations(ctx context.Context, first, last uint64) ([]*generationSlices, error) {
	first = c.config.Cuts.GetLineage().FindNext(first - 1)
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
	if err := c.loadLimit.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer c.loadLimit.Release(1)
	c.config.CacheMisses.Inc()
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
	for (c.byteCount > c.config.CacheBytes || len(c.loadOrder) > maxCachedGenerations) && len(c.loadOrder) > len(generations) {
		delete(c.generations, c.loadOrder[0].cut.Generation)
		c.byteCount -= c.loadOrder[0].byteCount
		c.loadOrder[0], c.loadOrder = nil, c.loadOrder[1:]
	}
	return generations, nil
}

// readCutRange returns the cut before first, then the cuts of one load. Generation 1 has no
// entries, so it stands for its own predecessor.
func (c *sliceCache) readCutRange(ctx context.Context, first, last uint64) ([]*outboxpb.Cut, error) {
	headLineage := c.config.Cuts.GetLineage()
	earlierCount := headLineage.CountThrough(first - 1)
	lastCount := min(headLineage.CountThrough(last), earlierCount+maxLoadGenerations)
	var cuts []*outboxpb.Cut
	for count := max(earlierCount, 1); count <= earlierCount+1; count = max(earlierCount, 1) + uint64(len(cuts)) {
		more, err := c.config.Cuts.ReadCuts(ctx, headLineage.FindByCount(count), int(lastCount-count+1))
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
		for _, partition := range c.config.Partitions {
			byteCount += cuts[end].ByteCounts[partition.Index] - cuts[0].ByteCounts[partition.Index]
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
func (c *sliceCache) splitEntries(cuts []*outboxpb.Cut) ([]*generationSlices, error) {
	sections := make([][]section, len(cuts))
	for _, partition := range c.config.Partitions {
		if err := c.collectSections(partition, cuts, sections); err != nil {
			return nil, fmt.Errorf("read %s for generations %d to %d: %w", partition.Name, cuts[1].Generation, cuts[len(cuts)-1].Generation, err)
		}
	}
	// The head never goes backwards, so its schema contains that of every cut that has been read.
	newestSchema := c.config.Cuts.GetHead().SchemaIndex.Schema
	for i, cut := range cuts {
		err := assignFeatureSlots(sections[i], c.config.Layout, newestSchema, cut)
		if err != nil {
			return nil, err
		}
		if sections[i], err = appendReverseEdges(sections[i], c.config.Layout, newestSchema, cut); err != nil {
			return nil, err
		}
	}
	generations := make([]*generationSlices, 0, len(cuts)-1)
	lengths := make([]int, 2*c.config.Layout.TotalCount)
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
		generation.byteCount += totalLength + shardSliceOverhead*c.config.Layout.TotalCount
		for list, length := range lengths {
			generation.lists[list], buffer = buffer[:0:length], buffer[length:]
		}
		for _, section := range sections[i+1] {
			generation.lists[section.list] = wire.AppendInSteps(generation.lists[section.list], section.data)
		}
	}
	return generations, nil
}

// collectSections appends the sections of partition's entries in cuts[i] to sections[i].
func (c *sliceCache) collectSections(partition Partition, cuts []*outboxpb.Cut, sections [][]section) error {
	listOffset := 0
	if partition.IsBulk {
		listOffset = backfillSliceOffset
	}
	return readSections(partition, cuts, c.config.Layout.TotalCount, func(cutIndex, shard int, data []byte) {
		sections[cutIndex] = append(sections[cutIndex], section{2*shard + listOffset, data})
	})
}
