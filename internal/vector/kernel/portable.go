package kernel

import (
	"math"
	"slices"
	"unsafe"
)

var portableSet = newPortableSet(dotProducts{dotRow: dotRowPortable, dotPanel: dotPanelPortable})

// dotProducts are the inner loops of the portable kernels for int8 codes. Both subtract CodeBias from the codes of row.
type dotProducts struct {
	// dotRow may prefetch the row at upcoming.
	dotRow func(row, upcoming *byte, query *int8, stride int) int32
	// dotPanel sets a sum for each query of a panel.
	dotPanel func(row *byte, panel *int8, stride int, sums *[LaneCount]int32)
}

// maxStride is the length of the longest row.
const maxStride = 4096

// zeroRow gives the negative of what CodeBias adds to a dot product.
var zeroRow [maxStride]byte

func newPortableSet(products dotProducts) *Set {
	return &Set{
		Name: "portable", QueryLimit: 127, PanelCost: LaneCount, TileCost: 4, directionBlock: LaneCount, maxTileSum: math.MaxInt32,
		scoreTiles: []tileKernel{scoreTilesPortable}, foldMaxima: foldMaximaPortable, selectBounds: selectBoundsPortable, multiplyVector: multiplyVectorPortable,
		scoreRows: products.scoreRows, scorePanel: products.scorePanel, projectRows: products.projectRows, quantizeAlignments: quantizeAlignmentsPortable,
		selectClusters: selectClustersPortable, listGroups: listGroupsPortable, screenSketches: screenSketchesPortable,
		prefetchList: func(*byte, int, *uint32, int) {}, widen: widenPortable, quantize: quantizePortable, subtractCenter: subtractCenterPortable, dotExact: dotExactPortable,
		multiplyCodes: multiplyCodesPortable, scanEntries: scanEntriesPortable, selectMembers: selectMembersPortable,
		measureDistances: measureDistancesPortable, intersectClauses: intersectClausesPortable, listSetBits: listSetBitsPortable,
	}
}

func sliceRow(codes *byte, stride, row int) []byte {
	return unsafe.Slice((*byte)(unsafe.Add(unsafe.Pointer(codes), row*stride)), stride)
}

func locateRow(codes *byte, stride, row int) *byte { return &sliceRow(codes, stride, row)[0] }

func centerFourCodes(row *[4]byte) [4]int32 {
	return [4]int32{int32(row[0]) - CodeBias, int32(row[1]) - CodeBias, int32(row[2]) - CodeBias, int32(row[3]) - CodeBias}
}

func dotFourCodes(row *[4]int32, query *[4]int8) int32 {
	return row[0]*int32(query[0]) + row[1]*int32(query[1]) + row[2]*int32(query[2]) + row[3]*int32(query[3])
}

func dotRowPortable(row, _ *byte, query *int8, stride int) (sum int32) {
	signed := unsafe.Slice(query, stride)
	for i, code := range unsafe.Slice(row, stride) {
		sum += (int32(code) - CodeBias) * int32(signed[i])
	}
	return sum
}

func dotPanelPortable(row *byte, panel *int8, stride int, sums *[LaneCount]int32) {
	steps := unsafe.Slice((*[LaneCount][4]int8)(unsafe.Pointer(panel)), stride/4)
	clear(sums[:])
	for step := range steps {
		four := centerFourCodes((*[4]byte)(unsafe.Add(unsafe.Pointer(row), 4*step)))
		for lane := range sums {
			sums[lane] += dotFourCodes(&four, &steps[step][lane])
		}
	}
}

func getElement[T any](base *T, index uint32) T { return unsafe.Slice(base, index+1)[index] }

func getScale(scales *float32, index uint32) RowScale {
	return getElement((*RowScale)(unsafe.Pointer(scales)), index)
}

