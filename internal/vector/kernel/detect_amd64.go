package kernel

import (
	"math"

	"golang.org/x/sys/cpu"
)

func detectAcceleratedSets() []*Set {
	if !cpu.X86.HasAVX2 || !cpu.X86.HasFMA || !cpu.X86.HasBMI2 {
		return nil
	}
	// VPMADDUBSW saturates at 32767, and 2*255*CommonQueryLimit is 32640.
	avx2 := Set{
		Name: "avx2", QueryLimit: CommonQueryLimit, PanelCost: 4, TileCost: 1, directionBlock: 16, maxTileSum: math.MaxInt16 - 1,
		scoreTiles: []tileKernel{scoreTiles1AVX2, scoreTiles2AVX2, scoreTiles3AVX2, scoreTiles4AVX2},
		foldMaxima: foldMaximaAVX2, selectBounds: selectBoundsAVX2, multiplyVector: multiplyVectorAVX2,
		scoreRows: scoreRowsAVX2, scorePanel: scorePanelAVX2, projectRows: projectRowsAVX2, quantizeAlignments: quantizeAlignmentsAVX2,
		selectClusters: selectClustersAVX2, listGroups: listGroupsAVX2, screenSketches: screenSketchesAVX2,
		prefetchList: prefetchListAMD64, widen: widenAVX2, quantize: quantizeAVX2, subtractCenter: subtractCenterAVX2, dotExact: dotExactAVX2,
		multiplyCodes: multiplyCodesAVX2, scanEntries: scanEntriesAVX2, measureDistances: measureDistancesAVX2,
		intersectClauses: intersectClausesAVX2, listSetBits: listSetBitsPortable, selectMembers: selectMembersPortable,
	}
	if !cpu.X86.HasAVX512F || !cpu.X86.HasAVX512BW || !cpu.X86.HasAVX512VL || !cpu.X86.HasAVX512DQ || !cpu.X86.HasAVX512CD || !cpu.X86.HasAVX512VNNI {
		return []*Set{&avx2}
	}
	vnni := avx2
	vnni.Name, vnni.QueryLimit, vnni.PanelCost, vnni.directionBlock = "vnni", 127, 1.3, 64
	vnni.scoreRows, vnni.scorePanel, vnni.projectRows, vnni.screenSketches = scoreRowsVNNI, scorePanelVNNI, projectRowsVNNI, screenSketchesAVX512
	vnni.scorePanelPair = scorePanelPairVNNI
	vnni.selectBounds = selectBoundsAVX512
	vnni.multiplyCodes = multiplyCodesAVX512
	vnni.scanEntries = scanEntriesAVX512
	vnni.listSetBits = listSetBitsAVX512
	vnni.selectMembers = selectMembersAVX512
	vnni.maxTileSum = math.MaxInt32
	vnni.scoreTiles = []tileKernel{scoreTiles1VNNI, scoreTiles2VNNI, scoreTiles3VNNI, scoreTiles4VNNI, scoreTiles5VNNI, scoreTiles6VNNI, scoreTiles7VNNI, scoreTiles8VNNI}
	return []*Set{&vnni, &avx2}
}
