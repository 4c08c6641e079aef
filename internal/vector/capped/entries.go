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

// encode sets e to the part of row that is orthogonal to centroid. weight is the length of the row.
func (e *entry) encode(row []int8, weight float32, centroid []int8) {
	const fractionUnit = 1 << 12
	centroid = centroid[:len(row)]
	var dot, rowSquares, centroidSquares int32
	for i, code := range row {
		dot += int32(code) * int32(centroid[i])
		rowSquares += int32(code) * int32(code)
		centroidSquares += int32(centroid[i]) * int32(centroid[i])
	}
	projection := int64(dot) * fractionUnit / int64(max(centroidSquares, 1))
	// The residual is fractionUnit*row - projection*centroid. These are its dot products with its signs.
	var rowSum, centroidSum int64
	e.signs = resizeSlice(e.signs, len(row)/8)
	for position := range e.signs {
		var negatives uint8
		centroidCodes := (*[8]int8)(centroid[8*position:])
		for i, code := range (*[8]int8)(row[8*position:]) {
			sign := (int64(code)*fractionUnit - projection*int64(centroidCodes[i])) >> 63
			negatives = bits.RotateLeft8(negatives|uint8(sign)&1, -1)
			rowSum += int64(code) ^ sign - sign
			centroidSum += int64(centroidCodes[i]) ^ sign - sign
		}
		e.signs[position] = ^negatives
	}
	magnitudes := fractionUnit*rowSum - projection*centroidSum
	squares := fractionUnit*fractionUnit*int64(rowSquares) - 2*fractionUnit*projection*int64(dot) +
		projection*projection*int64(centroidSquares)
	rowScale := float64(min(weight, maxEntryWeight)/computeLength(rowSquares)) / fractionUnit
	centroidLength := float64(computeLength(centroidSquares))
	signWeight := float64(squares) / float64(max(magnitudes, 1)) * rowScale
	// The second term removes what the query's component along the centroid adds to its dot product with the signs.
	centroidWeight := float64(float64(projection)*rowScale*centroidLength) - signWeight*float64(centroidSum)/centroidLength
	e.signWeight = saturateInt16(signWeight * (capUnit << 15) / computeSumUnit(len(row)))
	e.centroidWeight = saturateInt16(centroidWeight * (2 * capUnit))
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
	codes     []int16
	survivors []kernel.Survivor
}

// setQuery takes a unit vector.
func (s *scanner) setQuery(unit []float32) {
	width := len(unit)
	gain := float32(tableGain * math.Sqrt(float64(width)))
	s.codes = resizeSlice(s.codes, width)
	for i, value := range unit {
		s.codes[i] = int16(min(max(roundProduct(value, gain), -kernel.MaxTableCode), kernel.MaxTableCode))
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

// scanTasks stores the caps of tasks[first:] from caps[first*kernel.BlockRows] on, and returns the extended caps.
// They are padded for the kernels that read them.
func (s *scanner) scanTasks(tasks []kernel.ScanTask, first int, caps []int16) []int16 {
	usedCount := len(tasks) * kernel.BlockRows
	paddedCount := kernel.RoundUp(usedCount+1, kernel.MaximaPadding)
	caps = slices.Grow(caps[:first*kernel.BlockRows], paddedCount-first*kernel.BlockRows)[:paddedCount]
	s.kernels.ScanEntries(tasks[first:], s.tables, int16(s.sumGain), caps[first*kernel.BlockRows:])
	for i := usedCount; i < paddedCount; i++ {
		caps[i] = math.MinInt16
	}
	return caps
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

// computeEntryCap returns the cap that a scan of task gives to e. block is scratch memory.
func (s *scanner) computeEntryCap(e *entry, task kernel.ScanTask, block *kernel.EntryBlock) int16 {
	e.store(block, 0, 0)
	task.Block = block
	task.SlotCount = 1
	var caps [kernel.BlockRows]int16
	s.kernels.ScanEntries(append(make([]kernel.ScanTask, 0, 8), task), s.tables, int16(s.sumGain), caps[:])
	return caps[0]
}

func getSlotRow(tasks []kernel.ScanTask, slot uint32) uint32 {
	return tasks[slot/kernel.BlockRows].Block.Rows[slot%kernel.BlockRows]
}
