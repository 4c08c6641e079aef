package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
)

// generateTransform emits transformElements of package kernel, with the same operations on each element.
func generateTransform() {
	declareFunction("transformAVX2", "func(values, weights *float32, length int)")
	values, weights, length := loadParameter("values"), loadParameter("weights"), loadParameter("length")
	index, half, partner := GP64(), GP64(), GP64()
	own, swapped, sums := YMM(), YMM(), YMM()

	Comment("The first three levels are within a register.")
	XORQ(index, index)
	Label("register")
	VMOVUPS(Mem{Base: values, Index: index, Scale: 4}, own)
	VMULPS(Mem{Base: weights, Index: index, Scale: 4}, own, own)
	combineHalves := func(upperMask uint8) {
		VADDPS(swapped, own, sums)
		VSUBPS(own, swapped, own)
		VBLENDPS(U8(upperMask), own, sums, own)
	}
	VPERMILPS(U8(0xb1), own, swapped)
	combineHalves(0xaa)
	VPERMILPS(U8(0x4e), own, swapped)
	combineHalves(0xcc)
	VPERM2F128(U8(1), own, own, swapped)
	combineHalves(0xf0)
	VMOVUPS(own, Mem{Base: values, Index: index, Scale: 4})
	ADDQ(U32(8), index)
	CMPQ(index, length)
	JL(LabelRef("register"))

	MOVQ(U32(8), half)
	Label("level")
	CMPQ(half, length)
	JGE(LabelRef("done"))
	LEAQ(Mem{Base: values, Index: half, Scale: 4}, partner)
	XORQ(index, index)
	Label("pair")
	VMOVUPS(Mem{Base: values, Index: index, Scale: 4}, own)
	VMOVUPS(Mem{Base: partner, Index: index, Scale: 4}, swapped)
	VADDPS(swapped, own, sums)
	VSUBPS(swapped, own, own)
	VMOVUPS(sums, Mem{Base: values, Index: index, Scale: 4})
	VMOVUPS(own, Mem{Base: partner, Index: index, Scale: 4})
	Comment("The next index is the next multiple of 8 that lacks the bit of half.")
	ORQ(half, index)
	ADDQ(U32(8), index)
	ORQ(half, index)
	XORQ(half, index)
	CMPQ(index, length)
	JL(LabelRef("pair"))
	ADDQ(half, half)
	JMP(LabelRef("level"))

	Label("done")
	VZEROUPPER()
	RET()
}
