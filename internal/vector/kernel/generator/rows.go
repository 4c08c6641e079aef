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

// generateDotRows emits a kernel that handles four rows per iteration and
// prefetches the four rows that are lookahead entries further down the list.
func generateDotRows(name string, newAccumulator func() accumulator) {
	declareFunction(name, "func(codes *byte, stride int, rows *uint32, count, lookahead int, query *int8, dots *int32)")
	unit := newAccumulator()
	parameter := func(name string) Mem {
		basic, _ := Param(name).Resolve()
		return basic.Addr
	}
	rows, query, dots, count := loadParameter("rows"), loadParameter("query"), loadParameter("dots"), loadParameter("count")

	Label("rows")
	offset := loadParameter("lookahead")
	var current, upcoming [4]Register
	var sums [4]VecVirtual
	locateRow := func(entry Mem) Register {
		address := GP64()
		MOVL(entry, address.As32())
		IMULQ(parameter("stride"), address)
		ADDQ(parameter("codes"), address)
		return address
	}
	for i := range sums {
		current[i] = locateRow(Mem{Base: rows, Disp: 4 * i})
		upcoming[i] = locateRow(Mem{Base: rows, Index: offset, Scale: 4, Disp: 4 * i})
		sums[i] = unit.newRegister()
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
	CMPQ(offset, parameter("stride"))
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
	VMOVUPS(half.AsX(), Mem{Base: dots})
	ADDQ(U32(16), rows)
	ADDQ(U32(16), dots)
	SUBQ(U32(4), count)
	JG(LabelRef("rows"))
	VZEROUPPER()
	RET()
}
