package capped

import (
	"math"
	"math/bits"
	"slices"

	"github.com/bilmora/genpin/internal/vector/kernel"
)

const (
	// capUnit is the int16 value of a cap or a centroid score of 1.
	capUnit = 1 << 13
	// noCap is the cap of a list that limits nothing. An unused slot has a value below lowestCap.
	noCap     = math.MaxInt16
	lowestCap = -math.MaxInt16
	// tableGain is the code in a lookup table of the root mean square of a query's elements.
	tableGain = 9
	// maxEntryWeight keeps the weights of an entry within int16.
	maxEntryWeight = 1.1
	// codeErrorRatio is the standard deviation of the error of a 1-bit estimate, over its sign weight and the norm of the
	// query's residual.
	codeErrorRatio = 0.6
)

func saturateInt16[T int32 | float64](value T) int16 { return int16(min(max(value, lowestCap), noCap)) }

// convertCosine returns cosine in capUnit.
func convertCosine(cosine float32) int16 { return int16(roundProduct(cosine, capUnit)) }

// computeSumGain returns the factor that scales a sum of table entries to most of the int16 range.
func computeSumGain(width int) int32 { return int32(5200 / width) }

// computeSumUnit returns the scaled sum that stands for a dot product of 1 between a query and signs.
func computeSumUnit(width int) float64 {
	return math.Sqrt(float64(width)) * float64(tableGain*computeSumGain(width)) / 2
}

// entry is a row relative to one centroid. Its estimate of a query's score is
// signWeight*(query.signs) + centroidWeight*(query.centroid).
type entry struct {
	signWeight, centroidWeight int16
	signs                      []byte
}

// encode sets e to the part of a row that is orthogonal to a centroid. row and centroid are the coordinates of their
// directions, cosine is between those, and weight is the length of the row.
func (e *entry) encode(row, centroid []int16, cosine, weight float32) {
	const cosineUnit = 1 << 14
	scaledCosine := roundProduct(cosine, cosineUnit)
	// These are the dot products of the signs with the residual and with the centroid.
	var residualSum, centroidSum int64
	e.signs = resizeSlice(e.signs, len(row)/8)
	for position := range e.signs {
		var negatives uint8
		centroidValues := (*[8]int16)(centroid[8*position:])
		for i, value := range (*[8]int16)(row[8*position:]) {
			residual := int64(value)*cosineUnit - int64(scaledCosine)*int64(centroidValues[i])
			sign := residual >> 63
			negatives = bits.RotateLeft8(negatives|uint8(sign)&1, -1)
			residualSum += residual ^ sign - sign
			centroidSum += int64(centroidValues[i]) ^ sign - sign
		}
		e.signs[position] = ^negatives
	}
	// The weights make the estimate exact for the row itself, and for the centroid.
	signWeight := 0.0
	if residualSum > 0 {
		residualSquares := max(1-float64(cosine)*float64(cosine), 0)
		signWeight = residualSquares * (cosineUnit * coordinateUnit) / float64(residualSum)
	}
	length := float64(min(weight, maxEntryWeight))
	signUnit := (capUnit << 15) / computeSumUnit(len(row))
	e.signWeight = saturateInt16(length * signWeight * signUnit)
	signShare := float64(e.signWeight) * float64(centroidSum) / (signUnit * coordinateUnit)
	e.centroidWeight = saturateInt16((float64(length*float64(cosine)) - signShare) * (2 * capUnit))
}

func (e *entry) store(block *kernel.EntryBlock, slot int, row uint32) {
	block.SignWeights[slot] = e.signWeight
	block.CentroidWeights[slot] = e.centroidWeight
	block.Rows[slot] = row
	signs := block.GetSigns(slot, 8*len(e.signs))
	for position, value := range e.signs {
		signs[kernel.BlockRows*position] = value
	}
}

func (e *entry) load(block *kernel.EntryBlock, slot, width int) {
	e.signWeight = block.SignWeights[slot]
	e.centroidWeight = block.CentroidWeights[slot]
	e.signs = resizeSlice(e.signs, width/8)
	signs := block.GetSigns(slot, width)
	for position := range e.signs {
		e.signs[position] = signs[kernel.BlockRows*position]
	}
}

// scanner computes the caps of entries for one query.
type scanner struct {
	kernels *kernel.Set
	tables  []byte
	sumGain int32
	// sumOffset cancels the bias of the tables.
	sumOffset int32
	// marginUnit is the scaled sum of one standard deviation of the error, for a query that is orthogonal to the centroid.
	marginUnit float64

	// The remaining fields are scratch memory.
	tasks     []kernel.ScanTask
	codes     []int16
	survivors []kernel.Survivor
	maxima    [kernel.MaximaPadding]int16
	blockCaps [kernel.BlockRows]int16
}

