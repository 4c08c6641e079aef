package main

import (
	"fmt"
	"math"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// The layout of a tile and of kernel.TileQuery, in bytes.
const (
	tileStepBytes  = 128
	tileTermsBytes = 4 * tileStepBytes

	tileQueryBytes = 64 + 1536
	tileCodesField = 64
)

// tileGainField is the index of TileQuery.Gain.
const tileGainField = 4

// tileLoop holds the registers of the loop over tiles, which both instruction sets share.
type tileLoop struct {
	tile, tileCount, stepCount, queries, bounds, boundsStride Register
	// upcoming is the next address to prefetch. It advances by prefetchStep for every tileStepBytes of a tile.
	upcoming, prefetchStep Register
	// step and queryStep point at the codes of the current step, less the offset of the first.
	step, queryStep, remainingSteps Register
}

func declareTileLoop(instructionSet string, queryCount int) *tileLoop {
	declareFunction(fmt.Sprint("scoreTiles", queryCount, instructionSet), "func(tiles *byte, tileCount, stepCount int, queries *int32, bounds *int16, boundsStride int, upcoming uintptr, prefetchStep int)")
	return &tileLoop{
		tile: loadParameter("tiles"), tileCount: loadParameter("tileCount"), stepCount: loadParameter("stepCount"),
		queries: loadParameter("queries"), bounds: loadParameter("bounds"), boundsStride: loadParameter("boundsStride"),
		upcoming: loadParameter("upcoming"), prefetchStep: loadParameter("prefetchStep"),
		step: GP64(), queryStep: GP64(), remainingSteps: GP64(),
	}
}

func (l *tileLoop) prefetchSteps(stepCount int) {
	for range stepCount {
		PREFETCHT1(Mem{Base: l.upcoming})
		PREFETCHT1(Mem{Base: l.upcoming, Disp: cacheLineBytes})
		ADDQ(l.prefetchStep, l.upcoming)
	}
}

func (l *tileLoop) beginSteps(label string) {
	MOVQ(l.tile, l.step)
	MOVQ(l.queries, l.queryStep)
	MOVQ(l.stepCount, l.remainingSteps)
	Label(label)
}

func (l *tileLoop) endSteps(label string) {
	ADDQ(U32(tileStepBytes), l.step)
	ADDQ(U32(8), l.queryStep)
	DECQ(l.remainingSteps)
	JG(LabelRef(label))
}

func (l *tileLoop) locateQueryCodes(query, half int) Mem {
	return Mem{Base: l.queryStep, Disp: query*tileQueryBytes + tileCodesField + 4*half}
}

// locateQueryField returns the offset for field 0, and otherwise the factor of term field.
func (l *tileLoop) locateQueryField(query, field int) Mem {
	return Mem{Base: l.queries, Disp: query*tileQueryBytes + 4*field}
}

// visitQueryBounds calls store for each query, with the address of its bounds in the current tile.
func (l *tileLoop) visitQueryBounds(queryCount int, store func(query int, bounds Mem)) {
	pointer := GP64()
	MOVQ(l.bounds, pointer)
	for query := range queryCount {
		store(query, Mem{Base: pointer})
		LEAQ(Mem{Base: pointer, Index: l.boundsStride, Scale: 2}, pointer)
	}
}

func (l *tileLoop) endTile() {
	LEAQ(Mem{Base: l.step, Disp: tileTermsBytes}, l.tile)
	ADDQ(U32(64), l.bounds)
	DECQ(l.tileCount)
	JG(LabelRef("tile"))
	VZEROUPPER()
	RET()
}

func generateScoreTilesVNNI(queryCount int) {
	l := declareTileLoop("VNNI", queryCount)
	nibbleMask := broadcastBits(0x0f0f0f0f, ZMM())
	largestBound := broadcastBits(math.Float32bits(math.MaxInt16), ZMM())
	Label("tile")
	l.prefetchSteps(tileTermsBytes / tileStepBytes)
	// sums is indexed by query, half of the rows and half of a byte. Few queries need separate sums to hide the latency of VPDPBUSD.
	hasSeparateSums := queryCount <= 4
	sums := make([][2][2]VecVirtual, queryCount)
	for query := range sums {
		for part := range 2 {
			low := ZMM()
			VPBROADCASTD(l.locateQueryField(query, 0), low)
			high := low
			if hasSeparateSums {
				high = ZMM()
				VPXORD(high, high, high)
			}
			sums[query][part] = [2]VecVirtual{low, high}
		}
	}
	l.beginSteps("step")
	l.prefetchSteps(1)
	var codes [2][2]VecVirtual
	for part := range codes {
		low, high := ZMM(), ZMM()
		VMOVUPS(Mem{Base: l.step, Disp: tileTermsBytes + 64*part}, low)
		VPSRLW(U8(4), low, high)
		VPANDD(nibbleMask, low, low)
		VPANDD(nibbleMask, high, high)
		codes[part] = [2]VecVirtual{low, high}
	}
	for half := range 2 {
		for query := range sums {
			// An embedded broadcast saves an instruction and costs a load. For every query it would exhaust the load ports.
			if query%2 == 1 {
				for part := range codes {
					VPDPBUSD_BCST(l.locateQueryCodes(query, half), codes[part][half], sums[query][part][half])
				}
				continue
			}
			signed := ZMM()
			VPBROADCASTD(l.locateQueryCodes(query, half), signed)
			for part := range codes {
				VPDPBUSD(signed, codes[part][half], sums[query][part][half])
			}
		}
	}
	l.endSteps("step")
	for part := range 2 {
		var terms [4]VecVirtual
		for term := range terms {
			terms[term] = ZMM()
			VMOVUPS(Mem{Base: l.tile, Disp: term*tileStepBytes + 64*part}, terms[term])
		}
		l.visitQueryBounds(queryCount, func(query int, bounds Mem) {
			sum := sums[query][part][0]
			if hasSeparateSums {
				VPADDD(sums[query][part][1], sum, sum)
			}
			VCVTDQ2PS(sum, sum)
			VMULPS(terms[0], sum, sum)
			for term := 1; term < len(terms); term++ {
				VFMADD231PS_BCST(l.locateQueryField(query, term), terms[term], sum)
			}
			VMULPS_BCST(l.locateQueryField(query, tileGainField), sum, sum)
			VMINPS(largestBound, sum, sum)
			VCVTPS2DQ(sum, sum)
			VPMOVSDW(sum, sum.AsY())
			VMOVUPS(sum.AsY(), bounds.Offset(32*part))
		})
	}
	l.endTile()
}

// generateScoreTilesAVX2 emits a kernel that sums modulo 65536, which saves a multiplication for every
// multiply-add. The norm limit of the queries keeps each whole sum within an int16. More than two queries need two passes over a tile.
func generateScoreTilesAVX2(queryCount int) {
	l := declareTileLoop("AVX2", queryCount)
	nibbleMask := broadcastBits(0x0f0f0f0f, YMM())
	Label("tile")
	l.prefetchSteps(tileTermsBytes / tileStepBytes)
	// A group is the eight rows of one register.
	groupsPerPass := 2
	if queryCount <= 2 {
		groupsPerPass = 4
	}
	for firstGroup := 0; firstGroup < 4; firstGroup += groupsPerPass {
		sums := make([][]VecVirtual, queryCount)
		for query := range sums {
			for range groupsPerPass {
				sum := YMM()
				VPXOR(sum, sum, sum)
				sums[query] = append(sums[query], sum)
			}
		}
		label := fmt.Sprint("step", firstGroup)
		l.beginSteps(label)
		if firstGroup == 0 {
			l.prefetchSteps(1)
		}
		if groupsPerPass == 4 {
			l.addStepByGroupAVX2(sums, nibbleMask)
		} else {
			l.addStepByQueryAVX2(sums, firstGroup, nibbleMask)
		}
		l.endSteps(label)
		largestBound := broadcastBits(math.Float32bits(math.MaxInt16), YMM())
		l.visitQueryBounds(queryCount, func(query int, bounds Mem) {
			for group := 0; group < groupsPerPass; group += 2 {
				packed := l.computeBoundsAVX2(query, firstGroup+group, [2]VecVirtual(sums[query][group:]), largestBound)
				VMOVUPS(packed, bounds.Offset(16*(firstGroup+group)))
			}
		})
	}
	l.endTile()
}

func addProductsAVX2(signed, unsigned, sum VecVirtual) {
	products := YMM()
	VPMADDUBSW(signed, unsigned, products)
	VPADDW(products, sum, sum)
}

// addStepByGroupAVX2 keeps the codes of all queries in registers, and visits the four groups.
func (l *tileLoop) addStepByGroupAVX2(sums [][]VecVirtual, nibbleMask VecVirtual) {
	signed := make([][2]VecVirtual, len(sums))
	for query := range signed {
		for half := range 2 {
			signed[query][half] = YMM()
			VPBROADCASTD(l.locateQueryCodes(query, half), signed[query][half])
		}
	}
	for group := range 4 {
		low, high := YMM(), YMM()
		VMOVUPS(Mem{Base: l.step, Disp: tileTermsBytes + 32*group}, low)
		VPSRLW(U8(4), low, high)
		for half, codes := range []VecVirtual{low, high} {
			VPAND(nibbleMask, codes, codes)
			for query := range sums {
				addProductsAVX2(signed[query][half], codes, sums[query][group])
			}
		}
	}
}

// addStepByQueryAVX2 keeps the codes of two groups in registers, and visits the queries.
func (l *tileLoop) addStepByQueryAVX2(sums [][]VecVirtual, firstGroup int, nibbleMask VecVirtual) {
	for half := range 2 {
		codes := [2]VecVirtual{YMM(), YMM()}
		for group, unpacked := range codes {
			VMOVUPS(Mem{Base: l.step, Disp: tileTermsBytes + 32*(firstGroup+group)}, unpacked)
			if half == 1 {
				VPSRLW(U8(4), unpacked, unpacked)
			}
			VPAND(nibbleMask, unpacked, unpacked)
		}
		for query := range sums {
			signed := YMM()
			VPBROADCASTD(l.locateQueryCodes(query, half), signed)
			for group, sum := range sums[query] {
				addProductsAVX2(signed, codes[group], sum)
			}
		}
	}
}

// computeBoundsAVX2 returns the bounds of two groups of eight rows, from firstGroup on.
func (l *tileLoop) computeBoundsAVX2(query, firstGroup int, sums [2]VecVirtual, largestBound VecVirtual) VecVirtual {
	broadcastField := func(field int) VecVirtual {
		value := YMM()
		VPBROADCASTD(l.locateQueryField(query, field), value)
		return value
	}
	offset := broadcastField(0)
	for part, sum := range sums {
		upper := YMM()
		VPSRLD(U8(16), sum, upper)
		VPADDD(offset, sum, sum)
		VPADDD(upper, sum, sum)
		VPSLLD(U8(16), sum, sum)
		VPSRAD(U8(16), sum, sum)
		VCVTDQ2PS(sum, sum)
		VMULPS(Mem{Base: l.tile, Disp: 32 * (firstGroup + part)}, sum, sum)
	}
	for term := 1; term < 4; term++ {
		factor := broadcastField(term)
		for part, sum := range sums {
			VFMADD231PS(Mem{Base: l.tile, Disp: term*tileStepBytes + 32*(firstGroup+part)}, factor, sum)
		}
	}
	gain := broadcastField(tileGainField)
	for _, sum := range sums {
		VMULPS(gain, sum, sum)
		VMINPS(largestBound, sum, sum)
		VCVTPS2DQ(sum, sum)
	}
	VPACKSSDW(sums[1], sums[0], sums[0])
	VPERMQ(U8(inOrderQuadwords), sums[0], sums[0])
	return sums[0]
}

// generateMultiplyVector emits a kernel that handles eight rows of the matrix at a time.
func generateMultiplyVector() {
	declareFunction("multiplyVectorAVX2", "func(products *float32, rowCount int, matrix *float32, stride int, vector *float32, length int)")
	products, rowCount, matrix := loadParameter("products"), loadParameter("rowCount"), loadParameter("matrix")
	stride, tripleStride := loadParameter("stride"), GP64()
	SHLQ(U8(2), stride)
	LEAQ(Mem{Base: stride, Index: stride, Scale: 2}, tripleStride)
	Label("rows")
	vector, length := loadParameter("vector"), loadParameter("length")
	bases := [2]Register{GP64(), GP64()}
	MOVQ(matrix, bases[0])
	LEAQ(Mem{Base: matrix, Index: stride, Scale: 4}, bases[1])
	var sums [8]VecVirtual
	for row := range sums {
		sums[row] = YMM()
		VXORPS(sums[row], sums[row], sums[row])
	}
	Label("columns")
	factors := YMM()
	VMOVUPS(Mem{Base: vector}, factors)
	for row, sum := range sums {
		VFMADD231PS(locateRow(bases[row/4], stride, tripleStride, row%4, 0), factors, sum)
	}
	for _, pointer := range []Register{vector, bases[0], bases[1]} {
		ADDQ(U32(32), pointer)
	}
	SUBQ(U32(8), length)
	JG(LabelRef("columns"))
	for first := 0; first < len(sums); first += 4 {
		VHADDPS(sums[first+1], sums[first], sums[first])
		VHADDPS(sums[first+3], sums[first+2], sums[first+2])
		VHADDPS(sums[first+2], sums[first], sums[first])
		upper := XMM()
		VEXTRACTF128(U8(1), sums[first], upper)
		VADDPS(sums[first].AsX(), upper, upper)
		VMOVUPS(upper, Mem{Base: products, Disp: 4 * first})
	}
	ADDQ(U32(32), products)
	LEAQ(Mem{Base: matrix, Index: stride, Scale: 8}, matrix)
	SUBQ(U32(8), rowCount)
	JG(LabelRef("rows"))
	VZEROUPPER()
	RET()
}
