package walk

import (
	"errors"
	"math"
	"slices"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/mvcc"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/internal/wire"
)

// Work is counted in units of about a nanosecond. A byte costs one unit, so the budgets also bound the results.
const (
	lookupCost         = 256
	rowCost            = 64
	skippedVersionCost = 16

	// ownBudget, about 30 nodes, is what every walk may spend whatever the others in its batch do.
	ownBudget = 16 << 10
	// sharedBudget, about a default page, is what the larger walks of one batch may spend together beyond their own.
	sharedBudget = 640 << 10
	// maxResponseBytes is the size of the response above which no further walk starts.
	maxResponseBytes = limits.MaxResponseBytes / 8

	// groupSize walks advance together, and the cache misses of up to prefetchWindow of their lookups overlap.
	groupSize      = 32
	prefetchWindow = 32

	maxPooledPageBytes = 64 << 10
)

// Source is the graph data of one host.
type Source interface {
	// GetReader returns the engine of key's shard, or nil if this host cannot serve that shard at generation.
	GetReader(key []byte, generation uint64) mvcc.Reader
	// HasFormat5 reports whether generation, for which GetReader has returned an engine, has format version 5.
	HasFormat5(generation uint64) bool
	// LoadMissedBlocks reads the blocks for which the readers have returned mvcc.ErrNotCached, or returns false if the
	// walks must not wait for that. After a bounded number of calls, the readers no longer return that error.
	LoadMissedBlocks() bool
}

// Runner runs walks on a graph host. The zero value is ready, and one goroutine at a time may use it.
//
// A key that the Source cannot read stays unread, so it is never taken for a missing node. The gateway's lookup of it
// then gets the answer or an error that names the shard.
type Runner struct {
	walks [groupSize]hostWalk
	pool  Pool
	// sharedBudget is what remains for the current batch.
	sharedBudget int
	fetches      []hostFetch
	postponed    []int

	lookup storewire.Lookup
	rows   mvcc.Rows
	result storewire.LookupResult
}

// hostWalk is one walk of a batch.
type hostWalk struct {
	walker     Walker
	query      Query
	generation uint64
	// failure is set if the request is invalid.
	failure *apierror.Error
	// isAbandoned is set if the walk exceeded a limit. The gateway repeats it, and so names the request's own field.
	isAbandoned bool
	// isPostponed is set while the walk needs a block for which a read has returned mvcc.ErrNotCached.
	isPostponed bool
	// isActive is set while the walk can advance on this host.
	isActive  bool
	ownBudget int
}

// hostFetch is a lookup that the host can answer.
type hostFetch struct {
	walk   *hostWalk
	index  int
	reader mvcc.Reader
}

func (f *hostFetch) getVertex() *vertex { return f.walk.walker.fetches[f.index] }

// AppendResults appends one element of StoreReadResponse.walks for each encoded HostWalk, except those of ListPostponed.
func (r *Runner) AppendResults(response []byte, requests [][]byte, source Source) []byte {
	r.sharedBudget = sharedBudget
	r.postponed = r.postponed[:0]
	for start := 0; start < len(requests); start += groupSize {
		group := requests[start:min(start+groupSize, len(requests))]
		if len(response) > maxResponseBytes {
			for range group {
				response = wire.AppendHeader(response, storewire.ResponseWalks, 0)
			}
			continue
		}
		walks := r.walks[:len(group)]
		for index, request := range group {
			walks[index].start(request, &r.pool)
		}
		for r.planRound(walks, source) {
			r.readRound()
			resumeWalks(walks, source)
		}
		for index := range walks {
			if walks[index].isPostponed {
				r.postponed = append(r.postponed, start+index)
			} else {
				response = walks[index].appendResult(response)
			}
			walks[index].release()
		}
	}
	return response
}

// resumeWalks waits once for all the blocks that a round has missed, if source allows that.
func resumeWalks(walks []hostWalk, source Source) {
	hasMissed := false
	for index := range walks {
		hasMissed = hasMissed || walks[index].isPostponed
	}
	if !hasMissed || !source.LoadMissedBlocks() {
		return
	}
	for index := range walks {
		walk := &walks[index]
		walk.isActive, walk.isPostponed = walk.isActive || walk.isPostponed, false
	}
}

// ListPostponed returns the indexes of the walks that could not wait for a block in the last
// AppendResults. They are valid until the next.
func (r *Runner) ListPostponed() []int { return r.postponed }

func (h *hostWalk) start(request []byte, pool *Pool) {
	h.generation, h.failure = h.query.decodeRequest(request)
	h.isAbandoned = false
	h.isPostponed = false
	h.isActive = h.failure == nil
	h.ownBudget = ownBudget
	if h.isActive {
		h.walker.Start(h.query, pool)
	}
}

