package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// These repeat bitmaps.go of package kernel.
const (
	bitmapStepWords = 16
	termBytes       = 32
	termEndOffset   = 24
	continueClause  = 1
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
