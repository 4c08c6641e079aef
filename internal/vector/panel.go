package vector

import (
	"math/bits"
	"slices"
	"unsafe"

	"github.com/bilmora/genpin/internal/vector/kernel"
)

// lane is one query of a panelScan.
type lane struct {
	target   *collector
	selected *selection
	// spans is the part of selected.spans that ends after the start of the current chunk.
	spans []span
	// generation is encoded for the segment.
	generation uint32
	// boundGain converts a bound from the panel kernel to the unit of a threshold.
	boundGain float32
}

func (l *lane) isSelected(row uint32) bool {
	if l.selected.isFiltered && !l.selected.matches.has(row) {
		return false
	}
	for _, rows := range l.spans {
		if row < rows.end {
			return row >= rows.start
		}
	}
	return false
}

// panelScan scans consecutive rows for up to two panels of queries at once.
type panelScan struct {
	*kernel.PanelPair
	lanes []lane
}

type pendingRow struct {
	member     *lane
	row        uint32
	upperBound float32
}

// scanPanels is scanSelection for many queries, which share each read of a row.
func (s *scanner) scanPanels(lanes []lane, source *segment, limits span) {
	scanCount := 0
	for members := range slices.Chunk(lanes, 2*kernel.LaneCount) {
		if scanCount == len(s.panels) {
			s.panels = append(s.panels, &panelScan{PanelPair: kernel.NewPanelPair(s.stride)})
		}
		scan := s.panels[scanCount]
		scan.lanes, scanCount = members, scanCount+1
		for i := range members {
			member := &members[i]
			member.spans, member.generation = member.selected.findSpansAfter(limits.start), source.encodeGeneration(member.target.generation)
			query := member.target.query.Query
			member.boundGain = 1
			if source.basis != nil {
				query = member.selected.split.getRemainderQuery(source)
				member.boundGain = member.selected.split.remainderGain
			}
			scan.SetQuery(i, query)
		}
	}
	for start := limits.start; start < limits.end && scanCount > 0; start += kernel.ChunkRows {
		for _, scan := range s.panels[:scanCount] {
			s.scanChunk(scan, source, span{start, min(start+kernel.ChunkRows, limits.end)})
		}
	}
	s.offerPendingRows(source)
}

func (s *scanner) scanChunk(scan *panelScan, source *segment, chunk span) {
	// Rows wait for one kernel call, unless they are enough to change the thresholds much.
	if len(s.pendingRows) > kernel.ChunkRows {
		s.offerPendingRows(source)
	}
	var activeLanes uint64
	for i := range scan.lanes {
		member := &scan.lanes[i]
		for len(member.spans) > 0 && member.spans[0].end <= chunk.start {
			member.spans = member.spans[1:]
		}
		if len(member.spans) > 0 && member.spans[0].start < chunk.end {
			activeLanes |= 1 << i
		}
		scan.Lanes[i/kernel.LaneCount].Thresholds[i%kernel.LaneCount] = member.target.threshold / member.boundGain
	}
	if activeLanes == 0 {
		return
	}
	// The kernel may read rows beyond the chunk that the writer is appending. Their results are ignored.
	count, panelCount := kernel.RoundUp(chunk.countRows(), kernel.BlockRows), 1+(len(scan.lanes)-1)/kernel.LaneCount
	s.kernels.ScorePanels(source.codes[int(chunk.start)*s.stride:], source.scales[chunk.start:][:count], scan.PanelPair, panelCount, s.scores)
	s.offerPendingRows(source)
	for panel := range panelCount {
		masks, lanes := &s.scores.Masks[panel], scan.lanes[panel*kernel.LaneCount:]
		clear(masks[chunk.countRows():])
		activeBits := activeLanes >> (panel * kernel.LaneCount) & 0xffff * 0x0001_0001_0001_0001
		for first := 0; first < count; first += kernel.BlockRows {
			if words := (*[4]uint64)(unsafe.Pointer(&masks[first])); (words[0]|words[1]|words[2]|words[3])&activeBits == 0 {
				continue
			}
			for i := first; i < first+kernel.BlockRows; i += 4 {
				four := (*[4]uint16)(masks[i:])
				word := uint64(four[0]) | uint64(four[1])<<16 | uint64(four[2])<<32 | uint64(four[3])<<48
				for word &= activeBits; word != 0; word &= word - 1 {
					bit := bits.TrailingZeros64(word)
					offset, laneIndex := i+bit/kernel.LaneCount, bit%kernel.LaneCount
					if member, row := &lanes[laneIndex], chunk.start+uint32(offset); member.isSelected(row) {
						kernel.Prefetch(unsafe.Pointer(&source.rows[row]), 1)
						s.pendingRows = append(s.pendingRows, pendingRow{member, row, s.scores.Values[panel][offset][laneIndex] * member.boundGain})
					}
				}
			}
		}
	}
}

func (s *scanner) offerPendingRows(source *segment) {
	for _, pending := range s.pendingRows {
		target, summary := pending.member.target, &source.rows[pending.row]
		if pending.upperBound >= target.threshold && summary.mayBeVisible(pending.member.generation) {
			target.offer(pending.upperBound, summary.record)
		}
	}
	s.pendingRows = s.pendingRows[:0]
}
