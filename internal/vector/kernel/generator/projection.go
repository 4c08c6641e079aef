package main

import (
	"fmt"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

const negativeInfinityBits = 0xff800000

func broadcastBits(bits uint32, target VecVirtual) VecVirtual {
	scalar, narrow := GP32(), XMM()
	MOVL(U32(bits), scalar)
	VMOVD(scalar, narrow)
	VPBROADCASTD(narrow, target)
	return target
}

// generateProjectRows emits a kernel that multiplies a block of registerCount registers
// of directions with four rows at a time, and then with the remaining rows one by one.
func generateProjectRows(name string, newAccumulator func() accumulator, registerCount int) {
	declareFunction(name, "func(codes *byte, stride int, scales *float32, rowCount int, directions *int8, offsets *int32, inverseNorms *float32, directionCount int, maxima *float32) float32")
	unit := newAccumulator()
	blockBytes := registerCount * unit.widthBytes
	stride, directions, maxima := loadParameter("stride"), loadParameter("directions"), loadParameter("maxima")
	offsets, inverseNorms, tripleStride := loadParameter("offsets"), loadParameter("inverseNorms"), GP64()
	LEAQ(Mem{Base: stride, Index: stride, Scale: 2}, tripleStride)
	highest, cursor := broadcastBits(negativeInfinityBits, unit.newRegister()), GP64()

	Label("block")
	codes, scales, rowCount := loadParameter("codes"), loadParameter("scales"), loadParameter("rowCount")
	lowest := broadcastBits(negativeInfinityBits, unit.newRegister())
	for i := range registerCount {
		VMOVUPS(lowest, Mem{Base: maxima, Disp: i * unit.widthBytes})
	}
	for _, tileRows := range []int{4, 1} {
		formatLabel := func(name string) string { return fmt.Sprint(name, tileRows) }
		Label(formatLabel("rows"))
		CMPQ(rowCount, U32(tileRows))
		JL(LabelRef(formatLabel("done")))
		sums := make([]VecVirtual, tileRows*registerCount)
		for i := range sums {
			sums[i] = unit.newRegister()
			VMOVUPS(Mem{Base: offsets, Disp: i % registerCount * unit.widthBytes}, sums[i])
		}
		remainingBytes := GP64()
		MOVQ(directions, cursor)
		MOVQ(stride, remainingBytes)
		Label(formatLabel("step"))
		for step := range stepsPerIteration {
			signed := make([]VecVirtual, registerCount)
			for i := range signed {
				signed[i] = unit.newRegister()
				displacement := step*blockBytes + i*unit.widthBytes
				VMOVUPS(Mem{Base: cursor, Disp: displacement}, signed[i])
				if tileRows == 1 && displacement%cacheLineBytes == 0 {
					PREFETCHT0(Mem{Base: cursor, Disp: displacement + prefetchDistanceBytes})
				}
			}
			for row := range tileRows {
				unsigned := unit.newRegister()
				VPBROADCASTD(locateRow(codes, stride, tripleStride, row, step), unsigned)
				for i := range signed {
					unit.add(signed[i], unsigned, sums[row*registerCount+i])
				}
			}
		}
		ADDQ(U32(stepsPerIteration*blockBytes), cursor)
		ADDQ(U32(4*stepsPerIteration), codes)
		SUBQ(U32(4*stepsPerIteration), remainingBytes)
		JG(LabelRef(formatLabel("step")))
		for row := range tileRows {
			scale, radius := unit.newRegister(), unit.newRegister()
			VBROADCASTSS(Mem{Base: scales, Disp: 8 * row}, scale)
			VBROADCASTSS(Mem{Base: scales, Disp: 8*row + 4}, radius)
			for i, sum := range sums[row*registerCount:][:registerCount] {
				VCVTDQ2PS(sum, sum)
				VMULPS(Mem{Base: inverseNorms, Disp: i * unit.widthBytes}, sum, sum)
				VFMADD213PS(radius, scale, sum)
				if row > 0 {
					VMAXPS(sum, sums[i], sums[i])
				}
			}
		}
		for i, sum := range sums[:registerCount] {
			VMAXPS(Mem{Base: maxima, Disp: i * unit.widthBytes}, sum, sum)
			VMOVUPS(sum, Mem{Base: maxima, Disp: i * unit.widthBytes})
			VMAXPS(sum, highest, highest)
		}
		if tileRows == 4 {
			ADDQ(tripleStride, codes)
		}
		ADDQ(U32(8*tileRows), scales)
		SUBQ(U32(tileRows), rowCount)
		JMP(LabelRef(formatLabel("rows")))
		Label(formatLabel("done"))
	}
	IMUL3Q(U32(blockBytes/4), stride, cursor)
	ADDQ(cursor, directions)
	for _, pointer := range []Register{offsets, inverseNorms, maxima} {
		ADDQ(U32(blockBytes), pointer)
	}
	SUBQ(U32(blockBytes/4), locateParameter("directionCount"))
	JG(LabelRef("block"))

	result, other := YMM(), YMM()
	VMOVAPS(highest.AsY(), result)
	if unit.widthBytes == 64 {
		VEXTRACTF64X4(U8(1), highest, other)
		VMAXPS(other, result, result)
	}
	returnMaximum(result)
}

func generateQuantizeAlignments() {
	const roundUp, maxInt8Bits = 0x0a, 0x42fe0000
	declareFunction("quantizeAlignmentsAVX2", "func(projections, centerTerms *float32, gain float32, count int, alignments, maxima *int8)")
	projections, centerTerms, count := loadParameter("projections"), loadParameter("centerTerms"), loadParameter("count")
	alignments, maxima := loadParameter("alignments"), loadParameter("maxima")
	gain, limit := broadcastParameter("gain", YMM()), broadcastBits(maxInt8Bits, YMM())
	index, values, other := GP64(), YMM(), XMM()
	XORQ(index, index)
	Label("loop")
	VMOVUPS(Mem{Base: projections, Index: index, Scale: 4}, values)
	VSUBPS(Mem{Base: centerTerms, Index: index, Scale: 4}, values, values)
	VMULPS(gain, values, values)
	VMINPS(limit, values, values)
	VROUNDPS(U8(roundUp), values, values)
	VCVTPS2DQ(values, values)
	VEXTRACTI128(U8(1), values, other)
	VPACKSSDW(other, values.AsX(), values.AsX())
	VPACKSSWB(values.AsX(), values.AsX(), values.AsX())
	VMOVQ(values.AsX(), Mem{Base: alignments, Index: index, Scale: 1})
	VMOVQ(Mem{Base: maxima, Index: index, Scale: 1}, other)
	VPMAXSB(values.AsX(), other, other)
	VMOVQ(other, Mem{Base: maxima, Index: index, Scale: 1})
	ADDQ(U32(8), index)
	CMPQ(index, count)
	JL(LabelRef("loop"))
	VZEROUPPER()
	RET()
}
