package kernel

import (
	"golang.org/x/sys/cpu"
)

//go:noescape
func dotRowARM64(row, upcoming *byte, query *int8, stride int) int32

//go:noescape
func dotPanelARM64(row *byte, panel *int8, stride int, sums *[LaneCount]int32)

//go:noescape
func scoreTilesARM64(tiles *byte, tileCount, stepCount int, queries *int32, bounds *int16, boundsStride int, upcoming uintptr, prefetchStep int)

//go:noescape
func multiplyVectorARM64(products *float32, rowCount int, matrix *float32, stride int, vector *float32, length int)

//go:noescape
func multiplyCodesARM64(rows **int8, count int, query *int16, width int, products *int32)

//go:noescape
func scanEntriesARM64(tasks *byte, count int, tables *byte, width int, sumGain int16, caps *int16)

// detectAcceleratedSets returns the portable set with its dot products replaced. Its costs are estimates from instruction counts.
func detectAcceleratedSets() []*Set {
	if !cpu.ARM64.HasASIMDDP {
		return nil
	}
	set := newPortableSet(dotProducts{dotRow: dotRowARM64, dotPanel: dotPanelARM64})
	set.Name = "dotprod"
	set.PanelCost = 6
	set.TileCost = 1.5
	set.scoreTiles = []tileKernel{scoreTilesARM64}
	set.multiplyVector = multiplyVectorARM64
	set.multiplyCodes = multiplyCodesARM64
	set.scanEntries = scanEntriesARM64
	return []*Set{set}
}
