package vector

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"unsafe"

	"github.com/bilmora/genpin/internal/vector/kernel"
)

// rerankBatchSize is the number of slots whose cache misses overlap.
const rerankBatchSize = 8

// scoredRow is a visible row with its exact score.
type scoredRow struct {
	score float32
	slot  Slot
}

// candidate packs an upper bound and a slot so that integer order is the order of the bounds.
type candidate uint64

func newCandidate(upperBound float32, slot Slot) candidate {
	key := math.Float32bits(upperBound)
	return candidate(key^(uint32(int32(key)>>31)|1<<31))<<32 | candidate(slot)
}

// collector keeps the best k rows of one query among those that it is offered.
type collector struct {
	index      *Index
	query      *operand
	generation uint64
	k          int
	// threshold is at most q.x of every row that can still enter the result.
	threshold float32
	// candidates have not been scored exactly yet.
	candidates []candidate
	// best is a heap with the worst row first once it has k rows.
	best []scoredRow
}

// offer takes a row whose upper bound reached the threshold. No row may be offered twice.
func (c *collector) offer(upperBound float32, slot Slot) {
	c.candidates = append(c.candidates, newCandidate(upperBound, slot))
	if len(c.candidates) >= 4*c.k+64 {
		c.rerankCandidates()
	}
}

// rerankCandidates scores the candidates by descending bound, until the threshold excludes the rest.
func (c *collector) rerankCandidates() {
	slots, remaining := c.index.slots, c.candidates
	c.candidates = c.candidates[:0]
	slices.Sort(remaining)
	var headers [rerankBatchSize]*slotHeader
	for len(remaining) > 0 {
		lowest, count := newCandidate(c.threshold, 0), 0
		for ; count < min(len(headers), len(remaining)) && remaining[len(remaining)-1-count] >= lowest; count++ {
			headers[count] = slots.getHeader(Slot(remaining[len(remaining)-1-count]))
			kernel.Prefetch(unsafe.Pointer(headers[count]), min(slots.slotBytes, 640))
		}
		if count == 0 {
			return
		}
		for i, header := range headers[:count] {
			if header.isVisible(c.generation) {
				c.add(scoredRow{c.index.computeScore(c.query, slots.getVector(header), header.norm), Slot(remaining[len(remaining)-1-i])})
			}
		}
		remaining = remaining[:len(remaining)-count]
		if len(c.best) == c.k {
			c.threshold = max(c.threshold, c.index.computeThreshold(c.query, c.best[0].score))
		}
	}
}

// compareRows returns a negative number if a precedes b in a result.
func (c *collector) compareRows(a, b scoredRow) int {
	if a.score != b.score {
		return cmp.Compare(b.score, a.score)
	}
	return bytes.Compare(c.index.slots.getID(a.slot), c.index.slots.getID(b.slot))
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
	forked.candidates, forked.best = nil, nil
	return forked
}

// buildHits returns the result. The collector cannot be used afterwards.
func (c *collector) buildHits() []Hit {
	c.rerankCandidates()
	slices.SortFunc(c.best, c.compareRows)
	slots, idBytes := c.index.slots, 0
	for _, row := range c.best {
		idBytes += int(slots.getHeader(row.slot).idLength)
	}
	hits, ids := make([]Hit, len(c.best)), make([]byte, 0, idBytes)
	for i, row := range c.best {
		start := len(ids)
		ids = append(ids, slots.getID(row.slot)...)
		hits[i] = Hit{ID: ids[start:len(ids):len(ids)], Score: row.score, Created: slots.getHeader(row.slot).created, slot: row.slot}
	}
	return hits
}