func (p dotProducts) scoreRows(codes *byte, stride int, scales *float32, rows *uint32, count, lookahead int, query *int8, offset int32, factor, threshold float32, values *float32, masks *byte) {
	rowList := unsafe.Slice(rows, count+lookahead)
	rowValues := unsafe.Slice(values, count)
	rowMasks := unsafe.Slice(masks, count/4)
	clear(rowMasks)
	offset -= p.dotRow(&zeroRow[:stride][0], codes, query, stride)
	for i, row := range rowList[:count] {
		sum := offset + p.dotRow(locateRow(codes, stride, int(row)), locateRow(codes, stride, int(rowList[i+lookahead])), query, stride)
		scale := getScale(scales, row)
		rowValues[i] = float32(sum)*scale.Scale + scale.Radius*factor
		if rowValues[i] >= threshold {
			rowMasks[i/4] |= 1 << (i % 4)
		}
	}
}

// addBias returns offsets plus what CodeBias adds to the dot products with panel. It overwrites scratch.
func (p dotProducts) addBias(offsets [LaneCount]int32, panel *int8, stride int, scratch *[LaneCount]int32) [LaneCount]int32 {
	p.dotPanel(&zeroRow[:stride][0], panel, stride, scratch)
	for lane, sum := range scratch {
		offsets[lane] -= sum
	}
	return offsets
}

func (p dotProducts) projectRows(codes *byte, stride int, scales *float32, rowCount int, directions *int8, offsets *int32, inverseNorms *float32, directionCount int, maxima *float32) float32 {
	panels := unsafe.Slice(directions, directionCount*stride)
	results := unsafe.Slice(maxima, directionCount)
	weights := unsafe.Slice(inverseNorms, directionCount)
	for i := range results {
		results[i] = float32(math.Inf(-1))
	}
	sums := new([LaneCount]int32)
	for first := 0; first < directionCount; first += LaneCount {
		biases := p.addBias([LaneCount]int32(unsafe.Slice(offsets, directionCount)[first:]), &panels[first*stride], stride, sums)
		for row, scale := range unsafe.Slice((*RowScale)(unsafe.Pointer(scales)), rowCount) {
			p.dotPanel(locateRow(codes, stride, row), &panels[first*stride], stride, sums)
			for lane, sum := range sums {
				results[first+lane] = max(results[first+lane], float32(sum+biases[lane])*weights[first+lane]*scale.Scale+scale.Radius)
			}
		}
	}
	return slices.Max(results)
}

func quantizeAlignmentsPortable(projections, centerTerms *float32, gain float32, count int, alignments, maxima *int8) {
	terms, results, allMaxima := unsafe.Slice(centerTerms, count), unsafe.Slice(alignments, count), unsafe.Slice(maxima, count)
	for i, projection := range unsafe.Slice(projections, count) {
		results[i] = int8(min(max(math.Ceil(float64((projection-terms[i])*gain)), math.MinInt8), math.MaxInt8))
		allMaxima[i] = max(allMaxima[i], results[i])
	}
}

func screenSketchesPortable(sketches *byte, sketchBytes int, scales *float32, groups *uint32, bases *float32, count, _ int, tables *byte, unit, offset, factor, threshold float32, survivors *uint32) (survivorCount int) {
	entries, allBases, results := unsafe.Slice(tables, 2*sketchBytes), unsafe.Slice(bases, count), unsafe.Slice((*Survivor)(unsafe.Pointer(survivors)), count)
	for i, group := range unsafe.Slice(groups, count) {
		sketch, scale := sliceRow(sketches, sketchBytes, int(group)), getScale(scales, group)
		var sums [BlockRows]uint16
		for run := range sketchBytes / BlockRows {
			low, high := (*[16]byte)(entries[locateTable(2*run):]), (*[16]byte)(entries[locateTable(2*run+1):])
			for j, packed := range (*[BlockRows]byte)(sketch[run*BlockRows:]) {
				sums[j] += uint16(low[packed&15] + high[packed>>4])
			}
		}
		var rows uint32
		for row := range BlockRows {
			if (float32(sums[locateSketchRow(row)])*unit+offset)*scale.Scale+(allBases[i]+scale.Radius*factor) >= threshold {
				rows |= 1 << row
			}
		}
		if rows != 0 {
			results[survivorCount] = Survivor{group, rows}
			survivorCount++
		}
	}
	return survivorCount
}

