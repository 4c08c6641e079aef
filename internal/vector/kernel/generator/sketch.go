package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// generateScreenSketches emits a kernel that handles one group per iteration and
// prefetches the group that is lookahead entries further down the list.
func generateScreenSketches(name string, newAccumulator func() accumulator) {
	declareFunction(name, "func(sketches *byte, sketchBytes int, groups *uint32, count, lookahead int, query *int8, maxima *int32)")
	unit := newAccumulator()
	groups, count, maxima, lookahead := loadParameter("groups"), loadParameter("count"), loadParameter("maxima"), loadParameter("lookahead")
	pattern, levelMask := GP32(), unit.newRegister()
	MOVL(U32(0x03030303), pattern)
	VMOVD(pattern, levelMask.AsX())
	VPBROADCASTD(levelMask.AsX(), levelMask)

	Label("group")
	current, upcoming := GP64(), GP64()
	MOVL(Mem{Base: groups}, current.As32())
	MOVL(Mem{Base: groups, Index: lookahead, Scale: 4}, upcoming.As32())
	for _, address := range []Op{current, upcoming} {
		IMULQ(locateParameter("sketchBytes"), address)
		ADDQ(locateParameter("sketches"), address)
	}
	// The two sums hold different rows for 32-byte registers, and different dimensions otherwise.
	sums := [2]VecVirtual{unit.newRegister(), unit.newRegister()}
	for _, sum := range sums {
		VPXOR(sum.AsX(), sum.AsX(), sum.AsX())
	}
	query, offset := loadParameter("query"), GP64()
	XORQ(offset, offset)

	Label("line")
	PREFETCHT0(Mem{Base: upcoming, Index: offset, Scale: 1})
	for half := range cacheLineBytes / unit.widthBytes {
		packed := unit.newRegister()
		VMOVUPS(Mem{Base: current, Index: offset, Scale: 1, Disp: 32 * half}, packed)
		for step := range 4 {
			levels, signed := unit.newRegister(), unit.newRegister()
			if step > 0 {
				VPSRLW(U8(2), packed, packed)
			}
			VANDPS(levelMask, packed, levels)
			VPBROADCASTD(Mem{Base: query, Disp: 4 * step}, signed)
			if unit.widthBytes == 32 {
				unit.add(signed, levels, sums[half])
			} else {
				unit.add(signed, levels, sums[step%2])
			}
		}
	}
	ADDQ(U32(16), query)
	ADDQ(U32(cacheLineBytes), offset)
	CMPQ(offset, locateParameter("sketchBytes"))
	JL(LabelRef("line"))

	if unit.widthBytes == 64 {
		VPADDD(sums[1], sums[0], sums[0])
		VEXTRACTI64X4(U8(1), sums[0], sums[1].AsY())
	}
	maximum, other := sums[0].AsX(), sums[1].AsX()
	VPMAXSD(sums[1].AsY(), sums[0].AsY(), sums[0].AsY())
	VEXTRACTI128(U8(1), sums[0].AsY(), other)
	VPMAXSD(other, maximum, maximum)
	for _, order := range []U8{0x4e, 0xb1} {
		VPSHUFD(order, maximum, other)
		VPMAXSD(other, maximum, maximum)
	}
	VMOVSS(maximum, Mem{Base: maxima})
	ADDQ(U32(4), groups)
	ADDQ(U32(4), maxima)
	DECQ(count)
	JG(LabelRef("group"))
	VZEROUPPER()
	RET()
}
