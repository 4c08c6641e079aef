package vector

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/bilmora/genpin/internal/vector/kernel"
)

// listRows is the number of rows in one call of ScoreRows, to within 64.
const listRows = 1024

// scanner holds the scratch memory of one goroutine.
type scanner struct {
	*space
	rows      [listRows + 64]uint32
	rowValues [listRows + 64]float32
	rowMasks  [(listRows + 64) / 4]byte

	lanes    []lane
	scores   *kernel.PanelScores
	panels   []*panelScan
	tileScan *tileScan
	// pendingRows have reached a threshold in the last chunk. Their summaries are being prefetched.
	pendingRows []pendingRow

	filter       filterEvaluator
	pruned       []prunedSegment
	probes       []probe
	clusterMasks [maxAnchorCount / 8]byte
	clusters     []uint32
	groups       groupList
	sample       []candidate
}

func (x *Index) newScanner() *scanner {
	return &scanner{space: &x.space, scores: new(kernel.PanelScores), tileScan: new(tileScan)}
}

// scanSelection offers to target the selected rows within limits that reach its threshold.
// It reads only those rows, so it suits selections that share few rows with others.
func (s *scanner) scanSelection(target *collector, source *segment, selected *selection, limits span) {
	count := 0
	for _, rows := range selected.findSpansAfter(limits.start) {
		if rows.start >= limits.end {
			break
		}
		rows = span{max(rows.start, limits.start), min(rows.end, limits.end)}
		if !selected.isFiltered {
			for ; rows.start < rows.end; rows.start += 16 {
				writeSequence((*[16]uint32)(s.rows[count:]), rows.start)
				if count += min(rows.countRows(), 16); count >= listRows {
					s.scanList(target, source, selected, count)
					count = 0
				}
			}
			continue
		}
		for first, word := range selected.matches.iterateWords(rows) {
			count += writeSetBits(s.rows[count:], first, word)
			if count >= listRows {
				s.scanList(target, source, selected, count)
				count = 0
			}
		}
	}
	s.scanList(target, source, selected, count)
}

// scanSurvivors is scanSelection for the result of probe.screenClusters. Only the filter of selected applies.
func (s *scanner) scanSurvivors(target *collector, source *segment, selected *selection, survivors []kernel.Survivor) {
	count := 0
	for _, survivor := range survivors {
		word := uint64(survivor.Rows)
		if selected.isFiltered {
			word &= selected.matches.getBits(survivor.Group)
		}
		count += writeSetBits(s.rows[count:], survivor.Group, word)
		if count >= listRows {
			s.scanList(target, source, selected, count)
			count = 0
		}
	}
	s.scanList(target, source, selected, count)
}

// writeSequence is unrolled because a loop over a span of unpredictable length costs more than the stores.
func writeSequence(r *[16]uint32, first uint32) {
	r[0], r[1], r[2], r[3], r[4], r[5], r[6], r[7] = first, first+1, first+2, first+3, first+4, first+5, first+6, first+7
	r[8], r[9], r[10], r[11], r[12], r[13], r[14], r[15] = first+8, first+9, first+10, first+11, first+12, first+13, first+14, first+15
}

// writeSetBits stores first plus the position of each set bit, and returns their count. It
// writes four elements at a time, because a loop over a few bits would mostly be mispredicted.
func writeSetBits(rows []uint32, first uint32, word uint64) int {
	count := bits.OnesCount64(word)
	for ; ; rows = rows[4:] {
		second := word & (word - 1)
		third := second & (second - 1)
		fourth := third & (third - 1)
		r := (*[4]uint32)(rows)
		r[0], r[1] = first+uint32(bits.TrailingZeros64(word)), first+uint32(bits.TrailingZeros64(second))
		r[2], r[3] = first+uint32(bits.TrailingZeros64(third)), first+uint32(bits.TrailingZeros64(fourth))
		if word = fourth & (fourth - 1); word == 0 {
			return count
		}
	}
}

// scanList offers to target those of the first count of s.rows that reach its threshold.
func (s *scanner) scanList(target *collector, source *segment, selected *selection, count int) {
	if source.basis != nil {
		s.scoreRemainders(selected.split, source, count, target.threshold)
	} else {
		s.kernels.ScoreRows(source.codes, source.scales, s.rows[:count], target.query.Query, target.threshold, s.rowValues[:], s.rowMasks[:])
	}
	values, generation := s.rowValues[:count], source.encodeGeneration(target.generation)
	offerRow := func(i int) {
		if summary := &source.rows[s.rows[i]]; summary.mayBeVisible(generation) {
			target.offer(values[i], summary.record)
		}
	}
	masks, passedCount := s.rowMasks[:kernel.RoundUp(count, 32)/4], 0
	clear(masks[(count+3)/4:])
	for i := 0; i < len(masks); i += 8 {
		passedCount += bits.OnesCount64(binary.LittleEndian.Uint64(masks[i:]))
	}
	if passedCount > target.computeBatchSize() {
		// The highest bounds go first. The threshold that they give excludes most other rows before those are offered.
		pivot := s.estimatePivot(values, target.k)
		for i, value := range values {
			if value >= pivot {
				offerRow(i)
			}
		}
		target.rerankCandidates(target.computeBatchSize())
		for i, value := range values {
			if value >= target.threshold && value < pivot {
				offerRow(i)
			}
		}
		return
	}
	// The rows that passed move to the front, so that the cache misses of their summaries overlap.
	passedCount = 0
	for first := 0; first < count; first += 32 {
		for word := binary.LittleEndian.Uint64(masks[first/4:]); word != 0; word &= word - 1 {
			bit := bits.TrailingZeros64(word)
			if i := first + bit/8*4 + bit%8; i < count {
				s.rows[passedCount] = s.rows[i]
				values[passedCount] = values[i]
				passedCount++
			}
		}
	}
	kernel.PrefetchElements(s.kernels, source.rows, s.rows[:passedCount])
	for i := range passedCount {
		offerRow(i)
	}
}

// estimatePivot returns an element of values that about 2*k of them reach.
func (s *scanner) estimatePivot(values []float32, k int) float32 {
	const samplePeriod = 8
	s.sample = s.sample[:0]
	for i := 0; i < len(values); i += samplePeriod {
		s.sample = append(s.sample, newCandidate(values[i], RecordID(i)))
	}
	count := min(2*k/samplePeriod+2, len(s.sample))
	kernel.SelectHighestKeys(s.sample, count)
	return values[RecordID(slices.Min(s.sample[:count]))]
}
