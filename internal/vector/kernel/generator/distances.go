package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
)

// distanceLookaheadRows repeats distances.go of package kernel.
const distanceLookaheadRows = 24

// generateMeasureDistances emits a kernel that handles one row per iteration, and prefetches a later one. Each 64-bit
// lane has one plane.
func generateMeasureDistances() {
	declareFunction("measureDistancesAVX2", "func(rows **uint64, count int, planes *uint64, wordCount int, results *uint64)")
	rows, count, planes := loadParameter("rows"), loadParameter("count"), loadParameter("planes")
	wordCount, results := loadParameter("wordCount"), loadParameter("results")
	nibbleMask, bitCounts, shifts, zero, scratch := YMM(), YMM(), YMM(), YMM(), GP64()
	MOVQ(U32(15), scratch)
	VMOVQ(scratch, nibbleMask.AsX())
	VPBROADCASTB(nibbleMask.AsX(), nibbleMask)
	Comment("bitCounts has the number of set bits of each nibble, and shifts the numbers 0 to 3.")
	MOVQ(U64(0x0302020102010100), scratch)
	VMOVQ(scratch, bitCounts.AsX())
	MOVQ(U64(0x0403030203020201), scratch)
	VPINSRQ(U8(1), scratch, bitCounts.AsX(), bitCounts.AsX())
	VINSERTI128(U8(1), bitCounts.AsX(), bitCounts, bitCounts)
	MOVQ(U32(0x03020100), scratch)
	VMOVQ(scratch, shifts.AsX())
	VPMOVZXBQ(shifts.AsX(), shifts)
	VPXOR(zero, zero, zero)
	row, upcoming, word, plane := GP64(), GP64(), GP64(), GP64()
	sums, low, high := YMM(), YMM(), YMM()

	Label("row")
	MOVQ(Mem{Base: rows}, row)
	MOVQ(Mem{Base: rows, Disp: 8 * distanceLookaheadRows}, upcoming)
	XORQ(word, word)
	Label("line")
	PREFETCHT0(Mem{Base: upcoming, Index: word, Scale: 8})
	ADDQ(U32(cacheLineBytes/8), word)
	CMPQ(word, wordCount)
	JLE(LabelRef("line"))
	VPXOR(sums, sums, sums)
	MOVQ(planes, plane)
	XORQ(word, word)

	Label("word")
	VPBROADCASTQ(Mem{Base: row, Index: word, Scale: 8, Disp: 8}, low)
	VPXOR(Mem{Base: plane}, low, low)
	VPSRLW(U8(4), low, high)
	VPAND(nibbleMask, low, low)
	VPAND(nibbleMask, high, high)
	VPSHUFB(low, bitCounts, low)
	VPSHUFB(high, bitCounts, high)
	VPADDB(low, high, low)
	VPSADBW(zero, low, low)
	VPADDQ(low, sums, sums)
	ADDQ(U32(32), plane)
	INCQ(word)
	CMPQ(word, wordCount)
	JL(LabelRef("word"))

	VPSLLVQ(shifts, sums, sums)
	VEXTRACTI128(U8(1), sums, high.AsX())
	VPADDQ(high.AsX(), sums.AsX(), sums.AsX())
	VPSHUFD(U8(0x4e), sums.AsX(), high.AsX())
	VPADDQ(high.AsX(), sums.AsX(), sums.AsX())
	MOVQ(Mem{Base: row}, scratch)
	MOVQ(scratch, Mem{Base: results})
	VMOVQ(sums.AsX(), Mem{Base: results, Disp: 8})
	ADDQ(U32(16), results)
	ADDQ(U32(8), rows)
	DECQ(count)
	JG(LabelRef("row"))
	VZEROUPPER()
	RET()
}
