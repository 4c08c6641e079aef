package vector

import "github.com/bilmora/genpin/internal/vector/kernel"

// The costs of the ways to scan a segment with a basis, in ns with the VNNI kernels. They choose
// among those ways and size the head, and never change a result. See journal/real-vectors.md.
const (
	// The terms of a row in a tile, and the passes over its bound, cost as much as tileTermDimensions of its codes.
	tileDimensionCost  = 1.0 / 250
	tileTermDimensions = 32
	// panelByteCost is for one query of a full panel.
	panelByteCost = 1.0 / 150
	// readByteCost is for memory that is not in the core's caches.
	readByteCost = 1e9 / scanBytesPerSecond
	// gatherRowCost is added for a row that does not follow the previous one.
	gatherRowCost     = 8
	rerankRowCost     = 50
	rerankElementCost = 1.0 / 4
	splitElementCost  = 1.0 / 25

	vnniPanelCost = 1.3
)

// getSlowdown returns the time of a multiply-add relative to the VNNI kernels.
func (s *space) getSlowdown() float64 { return s.kernels.PanelCost / vnniPanelCost }

func (s *space) estimateGatherCost() float64 { return gatherRowCost + float64(s.stride)*readByteCost }

func (s *space) estimateRerankCost() float64 {
	return rerankRowCost + float64(s.width)*rerankElementCost
}

// estimatePanelCost returns the cost per row and query, in a batch of queryCount.
func (s *space) estimatePanelCost(queryCount int) float64 {
	lanesPerQuery := float64(kernel.RoundUp(queryCount, kernel.LaneCount)) / float64(queryCount)
	return float64(s.stride) * panelByteCost * s.getSlowdown() * lanesPerQuery
}

// estimateTileCost returns the cost per row and query, in a batch of queryCount, if survivorShare of the rows pass the tile bound.
func (s *space) estimateTileCost(headCount int, survivorShare float64, queryCount int) float64 {
	dimensionCount := float64(headCount + tileTermDimensions)
	arithmeticCost := dimensionCount * tileDimensionCost * s.getSlowdown() * s.kernels.TileCost
	readCost := dimensionCount / 2 * readByteCost / float64(queryCount)
	return max(arithmeticCost, readCost) + survivorShare*s.estimateGatherCost()
}
