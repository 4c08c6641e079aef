package check

import (
	"fmt"
	"math"
	"slices"

	"github.com/bilmora/genpin/internal/bench/source"
)

const (
	// scoreTolerance covers the rounding of a score to float32.
	scoreTolerance = 1e-6
	allModels      = math.MaxUint64
)

// expectation is a version that an answer must show, with a written generation in [first, last].
type expectation struct {
	key         source.Key
	stamp       source.Stamp
	first, last uint64
}

// mismatch is a difference between an answer and the model.
type mismatch struct {
	promise, message string
}

// comparer compares one observation at a time with the model. It reuses its buffers.
type comparer struct {
	model          *model
	openGeneration uint64

	observation *observation
	generation  uint64
	// chunkMismatch is set if the answer contradicts what others showed of a backfill chunk.
	chunkMismatch *mismatch
	// hasUncertainWalk is set if an uncertain write may have changed the walk.
	hasUncertainWalk bool

	expectations  []expectation
	row           []byte
	scratchVector []float32
	queryVector   []float64
	// documents caches the version of each document that was compared last.
	documents []documentSummary
	// ownDocument is valid until the next summary of an own document.
	ownDocument documentSummary
	// prefetchedSum keeps the compiler from removing the loads of prefetchDocuments.
	prefetchedSum uint64
}

// documentSummary is what the comparison needs of a document's version, which is costly to generate.
type documentSummary struct {
	stamp source.Stamp
	// norm is 0 in an unused entry.
	norm                      float64
	digest, digestWithoutText uint64
	vector                    source.VectorID
	attributes                source.Attributes
}

func (c *comparer) summarizeDocument(key source.Key, stamp source.Stamp) *documentSummary {
	dataset := c.model.dataset
	summary := &c.ownDocument
	if key.Kind() == source.KindDocument {
		summary = &c.documents[key.Index()]
		if summary.norm != 0 && summary.stamp == stamp {
			return summary
		}
	}
	document := dataset.GetDocument(key, stamp)
	dataset.FillVector(c.scratchVector, document.Vector)
	*summary = documentSummary{
		stamp:             stamp,
		norm:              math.Sqrt(computeDot(c.scratchVector, c.scratchVector)),
		digest:            digestDocument(&document, document.Text),
		digestWithoutText: digestDocument(&document, ""),
		vector:            document.Vector,
		attributes:        document.Attributes,
	}
	return summary
}

func newComparer(m *model, openGeneration uint64) *comparer {
	dimension := m.dataset.Profile.Dimension
	return &comparer{model: m, openGeneration: openGeneration, scratchVector: make([]float32, dimension), queryVector: make([]float64, dimension)}
}

// compare returns the first difference between o and the model at generation, or nil.
func (c *comparer) compare(o *observation, generation uint64) *mismatch {
	c.observation, c.generation, c.chunkMismatch, c.hasUncertainWalk = o, generation, nil, false
	if c.documents == nil {
		c.documents = make([]documentSummary, c.model.dataset.GetDocumentIDCount())
	}
	c.prefetchDocuments()
	if found := c.compareLine(); found != nil {
		return found
	}
	if found := c.compareFeatures(); found != nil {
		return found
	}
	if found := c.compareWalk(); found != nil {
		return found
	}
	if found := c.compareDocuments(); found != nil {
		return found
	}
	return c.chunkMismatch
}

// prefetchDocuments loads what compareDocuments needs of each hit. In this short loop the cache misses overlap.
func (c *comparer) prefetchDocuments() {
	for _, hit := range c.observation.documents {
		if hit.key.Kind() == source.KindOwnDocument {
			continue
		}
		entry := &c.model.documents.newestByIndex[hit.key.Index()]
		summary := &c.documents[hit.key.Index()]
		c.prefetchedSum += entry.generation + uint64(entry.previous)
		c.prefetchedSum += uint64(summary.stamp) + uint64(summary.vector.Topic)
	}
}

func (c *comparer) computeDigest(key source.Key, stamp source.Stamp) uint64 {
	switch dataset := c.model.dataset; key.Kind() {
	case source.KindFeatures:
		c.row = dataset.AppendFeatureRow(c.row[:0], key, stamp)
		return hashBytes(c.row)
	case source.KindLine:
		return uint64(dataset.GetLineOwner(key, stamp))
	case source.KindDocument, source.KindOwnDocument:
		if c.observation.query.OmitText {
			return c.summarizeDocument(key, stamp).digestWithoutText
		}
		return c.summarizeDocument(key, stamp).digest
	default:
		return dataset.GetRevision(key, stamp)
	}
}

