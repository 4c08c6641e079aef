package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// These repeat bitmaps.go of package kernel.
const (
	bitmapStepWords  = 16
	listedChunkWords = 256
	termBytes        = 32
	termEndOffset    = 24
	continueClause   = 1
)

const bitmapLookaheadBytes = 768

// generateIntersectClauses emits a kernel that handles bitmapStepWords words of every term per iteration.
func generateIntersectClauses() {
	declareFunction("intersectClausesAVX2", "func(result *uint64, wordCount int, terms *byte, termCount int)")
	result, wordCount := loadParameter("result"), loadParameter("wordCount")
	terms, termCount := loadParameter("terms"), loadParameter("termCount")
	index, term, remainingCount, words, negation := GP64(), GP64(), GP64(), GP64(), YMM()
	var intersections, unions [bitmapStepWords / 4]VecVirtual
	for i := range unions {
		intersections[i], unions[i] = YMM(), YMM()
		VPXOR(unions[i], unions[i], unions[i])
	}
	XORQ(index, index)

	Label("step")
	for _, intersection := range intersections {
		VPCMPEQD(unions[0], unions[0], intersection)
	}
	MOVQ(terms, term)
	MOVQ(termCount, remainingCount)

	Label("term")
	MOVQ(Mem{Base: term}, words)
	for offset := 0; offset < 8*bitmapStepWords; offset += cacheLineBytes {
		PREFETCHT0(Mem{Base: words, Index: index, Scale: 8, Disp: bitmapLookaheadBytes + offset})
	}
	for i, union := range unions {
		VPOR(Mem{Base: words, Index: index, Scale: 8, Disp: 32 * i}, union, union)
	}
	CMPQ(Mem{Base: term, Disp: termEndOffset}, U8(continueClause))
	JE(LabelRef("next"))
	VPBROADCASTQ(Mem{Base: term, Disp: termEndOffset}, negation)
	for i, union := range unions {
		VPXOR(negation, union, union)
		VPAND(union, intersections[i], intersections[i])
		VPXOR(union, union, union)
	}

	Label("next")
	ADDQ(U32(termBytes), term)
	DECQ(remainingCount)
	JG(LabelRef("term"))
	for i, intersection := range intersections {
		VMOVDQU(intersection, Mem{Base: result, Index: index, Scale: 8, Disp: 32 * i})
	}
	ADDQ(U32(bitmapStepWords), index)
	CMPQ(index, wordCount)
	JL(LabelRef("step"))
	VZEROUPPER()
	RET()
}

// generateListSetBits emits a kernel that takes the highest bit of each 32-bit lane of a cache line, until none is left.
// It tests that after every second bit, which a sparse line rarely exceeds.
func generateListSetBits() {
	declareFunction("listSetBitsAVX512", "func(chunk *uint64, firstIndex uint32, indexes *uint32) int")
	chunk, indexes := loadParameter("chunk"), loadParameter("indexes")
	highestIndexes, lineBits, highestBit, scratch := ZMM(), ZMM(), ZMM(), GP64()
	Comment("highestIndexes has the index of the highest bit of each lane.")
	MOVQ(U64(0x0807060504030201), scratch)
	VMOVQ(scratch, highestIndexes.AsX())
	MOVQ(U64(0x100f0e0d0c0b0a09), scratch)
	VPINSRQ(U8(1), scratch, highestIndexes.AsX(), highestIndexes.AsX())
	VPMOVZXBD(highestIndexes.AsX(), highestIndexes)
	VPSLLD(U8(5), highestIndexes, highestIndexes)
	Load(Param("firstIndex"), scratch.As32())
	DECL(scratch.As32())
	VPBROADCASTD(scratch.As32(), lineBits)
	VPADDD(lineBits, highestIndexes, highestIndexes)
	MOVL(U32(8*cacheLineBytes), scratch.As32())
	VPBROADCASTD(scratch.As32(), lineBits)
	MOVL(U32(1<<31), scratch.As32())
	VPBROADCASTD(scratch.As32(), highestBit)
	offset, count, lanes, zeroCounts, found, isSet := GP64(), GP64(), ZMM(), ZMM(), ZMM(), K()
	XORQ(offset, offset)
	XORQ(count, count)

	Label("line")
	VMOVDQU32(Mem{Base: chunk, Index: offset, Scale: 1}, lanes)
	VPTESTMD(lanes, lanes, isSet)

	Label("bits")
	for range 2 {
		VPLZCNTD(lanes, zeroCounts)
		VPSUBD(zeroCounts, highestIndexes, found)
		VPCOMPRESSD(found, isSet, found)
		VMOVDQU32(found, Mem{Base: indexes, Index: count, Scale: 4})
		KMOVW(isSet, scratch.As32())
		POPCNTL(scratch.As32(), scratch.As32())
		ADDQ(scratch, count)
		VPSRLVD(zeroCounts, highestBit, found)
		VPXORD(found, lanes, lanes)
		VPTESTMD(lanes, lanes, isSet)
	}
	KORTESTW(isSet, isSet)
	JNE(LabelRef("bits"))
	VPADDD(lineBits, highestIndexes, highestIndexes)
	ADDQ(U32(cacheLineBytes), offset)
	CMPQ(offset, U32(8*listedChunkWords))
	JL(LabelRef("line"))
	VZEROUPPER()
	Store(count, ReturnIndex(0))
	RET()
}
