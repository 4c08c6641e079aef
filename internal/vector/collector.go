package vector

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"unsafe"

	"github.com/bilmora/genpin/internal/arena"
	"github.com/bilmora/genpin/internal/vector/kernel"
)

const (
	// rerankLookaheadBytes is the size of the records whose cache misses overlap.
	rerankLookaheadBytes = 7 << 10
	// maxDeferredBatches bounds the candidates that wait for a higher threshold.
	maxDeferredBatches = 2
	// maxPrefetchBytes is the part of a payload or of copied codes that is prefetched; the hardware follows with the rest.
	maxPrefetchBytes = 1024
)

// scoredRow is a visible row with its exact score.
type scoredRow struct {
	score  float32
	record RecordID
}

// candidate packs an upper bound and a record so that integer order is the order of the bounds.
type candidate uint64

func newCandidate(upperBound float32, record RecordID) candidate {
	key := math.Float32bits(upperBound)
	return candidate(key^(uint32(int32(key)>>31)|1<<31))<<32 | candidate(record)
}

func (c candidate) getBound() float32 {
	key := uint32(c >> 32)
	return math.Float32frombits(key ^ (uint32(int32(^key)>>31) | 1<<31))
}

// collector keeps the best k rows of one query among those that it is offered.
type collector struct {
	index      *Index
	query      *operand
	generation uint64
	k          int
	shardIDs   []uint32
	// threshold is at most q.x of every row that can still enter the result.
	threshold float32
	// candidates have not been scored exactly yet.
	candidates []candidate
	// deferredCount is the number of candidates that the last call of rerankCandidates left.
	deferredCount int
	// best is a heap with the worst row first once it has k rows.
	best []scoredRow
}

// computeBatchSize returns the number of offers between two updates of the threshold.
func (c *collector) computeBatchSize() int { return 6*c.k + 64 }

// offer takes a row whose upper bound reached the threshold. No row may be offered twice.
func (c *collector) offer(upperBound float32, record RecordID) {
	c.candidates = append(c.candidates, newCandidate(upperBound, record))
	if len(c.candidates) >= c.deferredCount+c.computeBatchSize() {
		c.rerankCandidates(maxDeferredBatches * c.computeBatchSize())
	}
}

// rerankCandidates scores the candidates with the highest bounds, about k at a time, until there is a
// threshold and it leaves at most maxDeferredCount. A later threshold excludes most of those unread.
func (c *collector) rerankCandidates(maxDeferredCount int) {
	remaining := c.candidates
	for round := 0; ; round++ {
		remaining = remaining[:kernel.PartitionKeys(remaining, newCandidate(c.threshold, 0))]
		if len(remaining) == 0 || round > 0 && len(remaining) <= maxDeferredCount && len(c.best) == c.k {
			break
		}
		count := min(max(c.k, 8), len(remaining))
		if round >= 2 {
			// The threshold excludes too few, as among duplicates or deleted rows, so selecting more finely is wasted.
			count, maxDeferredCount = min(count<<round, len(remaining)), 0
		}
		kernel.SelectHighestKeys(remaining, count)
		c.scoreCandidates(remaining[:count])
		c.raiseThreshold()
		remaining = remaining[count:]
	}
	c.candidates, c.deferredCount = append(c.candidates[:0], remaining...), len(remaining)
}

func (c *collector) raiseThreshold() {
	if len(c.best) == c.k {
		c.threshold = max(c.threshold, c.index.computeThreshold(c.query, c.best[0].score))
	}
}

func (c *collector) scoreCandidates(candidates []candidate) {
	records := c.index.records
	rerankLookahead := max(rerankLookaheadBytes/(4*records.width), 1)
	for i := -rerankLookahead; i < len(candidates); i++ {
		if i+rerankLookahead < len(candidates) {
			records.prefetch(RecordID(candidates[i+rerankLookahead]))
		}
		if i < 0 {
			continue
		}
		record := RecordID(candidates[i])
		if header := records.getHeader(record); header.isVisible(c.generation) && slices.Contains(c.shardIDs, header.shardID) {
			c.add(scoredRow{c.index.computeScore(c.query, records.getVector(record), header.norm), record})
		}
	}
}