func (c *comparer) matches(expected expectation, observed item) bool {
	return expected.key == observed.key && !expected.stamp.IsDelete() &&
		observed.writtenGeneration >= expected.first && observed.writtenGeneration <= expected.last &&
		observed.digest == c.computeDigest(expected.key, expected.stamp)
}

// compareRows checks that observed is exactly expected.
func (c *comparer) compareRows(expected []expectation, observed []item) *mismatch {
	for i := range max(len(expected), len(observed)) {
		switch {
		case i < len(expected) && i < len(observed) && expected[i].key == observed[i].key:
			if !c.matches(expected[i], observed[i]) {
				return c.diagnose(expected[i])
			}
		case i < len(observed) && !slices.ContainsFunc(expected, func(e expectation) bool { return e.key == observed[i].key }):
			return c.diagnose(c.selectCause(observed[i].key))
		case i < len(expected):
			return c.diagnose(c.selectCause(expected[i].key))
		default:
			return &mismatch{"P2", fmt.Sprintf("%v is repeated", observed[i].key)}
		}
	}
	return nil
}

func (c *comparer) compareFeatures() *mismatch {
	c.expectations = c.expectations[:0]
	switch query := &c.observation.query; {
	case query.HasFeatures && query.Line != 0 && query.Line.Index() != query.Customer:
		c.appendFeatures(min(query.Customer, query.Line.Index()))
		c.appendFeatures(max(query.Customer, query.Line.Index()))
	case query.HasFeatures:
		c.appendFeatures(query.Customer)
	}
	return c.compareRows(c.expectations, c.observation.features)
}

// appendFeatures appends the groups that customer has.
func (c *comparer) appendFeatures(customer uint32) {
	for group := range c.model.dataset.Profile.FeatureGroupCount {
		if expected := c.resolve(source.NewKey(source.KindFeatures, customer, group, 0)); !expected.stamp.IsDelete() {
			c.expectations = append(c.expectations, expected)
		}
	}
}

// isHidden reports whether the answer must lack a version, because it is a delete or a hop filter rejects it.
func (c *comparer) isHidden(version expectation) bool {
	return version.stamp.IsDelete() || c.observation.query.HasPredicates && c.model.dataset.IsFilteredOut(version.key, version.stamp)
}

// appendStep appends the edge to node, and node, unless either is hidden.
func (c *comparer) appendStep(node source.Key) (target expectation, exists bool) {
	edge := c.resolve(node.GetEdge())
	if edge.stamp.IsDelete() {
		return target, false
	}
	if target = c.resolve(node); c.isHidden(target) {
		return target, false
	}
	c.expectations = append(c.expectations, edge, target)
	return target, true
}

// compareWalk checks one page of the walk, and sets the observation's modelMask from the whole walk.
func (c *comparer) compareWalk() *mismatch {
	o, dataset := c.observation, c.model.dataset
	if o.query.StartDevice != 0 {
		return c.compareReverseWalk()
	}
	customer := o.query.Customer
	if o.query.SkippedStepCount == 0 || len(o.start) > 0 {
		c.expectations = append(c.expectations[:0], c.resolve(source.NewKey(source.KindCustomer, customer, 0, 0)))
		if found := c.compareRows(c.expectations, o.start); found != nil {
			return found
		}
	}
	c.expectations, o.modelMask = c.expectations[:0], 0
	o.isModelMaskUnknown = false
	for contract := range source.MaxContractCount {
		if _, exists := c.appendStep(source.NewKey(source.KindContract, customer, contract, 0)); !exists {
			continue
		}
		for device := range dataset.GetMaxDeviceCount(customer, contract) {
			if target, exists := c.appendStep(source.NewKey(source.KindDevice, customer, contract, device)); exists {
				o.modelMask |= 1 << source.GetDeviceModel(dataset.GetRevision(target.key, target.stamp))
			}
		}
	}
	if len(o.steps) > 2*source.PageSize {
		return &mismatch{"P2", fmt.Sprintf("a page has %d steps: expected at most %d", len(o.steps)/2, source.PageSize)}
	}
	start := min(2*o.query.SkippedStepCount, len(c.expectations))
	if isPaginated := o.hasNextPage || o.query.SkippedStepCount > 0; isPaginated && c.hasUncertainWalk {
		// A page does not show which uncertain writes the other pages hold, so its bounds and the filter are unknown.
		o.modelMask = 0
		o.isModelMaskUnknown = true
		return c.compareEach(o.steps)
	}
	page := c.expectations[start:]
	if o.hasNextPage {
		page = page[:min(len(page), len(o.steps))]
	}
	return c.compareRows(page, o.steps)
}

