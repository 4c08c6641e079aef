package main

import (
	"math"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// generateScreenSketches emits a kernel that handles one group per iteration and
// prefetches the group that is lookahead entries further down the list.
func generateScreenSketches(name string, newRegister func() VecVirtual) {
	declareFunction(name, "func(sketches *byte, sketchBytes int, scales *float32, groups *uint32, bases *float32, count, lookahead int, tables *byte, unit, offset, factor, threshold float32, survivors *uint32) int")
	groups, bases, survivors, scales := loadParameter("groups"), loadParameter("bases"), loadParameter("survivors"), loadParameter("scales")
	count, lookahead, sketchBytes, tables := loadParameter("count"), loadParameter("lookahead"), loadParameter("sketchBytes"), loadParameter("tables")
	unit, offset := broadcastParameter("unit", newRegister()), broadcastParameter("offset", newRegister())
	factor, threshold := broadcastParameter("factor", newRegister()), broadcastParameter("threshold", newRegister())
	nibbleMask, survivorCount := broadcastBits(0x0f0f0f0f, newRegister()), GP64()
	widthBytes := int(nibbleMask.Size())
	XORQ(survivorCount, survivorCount)

	Label("group")
	current, upcoming, position, scale, base := GP64(), GP64(), GP64(), newRegister(), newRegister()
	MOVL(Mem{Base: groups}, current.As32())
	MOVL(current.As32(), Mem{Base: survivors, Index: survivorCount, Scale: 8})
	MOVL(Mem{Base: groups, Index: lookahead, Scale: 4}, upcoming.As32())
	PREFETCHT0(Mem{Base: scales, Index: upcoming, Scale: 8})
	VBROADCASTSS(Mem{Base: bases}, base)
	VBROADCASTSS(Mem{Base: scales, Index: current, Scale: 8, Disp: 4}, scale)
	VFMADD231PS(factor, scale, base)
	VBROADCASTSS(Mem{Base: scales, Index: current, Scale: 8}, scale)
	for _, address := range []Op{current, upcoming} {
		IMULQ(sketchBytes, address)
		ADDQ(locateParameter("sketches"), address)
	}
	// words sums pairs of bytes as 16-bit integers, and highBytes their upper halves.
	words, highBytes := newRegister(), newRegister()
	VPXOR(words.AsX(), words.AsX(), words.AsX())
	VPXOR(highBytes.AsX(), highBytes.AsX(), highBytes.AsX())
	XORQ(position, position)

	Label("line")
	PREFETCHT0(Mem{Base: upcoming, Index: position, Scale: 1})
	for displacement := 0; displacement < cacheLineBytes; displacement += widthBytes {
		low, high, lowTable, highTable := newRegister(), newRegister(), newRegister(), newRegister()
		VMOVUPS(Mem{Base: current, Index: position, Scale: 1, Disp: displacement}, low)
		VPSRLW(U8(4), low, high)
		VANDPS(nibbleMask, low, low)
		VANDPS(nibbleMask, high, high)
		VMOVUPS(Mem{Base: tables, Index: position, Scale: 2, Disp: displacement}, lowTable)
		VMOVUPS(Mem{Base: tables, Index: position, Scale: 2, Disp: displacement + cacheLineBytes}, highTable)
		VPSHUFB(low, lowTable, low)
		VPSHUFB(high, highTable, high)
		VPADDB(high, low, low)
		VPADDW(low, words, words)
		VPSRLW(U8(8), low, low)
		VPADDW(low, highBytes, highBytes)
	}
	ADDQ(U32(cacheLineBytes), position)
	CMPQ(position, sketchBytes)
	JL(LabelRef("line"))

	other, mask := newRegister(), position.As32()
	VPSLLW(U8(8), highBytes, other)
	VPSUBW(other, words, words)
	computeBounds := func(narrow Register, bounds VecVirtual) {
		VPMOVZXWD(narrow, bounds)
		VCVTDQ2PS(bounds, bounds)
		VFMADD213PS(offset, unit, bounds)
		VFMADD213PS(base, scale, bounds)
	}
	if widthBytes == 64 {
		Comment("Add the four 128-bit lanes of each sum.")
		VSHUFI64X2(U8(0x88), highBytes, words, other)
		VSHUFI64X2(U8(0xdd), highBytes, words, words)
		VPADDW(other, words, words)
		VSHUFI64X2(U8(0xd8), words, words, words)
		VEXTRACTI64X4(U8(1), words, other.AsY())
		VPADDW(other.AsY(), words.AsY(), words.AsY())
		computeBounds(words.AsY(), words)
		passed := K()
		VCMPPS(U8(greaterOrEqual), threshold, words, passed)
		KMOVW(passed, mask)
	} else {
		for half, sums := range []VecVirtual{words, highBytes} {
			VEXTRACTI128(U8(1), sums, other.AsX())
			VPADDW(other.AsX(), sums.AsX(), sums.AsX())
			computeBounds(sums.AsX(), sums)
			VCMPPS(U8(greaterOrEqual), threshold, sums, sums)
			VMOVMSKPS(sums, []Register{mask, current.As32()}[half])
		}
		SHLL(U8(8), current.As32())
		ORL(current.As32(), mask)
	}
	MOVL(mask, Mem{Base: survivors, Index: survivorCount, Scale: 8, Disp: 4})
	NEGL(mask)
	ADCQ(U8(0), survivorCount)
	ADDQ(U32(4), groups)
	ADDQ(U32(4), bases)
	DECQ(count)
	JG(LabelRef("group"))
	VZEROUPPER()
	Store(survivorCount, ReturnIndex(0))
	RET()
}

// generateListGroups emits a kernel that tests eight groups of a cluster per iteration.
func generateListGroups() {
	declareFunction("listGroupsAVX2", "func(clusters *uint32, clusterCount int, firstGroups *uint32, projections, lengths, clusterResiduals *float32, residuals *byte, alignments *int8, along, across, threshold float32, bitPositions *uint64, groups *uint32, bases *float32) int")
	clusters, firstGroups := loadParameter("clusters"), loadParameter("firstGroups")
	residuals, alignments := loadParameter("residuals"), loadParameter("alignments")
	along, across, threshold := broadcastParameter("along", YMM()), broadcastParameter("across", YMM()), broadcastParameter("threshold", YMM())
	position, group, remaining, count, scratch := GP64(), GP64(), GP64(), GP64(), GP64()
	XORQ(position, position)
	Label("prefetch")
	MOVL(Mem{Base: clusters, Index: position, Scale: 4}, scratch.As32())
	for _, displacement := range []int{0, 4} {
		MOVL(Mem{Base: firstGroups, Index: scratch, Scale: 4, Disp: displacement}, group.As32())
		PREFETCHT0(Mem{Base: alignments, Index: group, Scale: 1})
		PREFETCHT0(Mem{Base: residuals, Index: group, Scale: 1})
	}
	INCQ(position)
	CMPQ(position, locateParameter("clusterCount"))
	JL(LabelRef("prefetch"))

	bitPositions, groups, bases := loadParameter("bitPositions"), loadParameter("groups"), loadParameter("bases")
	inverseUnit := broadcastBits(math.Float32bits(1.0/math.MaxUint8), YMM())
	XORQ(count, count)
	Label("cluster")
	center, length, step := YMM(), YMM(), YMM()
	MOVL(Mem{Base: clusters}, scratch.As32())
	MOVL(Mem{Base: firstGroups, Index: scratch, Scale: 4}, group.As32())
	MOVL(Mem{Base: firstGroups, Index: scratch, Scale: 4, Disp: 4}, remaining.As32())
	SUBQ(group, remaining)
	VBROADCASTSS(Mem{Base: loadParameter("projections"), Index: scratch, Scale: 4}, center)
	VBROADCASTSS(Mem{Base: loadParameter("lengths"), Index: scratch, Scale: 4}, length)
	VMULPS(length, center, center)
	VBROADCASTSS(Mem{Base: loadParameter("clusterResiduals"), Index: scratch, Scale: 4}, step)
	VMULPS(inverseUnit, step, step)

	Label("groups")
	base, bound, order, first, mask := YMM(), YMM(), YMM(), YMM(), GP64()
	VPMOVSXBD(Mem{Base: alignments, Index: group, Scale: 1}, base)
	VCVTDQ2PS(base, base)
	VMULPS(along, base, base)
	VPMOVZXBD(Mem{Base: residuals, Index: group, Scale: 1}, bound)
	VCVTDQ2PS(bound, bound)
	VMULPS(step, bound, bound)
	VFMADD213PS(center, bound, base)
	VFMADD213PS(base, across, bound)
	VCMPPS(U8(greaterOrEqual), threshold, bound, bound)
	VMOVMSKPS(bound, mask.As32())
	MOVQ(U32(8), scratch)
	CMPQ(remaining, scratch)
	CMOVQLT(remaining, scratch)
	BZHIQ(scratch, mask, mask)
	VPMOVZXBD(Mem{Base: bitPositions, Index: mask, Scale: 8}, order)
	VPERMPS(base, order, base)
	VMOVD(group.As32(), first.AsX())
	VPBROADCASTD(first.AsX(), first)
	VPADDD(first, order, order)
	VMOVUPS(base, Mem{Base: bases, Index: count, Scale: 4})
	VMOVDQU(order, Mem{Base: groups, Index: count, Scale: 4})
	POPCNTQ(mask, mask)
	ADDQ(mask, count)
	ADDQ(U32(8), group)
	SUBQ(U32(8), remaining)
	JG(LabelRef("groups"))
	ADDQ(U32(4), clusters)
	DECQ(position)
	JG(LabelRef("cluster"))
	VZEROUPPER()
	Store(count, ReturnIndex(0))
	RET()
}

func generatePrefetchList() {
	declareFunction("prefetchListAMD64", "func(base *byte, stride int, indexes *uint32, count int)")
	base, stride, indexes, count := loadParameter("base"), loadParameter("stride"), loadParameter("indexes"), loadParameter("count")
	address, remaining := GP64(), GP64()
	Label("element")
	MOVL(Mem{Base: indexes}, address.As32())
	IMULQ(stride, address)
	MOVQ(stride, remaining)
	Label("line")
	PREFETCHT0(Mem{Base: base, Index: address, Scale: 1})
	ADDQ(U32(cacheLineBytes), address)
	SUBQ(U32(cacheLineBytes), remaining)
	JG(LabelRef("line"))
	ADDQ(U32(4), indexes)
	DECQ(count)
	JG(LabelRef("element"))
	RET()
}
