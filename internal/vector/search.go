package vector

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bilmora/genpin/internal/vector/kernel"
)

const (
	// partDuration is the work that justifies one more core: far above the cost
	// of waking it, and low enough for a pass to take about a millisecond.
	partDuration = 700 * time.Microsecond
	// scanBytesPerSecond is the assumed rate at which one core reads rows that are not cached.
	scanBytesPerSecond = 25e9
	// weakShareGain is the weight of one query in Index.weakShare.
	weakShareGain = 1.0 / 256
)

func estimateScanDuration(rowCount float64, stride int) time.Duration {
	return time.Duration(rowCount * float64(stride) / scanBytesPerSecond * float64(time.Second))
}

// Query asks for the K best rows that are visible at Generation.
type Query struct {
	Generation uint64
	Vector     []float32
	K          int
	// Filters keeps the rows that have at least one label of every set. An empty set matches nothing.
	Filters [][]string
	// IncludesPayloads asks for Hit.Payload.
	IncludesPayloads bool
	// Buffer, if set, holds the hits. They are then valid until its next use.
	Buffer *HitBuffer
}

// HitBuffer is memory for the hits of one query at a time. The zero value is ready to use.
type HitBuffer struct {
	hits  []Hit
	bytes []byte
}

// Hit is a row of a result.
type Hit struct {
	ID, Payload []byte
	Score       float32
	Created     uint64
	slot        Slot
}

// Result is the answer to a Query. Hits is ordered by descending score, then ascending id.
type Result struct {
	Hits []Hit
	Err  error
}

// Parallelizer calls run(part, partCount) once for every part below a partCount
// of its choice, from 1 to maxPartCount, and returns when all calls have returned.
type Parallelizer func(maxPartCount int, run func(part, partCount int))

// runParts splits work of the given duration. A nil Parallelizer uses the calling goroutine alone.
func (p Parallelizer) runParts(duration time.Duration, run func(part, partCount int)) {
	if maxPartCount := int((duration + partDuration/2) / partDuration); p != nil && maxPartCount > 1 {
		p(maxPartCount, run)
	} else {
		run(0, 1)
	}
}

// search is the state of one query.
type search struct {
	collector
	padded           []float32
	vector           operand
	filters          [][]string
	includesPayloads bool
	buffer           *HitBuffer
	// selections has an element per segment.
	selections []selection
	result     *Result
	// isWeak is set if the query has no filter, and its threshold excludes less than half of the clusters of a segment.
	isWeak bool
	// fullScanCost is the expected time per row of a scan without pruning, in the unit of kernel.Set.PanelCost.
	fullScanCost float64
}

func (x *Index) newSearch() *search {
	return &search{padded: make([]float32, x.width), vector: x.newOperand()}
}

// Search answers a batch of queries. sharedCount is the number of queries that
// needed so many rows that a larger batch would have been cheaper per query.
func (x *Index) Search(queries []Query, parallelize Parallelizer) (results []Result, sharedCount int) {
	pinned, floor, err := x.pinView()
	if err != nil {
		return slices.Repeat([]Result{{Err: err}}, len(queries)), 0
	}
	defer pinned.release()
	return x.searchView(pinned, floor, queries, parallelize)
}

func (x *Index) beginSearch(query *Query, floor uint64) (*search, error) {
	if query.K < 1 {
		return nil, fmt.Errorf("%w: k is %d, expected at least 1", ErrInvalidArgument, query.K)
	}
	if err := x.validateVector(query.Vector); err != nil {
		return nil, err
	}
	if query.Generation < floor {
		return nil, ErrBelowFloor
	}
	s := x.searches.Get().(*search)
	copy(s.padded, query.Vector)
	s.filters, s.includesPayloads, s.buffer = query.Filters, query.IncludesPayloads, query.Buffer
	if s.buffer == nil {
		s.buffer = new(HitBuffer)
	}
	s.collector = collector{
		index: x, query: &s.vector, generation: min(query.Generation, notDeleted-1), k: query.K,
		threshold: negativeInfinity, candidates: s.candidates[:0], best: s.best[:0],
	}
	return s, nil
}

func (x *Index) searchView(pinned view, floor uint64, queries []Query, parallelize Parallelizer) (results []Result, sharedCount int) {
	results = make([]Result, len(queries))
	p := pass{index: x, view: pinned, searches: make([]*search, 0, len(queries))}
	// A full scan is shared with the other weak queries of the batch.
	weakShare := math.Float64frombits(x.weakShare.Load())
	fullScanCost := min(x.kernels.PanelCost/min(1+weakShare*float64(len(queries)-1), kernel.LaneCount), 1)
	for i := range queries {
		if s, err := x.beginSearch(&queries[i], floor); err != nil {
			results[i].Err = err
		} else {
			s.isWeak, s.fullScanCost = false, fullScanCost
			s.result, p.searches = &results[i], append(p.searches, s)
		}
	}
	p.startSearches(parallelize)
	p.scanRemainder(parallelize)
	for _, s := range p.searches {
		if s.selections[0].rowCount > 0 {
			sharedCount++
		}
		// The floor keeps the average from becoming subnormal.
		if weakShare = max(weakShare*(1-weakShareGain), 1e-9); s.isWeak {
			weakShare += weakShareGain
		}
		s.result.Hits = s.buildHits(s.includesPayloads, s.buffer)
		s.result, s.filters, s.buffer = nil, nil, nil
		x.searches.Put(s)
	}
	x.weakShare.Store(math.Float64bits(weakShare))
	return results, sharedCount
}