func listGroupsPortable(clusters *uint32, clusterCount int, firstGroups *uint32, projections, lengths, clusterResiduals *float32, residuals *byte, alignments *int8, along, across, threshold float32, _ *uint64, groups *uint32, bases *float32) (count int) {
	for _, cluster := range unsafe.Slice(clusters, clusterCount) {
		center := getElement(projections, cluster) * getElement(lengths, cluster)
		for group := getElement(firstGroups, cluster); group < getElement(firstGroups, cluster+1); group++ {
			residual := DecodeResidual(getElement(residuals, group), getElement(clusterResiduals, cluster))
			if base := center + residual*(along*float32(getElement(alignments, group))); base+residual*across >= threshold {
				unsafe.Slice(groups, count+1)[count], unsafe.Slice(bases, count+1)[count] = group, base
				count++
			}
		}
	}
	return count
}

func selectClustersPortable(projections, lengths, residuals *float32, alignments *int8, count int, along, across, threshold float32, masks *byte) {
	allProjections, allLengths, allResiduals := unsafe.Slice(projections, count), unsafe.Slice(lengths, count), unsafe.Slice(residuals, count)
	allMasks := unsafe.Slice(masks, count/8)
	clear(allMasks)
	for i, alignment := range unsafe.Slice(alignments, count) {
		if allProjections[i]*allLengths[i]+allResiduals[i]*(along*float32(alignment)+across) >= threshold {
			allMasks[i/8] |= 1 << (i % 8)
		}
	}
}

func (p dotProducts) scorePanel(codes *byte, stride int, scales *float32, count int, queries *int8, lanes *int32, values *float32, masks *uint16) {
	parameters := (*Lanes)(unsafe.Pointer(lanes))
	rowValues := unsafe.Slice((*[LaneCount]float32)(unsafe.Pointer(values)), count)
	rowMasks := unsafe.Slice(masks, count)
	sums := new([LaneCount]int32)
	biases := p.addBias(parameters.Offsets, queries, stride, sums)
	for row, scale := range unsafe.Slice((*RowScale)(unsafe.Pointer(scales)), count) {
		p.dotPanel(locateRow(codes, stride, row), queries, stride, sums)
		rowMasks[row] = 0
		for lane, sum := range sums {
			value := float32(sum+biases[lane])*scale.Scale + scale.Radius*parameters.Factors[lane]
			rowValues[row][lane] = value
			if value >= parameters.Thresholds[lane] {
				rowMasks[row] |= 1 << lane
			}
		}
	}
}

func dotExactPortable(left *float64, right *float32, length int) float64 {
	var sums [ExactWidth]float64
	narrow := unsafe.Slice(right, length)
	for i, value := range unsafe.Slice(left, length) {
		sums[i%ExactWidth] += value * float64(narrow[i])
	}
	for width := ExactWidth / 2; width > 0; width /= 2 {
		for i := range width {
			sums[i] += sums[i+width]
		}
	}
	return sums[0]
}

func widenPortable(wide *float64, narrow *float32, length int) float32 {
	results, largestBits := unsafe.Slice(wide, length), uint32(0)
	for i, value := range unsafe.Slice(narrow, length) {
		results[i], largestBits = float64(value), max(largestBits, math.Float32bits(value)<<1)
	}
	return math.Float32frombits(largestBits >> 1)
}

func quantizePortable(values *float64, length int, gain float64, codes *int8) (codeSum, codeSquares, errorSquares float64) {
	results := unsafe.Slice(codes, length)
	for i, value := range unsafe.Slice(values, length) {
		code := math.RoundToEven(value * gain)
		results[i] = int8(code)
		codeSum, codeSquares, errorSquares = codeSum+code, codeSquares+code*code, errorSquares+(value*gain-code)*(value*gain-code)
	}
	return codeSum, codeSquares, errorSquares
}

func subtractCenterPortable(values *float64, weight float64, center *float32, centerGain float64, length int, signs *byte) (squares, absoluteSum float64) {
	subtrahends, results := unsafe.Slice(center, length), unsafe.Slice(signs, length/8)
	clear(results)
	for i, value := range unsafe.Slice(values, length) {
		difference := weight*value - centerGain*float64(subtrahends[i])
		squares, absoluteSum = squares+difference*difference, absoluteSum+math.Abs(difference)
		results[i/8] |= byte(^math.Float64bits(difference)>>63) << (i % 8)
	}
	return squares, absoluteSum
}
