package vector

import (
	"math/bits"

	"github.com/bilmora/genpin/internal/vector/kernel"
)

const (
	// listRows is the number of rows in one call of DotRows, to within 64.
	listRows = 1024
	// chunkRows is the number of rows in one call of ScorePanel.
	chunkRows = 128
)

// scanner holds the scratch memory of one goroutine.
type scanner struct {
	*space
	rows [listRows + 64]uint32
	dots [listRows + 64]int32

	values *[chunkRows][kernel.LaneCount]float32
	masks  [chunkRows]uint16
	panels []*panelScan

	union       bitmap
	anchorDots  []int32
	projections []float32
	clusters    []int
}

func (x *Index) newScanner() *scanner {
	return &scanner{space: &x.space, values: new([chunkRows][kernel.LaneCount]float32)}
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
			for row := rows.start; row < rows.end; row++ {
				s.rows[count] = row
				if count++; count == listRows {
					s.scanList(target, source, count)
					count = 0
				}
			}
			continue
		}
		for first, word := range selected.matches.iterateWords(rows) {
			for ; word != 0; word &= word - 1 {
				s.rows[count] = first + uint32(bits.TrailingZeros64(word))
				count++
			}
			if count >= listRows {
				s.scanList(target, source, count)
				count = 0
			}
		}
	}
	s.scanList(target, source, count)
}

func (s *scanner) scanList(target *collector, source *segment, count int) {
	query := target.query
	s.kernels.DotRows(source.codes, s.rows[:count], query.codes, s.dots[:])
	offset, factor, scales, dots := query.offset, query.computeFactor(), source.scales, s.dots[:count]
	for i, row := range s.rows[:count] {
		if upperBound := float32(dots[i]+offset)*scales[row].Scale + scales[row].Radius*factor; upperBound >= target.threshold {
			target.offer(upperBound, source.slots[row])
		}
	}
}

// lane is one query of a panelScan.
type lane struct {
	target   *collector
	selected *selection
	// spans is the part of selected.spans that ends after the start of the current chunk.
	spans []span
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

// panelScan scans consecutive rows for up to kernel.LaneCount queries at once.
type panelScan struct {
	*kernel.Panel
	lanes []lane
}

// scanPanels is scanSelection for many queries, which share each read of a row.
func (s *scanner) scanPanels(lanes []lane, source *segment, limits span) {
	panelCount := (len(lanes) + kernel.LaneCount - 1) / kernel.LaneCount
	for len(s.panels) < panelCount {
		s.panels = append(s.panels, &panelScan{Panel: kernel.NewPanel(s.stride)})
	}
	panels := s.panels[:panelCount]
	for i, panel := range panels {
		panel.lanes = lanes[i*kernel.LaneCount : min((i+1)*kernel.LaneCount, len(lanes))]
		for j := range panel.lanes {
			member := &panel.lanes[j]
			member.spans = member.selected.findSpansAfter(limits.start)
			query := member.target.query
			panel.SetQuery(j, query.codes, query.offset, query.computeFactor())
		}
	}
	for start := limits.start; start < limits.end && len(panels) > 0; start += chunkRows {
		for _, panel := range panels {
			s.scanChunk(panel, source, span{start, min(start+chunkRows, limits.end)})
		}
	}
}

func (s *scanner) scanChunk(panel *panelScan, source *segment, chunk span) {
	var activeLanes uint64
	for i := range panel.lanes {
		member := &panel.lanes[i]
		for len(member.spans) > 0 && member.spans[0].end <= chunk.start {
			member.spans = member.spans[1:]
		}
		if len(member.spans) > 0 && member.spans[0].start < chunk.end {
			activeLanes |= 1 << i
		}
		panel.Thresholds[i] = member.target.threshold
	}
	if activeLanes == 0 {
		return
	}
	// The kernel may read rows beyond the chunk that the writer is appending. No lane selects them.
	count := kernel.RoundUp(chunk.countRows(), kernel.BlockRows)
	s.kernels.ScorePanel(source.codes[int(chunk.start)*s.stride:], source.scales[chunk.start:][:count], panel.Panel, s.values[:], s.masks[:])
	clear(s.masks[chunk.countRows():])
	for i := 0; i < count; i += 4 {
		// The masks of four rows, in little-endian order.
		word := uint64(s.masks[i]) | uint64(s.masks[i+1])<<16 | uint64(s.masks[i+2])<<32 | uint64(s.masks[i+3])<<48
		for word &= activeLanes * 0x0001_0001_0001_0001; word != 0; word &= word - 1 {
			bit := bits.TrailingZeros64(word)
			offset, laneIndex := i+bit/kernel.LaneCount, bit%kernel.LaneCount
			if member, row := &panel.lanes[laneIndex], chunk.start+uint32(offset); member.isSelected(row) {
				member.target.offer(s.values[offset][laneIndex], source.slots[row])
			}
		}
	}
}
