package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

const scorePanelSignature = "func(codes *byte, stride int, scales *float32, count int, queries *int8, lanes *int32, values *float32, masks *uint16)"

// Byte offsets of the fields of kernel.Lanes.
const (
	offsetsField    = 0
	factorsField    = 64
	thresholdsField = 128
	lanesBytes      = 192
)

// chunkRows is kernel.ChunkRows, the distance between the outputs of two panels.
const chunkRows = 256

// prefetchDistanceBytes is how far the prefetch runs ahead of the next block of rows.
const prefetchDistanceBytes = 4096

// panelLoop holds the registers of the loop over blocks of rows, which both instruction sets share.
type panelLoop struct {
	rowCount                                              int
	codes, stride, tripleStride, scales, lanes            Register
	values, masks, count, query, upcoming, remainingBytes Register
	bases                                                 []Register
}

func declarePanelLoop(name string, rowCount int) *panelLoop {
	declareFunction(name, scorePanelSignature)
	l := &panelLoop{
		rowCount: rowCount, codes: loadParameter("codes"), stride: loadParameter("stride"), tripleStride: GP64(),
		scales: loadParameter("scales"), lanes: loadParameter("lanes"), values: loadParameter("values"),
		masks: loadParameter("masks"), count: loadParameter("count"),
	}
	LEAQ(Mem{Base: l.stride, Index: l.stride, Scale: 2}, l.tripleStride)
	return l
}

// beginSteps starts the loop over the dimensions, four per step. It leaves one base register per four rows.
func (l *panelLoop) beginSteps() {
	l.bases = []Register{l.codes}
	advance := func() Register {
		next := GP64()
		LEAQ(Mem{Base: l.bases[len(l.bases)-1], Index: l.stride, Scale: 4}, next)
		return next
	}
	for len(l.bases) < l.rowCount/4 {
		l.bases = append(l.bases, advance())
	}
	l.upcoming, l.query, l.remainingBytes = advance(), loadParameter("queries"), GP64()
	MOVQ(l.stride, l.remainingBytes)
	Label("step")
}

func (l *panelLoop) locateRow(row, step int) Mem {
	return locateRow(l.bases[row/4], l.stride, l.tripleStride, row%4, step)
}

// locateRow returns the address of four codes of one of the four rows at base.
func locateRow(base, stride, tripleStride Register, row, step int) Mem {
	address := Mem{Base: base, Disp: 4 * step}
	switch row {
	case 1, 2:
		address.Index, address.Scale = stride, uint8(row)
	case 3:
		address.Index, address.Scale = tripleStride, 1
	}
	return address
}

// stepsPerIteration is the unrolling factor of the loop over the dimensions.
const stepsPerIteration = 4

func (l *panelLoop) endSteps() {
	consumedBytes := 4 * stepsPerIteration * l.rowCount
	for offset := 0; offset < consumedBytes; offset += cacheLineBytes {
		PREFETCHT0(Mem{Base: l.upcoming, Disp: prefetchDistanceBytes + offset})
	}
	ADDQ(U32(consumedBytes), l.upcoming)
	ADDQ(U32(cacheLineBytes*stepsPerIteration), l.query)
	for _, base := range l.bases {
		ADDQ(U32(4*stepsPerIteration), base)
	}
	SUBQ(U32(4*stepsPerIteration), l.remainingBytes)
	JG(LabelRef("step"))
	LEAQ(Mem{Base: l.bases[len(l.bases)-1], Index: l.tripleStride, Scale: 1}, l.codes)
}

func (l *panelLoop) endBlock() {
	ADDQ(U32(8*l.rowCount), l.scales)
	ADDQ(U32(64*l.rowCount), l.values)
	ADDQ(U32(2*l.rowCount), l.masks)
	SUBQ(U32(l.rowCount), l.count)
	JG(LabelRef("block"))
	VZEROUPPER()
	RET()
}

