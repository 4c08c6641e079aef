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
)

// prefetchDistanceBytes is how far the prefetch runs ahead of the next block of rows.
const prefetchDistanceBytes = 2048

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

func generateScorePanelVNNI() {
	l := declarePanelLoop("scorePanelVNNI", 16)
	Label("block")
	sums := make([]VecVirtual, l.rowCount)
	for row := range sums {
		sums[row] = ZMM()
		VMOVUPS(Mem{Base: l.lanes, Disp: offsetsField}, sums[row])
	}
	PREFETCHT0(Mem{Base: l.scales, Disp: 512})
	PREFETCHT0(Mem{Base: l.scales, Disp: 512 + cacheLineBytes})
	l.beginSteps()
	for step := range stepsPerIteration {
		signed := ZMM()
		VMOVUPS(Mem{Base: l.query, Disp: cacheLineBytes * step}, signed)
		for row, sum := range sums {
			unsigned := ZMM()
			VPBROADCASTD(l.locateRow(row, step), unsigned)
			VPDPBUSD(signed, unsigned, sum)
		}
	}
	l.endSteps()
	factors, thresholds := ZMM(), ZMM()
	VMOVUPS(Mem{Base: l.lanes, Disp: factorsField}, factors)
	VMOVUPS(Mem{Base: l.lanes, Disp: thresholdsField}, thresholds)
	for row, sum := range sums {
		VCVTDQ2PS(sum, sum)
		VMULPS_BCST(Mem{Base: l.scales, Disp: 8 * row}, sum, sum)
		VFMADD231PS_BCST(Mem{Base: l.scales, Disp: 8*row + 4}, factors, sum)
		VMOVUPS(sum, Mem{Base: l.values, Disp: 64 * row})
		mask := K()
		VCMPPS(U8(greaterOrEqual), thresholds, sum, mask)
		KMOVW(mask, Mem{Base: l.masks, Disp: 2 * row})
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
