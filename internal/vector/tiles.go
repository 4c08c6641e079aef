package vector

import (
	"cmp"
	"math"
	"slices"

	"github.com/bilmora/genpin/internal/vector/kernel"
)

// A scan of tiles needs no threshold. It stores the bound of every row, and then reads the rows with the highest bounds
// first. Those give nearly the final threshold, whatever the order of the rows, and that excludes almost all others.
const (
	// The bounds of up to tileWaveQueries queries and tileSpanRows rows are stored at a time.
	tileWaveQueries = 16
	tileSpanRows    = 1 << 17
	// tileChunkRows is the number of rows that stay cached while the queries of a wave scan them.
	tileChunkRows = 256
	// meanNormBound is the stored bound of a query along a row of the mean norm. Bounds saturate at 8 times that.
	meanNormBound = 4096
	// maximaPerRank is the number of maxima from which the bound of a rank is estimated, for each row of that rank.
	maximaPerRank = 4
)

// tileScan is the scratch memory of scanner.scanTiles.
type tileScan struct {
	queries   [tileWaveQueries]kernel.TileQuery
	bounds    []int16
	maxima    []int16
	survivors []kernel.Survivor
}

// tileSummary describes the rows of a segment with a basis.
type tileSummary struct {
	// meanNorm is roughly the mean of |x|, and is positive.
	meanNorm float64
	// meanTail is the mean share of the tail in the tail and head of a row. It rises when the rows drift from the basis.
	meanTail float64
}

func summarizeTiles(tiles kernel.Tiles, rowCount int) tileSummary {
	var normSum, tailSum float64
	boundedCount := 0
	for row := range rowCount {
		terms := tiles.GetTerms(row)
		lane := row % kernel.TileRows
		if terms.Scales[lane] == 0 {
			continue
		}
		head := float64(terms.Errors[lane]) / tileErrorShare
		tail := float64(terms.Tails[lane])
		normSum += math.Abs(float64(terms.Commons[lane])) + head + tail
		tailSum += tail / (head + tail)
		boundedCount++
	}
	divisor := float64(max(boundedCount, 1))
	return tileSummary{meanNorm: max(normSum/divisor, minBoundedNorm), meanTail: tailSum / divisor}
}

// scanTiles is scanSelection for many queries in a segment with a basis. Each
// selection is one span from row 0, and limits starts at a multiple of kernel.TileRows.
func (s *scanner) scanTiles(lanes []lane, source *segment, limits span) {
	// The lanes that have rows left are always the first of a wave.
	slices.SortFunc(lanes, func(a, b lane) int { return cmp.Compare(b.selected.getEnd(), a.selected.getEnd()) })
	waveCount := (len(lanes) + tileWaveQueries - 1) / tileWaveQueries
	for start := limits.start; start < limits.end; start += tileSpanRows {
		for wave := range waveCount {
			members := lanes[wave*len(lanes)/waveCount : (wave+1)*len(lanes)/waveCount]
			s.scanTileWave(members, source, span{start, min(start+tileSpanRows, limits.end)})
		}
	}
}

func (s *scanner) scanTileWave(lanes []lane, source *segment, rows span) {
	scan := s.tileScan
	// An odd number of cache lines keeps the bounds of the queries in different cache sets.
	stride := kernel.RoundUp(rows.countRows(), kernel.MaximaPadding) + kernel.TileRows
	scan.bounds = resizeSlice(scan.bounds, len(lanes)*stride)
	boundUnit := meanNormBound / source.tileSummary.meanNorm
	for i, member := range lanes {
		scan.queries[i] = member.selected.split.head
		scan.queries[i].Gain = float32(boundUnit / member.selected.split.headGain)
	}
	activeCount := len(lanes)
	for start := rows.start; start < rows.end; start += tileChunkRows {
		for activeCount > 0 && lanes[activeCount-1].selected.getEnd() <= start {
			activeCount--
		}
		chunk := span{start, min(start+tileChunkRows, rows.end)}
		s.kernels.ScoreTiles(source.tiles, int(start), chunk.countRows(), scan.queries[:activeCount], scan.bounds[start-rows.start:], stride)
	}
	for i := range lanes {
		member := &lanes[i]
		if end := min(rows.end, member.selected.getEnd()); end > rows.start {
			s.scanByBounds(member, source, span{rows.start, end}, scan.bounds[i*stride:], boundUnit/member.selected.split.norm)
		}
	}
}

// scanByBounds reads rows in a few rounds, by descending bound. A threshold times boundGain is in the unit of bounds.
func (s *scanner) scanByBounds(member *lane, source *segment, rows span, bounds []int16, boundGain float64) {
	scan := s.tileScan
	target := member.target
	bounds = bounds[:kernel.RoundUp(rows.countRows(), kernel.MaximaPadding)]
	for i := rows.countRows(); i < len(bounds); i++ {
		bounds[i] = math.MinInt16
	}
	tileCount := (rows.countRows() + kernel.TileRows - 1) / kernel.TileRows
	scan.survivors = resizeSlice(scan.survivors, tileCount)
	rowsPerMatch := float64(member.selected.getEnd()) / float64(member.selected.rowCount)
	rank := int(float64(target.k*3/2+2) * rowsPerMatch)
	// The rows whose bounds are above highest have been read.
	highest := math.MaxInt16
	for round := 0; ; round++ {
		// Rounding a bound to an integer lowers it by at most half.
		lowest := int(min(max(float64(target.threshold)*boundGain-2, math.MinInt16), math.MaxInt16))
		if lowest > highest {
			return
		}
		if round == 0 || len(target.best) < target.k {
			lowest = max(lowest, min(s.estimateRankedBound(bounds, rank), highest))
			rank *= 4
		}
		survivors := s.kernels.SelectBounds(bounds[:tileCount*kernel.TileRows], int16(lowest), int16(highest), rows.start, scan.survivors)
		if last := len(survivors) - 1; last >= 0 && rows.end-survivors[last].Group < kernel.TileRows {
			survivors[last].Rows &= 1<<(rows.end-survivors[last].Group) - 1
		}
		s.scanSurvivors(target, source, member.selected, survivors)
		target.rerankCandidates(0)
		highest = lowest - 1
	}
}

// estimateRankedBound returns a value that rank of bounds reach, and not many more. It is the lowest int16 if rank is a large share of them.
func (s *scanner) estimateRankedBound(bounds []int16, rank int) int {
	scan := s.tileScan
	if maximaPerRank*rank > len(bounds) {
		return math.MinInt16
	}
	scan.maxima = resizeSlice(scan.maxima, kernel.RoundUp(maximaPerRank*rank, kernel.MaximaPadding))
	s.kernels.FoldMaxima(scan.maxima, bounds)
	s.sample = s.sample[:0]
	for i, value := range scan.maxima {
		s.sample = append(s.sample, newCandidate(float32(value), RecordID(i)))
	}
	kernel.SelectHighestKeys(s.sample, rank)
	return int(scan.maxima[RecordID(slices.Min(s.sample[:rank]))])
}

// scoreRemainders is kernel.Set.ScoreRows for the first count of s.rows in a segment with a basis.
func (s *scanner) scoreRemainders(query *splitQuery, source *segment, count int, threshold float32) {
	s.kernels.ScoreRows(source.codes, source.scales, s.rows[:count], query.getRemainderQuery(source), threshold/query.remainderGain, s.rowValues[:], s.rowMasks[:])
	for i := range s.rowValues[:count] {
		s.rowValues[i] *= query.remainderGain
	}
}
