package kernel

import (
	"slices"
	"unsafe"
)

var portableSet = &Set{
	Name: "portable", QueryLimit: 127, PanelCost: LaneCount,
	scoreRows: scoreRowsPortable, selectClusters: selectClustersPortable, screenSketches: screenSketchesPortable,
	scorePanel: scorePanelPortable, dotExact: dotExactPortable,
}

func sliceRow(codes *byte, stride, row int) []byte {
	return unsafe.Slice((*byte)(unsafe.Add(unsafe.Pointer(codes), row*stride)), stride)
}

func dotFourCodes(row *[4]byte, query *[4]int8) int32 {
	return int32(row[0])*int32(query[0]) + int32(row[1])*int32(query[1]) +
		int32(row[2])*int32(query[2]) + int32(row[3])*int32(query[3])
}

func scoreRowsPortable(codes *byte, stride int, scales *float32, rows *uint32, count, _ int, query *int8, offset int32, factor, threshold float32, values *float32, masks *byte) {
	signed, rowValues, rowMasks := unsafe.Slice(query, stride), unsafe.Slice(values, count), unsafe.Slice(masks, count/4)
	clear(rowMasks)
	for i, row := range unsafe.Slice(rows, count) {
		unsigned := sliceRow(codes, stride, int(row))
		sum := offset
		for j := 0; j <= stride-4; j += 4 {
			sum += dotFourCodes((*[4]byte)(unsigned[j:j+4]), (*[4]int8)(signed[j:j+4]))
		}
		scale := (*RowScale)(unsafe.Add(unsafe.Pointer(scales), uintptr(row)*unsafe.Sizeof(RowScale{})))
		if rowValues[i] = float32(sum)*scale.Scale + scale.Radius*factor; rowValues[i] >= threshold {
			rowMasks[i/4] |= 1 << (i % 4)
		}
	}
}

func screenSketchesPortable(sketches *byte, sketchBytes int, groups *uint32, count, _ int, query *int8, maxima *int32) {
	signed, results := unsafe.Slice(query, sketchBytes/4), unsafe.Slice(maxima, count)
	for i, group := range unsafe.Slice(groups, count) {
		sketch := sliceRow(sketches, sketchBytes, int(group))
		var sums [BlockRows]int32
		for first := 0; first < len(signed); first += 16 {
			codes := (*[16]int8)(signed[first:])
			for j, packed := range (*[cacheLineBytes]byte)(sketch[4*first:]) {
				sums[j/4] += int32(packed&3)*int32(codes[j%4]) + int32(packed>>2&3)*int32(codes[4+j%4]) +
					int32(packed>>4&3)*int32(codes[8+j%4]) + int32(packed>>6)*int32(codes[12+j%4])
			}
		}
		results[i] = slices.Max(sums[:])
	}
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
			parameters.Maxima[lane] = max(parameters.Maxima[lane], value)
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
