package storewire

const (
	// MaxLightK and maxLightLabelCount bound the hits and the filters' labels of a search that is not heavy.
	MaxLightK          = 100
	maxLightLabelCount = 256
	// A comparison of a predicate costs about as much as labelsPerComparison labels.
	labelsPerComparison = 16
)

// SearchCost decides whether a vector search is heavy. A host runs those on cores of their own, and answers the searches
// of a batch together. So a gateway puts no other search into their batches.
type SearchCost struct {
	// IsExact is set if the search ignores the vector's recall, which makes it much slower than those beside it.
	IsExact       bool
	K, LabelCount int
}

// AddComparison counts a comparison with valueCount values.
func (c *SearchCost) AddComparison(valueCount int) {
	c.LabelCount += max(valueCount, labelsPerComparison)
}

// IsHeavy reports whether the search is heavy.
func (c SearchCost) IsHeavy() bool {
	return c.IsExact || c.K > MaxLightK || c.LabelCount > maxLightLabelCount
}
