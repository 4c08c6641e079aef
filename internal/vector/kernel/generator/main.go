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
	generateScoreRows("scoreRowsVNNI", newVNNIAccumulator)
	generateScoreRows("scoreRowsAVX2", newAVX2Accumulator)
	generateScorePanelVNNI("scorePanelVNNI", 1)
	generateScorePanelVNNI("scorePanelPairVNNI", 2)
	generateScorePanelAVX2()
	generateProjectRows("projectRowsVNNI", newVNNIAccumulator, 4)
	generateProjectRows("projectRowsAVX2", newAVX2Accumulator, 2)
	generateQuantizeAlignments()
	generateScreenSketches("screenSketchesAVX512", ZMM)
	generateScreenSketches("screenSketchesAVX2", YMM)
	generateListGroups()
	generatePrefetchList()
	generateSelectClusters()
	generateWiden()
	generateQuantize()
	generateSubtractCenter()
	generateDotExact()
	for queryCount := 1; queryCount <= 8; queryCount++ {
		generateScoreTilesVNNI(queryCount)
	}
	for queryCount := 1; queryCount <= 4; queryCount++ {
		generateScoreTilesAVX2(queryCount)
	}
	generateFoldMaxima()
	generateSelectBounds("selectBoundsAVX512", ZMM, matchTileAVX512)
	generateSelectBounds("selectBoundsAVX2", YMM, matchTileAVX2)
	generateMultiplyVector()
	generateMultiplyCodes("multiplyCodesAVX512", ZMM)
	generateMultiplyCodes("multiplyCodesAVX2", YMM)
	generateScanEntries("scanEntriesAVX512", ZMM, VPANDD)
	generateScanEntries("scanEntriesAVX2", YMM, func(operands ...Op) { VPAND(operands[0], operands[1], operands[2]) })
	generateMeasureDistances()
	generateIntersectClauses()
	generateListSetBits()
	generateSelectMembers()
	generateTransform()
	generatePeak()
	Generate()
}

func loadParameter(name string) Register { return Load(Param(name), GP64()) }

func locateParameter(name string) Mem {
	basic, err := Param(name).Resolve()
	if err != nil {
		panic(err)
	}
	return basic.Addr
}

func broadcastParameter(name string, target VecVirtual) VecVirtual {
	VBROADCASTSS(locateParameter(name), target)
	return target
}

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
	total := sumLanes(sums[0])
	VZEROUPPER()
	Store(total, ReturnIndex(0))
	RET()
}

func generateSelectClusters() {
	declareFunction("selectClustersAVX2", "func(projections, lengths, residuals *float32, alignments *int8, count int, along, across, threshold float32, masks *byte)")
	projections, lengths, residuals := loadParameter("projections"), loadParameter("lengths"), loadParameter("residuals")
	alignments, count, masks := loadParameter("alignments"), loadParameter("count"), loadParameter("masks")
	along, across, threshold := broadcastParameter("along", YMM()), broadcastParameter("across", YMM()), broadcastParameter("threshold", YMM())
	index, bound, center, mask := GP64(), YMM(), YMM(), GP32()
	XORQ(index, index)
	Label("loop")
	VPMOVSXBD(Mem{Base: alignments, Index: index, Scale: 1}, bound)
	VCVTDQ2PS(bound, bound)
	VFMADD213PS(across, along, bound)
	VMULPS(Mem{Base: residuals, Index: index, Scale: 4}, bound, bound)
	VMOVUPS(Mem{Base: projections, Index: index, Scale: 4}, center)
	VFMADD231PS(Mem{Base: lengths, Index: index, Scale: 4}, center, bound)
	VCMPPS(U8(greaterOrEqual), threshold, bound, bound)
	VMOVMSKPS(bound, mask)
	MOVB(mask.As8(), Mem{Base: masks})
	INCQ(masks)
	ADDQ(U32(8), index)
	CMPQ(index, count)
	JL(LabelRef("loop"))
	VZEROUPPER()
	RET()
}

// generatePeak emits the roofline of the benchmarks: 16 independent multiply-adds per iteration, and no load.
func generatePeak() {
	TEXT("runPeakVNNI", NOSPLIT, "func(iterationCount int)")
	count := loadParameter("iterationCount")
	Label("loop")
	for _, sum := range []Register{Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z8, Z9, Z10, Z11, Z12, Z13, Z14, Z16} {
		VPDPBUSD(Z17, Z18, sum)
	}
	DECQ(count)
	JG(LabelRef("loop"))
	VZEROUPPER()
	RET()
}