// generateScorePanelVNNI emits a kernel for panelCount adjacent panels, which share each broadcast of a row.
func generateScorePanelVNNI(name string, panelCount int) {
	l := declarePanelLoop(name, 16/panelCount)
	Label("block")
	sums := make([][]VecVirtual, panelCount)
	for panel := range sums {
		for range l.rowCount {
			sum := ZMM()
			VMOVUPS(Mem{Base: l.lanes, Disp: panel*lanesBytes + offsetsField}, sum)
			sums[panel] = append(sums[panel], sum)
		}
	}
	for offset := 0; offset < 8*l.rowCount; offset += cacheLineBytes {
		PREFETCHT0(Mem{Base: l.scales, Disp: 512 + offset})
	}
	// The codes of a panel have 16*stride bytes.
	doubleStride := GP64()
	if panelCount > 1 {
		LEAQ(Mem{Base: l.stride, Index: l.stride, Scale: 1}, doubleStride)
	}
	l.beginSteps()
	for step := range stepsPerIteration {
		signed := make([]VecVirtual, panelCount)
		for panel := range signed {
			address := Mem{Base: l.query, Disp: cacheLineBytes * step}
			if signed[panel] = ZMM(); panel > 0 {
				address = address.Idx(doubleStride, 8)
			}
			VMOVUPS(address, signed[panel])
		}
		for row := range l.rowCount {
			unsigned := ZMM()
			VPBROADCASTD(l.locateRow(row, step), unsigned)
			for panel := range signed {
				VPDPBUSD(signed[panel], unsigned, sums[panel][row])
			}
		}
	}
	l.endSteps()
	for panel := range sums {
		factors, thresholds := ZMM(), ZMM()
		VMOVUPS(Mem{Base: l.lanes, Disp: panel*lanesBytes + factorsField}, factors)
		VMOVUPS(Mem{Base: l.lanes, Disp: panel*lanesBytes + thresholdsField}, thresholds)
		for row, sum := range sums[panel] {
			VCVTDQ2PS(sum, sum)
			VMULPS_BCST(Mem{Base: l.scales, Disp: 8 * row}, sum, sum)
			VFMADD231PS_BCST(Mem{Base: l.scales, Disp: 8*row + 4}, factors, sum)
			VMOVUPS(sum, Mem{Base: l.values, Disp: 64 * (panel*chunkRows + row)})
			mask := K()
			VCMPPS(U8(greaterOrEqual), thresholds, sum, mask)
			KMOVW(mask, Mem{Base: l.masks, Disp: 2 * (panel*chunkRows + row)})
		}
	}
	l.endBlock()
}

func generateScorePanelAVX2() {
	l := declarePanelLoop("scorePanelAVX2", 4)
	unit := newAVX2Accumulator()
	Label("block")
	sums := make([][2]VecVirtual, l.rowCount)
	for row := range sums {
		for half := range 2 {
			sums[row][half] = YMM()
			VMOVUPS(Mem{Base: l.lanes, Disp: offsetsField + 32*half}, sums[row][half])
		}
	}
	l.beginSteps()
	for step := range stepsPerIteration {
		signed := [2]VecVirtual{YMM(), YMM()}
		for half := range 2 {
			VMOVUPS(Mem{Base: l.query, Disp: cacheLineBytes*step + 32*half}, signed[half])
		}
		for row := range sums {
			unsigned := YMM()
			VPBROADCASTD(l.locateRow(row, step), unsigned)
			for half := range 2 {
				unit.add(signed[half], unsigned, sums[row][half])
			}
		}
	}
	l.endSteps()
	for row := range sums {
		scale, radius := YMM(), YMM()
		VBROADCASTSS(Mem{Base: l.scales, Disp: 8 * row}, scale)
		VBROADCASTSS(Mem{Base: l.scales, Disp: 8*row + 4}, radius)
		for half, sum := range sums[row] {
			VCVTDQ2PS(sum, sum)
			VMULPS(scale, sum, sum)
			VFMADD231PS(Mem{Base: l.lanes, Disp: factorsField + 32*half}, radius, sum)
			VMOVUPS(sum, Mem{Base: l.values, Disp: 64*row + 32*half})
			VCMPPS(U8(greaterOrEqual), Mem{Base: l.lanes, Disp: thresholdsField + 32*half}, sum, sum)
			mask := GP32()
			VMOVMSKPS(sum, mask)
			MOVB(mask.As8(), Mem{Base: l.masks, Disp: 2*row + half})
		}
	}
	l.endBlock()
}
