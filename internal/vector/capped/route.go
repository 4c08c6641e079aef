package capped

import (
	"context"
	"math"
	"slices"

	"github.com/bilmora/genpin/internal/arena"
	"github.com/bilmora/genpin/internal/offheap"
	"github.com/bilmora/genpin/internal/vector/kernel"
)

const (
	// The uncappedGroupCount nearest groups have no cap. Relative to the mean score of the groups, the cap of any other is
	// groupSlope times its score, plus groupMargin times the distance to 1.
	uncappedGroupCount = 6
	groupMargin        = 0.16
	groupSlope         = 1.25
	// There are levelCount levels from the highest cap of a centroid to the mean score of the groups.
	levelCount     = 24
	minLevelStep   = 16
	openLevelCount = 4
)

// directory is the immutable part of an index: a definition, and the entries of its centroids in its groups.
type directory struct {
	definition
	space Space
	mixer kernel.Mixer
	arena offheap.Arena
	// groupLists has a list for each group. memberships is indexed by the centroid.
	groupLists               *listTable
	memberships              []listSet
	allGroups, allDirections []uint32
	// coordinates has those of each centroid, and then those of each group.
	coordinates []int16
}

// newDirectory retains no memory of source. The caller must release the result.
func newDirectory(ctx context.Context, space Space, source definition) (*directory, error) {
	d := &directory{definition: source, space: space, mixer: kernel.NewMixer(space.getWidth())}
	d.allGroups = listIndexes(d.groups.countRows())
	d.allDirections = listIndexes(int(d.DirectionCount))
	d.memberships = make([]listSet, d.centroids.countRows())
	d.groupLists = newListTable(len(d.allGroups), d.getSignWidth(), d.chooseChunkBytes())
	offheap.Plan(&d.arena, &d.centroids.codes, len(source.centroids.codes))
	offheap.Plan(&d.arena, &d.groups.codes, len(source.groups.codes))
	offheap.Plan(&d.arena, &d.directions.codes, len(source.directions.codes))
	offheap.Plan(&d.arena, &d.coordinates, (len(d.memberships)+len(d.allGroups))*d.getSignWidth())
	err := d.arena.Commit()
	if err == nil {
		copy(d.centroids.codes, source.centroids.codes)
		copy(d.groups.codes, source.groups.codes)
		copy(d.directions.codes, source.directions.codes)
		err = d.fillGroups(ctx)
	}
	if err != nil {
		d.release()
		return nil, err
	}
	return d, nil
}

// chooseChunkBytes returns the unit of allocation. Only an index that outgrows the caches gets huge pages.
func (d *definition) chooseChunkBytes() int {
	if len(d.centroids.codes) < 32<<10 {
		return 128 << 10
	}
	return 4 << 20
}

func (d *directory) fillGroups(ctx context.Context) error {
	err := runBatches(ctx, len(d.memberships), func(first, end int) error {
		p := newProbe(d.space, &d.mixer)
		groups := make([]rankedList, len(d.allGroups))
		for list := first; list < end; list++ {
			p.setCodes(d.centroids.getRow(uint32(list)))
			d.projectProbe(&p, d.getCoordinates(uint32(list)))
			for group, cosine := range p.scoreRows(d.groups, d.allGroups) {
				groups[group] = newRankedList(uint32(group), convertCosine(cosine), convertCosine(cosine))
			}
			d.memberships[list] = assignLists(&p, d.groups, selectNearest(groups, spillCandidateCount), centroidCopyCount)
		}
		return nil
	})
	if err != nil {
		return err
	}
	members := make([][]uint32, len(d.allGroups))
	for list := range d.memberships {
		for _, group := range d.memberships[list].getLists() {
			members[group] = append(members[group], uint32(list))
		}
	}
	var encoded entry
	p := newProbe(d.space, &d.mixer)
	for group, lists := range members {
		if err := d.groupLists.reserveBlocks(len(lists)/kernel.BlockRows + 1); err != nil {
			return err
		}
		p.setCodes(d.groups.getRow(uint32(group)))
		groupCoordinates := d.getGroupCoordinates(uint32(group))
		d.projectProbe(&p, groupCoordinates)
		for i, cosine := range p.scoreRows(d.centroids, lists) {
			encoded.encode(d.getCoordinates(lists[i]), groupCoordinates, cosine, 1)
			d.groupLists.addEntry(uint32(group), &encoded, lists[i])
		}
	}
	return nil
}