// pass answers a batch of queries from one view.
type pass struct {
	index *Index
	view
	searches []*search
}

// startSearches does the work that queries cannot share: it selects their rows,
// and scans the selections in sorted segments that are too small for a panel.
func (p *pass) startSearches(parallelize Parallelizer) {
	var nextIndex atomic.Int64
	startWhile := func(shouldContinue func() bool) {
		worker := p.index.scanners.Get().(*scanner)
		defer p.index.scanners.Put(worker)
		for shouldContinue() {
			index := int(nextIndex.Add(1)) - 1
			if index >= len(p.searches) {
				return
			}
			s := p.searches[index]
			s.vector.prepare(worker.kernels, s.padded, worker.kernels.QueryLimit)
			worker.selectRows(s, &p.view)
			for i, source := range p.sorted {
				selected, rowCount := &s.selections[i], len(source.rows)
				if selected.rowCount > 0 && float64(selected.rowCount*kernel.LaneCount) <= min(worker.kernels.PanelCost, 2)*float64(rowCount) {
					worker.scanSelection(&s.collector, &source.segment, selected, span{0, uint32(rowCount)})
					selected.clearSpans()
				}
			}
		}
	}
	// The cost depends on the data, so it is extrapolated from the first queries.
	start := time.Now()
	startWhile(func() bool { return time.Since(start) < partDuration/2 })
	if startedCount := int(nextIndex.Load()); startedCount < len(p.searches) {
		remainingCount := time.Duration(len(p.searches) - startedCount)
		duration := remainingCount * min(time.Since(start)/time.Duration(max(startedCount, 1)), partDuration)
		parallelize.runParts(duration, func(int, int) { startWhile(func() bool { return true }) })
	}
}

// segmentPlan divides the searches that have rows left in a segment, by their indexes.
type segmentPlan struct {
	rowCount       int
	panel, private []int
}

// planSegment puts searches into panels where that is cheaper than scanning their
// selections one by one. It returns the cost in units of the latter per row.
func (p *pass) planSegment(segmentIndex int) (plan segmentPlan, cost float64) {
	plan.rowCount = int(p.segments[segmentIndex].rowCount.Load())
	countRows := func(index int) int { return p.searches[index].selections[segmentIndex].rowCount }
	var pending []int
	for index := range p.searches {
		if countRows(index) > 0 {
			pending = append(pending, index)
		}
	}
	slices.SortFunc(pending, func(a, b int) int { return cmp.Compare(countRows(b), countRows(a)) })
	panelCost, panelCount := p.index.kernels.PanelCost*float64(plan.rowCount), 0
	for batch := range slices.Chunk(pending, kernel.LaneCount) {
		privateCost := 0.0
		for _, index := range batch {
			privateCost += float64(countRows(index))
		}
		if privateCost > panelCost {
			panelCount += len(batch)
		}
		cost += min(privateCost, panelCost)
	}
	plan.panel, plan.private = pending[:panelCount], pending[panelCount:]
	return plan, cost
}

// scanRemainder scans every selection that is left. Each part takes an equal share of the rows of every segment.
func (p *pass) scanRemainder(parallelize Parallelizer) {
	plans, totalCost := make([]segmentPlan, len(p.segments)), 0.0
	for i := range plans {
		var cost float64
		plans[i], cost = p.planSegment(i)
		totalCost += cost
	}
	var mutex sync.Mutex
	duration := estimateScanDuration(totalCost, p.index.stride)
	parallelize.runParts(duration, func(part, partCount int) {
		targets := make([]*collector, len(p.searches))
		if partCount == 1 {
			for i, s := range p.searches {
				targets[i] = &s.collector
			}
			p.scanPart(plans, targets, part, partCount)
			return
		}
		mutex.Lock()
		for i, s := range p.searches {
			targets[i] = new(s.fork())
		}
		mutex.Unlock()
		p.scanPart(plans, targets, part, partCount)
		for _, target := range targets {
			target.rerankCandidates(0)
		}
		mutex.Lock()
		defer mutex.Unlock()
		for i, target := range targets {
			for _, row := range target.best {
				p.searches[i].add(row)
			}
			p.searches[i].raiseThreshold()
		}
	})
}

func (p *pass) scanPart(plans []segmentPlan, targets []*collector, part, partCount int) {
	worker := p.index.scanners.Get().(*scanner)
	defer p.index.scanners.Put(worker)
	lanes := make([]lane, 0, len(p.searches))
	for segmentIndex, plan := range plans {
		source := p.segments[segmentIndex]
		limits := span{uint32(plan.rowCount * part / partCount), uint32(plan.rowCount * (part + 1) / partCount)}
		lanes = lanes[:0]
		for _, index := range plan.panel {
			lanes = append(lanes, lane{target: targets[index], selected: &p.searches[index].selections[segmentIndex]})
		}
		worker.scanPanels(lanes, source, limits)
		for _, index := range plan.private {
			worker.scanSelection(targets[index], source, &p.searches[index].selections[segmentIndex], limits)
		}
	}
}
