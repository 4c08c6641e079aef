package kernel

import (
	"math"
	"unsafe"
)

var portableSet = &Set{
	Name: "portable", QueryLimit: 127, PanelCost: LaneCount, directionBlock: 1,
	scoreRows: scoreRowsPortable, scorePanel: scorePanelPortable, projectRows: projectRowsPortable, quantizeAlignments: quantizeAlignmentsPortable,
	selectClusters: selectClustersPortable, listGroups: listGroupsPortable, screenSketches: screenSketchesPortable,
	prefetchList: func(*byte, int, *uint32, int) {}, widen: widenPortable, quantize: quantizePortable, subtractCenter: subtractCenterPortable, dotExact: dotExactPortable,
}

func sliceRow(codes *byte, stride, row int) []byte {
	return unsafe.Slice((*byte)(unsafe.Add(unsafe.Pointer(codes), row*stride)), stride)
}

func dotFourCodes(row *[4]byte, query *[4]int8) int32 {
	return int32(row[0])*int32(query[0]) + int32(row[1])*int32(query[1]) +
		int32(row[2])*int32(query[2]) + int32(row[3])*int32(query[3])
}

func dotCodes(unsigned []byte, signed []int8) (sum int32) {
	for j := 0; j <= len(unsigned)-4; j += 4 {
		sum += dotFourCodes((*[4]byte)(unsigned[j:j+4]), (*[4]int8)(signed[j:j+4]))
	}
	return sum
}

func getElement[T any](base *T, index uint32) T { return unsafe.Slice(base, index+1)[index] }

func getScale(scales *float32, index uint32) RowScale {
	return getElement((*RowScale)(unsafe.Pointer(scales)), index)
}

func scoreRowsPortable(codes *byte, stride int, scales *float32, rows *uint32, count, _ int, query *int8, offset int32, factor, threshold float32, values *float32, masks *byte) {
	signed, rowValues, rowMasks := unsafe.Slice(query, stride), unsafe.Slice(values, count), unsafe.Slice(masks, count/4)
	clear(rowMasks)
	for i, row := range unsafe.Slice(rows, count) {
		sum, scale := offset+dotCodes(sliceRow(codes, stride, int(row)), signed), getScale(scales, row)
		if rowValues[i] = float32(sum)*scale.Scale + scale.Radius*factor; rowValues[i] >= threshold {
			rowMasks[i/4] |= 1 << (i % 4)
		}
	}
}

func projectRowsPortable(codes *byte, stride int, scales *float32, rowCount int, directions *int8, offsets *int32, inverseNorms *float32, directionCount int, maxima *float32) float32 {
	highest, signed := float32(math.Inf(-1)), unsafe.Slice(directions, directionCount*stride)
	results, allOffsets := unsafe.Slice(maxima, directionCount), unsafe.Slice(offsets, directionCount)
	for i, inverseNorm := range unsafe.Slice(inverseNorms, directionCount) {
		results[i] = float32(math.Inf(-1))
		for row, scale := range unsafe.Slice((*RowScale)(unsafe.Pointer(scales)), rowCount) {
			sum := allOffsets[i] + dotCodes(sliceRow(codes, stride, row), signed[i*stride:])
			results[i] = max(results[i], float32(sum)*inverseNorm*scale.Scale+scale.Radius)
		}
		highest = max(highest, results[i])
	}
	return highest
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

func scorePanelPortable(codes *byte, stride int, scales *float32, count int, queries *int8, lanes *int32, values *float32, masks *uint16) {
	parameters := (*Lanes)(unsafe.Pointer(lanes))
	steps := unsafe.Slice((*[LaneCount][4]int8)(unsafe.Pointer(queries)), stride/4)
	rowValues, rowMasks := unsafe.Slice((*[LaneCount]float32)(unsafe.Pointer(values)), count), unsafe.Slice(masks, count)
	for row, scale := range unsafe.Slice((*RowScale)(unsafe.Pointer(scales)), count) {
		unsigned, sums := sliceRow(codes, stride, row), parameters.Offsets
		for step := range steps {
			four := [4]byte(unsigned[4*step:])
			for lane := range sums {
				sums[lane] += dotFourCodes(&four, &steps[step][lane])
			}
		}
		rowMasks[row] = 0
		for lane, sum := range sums {
			value := float32(sum)*scale.Scale + scale.Radius*parameters.Factors[lane]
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
