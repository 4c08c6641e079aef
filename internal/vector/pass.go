package vector

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/bilmora/genpin/internal/vector/kernel"
)

// Costs are in units of the time to scan the int8 codes of one row that is not cached.
const (
	// partDuration is the work that justifies one more core: far above the cost
	// of waking it, and low enough for a pass to take about a millisecond.
	partDuration = 700 * time.Microsecond
	// Each part finds its own best rows for every query, which costs up to a quarter of minPartQueryDuration.
	minPartQueryDuration = 300 * time.Microsecond
	// scanBytesPerSecond is the assumed rate at which one core reads rows that are not cached.
	scanBytesPerSecond = 25e9
)

func estimateScanDuration(cost float64, stride int) time.Duration {
	return time.Duration(cost * float64(stride) / scanBytesPerSecond * float64(time.Second))
}

// Parallelizer calls run(part, partCount) once for every part below a partCount of its choice, and returns
// when all calls have returned. More than maxPartCount parts give the same result, but waste time.
type Parallelizer func(maxPartCount int, run func(part, partCount int))

// pass answers a batch of queries from one view. It is pooled.
type pass struct {
	index *Index
	view
	searches []*search
	// plans has an element per segment.
	plans []segmentPlan
}

// segmentPlan divides the searches that have rows left in a segment.
type segmentPlan struct {
	rowCount int
	// members indexes pass.searches. The first sharedCount share each read of a row, in panels or tiles.
	members     []int
	sharedCount int
	usesTiles   bool
}

// findPartStart returns a multiple of kernel.TileRows, or the row count.
func (p *segmentPlan) findPartStart(part, partCount int) uint32 {
	start := kernel.RoundUp(p.rowCount*part/partCount, kernel.TileRows)
	return uint32(min(start, p.rowCount))
}

// run offers every row that can be in a result to its search.
func (p *pass) run(parallelize Parallelizer) {
	p.startSearches()
	p.splitQueries()
	p.plans = resizeSlice(p.plans, len(p.segments))
	var cost float64
	for segmentIndex := range p.plans {
		cost += p.planSegment(segmentIndex)
	}
	if parallelize == nil {
		p.scanPart(0, 1, nil)
		return
	}
	duration := estimateScanDuration(cost, p.index.stride)
	queryDuration := duration / time.Duration(max(len(p.plans[0].members), 1))
	maxPartCount := max(int(min((duration+partDuration/2)/partDuration, queryDuration/minPartQueryDuration)), 1)
	var mutex sync.Mutex
	parallelize(maxPartCount, func(part, partCount int) {
		if partCount == 1 {
			p.scanPart(0, 1, nil)
		} else {
			p.scanForkedPart(part, partCount, &mutex)
		}
	})
}

// startSearches does the work that queries cannot share: it selects their rows,
// and scans the selections in sorted segments that are too small for a panel.
func (p *pass) startSearches() {
	worker := p.index.scanners.Get().(*scanner)
	defer p.index.scanners.Put(worker)
	maxPrivateShare := min(worker.kernels.PanelCost, 2) / kernel.LaneCount
	for _, s := range p.searches {
		s.vector.prepare(worker.kernels, s.padded, worker.kernels.QueryLimit)
		if tailTime := worker.selectRows(s, &p.view); tailTime > 0 {
			p.index.chargeTailTime(tailTime)
		}
		for i, source := range p.sorted {
			selected := &s.selections[i]
			rowCount := len(source.rows)
			if source.basis == nil && selected.rowCount > 0 && float64(selected.rowCount) <= maxPrivateShare*float64(rowCount) {
				worker.scanSelection(&s.collector, &source.segment, selected, span{0, uint32(rowCount)})
				selected.clearSpans()
			}
		}
	}
}

// splitQueries sets the split field of every selection in a segment with a basis. Segments with one basis are adjacent.
func (p *pass) splitQueries() {
	basisCount := 0
	for first := 0; first < len(p.sorted); {
		shared := p.sorted[first].basis
		end := first + 1
		for end < len(p.sorted) && p.sorted[end].basis == shared {
			end++
		}
		if shared != nil {
			p.splitQueriesInBasis(shared, basisCount, first, end)
			basisCount++
		}
		first = end
	}
}

// splitQueriesInBasis handles the segments [first, end), in element splitIndex of search.splits.
func (p *pass) splitQueriesInBasis(shared *basis, splitIndex, first, end int) {
	users := make([]*splitQuery, 0, len(p.searches))
	vectors := make([]*splitVector, 0, len(p.searches))
	for _, s := range p.searches {
		if len(s.splits) == splitIndex {
			s.splits = append(s.splits, &splitQuery{remainder: p.index.newOperand()})
		}
		split := s.splits[splitIndex]
		rowCount := 0
		for i := first; i < end; i++ {
			s.selections[i].split = split
			rowCount += s.selections[i].rowCount
		}
		if rowCount > 0 {
			split.setUnit(s.padded, s.vector.norm)
			// A zero query has no unit; any positive one gives valid bounds.
			split.norm = max(s.vector.gain*s.vector.norm, 1)
			users = append(users, split)
			vectors = append(vectors, &split.splitVector)
		}
	}
	shared.setCoordinates(vectors)
	for _, split := range users {
		split.encode(shared)
	}
}