func (d *directory) getCoordinates(list uint32) []int16 {
	return d.coordinates[int(list)*d.getSignWidth():][:d.getSignWidth()]
}

func (d *directory) getGroupCoordinates(group uint32) []int16 {
	return d.getCoordinates(uint32(len(d.memberships)) + group)
}

func (d *directory) countBytes() int { return d.arena.Size() + d.groupLists.blocks.CountBytes() }

func (d *directory) release() {
	d.arena.Release()
	d.groupLists.release()
}

// route yields the lists of a directory by descending score, for one query at a time.
//
// The cap of a centroid is the highest cap of its entries, rounded up to the end of its level. Levels are intervals of
// levelStep, of which the highest is open. The score of a list is the lower of that cap and its centroid's score.
// The route descends one level at a time, and reads only the groups whose cap reaches it.
type route struct {
	directory *directory
	probe     probe
	scanner   scanner

	// coordinates are those of probe.
	coordinates []int16
	// groupScores and groupCaps are indexed by the group. groupCaps is padded.
	groupScores, groupCaps []int16
	// meanScore is the mean of groupScores.
	meanScore int32
	// The highest level begins at firstFloor, openLevelCount steps below the highest cap in the nearest groups.
	firstFloor, levelStep int32

	// tasks and caps cover the groups whose cap is at least floor.
	tasks []kernel.ScanTask
	caps  []int16
	// lists has every list whose score is at least floor, in descending order. pendingLists has the other scored ones.
	lists, pendingLists []rankedList
	floor               int32
	// isScored has a bit for each list.
	isScored []uint64

	// The remaining fields are scratch memory.
	slots, indexes []uint32
}

func newRoute(d *directory) route {
	return route{
		directory:   d,
		probe:       newProbe(d.space, &d.mixer),
		scanner:     scanner{kernels: d.space.Kernels},
		groupScores: make([]int16, len(d.allGroups)),
		groupCaps:   slices.Repeat([]int16{math.MinInt16}, kernel.RoundUp(len(d.allGroups), kernel.TileRows)),
		isScored:    make([]uint64, (len(d.memberships)+63)/64),
		coordinates: make([]int16, d.getSignWidth()),
	}
}

// begin routes the direction of r.probe until r.lists has at least minCount lists, or all.
func (r *route) begin(minCount int) {
	r.directory.projectProbe(&r.probe, r.coordinates)
	r.scanner.setQuery(r.coordinates)
	r.rankGroups()
	r.tasks = r.tasks[:0]
	r.scanGroups(noCap, noCap)
	maxima := &r.scanner.maxima
	r.scanner.kernels.FoldMaxima(maxima[:], r.caps)
	highestCap := max(int32(slices.Max(maxima[:])), r.meanScore)
	r.levelStep = max((highestCap-r.meanScore)/levelCount, minLevelStep)
	r.firstFloor = min(highestCap, noCap) - openLevelCount*r.levelStep

	r.lists = r.lists[:0]
	r.pendingLists = r.pendingLists[:0]
	clear(r.isScored)
	r.scanGroups(int16(r.firstFloor), noCap-1)
	r.admitLists(r.firstFloor, noCap)
	for len(r.lists) < minCount && !r.isExhausted() {
		r.descendLevel()
	}
}

// rankGroups sets groupScores, meanScore and groupCaps.
func (r *route) rankGroups() {
	var sum int32
	var nearest [uncappedGroupCount]rankedList
	for group, cosine := range r.probe.scoreRows(r.directory.groups, r.directory.allGroups) {
		score := convertCosine(cosine)
		r.groupScores[group] = score
		// nearest has the highest keys so far, in descending order.
		if key := newRankedList(uint32(group), score, score); key > nearest[len(nearest)-1] {
			for i, other := range nearest {
				nearest[i] = max(key, other)
				key = min(key, other)
			}
		}
		sum += int32(score)
	}
	r.meanScore = sum / int32(len(r.groupScores))
	offset := r.meanScore + int32(groupMargin*float64(capUnit-r.meanScore))
	for group, score := range r.groupScores {
		r.groupCaps[group] = int16(offset + 256*groupSlope*(int32(score)-r.meanScore)>>8)
	}
	for _, group := range nearest[:min(len(nearest), len(r.groupScores))] {
		r.groupCaps[group.getList()] = noCap
	}
}