// compareRows returns a negative number if a precedes b in a result.
func (c *collector) compareRows(a, b scoredRow) int {
	if a.score != b.score {
		return cmp.Compare(b.score, a.score)
	}
	return bytes.Compare(c.index.records.getID(a.record), c.index.records.getID(b.record))
}

func (c *collector) isWorse(a, b scoredRow) bool {
	return a.score < b.score || a.score == b.score && c.compareRows(a, b) > 0
}

func (c *collector) add(row scoredRow) {
	if len(c.best) < c.k {
		if c.best = append(c.best, row); len(c.best) == c.k {
			for parent := c.k/2 - 1; parent >= 0; parent-- {
				c.siftDown(parent, c.best[parent])
			}
		}
	} else if c.isWorse(c.best[0], row) {
		c.siftDown(0, row)
	}
}

// siftDown stores row in the subheap at parent, replacing its root.
func (c *collector) siftDown(parent int, row scoredRow) {
	heap := c.best
	for child := 2*parent + 1; child < len(heap); parent, child = child, 2*child+1 {
		if child+1 < len(heap) && c.isWorse(heap[child+1], heap[child]) {
			child++
		}
		if !c.isWorse(heap[child], row) {
			break
		}
		heap[parent] = heap[child]
	}
	heap[parent] = row
}

// fork returns an empty collector for another goroutine. Its best rows are passed to add afterwards.
func (c *collector) fork() collector {
	forked := *c
	forked.candidates, forked.deferredCount, forked.best = nil, 0, nil
	return forked
}

// sortBest sorts c.best into the order of a result. It sorts integers, and compares ids only where scores tie.
func (c *collector) sortBest() {
	keys := c.candidates[:0]
	for _, row := range c.best {
		keys = append(keys, newCandidate(-row.score, row.record))
	}
	slices.Sort(keys)
	hasTie := false
	for i, key := range keys {
		c.best[i] = scoredRow{-key.getBound(), RecordID(key)}
		hasTie = hasTie || i > 0 && c.best[i].score == c.best[i-1].score
	}
	if hasTie {
		slices.SortFunc(c.best, c.compareRows)
	}
	c.candidates = keys
}

// rankRows ends an exact search. It leaves the result in c.best.
func (c *collector) rankRows() {
	c.rerankCandidates(0)
	// A header may have left the cache since its row was scored.
	for _, row := range c.best {
		kernel.Prefetch(unsafe.Pointer(c.index.records.getHeader(row.record)), 1)
	}
	c.sortBest()
}

// copyHits returns the rows of c.best.
func (c *collector) copyHits(payloads *PayloadRule, memory *HitBuffer) []Hit {
	records := c.index.records
	memory.hits = resizeSlice(memory.hits, len(c.best))
	kernel.PrefetchSlice(memory.hits)
	kernel.PrefetchSlice(memory.bytes)
	totalBytes := 0
	for i, row := range c.best {
		header := records.getHeader(row.record)
		hit := Hit{
			ID: records.getID(row.record), Score: row.score, RankScore: row.score, Created: header.created,
			ShardIndex: slices.Index(c.shardIDs, header.shardID), record: row.record,
		}
		if payloads.Take(header.created, header.countPayloadBytes()) {
			hit.Payload = records.getBlock(header)[header.idLength:]
			arena.Prefetch(hit.Payload[:min(len(hit.Payload), maxPrefetchBytes)])
		}
		memory.hits[i] = hit
		totalBytes += len(hit.ID) + len(hit.Payload)
	}
	memory.bytes = slices.Grow(memory.bytes[:0], totalBytes)
	for i := range memory.hits {
		hit := &memory.hits[i]
		hit.ID = memory.copyBytes(hit.ID)
		hit.Payload = memory.copyBytes(hit.Payload)
	}
	return memory.hits
}

// copyBytes returns a copy of source in the spare capacity of b.bytes, or nil if source is empty.
func (b *HitBuffer) copyBytes(source []byte) []byte {
	if len(source) == 0 {
		return nil
	}
	start := len(b.bytes)
	b.bytes = append(b.bytes, source...)
	return slices.Clip(b.bytes[start:])
}
