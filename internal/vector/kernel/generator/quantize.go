package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

func generateWiden() {
	declareFunction("widenAVX2", "func(wide *float64, narrow *float32, length int) float32")
	wide, narrow, length := loadParameter("wide"), loadParameter("narrow"), loadParameter("length")
	magnitudeMask, largest, values := broadcastBits(0x7fffffff, YMM()), YMM(), YMM()
	VXORPS(largest, largest, largest)
	Label("loop")
	VANDPS(Mem{Base: narrow}, magnitudeMask, values)
	VMAXPS(values, largest, largest)
	for half := range 2 {
		VCVTPS2PD(Mem{Base: narrow, Disp: 16 * half}, values)
		VMOVUPD(values, Mem{Base: wide, Disp: 32 * half})
	}
	ADDQ(U32(32), narrow)
	ADDQ(U32(64), wide)
	SUBQ(U32(8), length)
	JG(LabelRef("loop"))
	returnMaximum(largest)
}

// returnMaximum returns the largest of the eight float32 values of a register.
func returnMaximum(values VecVirtual) {
	other := XMM()
	VEXTRACTF128(U8(1), values, other)
	VMAXPS(other, values.AsX(), values.AsX())
	for _, order := range []U8{0x4e, 0xb1} {
		VPSHUFD(order, values.AsX(), other)
		VMAXPS(other, values.AsX(), values.AsX())
	}
	VZEROUPPER()
	Store(values.AsX(), ReturnIndex(0))
	RET()
}

// sumLanes returns a register whose first float64 is the sum of the four in values.
func sumLanes(values VecVirtual) VecVirtual {
	total := XMM()
	VEXTRACTF128(U8(1), values, total)
	VADDPD(values.AsX(), total, total)
	VHADDPD(total, total, total)
	return total
}

func generateQuantize() {
	const roundToNearest = 0x08
	declareFunction("quantizeAVX2", "func(values *float64, length int, gain float64, codes *int8) (codeSum, codeSquares, errorSquares float64)")
	values, length, codes := loadParameter("values"), loadParameter("length"), loadParameter("codes")
	gain, scaled, rounded, sums := YMM(), YMM(), YMM(), []VecVirtual{YMM(), YMM(), YMM()}
	VBROADCASTSD(locateParameter("gain"), gain)
	for _, sum := range sums {
		VXORPD(sum, sum, sum)
	}
	Label("loop")
	VMULPD(Mem{Base: values}, gain, scaled)
	VROUNDPD(U8(roundToNearest), scaled, rounded)
	VSUBPD(rounded, scaled, scaled)
	VADDPD(rounded, sums[0], sums[0])
	VFMADD231PD(rounded, rounded, sums[1])
	VFMADD231PD(scaled, scaled, sums[2])
	VCVTPD2DQY(rounded, rounded.AsX())
	VPACKSSDW(rounded.AsX(), rounded.AsX(), rounded.AsX())
	VPACKSSWB(rounded.AsX(), rounded.AsX(), rounded.AsX())
	VMOVSS(rounded.AsX(), Mem{Base: codes})
	ADDQ(U32(32), values)
	ADDQ(U32(4), codes)
	SUBQ(U32(4), length)
	JG(LabelRef("loop"))
	for i, sum := range sums {
		sums[i] = sumLanes(sum)
	}
	VZEROUPPER()
	for i, sum := range sums {
		Store(sum, ReturnIndex(i))
	}
	RET()
}

func generateSubtractCenter() {
	declareFunction("subtractCenterAVX2", "func(values *float64, weight float64, center *float32, centerGain float64, length int, signs *byte) (squares, absoluteSum float64)")
	values, center, length, signs := loadParameter("values"), loadParameter("center"), loadParameter("length"), loadParameter("signs")
	weight, centerGain, signBit, squares, absoluteSum := YMM(), YMM(), YMM(), YMM(), YMM()
	VBROADCASTSD(locateParameter("weight"), weight)
	VBROADCASTSD(locateParameter("centerGain"), centerGain)
	VPCMPEQD(signBit, signBit, signBit)
	VPSLLQ(U8(63), signBit, signBit)
	VXORPD(squares, squares, squares)
	VXORPD(absoluteSum, absoluteSum, absoluteSum)
	Label("loop")
	masks := []GPVirtual{GP32(), GP32()}
	for half, mask := range masks {
		difference := YMM()
		VCVTPS2PD(Mem{Base: center, Disp: 16 * half}, difference)
		VMULPD(centerGain, difference, difference)
		VFMSUB231PD(Mem{Base: values, Disp: 32 * half}, weight, difference)
		VFMADD231PD(difference, difference, squares)
		VMOVMSKPD(difference, mask)
		VANDNPD(difference, signBit, difference)
		VADDPD(difference, absoluteSum, absoluteSum)
	}
	SHLL(U8(4), masks[1])
	ORL(masks[1], masks[0])
	NOTL(masks[0])
	MOVB(masks[0].As8(), Mem{Base: signs})
	ADDQ(U32(64), values)
	ADDQ(U32(32), center)
	INCQ(signs)
	SUBQ(U32(8), length)
	JG(LabelRef("loop"))
	squares, absoluteSum = sumLanes(squares), sumLanes(absoluteSum)
	VZEROUPPER()
	Store(squares, ReturnIndex(0))
	Store(absoluteSum, ReturnIndex(1))
	RET()
}