// newGroupTask gives the estimate of a centroid no margin. One would score more centroids than it saves lists.
func (r *route) newGroupTask(group uint32) kernel.ScanTask {
	return r.scanner.newTask(r.groupScores[group], r.groupCaps[group], 0)
}

// scanGroups adds the groups with a cap from lowest to highest to r.tasks and r.caps.
func (r *route) scanGroups(lowest, highest int16) {
	first := len(r.tasks)
	r.indexes = r.scanner.selectSlots(r.indexes[:0], r.groupCaps, lowest, highest)
	for _, group := range r.indexes {
		r.tasks = r.directory.groupLists.appendTasks(r.tasks, group, r.newGroupTask(group))
	}
	r.scanner.interleaveTasks(r.tasks[first:])
	r.caps = r.scanner.scanTasks(r.tasks, first, r.caps)
}

// admitLists scores the centroids of the level from floor to ceiling, and lowers r.floor.
func (r *route) admitLists(floor, ceiling int32) {
	r.slots = r.scanner.selectSlots(r.slots[:0], r.caps, int16(floor), int16(ceiling))
	r.indexes = r.indexes[:0]
	for _, slot := range r.slots {
		list := getSlotRow(r.tasks, slot)
		if bit := uint64(1) << (list % 64); r.isScored[list/64]&bit == 0 {
			r.isScored[list/64] |= bit
			r.indexes = append(r.indexes, list)
		}
	}
	for i, cosine := range r.probe.scoreRows(r.directory.centroids, r.indexes) {
		score := convertCosine(cosine)
		r.pendingLists = append(r.pendingLists, newRankedList(r.indexes[i], min(score, int16(ceiling)), score))
	}
	readyCount := kernel.PartitionKeys(r.pendingLists, newRankedList(0, int16(floor), math.MinInt16))
	sortDescending(r.pendingLists[:readyCount])
	r.lists = append(r.lists, r.pendingLists[:readyCount]...)
	r.pendingLists = slices.Delete(r.pendingLists, 0, readyCount)
	r.floor = floor
}

func (r *route) isExhausted() bool {
	return len(r.lists) == len(r.directory.memberships) || r.floor == lowestCap
}

// descendLevel adds the lists of the next level to r.lists. The route must not be exhausted.
func (r *route) descendLevel() {
	floor := max(r.floor-r.levelStep, lowestCap)
	r.scanGroups(int16(floor), int16(r.floor-1))
	r.admitLists(floor, r.floor-1)
}

// prefetchCentroid starts loading what rankList reads first.
func (r *route) prefetchCentroid(list uint32) {
	kernel.PrefetchSlice(r.directory.centroids.getRow(list))
	arena.PrefetchValue(&r.directory.memberships[list])
}

// rankList returns the element that r.lists has or would get for list, without descending.
func (r *route) rankList(list uint32) rankedList {
	d := r.directory
	score := convertCosine(r.probe.scoreRows(d.centroids, []uint32{list})[0])
	highestCap := int32(lowestCap)
	for _, group := range d.memberships[list].getLists() {
		// A cap above the score limits nothing.
		if highestCap < int32(min(score, r.groupCaps[group])) {
			entryCap, _ := r.scanner.findEntryCap(d.groupLists, group, list, r.newGroupTask(group))
			highestCap = max(highestCap, int32(entryCap))
		}
	}
	ceiling := int32(noCap)
	if highestCap < r.firstFloor {
		ceiling = r.firstFloor - 1 - (r.firstFloor-1-highestCap)/r.levelStep*r.levelStep
	}
	return newRankedList(list, min(score, int16(ceiling)), score)
}