// compareEach checks the version of each item, but not which items are present.
func (c *comparer) compareEach(items []item) *mismatch {
	for _, observed := range items {
		if expected := c.resolve(observed.key); !c.matches(expected, observed) {
			return c.diagnose(expected)
		}
	}
	return nil
}

// compareDocuments checks the version, filter, score and order of every hit. checkSearches finds missing shared ones.
func (c *comparer) compareDocuments() *mismatch {
	o, dataset := c.observation, c.model.dataset
	if len(o.documents) > source.K || len(o.documents) > 0 && !o.query.HasDocuments {
		return &mismatch{"P8", fmt.Sprintf("the answer has %d documents, more than requested", len(o.documents))}
	}
	if !o.query.HasDocuments {
		return nil
	}
	fillUnitVector(c.queryVector, c.scratchVector, dataset, o.query.Vector)
	possibleModels := o.modelMask
	if o.isModelMaskUnknown {
		possibleModels = allModels
	}
	for i, hit := range o.documents {
		expected := c.resolve(hit.key)
		if !c.matches(expected, hit) {
			return c.diagnose(expected)
		}
		document := c.summarizeDocument(hit.key, expected.stamp)
		if !dataset.MatchesDocument(&o.query, possibleModels, document.attributes) {
			return &mismatch{"P8", fmt.Sprintf("%v has %+v, which the filters exclude", hit.key, document.attributes)}
		}
		score := dataset.ComputeDot(c.queryVector, document.vector) / document.norm
		if !(math.Abs(score-float64(o.scores[i])) <= scoreTolerance) {
			return &mismatch{"P8", fmt.Sprintf("%v has score %v: expected %v", hit.key, o.scores[i], score)}
		}
		if i > 0 && (o.scores[i] > o.scores[i-1] || o.scores[i] == o.scores[i-1] && hit.key <= o.documents[i-1].key) {
			return &mismatch{"P8", fmt.Sprintf("%v with score %v follows %v with score %v", hit.key, o.scores[i], o.documents[i-1].key, o.scores[i-1])}
		}
	}
	return c.findMissingOwnDocument()
}

// findMissingOwnDocument reports an own document that ranks before the last hit, but is not a hit.
func (c *comparer) findMissingOwnDocument() *mismatch {
	o := c.observation
	for ordinal := range c.model.dataset.GetOwnDocumentIDCount(o.query.Customer) {
		key := source.NewKey(source.KindOwnDocument, o.query.Customer, ordinal, 0)
		_, isHit := findItem(o.documents, key)
		expected := c.resolve(key)
		if isHit || expected.stamp.IsDelete() || len(c.model.uncertainWrites[key]) > 0 {
			continue
		}
		document := c.summarizeDocument(key, expected.stamp)
		isExcluded := !c.model.dataset.MatchesDocument(&o.query, o.modelMask, document.attributes)
		score := c.model.dataset.ComputeDot(c.queryVector, document.vector) / document.norm
		if !isExcluded && (len(o.documents) < source.K || score > float64(o.scores[source.K-1])+scoreTolerance) {
			return &mismatch{"P8", fmt.Sprintf("%v with score %v is missing from %d hits", key, score, len(o.documents))}
		}
	}
	return nil
}

// computeDot returns the inner product, computed in float64.
func computeDot[T float32 | float64](a, b []T) float64 {
	var sum0, sum1, sum2, sum3 float64
	for ; len(a) >= 4 && len(b) >= 4; a, b = a[4:], b[4:] {
		sum0 += float64(a[0]) * float64(b[0])
		sum1 += float64(a[1]) * float64(b[1])
		sum2 += float64(a[2]) * float64(b[2])
		sum3 += float64(a[3]) * float64(b[3])
	}
	for i := range a {
		sum0 += float64(a[i]) * float64(b[i])
	}
	return sum0 + sum1 + sum2 + sum3
}
