package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// accumulator emits the multiply-add of one instruction set.
type accumulator struct {
	widthBytes  int
	newRegister func() VecVirtual
	// add adds the products of four adjacent bytes to each int32 of sum.
	add func(signed Op, unsigned, sum VecVirtual)
}

func newVNNIAccumulator() accumulator {
	return accumulator{64, ZMM, func(signed Op, unsigned, sum VecVirtual) { VPDPBUSD(signed, unsigned, sum) }}
}

func newAVX2Accumulator() accumulator {
	ones := YMM()
	VPCMPEQW(ones, ones, ones)
	VPSRLW(U8(15), ones, ones)
	return accumulator{32, YMM, func(signed Op, unsigned, sum VecVirtual) {
		products := YMM()
		VPMADDUBSW(signed, unsigned, products)
		VPMADDWD(ones, products, products)
		VPADDD(products, sum, sum)
	}}
}

// generateScoreRows emits a kernel that handles four rows per iteration and
// prefetches the four rows that are lookahead entries further down the list.
func generateScoreRows(name string, newAccumulator func() accumulator) {
	declareFunction(name, "func(codes *byte, stride int, scales *float32, rows *uint32, count, lookahead int, query *int8, offset int32, factor, threshold float32, values *float32, masks *byte)")
	unit := newAccumulator()
	bias, factor, threshold := broadcastParameter("offset", XMM()), broadcastParameter("factor", XMM()), broadcastParameter("threshold", XMM())
	rows, query, values, masks := loadParameter("rows"), loadParameter("query"), loadParameter("values"), loadParameter("masks")

	Label("rows")
	offset, scales := loadParameter("lookahead"), loadParameter("scales")
	var current, upcoming [4]Register
	var sums [4]VecVirtual
	pairs := [2]VecVirtual{XMM(), XMM()}
	for i := range sums {
		row, upcomingRow := GP64(), GP64()
		MOVL(Mem{Base: rows, Disp: 4 * i}, row.As32())
		MOVL(Mem{Base: rows, Index: offset, Scale: 4, Disp: 4 * i}, upcomingRow.As32())
		if scale := (Mem{Base: scales, Index: row, Scale: 8}); i%2 == 0 {
			VMOVSD(scale, pairs[i/2])
		} else {
			VMOVHPS(scale, pairs[i/2], pairs[i/2])
		}
		PREFETCHT0(Mem{Base: scales, Index: upcomingRow, Scale: 8})
		for _, address := range []Register{row, upcomingRow} {
			IMULQ(locateParameter("stride"), address)
			ADDQ(locateParameter("codes"), address)
		}
		current[i], upcoming[i], sums[i] = row, upcomingRow, unit.newRegister()
		VPXOR(sums[i].AsX(), sums[i].AsX(), sums[i].AsX())
	}
	XORQ(offset, offset)

	Label("line")
	for displacement := 0; displacement < cacheLineBytes; displacement += unit.widthBytes {
		signed := unit.newRegister()
		VMOVUPS(Mem{Base: query, Index: offset, Scale: 1, Disp: displacement}, signed)
		for i, sum := range sums {
			unsigned := unit.newRegister()
			VMOVUPS(Mem{Base: current[i], Index: offset, Scale: 1, Disp: displacement}, unsigned)
			unit.add(signed, unsigned, sum)
		}
	}
	for _, row := range upcoming {
		PREFETCHT0(Mem{Base: row, Index: offset, Scale: 1})
	}
	ADDQ(U32(cacheLineBytes), offset)
	CMPQ(offset, locateParameter("stride"))
	JL(LabelRef("line"))

	Comment("Transpose and add until each 128-bit lane holds one partial sum per row.")
	interleave := func(low, high func(...Op), first, second VecVirtual) {
		upper := unit.newRegister()
		high(second, first, upper)
		low(second, first, first)
		VPADDD(upper, first, first)
	}
	interleave(VPUNPCKLDQ, VPUNPCKHDQ, sums[0], sums[1])
	interleave(VPUNPCKLDQ, VPUNPCKHDQ, sums[2], sums[3])
	interleave(VPUNPCKLQDQ, VPUNPCKHQDQ, sums[0], sums[2])
	half := YMM()
	if unit.widthBytes == 64 {
		VEXTRACTI64X4(U8(1), sums[0], half)
		VPADDD(half, sums[0].AsY(), sums[0].AsY())
	}
	VEXTRACTI128(U8(1), sums[0].AsY(), half.AsX())
	VPADDD(half.AsX(), sums[0].AsX(), half.AsX())
	bound, scale, radius, mask := half.AsX(), XMM(), XMM(), GP32()
	VPADDD(bias, bound, bound)
	VCVTDQ2PS(bound, bound)
	VSHUFPS(U8(0x88), pairs[1], pairs[0], scale)
	VSHUFPS(U8(0xdd), pairs[1], pairs[0], radius)
	VMULPS(scale, bound, bound)
	VFMADD231PS(factor, radius, bound)
	VMOVUPS(bound, Mem{Base: values})
	VCMPPS(U8(greaterOrEqual), threshold, bound, bound)
	VMOVMSKPS(bound, mask)
	MOVB(mask.As8(), Mem{Base: masks})
	ADDQ(U32(16), rows)
	ADDQ(U32(16), values)
	INCQ(masks)
	SUBQ(U32(4), locateParameter("count"))
	JG(LabelRef("rows"))
	VZEROUPPER()
	RET()
}