func (p *pass) getSelection(searchIndex, segmentIndex int) *selection {
	return &p.searches[searchIndex].selections[segmentIndex]
}

// planSegment lets searches share a scan where that is cheaper than scanning their selections one by one. It returns the cost.
func (p *pass) planSegment(segmentIndex int) (cost float64) {
	source := p.segments[segmentIndex]
	plan := &p.plans[segmentIndex]
	*plan = segmentPlan{rowCount: int(source.rowCount.Load()), members: plan.members[:0]}
	for searchIndex := range p.searches {
		if p.getSelection(searchIndex, segmentIndex).rowCount > 0 {
			plan.members = append(plan.members, searchIndex)
		}
	}
	if source.basis != nil {
		return p.planTiles(segmentIndex)
	}
	slices.SortFunc(plan.members, func(a, b int) int {
		return cmp.Compare(p.getSelection(b, segmentIndex).rowCount, p.getSelection(a, segmentIndex).rowCount)
	})
	panelCost := p.index.kernels.PanelCost * float64(plan.rowCount)
	for batch := range slices.Chunk(plan.members, kernel.LaneCount) {
		privateCost := 0.0
		for _, searchIndex := range batch {
			privateCost += float64(p.getSelection(searchIndex, segmentIndex).rowCount)
		}
		if privateCost > panelCost {
			plan.sharedCount += len(batch)
		}
		cost += min(privateCost, panelCost)
	}
	return cost
}

// planTiles is planSegment for a segment with a basis.
func (p *pass) planTiles(segmentIndex int) (cost float64) {
	plan := &p.plans[segmentIndex]
	if len(plan.members) == 0 {
		return 0
	}
	x := p.index
	trained := p.segments[segmentIndex].basis
	estimateSharedCost := func(queryCount int) float64 {
		tileCost := x.estimateTileCost(trained.headCount, trained.survivorShare, queryCount)
		panelCost := x.estimatePanelCost(queryCount)
		plan.usesTiles = tileCost < panelCost
		return min(tileCost, panelCost)
	}
	sharedCost := estimateSharedCost(len(plan.members))
	var nanoseconds, sharedRowCount float64
	for i, searchIndex := range plan.members {
		selected := p.getSelection(searchIndex, segmentIndex)
		privateCost := float64(selected.rowCount) * x.estimateGatherCost()
		if selected.isFiltered && privateCost < float64(selected.getEnd())*sharedCost {
			nanoseconds += privateCost
			continue
		}
		plan.members[i] = plan.members[plan.sharedCount]
		plan.members[plan.sharedCount] = searchIndex
		plan.sharedCount++
		sharedRowCount += float64(selected.getEnd())
	}
	nanoseconds += sharedRowCount * estimateSharedCost(max(plan.sharedCount, 1))
	return nanoseconds / (float64(x.stride) * readByteCost)
}

// scanForkedPart is scanPart beside other parts, with which it shares mutex.
func (p *pass) scanForkedPart(part, partCount int, mutex *sync.Mutex) {
	forks := make([]collector, len(p.searches))
	mutex.Lock()
	for i, s := range p.searches {
		forks[i] = s.fork()
	}
	mutex.Unlock()
	p.scanPart(part, partCount, forks)
	for i := range forks {
		forks[i].rerankCandidates(0)
	}
	mutex.Lock()
	defer mutex.Unlock()
	for i, s := range p.searches {
		for _, row := range forks[i].best {
			s.add(row)
		}
		s.raiseThreshold()
	}
}

// scanPart scans an equal share of the rows of every segment. It offers rows to forks, or if that is nil to the searches.
func (p *pass) scanPart(part, partCount int, forks []collector) {
	worker := p.index.scanners.Get().(*scanner)
	defer p.index.scanners.Put(worker)
	for segmentIndex := range p.plans {
		plan := &p.plans[segmentIndex]
		if len(plan.members) == 0 {
			continue
		}
		start := time.Now()
		source := p.segments[segmentIndex]
		limits := span{plan.findPartStart(part, partCount), plan.findPartStart(part+1, partCount)}
		lanes := resizeSlice(worker.lanes, len(plan.members))
		worker.lanes = lanes
		for i, searchIndex := range plan.members {
			lanes[i] = lane{target: &p.searches[searchIndex].collector, selected: p.getSelection(searchIndex, segmentIndex)}
			if forks != nil {
				lanes[i].target = &forks[searchIndex]
			}
		}
		if plan.usesTiles {
			worker.scanTiles(lanes[:plan.sharedCount], source, limits)
		} else {
			worker.scanPanels(lanes[:plan.sharedCount], source, limits)
		}
		for _, member := range lanes[plan.sharedCount:] {
			worker.scanSelection(member.target, source, member.selected, limits)
		}
		if segmentIndex >= len(p.sorted) {
			p.index.chargeTailTime(time.Since(start))
		}
	}
}