// setQuery takes the coordinates of a direction.
func (s *scanner) setQuery(coordinates []int16) {
	width := len(coordinates)
	gain := float32(tableGain * math.Sqrt(float64(width)) / coordinateUnit)
	s.codes = resizeSlice(s.codes, width)
	for i, value := range coordinates {
		s.codes[i] = int16(min(max(roundProduct(float32(value), gain), -kernel.MaxTableCode), kernel.MaxTableCode))
	}
	s.tables = resizeSlice(s.tables, 4*width)
	s.sumGain = computeSumGain(width)
	s.sumOffset = -kernel.FillTables(s.tables, s.codes) * s.sumGain / 2
	s.marginUnit = codeErrorRatio * computeSumUnit(width)
}

// newTask returns the terms of a list. margin is in standard deviations of the error of an estimate.
func (s *scanner) newTask(centroidScore, listCap int16, margin float64) kernel.ScanTask {
	// The lower limit stands for the error of the tables, which remains when the query is the centroid.
	residualSquares := max(capUnit*capUnit-int32(centroidScore)*int32(centroidScore), capUnit*capUnit/256)
	marginSum := int32(margin * s.marginUnit * math.Sqrt(float64(residualSquares)) / capUnit)
	return kernel.ScanTask{CentroidScore: 2 * centroidScore, SumOffset: int16(s.sumOffset + marginSum), Cap: listCap}
}

// interleaveTasks orders tasks so that a scan reads streamCount lists at a time. The processor's own prefetcher then
// adds its requests for each list to those of the kernel, which makes a scan of uncached blocks up to a third faster.
func (s *scanner) interleaveTasks(tasks []kernel.ScanTask) {
	const streamCount = 8
	s.tasks = append(s.tasks[:0], tasks...)
	streamLength := len(tasks) / streamCount
	for stream := range streamCount {
		for index, task := range s.tasks[stream*streamLength:][:streamLength] {
			tasks[index*streamCount+stream] = task
		}
	}
}

// scanTasks stores the caps of tasks[first:] from caps[first*kernel.BlockRows] on, and returns the extended caps.
// They are padded for the kernels that read them.
func (s *scanner) scanTasks(tasks []kernel.ScanTask, first int, caps []int16) []int16 {
	usedCount := len(tasks) * kernel.BlockRows
	caps = slices.Grow(caps[:first*kernel.BlockRows], usedCount-first*kernel.BlockRows)[:usedCount]
	s.kernels.ScanEntries(tasks[first:], s.tables, int16(s.sumGain), caps[first*kernel.BlockRows:])
	return padCaps(caps)
}

// padCaps appends unused slots, as the kernels that read caps require.
func padCaps(caps []int16) []int16 {
	usedCount := len(caps)
	paddedCount := kernel.RoundUp(usedCount+1, kernel.MaximaPadding)
	caps = slices.Grow(caps, paddedCount-usedCount)[:paddedCount]
	for i := usedCount; i < paddedCount; i++ {
		caps[i] = math.MinInt16
	}
	return caps
}

// findHighCap returns a valid cap that at least minCount of caps reach, and usually four times as many, or else
// lowestCap. minCount is a power of two up to kernel.MaximaPadding, and len(caps) is padded.
func (s *scanner) findHighCap(caps []int16, minCount int) int16 {
	maxima := &s.maxima
	s.kernels.FoldMaxima(maxima[:], caps)
	for index, maximum := range maxima {
		maxima[index&(minCount-1)] = max(maxima[index&(minCount-1)], maximum)
	}
	return max(slices.Min(maxima[:minCount]), lowestCap)
}

// selectSlots appends to slots the indexes of the caps from lowest to highest. len(caps) is padded.
func (s *scanner) selectSlots(slots []uint32, caps []int16, lowest, highest int16) []uint32 {
	s.survivors = resizeSlice(s.survivors, len(caps)/kernel.TileRows)
	for _, tile := range s.kernels.SelectBounds(caps, lowest, highest, 0, s.survivors) {
		for mask := tile.Rows; mask != 0; mask &= mask - 1 {
			slots = append(slots, tile.Group+uint32(bits.TrailingZeros32(mask)))
		}
	}
	return slots
}

// findEntryCap returns the cap that a scan with task gives to the entry of row in a list of table, which has one.
// It also returns the number of blocks of that list.
func (s *scanner) findEntryCap(table *listTable, list, row uint32, task kernel.ScanTask) (int16, int) {
	s.tasks = table.appendTasks(s.tasks[:0], list, task)
	for _, member := range s.tasks {
		member.Block.PrefetchRows()
	}
	for index, member := range s.tasks {
		if slot := slices.Index(member.Block.GetRows()[:member.SlotCount], row); slot >= 0 {
			s.kernels.ScanEntries(s.tasks[index:index+1], s.tables, int16(s.sumGain), s.blockCaps[:])
			return s.blockCaps[slot], len(s.tasks)
		}
	}
	panic("capped: a list lacks the entry of its row")
}

func getSlotRow(tasks []kernel.ScanTask, slot uint32) uint32 {
	return tasks[slot/kernel.BlockRows].Block.GetRows()[slot%kernel.BlockRows]
}
