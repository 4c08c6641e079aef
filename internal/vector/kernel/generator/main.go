// Command generator writes the amd64 kernels of package kernel. It is a module
// of its own so that avo is not a dependency of genpin.
package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

const (
	cacheLineBytes = 64
	// greaterOrEqual is the VCMPPS predicate GE_OQ.
	greaterOrEqual = 0x1d
)

func main() {
	generateDotRows("dotRowsVNNI", newVNNIAccumulator)
	generateDotRows("dotRowsAVX2", newAVX2Accumulator)
	generateScorePanelVNNI()
	generateScorePanelAVX2()
	generateDotExact()
	generatePrefetch()
	Generate()
}

func loadParameter(name string) Register { return Load(Param(name), GP64()) }

func declareFunction(name, signature string) {
	TEXT(name, NOSPLIT, signature)
	Pragma("noescape")
}

func generateDotExact() {
	declareFunction("dotExactAVX2", "func(left *float64, right *float32, length int) float64")
	left, right, length := loadParameter("left"), loadParameter("right"), loadParameter("length")
	sums := []VecVirtual{YMM(), YMM(), YMM(), YMM()}
	for _, sum := range sums {
		VXORPD(sum, sum, sum)
	}
	Label("loop")
	for i, sum := range sums {
		widened := YMM()
		VCVTPS2PD(Mem{Base: right, Disp: 16 * i}, widened)
		VFMADD231PD(Mem{Base: left, Disp: 32 * i}, widened, sum)
	}
	ADDQ(U32(128), left)
	ADDQ(U32(64), right)
	SUBQ(U32(16), length)
	JG(LabelRef("loop"))
	VADDPD(sums[2], sums[0], sums[0])
	VADDPD(sums[3], sums[1], sums[1])
	VADDPD(sums[1], sums[0], sums[0])
	total := XMM()
	VEXTRACTF128(U8(1), sums[0], total)
	VADDPD(sums[0].AsX(), total, total)
	VHADDPD(total, total, total)
	VZEROUPPER()
	Store(total, ReturnIndex(0))
	RET()
}

func generatePrefetch() {
	declareFunction("prefetch", "func(address *byte, length int)")
	address, length := loadParameter("address"), loadParameter("length")
	Label("loop")
	PREFETCHT0(Mem{Base: address})
	ADDQ(U32(cacheLineBytes), address)
	SUBQ(U32(cacheLineBytes), length)
	JG(LabelRef("loop"))
	RET()
}
