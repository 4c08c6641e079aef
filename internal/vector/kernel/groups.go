package kernel

import "math"

// GroupPadding is the number of elements that Set.ListGroups may read or write beyond the groups.
const GroupPadding = 8

// BoundTerms is the part of the bound projection*length + residual*(Along*alignment + Across) that a query fixes.
type BoundTerms struct {
	// Projections and Lengths are indexed by cluster.
	Projections, Lengths []float32
	Along, Across        float32
}

// SelectClusters sets bit i%8 of masks[i/8] if the bound of cluster i is at least
// threshold. The other slices have at least 8*len(masks) elements.
func (s *Set) SelectClusters(terms *BoundTerms, residuals []float32, alignments []int8, threshold float32, masks []byte) {
	count := 8 * len(masks)
	s.selectClusters(&terms.Projections[:count][0], &terms.Lengths[:count][0], &residuals[:count][0], &alignments[:count][0],
		count, terms.Along, terms.Across, threshold, &masks[0])
}

// DecodeResidual returns the residual of a group, which is stored as a fraction of that of its cluster.
func DecodeResidual(code byte, clusterResidual float32) float32 {
	return float32(code) * (clusterResidual * (1.0 / math.MaxUint8))
}

// ListGroups stores in groups those of the given clusters whose bound is at least threshold, and in bases their
// bounds without the term of Across. It returns their count. Cluster i has the groups from firstGroups[i] to
// firstGroups[i+1], which index residuals (see DecodeResidual) and alignments. clusters has no duplicate.
func (s *Set) ListGroups(terms *BoundTerms, clusters, firstGroups []uint32, clusterResiduals []float32, residuals []byte, alignments []int8, threshold float32, groups []uint32, bases []float32) int {
	if len(clusters) == 0 {
		return 0
	}
	size := int(firstGroups[len(firstGroups)-1]) + GroupPadding
	return s.listGroups(&clusters[0], len(clusters), &firstGroups[0], &terms.Projections[0], &terms.Lengths[0], &clusterResiduals[0], &residuals[:size][0], &alignments[:size][0],
		terms.Along, terms.Across, threshold, &bitPositions[0], &groups[:size][0], &bases[:size][0])
}

// bitPositions[mask] has the positions of the set bits of mask in its bytes, in ascending order.
var bitPositions = func() (table [256]uint64) {
	for mask := range table {
		for position := 7; position >= 0; position-- {
			if mask>>position&1 == 1 {
				table[mask] = table[mask]<<8 | uint64(position)
			}
		}
	}
	return table
}()