func (h *hostWalk) appendResult(response []byte) []byte {
	response, start := wire.BeginLargeField(response, storewire.ResponseWalks)
	if h.failure != nil {
		response = wire.AppendMessage(response, storewire.ResultError, h.failure.ToProto())
	} else if !h.isAbandoned {
		response = h.walker.appendHostResult(response)
	}
	wire.EndLargeField(response, start)
	return response
}

// release returns the walk's memory to the pool.
func (h *hostWalk) release() {
	h.walker.Release()
	h.walker.DiscardPage(maxPooledPageBytes)
}

// planRound advances the active walks, and reports whether they need lookups that this host can answer.
func (r *Runner) planRound(walks []hostWalk, source Source) bool {
	r.fetches = r.fetches[:0]
	for walkIndex := range walks {
		walk := &walks[walkIndex]
		if !walk.isActive || walk.isPostponed {
			continue
		}
		// A result makes the walk active again.
		walk.isActive = false
		lookupCount, err := walk.walker.Advance()
		walk.isAbandoned = err != nil
		r.spendWalkerWork(walk)
		affordableCount := r.getBudget(walk) / lookupCost
		for index := 0; index < lookupCount && affordableCount > 0; index++ {
			reader := source.GetReader(walk.walker.fetches[index].id, walk.generation)
			if reader == nil {
				continue
			}
			if walk.query.Filters != nil && !source.HasFormat5(walk.generation) {
				walk.walker.UseFormat4Times()
			}
			r.fetches = append(r.fetches, hostFetch{walk, index, reader})
			affordableCount--
		}
	}
	return len(r.fetches) > 0
}

func (r *Runner) readRound() {
	for window := range slices.Chunk(r.fetches, prefetchWindow) {
		if len(window) > 1 {
			r.prefetchKeys(window)
		}
		for index := range window {
			r.readFetch(&window[index])
		}
	}
	clear(r.fetches)
}

func (r *Runner) prefetchKeys(window []hostFetch) {
	for stage := range mvcc.PrefetchStageCount {
		for index := range window {
			fetch := &window[index]
			if r.getBudget(fetch.walk) >= lookupCost {
				fetch.reader.Prefetch(fetch.getVertex().id, stage)
			}
		}
	}
}

func (r *Runner) readFetch(fetch *hostFetch) {
	walk := fetch.walk
	budget := r.getBudget(walk)
	if budget < max(lookupCost, fetch.getVertex().requiredBytes) {
		return
	}
	lookup := &r.lookup
	walk.walker.GetLookup(fetch.index, lookup)
	lookup.ScanLimit = min(lookup.ScanLimit, budget/rowCost)
	lookup.ByteLimit = min(lookup.ByteLimit, budget)
	lookup.VersionLimit = min(lookup.VersionLimit, budget/skippedVersionCost)
	err := readLookup(fetch.reader, walk.generation, lookup, &r.rows, &r.result)
	if errors.Is(err, mvcc.ErrNotCached) {
		walk.isPostponed = true
		return
	}
	r.spendBudget(walk, lookupCost+r.rows.Len()*rowCost+r.rows.GetByteCount()+r.rows.SkippedCount*skippedVersionCost)
	if err == nil && walk.walker.AddResult(fetch.index, &r.result) {
		walk.isActive = true
	}
	r.spendWalkerWork(walk)
}

// readLookup answers a Walker's lookup. The slices of result alias rows.
func readLookup(reader mvcc.Reader, generation uint64, lookup *storewire.Lookup, rows *mvcc.Rows, result *storewire.LookupResult) error {
	options := mvcc.ScanOptions{
		IncludesEmptySubkey: len(lookup.Subkeys) > 0,
		IsPointRead:         lookup.ScanLimit == 0,
		Prefix:              lookup.ScanPrefix,
		After:               lookup.ScanAfter,
		HasAfter:            len(lookup.ScanAfter) > 0,
		Limit:               lookup.ScanLimit,
		MaxBytes:            lookup.ByteLimit,
		VersionLimit:        lookup.VersionLimit,
	}
	hasMore, err := reader.Scan(lookup.Key, generation, options, rows)
	result.Rows = result.Rows[:0]
	for index := range rows.Len() {
		result.Rows = append(result.Rows, storewire.Row(rows.At(index)))
	}
	result.HasMore = hasMore
	result.ScannedThrough = rows.ScannedThrough
	result.RequiredBytes = rows.RequiredBytes
	return err
}

func (r *Runner) getBudget(walk *hostWalk) int { return walk.ownBudget + r.sharedBudget }

// spendWalkerWork charges what the filters and the collectors have cost since its last call.
func (r *Runner) spendWalkerWork(walk *hostWalk) {
	r.spendBudget(walk, math.MaxInt-walk.walker.RemainingWork)
	walk.walker.RemainingWork = math.MaxInt
}

func (r *Runner) spendBudget(walk *hostWalk, cost int) {
	ownCost := min(cost, walk.ownBudget)
	walk.ownBudget -= ownCost
	r.sharedBudget = max(r.sharedBudget-(cost-ownCost), 0)
}
