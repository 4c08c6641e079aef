package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// inOrderQuadwords is the VPERMQ pattern that undoes the interleaving of a 256-bit pack instruction.
const inOrderQuadwords = 0xd8

func generateFoldMaxima() {
	declareFunction("foldMaximaAVX2", "func(maxima, bounds *int16, length, period int)")
	maxima, bounds, length, period := loadParameter("maxima"), loadParameter("bounds"), loadParameter("length"), loadParameter("period")
	var results [8]VecVirtual
	for i := range results {
		results[i] = YMM()
		VMOVUPS(Mem{Base: bounds, Disp: 32 * i}, results[i])
	}
	Label("loop")
	for i, result := range results {
		VPMAXSW(Mem{Base: bounds, Disp: 32 * i}, result, result)
	}
	LEAQ(Mem{Base: bounds, Index: period, Scale: 2}, bounds)
	SUBQ(period, length)
	JG(LabelRef("loop"))
	for i, result := range results {
		VMOVUPS(result, Mem{Base: maxima, Disp: 32 * i})
	}
	VZEROUPPER()
	RET()
}

// generateSelectBounds emits a kernel that stores a survivor for every tile, and keeps it only if it has a row.
// matchTile emits the comparison of the 32 bounds at its first argument.
func generateSelectBounds(name string, newRegister func() VecVirtual, matchTile func(bounds Register, lowest, width VecVirtual, mask Register)) {
	declareFunction(name, "func(bounds *int16, tileCount int, lowest, width uint16, firstRow uint32, survivors *uint32) int")
	bounds, tileCount, survivors := loadParameter("bounds"), loadParameter("tileCount"), loadParameter("survivors")
	row := Load(Param("firstRow"), GP32())
	lowest, width := newRegister(), newRegister()
	VPBROADCASTW(locateParameter("lowest"), lowest)
	VPBROADCASTW(locateParameter("width"), width)
	count, mask := GP64(), GP32()
	XORQ(count, count)
	Label("tile")
	matchTile(bounds, lowest, width, mask)
	MOVL(row, Mem{Base: survivors, Index: count, Scale: 8})
	MOVL(mask, Mem{Base: survivors, Index: count, Scale: 8, Disp: 4})
	NEGL(mask)
	ADCQ(U8(0), count)
	ADDL(U32(32), row)
	ADDQ(U32(64), bounds)
	DECQ(tileCount)
	JG(LabelRef("tile"))
	VZEROUPPER()
	Store(count, ReturnIndex(0))
	RET()
}

func matchTileAVX512(bounds Register, lowest, width VecVirtual, mask Register) {
	const lessOrEqual = 2
	offsets, matches := ZMM(), K()
	VMOVUPS(Mem{Base: bounds}, offsets)
	VPSUBW(lowest, offsets, offsets)
	VPCMPUW(U8(lessOrEqual), width, offsets, matches)
	KMOVD(matches, mask)
}

func matchTileAVX2(bounds Register, lowest, width VecVirtual, mask Register) {
	// An excess is zero for a bound in the range. Packing keeps it nonzero otherwise.
	excesses := [2]VecVirtual{YMM(), YMM()}
	for i, excess := range excesses {
		VMOVUPS(Mem{Base: bounds, Disp: 32 * i}, excess)
		VPSUBW(lowest, excess, excess)
		VPSUBUSW(width, excess, excess)
	}
	packed, zero := YMM(), YMM()
	VPXOR(zero, zero, zero)
	VPACKSSWB(excesses[1], excesses[0], packed)
	VPERMQ(U8(inOrderQuadwords), packed, packed)
	VPCMPEQB(zero, packed, packed)
	VPMOVMSKB(packed, mask)
}
