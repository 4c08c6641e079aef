package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// These repeat entries.go of package kernel.
const (
	codeLookaheadRows     = 8
	scanLookaheadTasks    = 4
	memberLookaheadTasks  = 24
	scanTaskBytes         = 16
	entryBlockHeaderBytes = 128
)

// generateMultiplyCodes emits a kernel that handles one row per iteration, and prefetches a later one.
func generateMultiplyCodes(name string, newRegister func() VecVirtual) {
	declareFunction(name, "func(rows **int8, count int, query *int16, width int, products *int32)")
	rows, count, query := loadParameter("rows"), loadParameter("count"), loadParameter("query")
	width, products := loadParameter("width"), loadParameter("products")
	row, upcoming, offset := GP64(), GP64(), GP64()
	dot, squares := newRegister(), newRegister()

	Label("row")
	MOVQ(Mem{Base: rows}, row)
	MOVQ(Mem{Base: rows, Disp: 8 * codeLookaheadRows}, upcoming)
	VPXOR(dot.AsX(), dot.AsX(), dot.AsX())
	VPXOR(squares.AsX(), squares.AsX(), squares.AsX())
	XORQ(offset, offset)

	Label("line")
	PREFETCHT0(Mem{Base: upcoming, Index: offset, Scale: 1})
	for first := 0; first < cacheLineBytes; first += int(dot.Size()) / 2 {
		codes, product := newRegister(), newRegister()
		VPMOVSXBW(Mem{Base: row, Index: offset, Scale: 1, Disp: first}, codes)
		VPMADDWD(Mem{Base: query, Index: offset, Scale: 2, Disp: 2 * first}, codes, product)
		VPMADDWD(codes, codes, codes)
		VPADDD(product, dot, dot)
		VPADDD(codes, squares, squares)
	}
	ADDQ(U32(cacheLineBytes), offset)
	CMPQ(offset, width)
	JL(LabelRef("line"))

	addUpperHalves(dot, squares)
	half := XMM()
	VPHADDD(squares.AsY(), dot.AsY(), dot.AsY())
	VEXTRACTI128(U8(1), dot.AsY(), half)
	VPADDD(half, dot.AsX(), half)
	VPHADDD(half, half, half)
	VMOVQ(half, Mem{Base: products})
	ADDQ(U32(8), rows)
	ADDQ(U32(8), products)
	DECQ(count)
	JG(LabelRef("row"))
	VZEROUPPER()
	RET()
}

// addUpperHalves folds 512-bit sums of int32 into their lower halves.
func addUpperHalves(sums ...VecVirtual) {
	for _, sum := range sums {
		if sum.Size() == 64 {
			half := YMM()
			VEXTRACTI64X4(U8(1), sum, half)
			VPADDD(half, sum.AsY(), sum.AsY())
		}
	}
}

// generateScanEntries emits a kernel that handles one block per iteration, and prefetches a later one.
func generateScanEntries(name string, newRegister func() VecVirtual, and func(...Op)) {
	declareFunction(name, "func(tasks *byte, count int, tables *byte, width int, sumGain int16, caps *int16)")
	tasks, count, tables := loadParameter("tasks"), loadParameter("count"), loadParameter("tables")
	signBytes, caps := loadParameter("width"), loadParameter("caps")
	ADDQ(signBytes, signBytes)
	nibbleMask, sumGain, slots, scratch := newRegister(), YMM(), YMM(), GP64()
	MOVQ(U32(15), scratch)
	VMOVQ(scratch, nibbleMask.AsX())
	VPBROADCASTB(nibbleMask.AsX(), nibbleMask)
	VPBROADCASTW(locateParameter("sumGain"), sumGain)
	Comment("slots has the numbers 1 to 16.")
	MOVQ(U64(0x0807060504030201), scratch)
	VMOVQ(scratch, slots.AsX())
	MOVQ(U64(0x100f0e0d0c0b0a09), scratch)
	VPINSRQ(U8(1), scratch, slots.AsX(), slots.AsX())
	VPMOVZXBW(slots.AsX(), slots)
	block, upcoming, offset := GP64(), GP64(), GP64()
	// words sums pairs of bytes as 16-bit numbers, and odds their upper bytes alone.
	words, odds := newRegister(), newRegister()

	Label("block")
	MOVQ(Mem{Base: tasks}, block)
	MOVQ(Mem{Base: tasks, Disp: scanTaskBytes * scanLookaheadTasks}, upcoming)
	PREFETCHT0(Mem{Base: upcoming})
	PREFETCHT0(Mem{Base: upcoming, Disp: cacheLineBytes})
	VPXOR(words.AsX(), words.AsX(), words.AsX())
	VPXOR(odds.AsX(), odds.AsX(), odds.AsX())
	XORQ(offset, offset)

	Label("line")
	PREFETCHT0(Mem{Base: upcoming, Index: offset, Scale: 1, Disp: entryBlockHeaderBytes})
	for first := 0; first < cacheLineBytes; first += int(words.Size()) {
		low, high, lowTable, highTable := newRegister(), newRegister(), newRegister(), newRegister()
		VMOVUPS(Mem{Base: block, Index: offset, Scale: 1, Disp: entryBlockHeaderBytes + first}, low)
		VMOVUPS(Mem{Base: tables, Index: offset, Scale: 2, Disp: first}, lowTable)
		VMOVUPS(Mem{Base: tables, Index: offset, Scale: 2, Disp: cacheLineBytes + first}, highTable)
		VPSRLW(U8(4), low, high)
		and(nibbleMask, low, low)
		and(nibbleMask, high, high)
		VPSHUFB(low, lowTable, low)
		VPSHUFB(high, highTable, high)
		VPADDB(low, high, low)
		VPADDW(low, words, words)
		VPSRLW(U8(8), low, low)
		VPADDW(low, odds, odds)
	}
	ADDQ(U32(cacheLineBytes), offset)
	CMPQ(offset, signBytes)
	JL(LabelRef("line"))

	sums, term := YMM(), YMM()
	if words.Size() == 64 {
		for _, sum := range []VecVirtual{words, odds} {
			VEXTRACTI64X4(U8(1), sum, term)
			VPADDW(term, sum.AsY(), sum.AsY())
		}
	}
	Comment("The even bytes are slots 0 to 7, and the odd ones slots 8 to 15.")
	VPSLLW(U8(8), odds.AsY(), term)
	VPSUBW(term, words.AsY(), sums)
	VPERM2I128(U8(0x21), odds.AsY(), sums, term)
	VPBLENDD(U8(0xf0), odds.AsY(), sums, sums)
	VPADDW(term, sums, sums)
	VPMULLW(sumGain, sums, sums)
	VPBROADCASTW(Mem{Base: tasks, Disp: 10}, term)
	VPADDW(term, sums, sums)
	VPMULHRSW(Mem{Base: block}, sums, sums)
	VPBROADCASTW(Mem{Base: tasks, Disp: 8}, term)
	VPMULHRSW(Mem{Base: block, Disp: 32}, term, term)
	VPADDW(term, sums, sums)
	VPBROADCASTW(Mem{Base: tasks, Disp: 12}, term)
	VPMINSW(term, sums, sums)
	Comment("term becomes all ones in the unused slots, which are then set to the sign bit.")
	VPBROADCASTW(Mem{Base: tasks, Disp: 14}, term)
	VPCMPGTW(term, slots, term)
	VPANDN(sums, term, sums)
	VPSLLW(U8(15), term, term)
	VPOR(term, sums, sums)
	VMOVDQU(sums, Mem{Base: caps})
	ADDQ(U32(32), caps)
	ADDQ(U32(scanTaskBytes), tasks)
	DECQ(count)
	JG(LabelRef("block"))
	VZEROUPPER()
	RET()
}

// generateSelectMembers emits a kernel that gathers the bits of one block per iteration, and prefetches a later one.
func generateSelectMembers() {
	const rowsOffset, slotCountOffset, blockRows = 64, 14, 16
	declareFunction("selectMembersAVX512", "func(tasks *byte, count int, members *uint64, wordCount int, slots, rows *uint32) int")
	tasks, count, members := loadParameter("tasks"), loadParameter("count"), loadParameter("members")
	wordCount, slots, rows := loadParameter("wordCount"), loadParameter("slots"), loadParameter("rows")
	scratch, block, memberCount := GP64(), GP64(), GP64()
	slotNumbers, slotStep, lastIndex, one := ZMM(), ZMM(), ZMM(), ZMM()
	MOVQ(U64(0x0706050403020100), scratch)
	VMOVQ(scratch, slotNumbers.AsX())
	MOVQ(U64(0x0f0e0d0c0b0a0908), scratch)
	VPINSRQ(U8(1), scratch, slotNumbers.AsX(), slotNumbers.AsX())
	VPMOVZXBD(slotNumbers.AsX(), slotNumbers)
	MOVL(U32(blockRows), scratch.As32())
	VPBROADCASTD(scratch.As32(), slotStep)
	VPSRLD(U8(4), slotStep, one)
	Comment("lastIndex is that of the last 32 bits of members.")
	LEAQ(Mem{Base: wordCount, Index: wordCount, Scale: 1, Disp: -1}, scratch)
	VPBROADCASTD(scratch.As32(), lastIndex)
	XORQ(memberCount, memberCount)
	blockRowNumbers, indexes, words, usedMask, isSelected := ZMM(), ZMM(), ZMM(), GP32(), K()

	Label("block")
	MOVQ(Mem{Base: tasks, Disp: scanTaskBytes * memberLookaheadTasks}, block)
	PREFETCHT0(Mem{Base: block, Disp: rowsOffset})
	MOVQ(Mem{Base: tasks}, block)
	VMOVDQU32(Mem{Base: block, Disp: rowsOffset}, blockRowNumbers)
	MOVWLZX(Mem{Base: tasks, Disp: slotCountOffset}, scratch.As32())
	MOVL(U32(1<<blockRows-1), usedMask)
	BZHIL(scratch.As32(), usedMask, usedMask)
	KMOVW(usedMask, isSelected)
	VPSRLD(U8(5), blockRowNumbers, indexes)
	VPMINUD(lastIndex, indexes, indexes)
	VPXORD(words, words, words)
	VPGATHERDD(Mem{Base: members, Index: indexes, Scale: 4}, isSelected, words)
	VPRORVD(blockRowNumbers, words, words)
	VPTESTMD(one, words, isSelected)
	VPCOMPRESSD(slotNumbers, isSelected, indexes)
	VMOVDQU32(indexes, Mem{Base: slots, Index: memberCount, Scale: 4})
	VPCOMPRESSD(blockRowNumbers, isSelected, blockRowNumbers)
	VMOVDQU32(blockRowNumbers, Mem{Base: rows, Index: memberCount, Scale: 4})
	KMOVW(isSelected, scratch.As32())
	POPCNTL(scratch.As32(), scratch.As32())
	ADDQ(scratch, memberCount)
	VPADDD(slotStep, slotNumbers, slotNumbers)
	ADDQ(U32(scanTaskBytes), tasks)
	DECQ(count)
	JG(LabelRef("block"))
	VZEROUPPER()
	Store(memberCount, ReturnIndex(0))
	RET()
}
