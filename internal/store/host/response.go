package host

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/lineage"
	"github.com/bilmora/genpin/internal/mvcc"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/internal/store/shard"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/internal/wire"
	"github.com/bilmora/genpin/storekit"
)

// prefetchWindow is the number of lookups whose cache misses overlap.
const prefetchWindow = 32

// engineBackend is a built-in backend, on which the host can prefetch and run walks.
type engineBackend interface {
	// GetReader returns nil unless the data is loaded. A disk engine reads through session.
	GetReader(session *mvcc.DiskSession) mvcc.Reader
	// LookupWith is Backend.Lookup through a result of GetReader.
	LookupWith(reader mvcc.Reader, lookups []storekit.Lookup, results *storekit.Results) error
}

// shardAccess is what one attempt knows about one shard. It is zero for a shard that is not on the host.
type shardAccess struct {
	held *heldShard
	view *shard.View
	// refusal, if not nil, fails every query of the shard.
	refusal *apierror.Error
	// Generations in [floor, durable] can be read, unless lineage has skipped them. That range is empty if the shard is absent or refuses.
	floor, durable uint64
	lineage        lineage.Lineage
	// oldestGeneration is the oldest generation that the backend was asked for.
	oldestGeneration uint64
	queryCount       uint64
	// engine is nil unless the shard is readable and has a built-in engine.
	engine mvcc.Reader
	// schemas is that of the attempt.
	schemas *storewire.GenerationSchemas
}

// admitQuery reports whether generation can be read, and if so notes it for the check after reading.
func (a *shardAccess) admitQuery(generation uint64) bool {
	if generation == 0 || generation < a.floor || generation > a.durable || a.lineage.HasSkipped(generation) {
		return false
	}
	a.oldestGeneration = min(a.oldestGeneration, generation)
	a.queryCount++
	if a.schemas.FindSchema(generation).Generation != 0 {
		return true
	}
	described := storewire.GenerationSchema{
		Generation: generation, SchemaGeneration: schema.FindGeneration(a.view.Control.GetSchema(), generation),
		HasFormat5: generation >= a.view.Control.FindFormat5Generation(),
	}
	if described.SchemaGeneration != 0 || described.HasFormat5 {
		*a.schemas = append(*a.schemas, described)
	}
	return true
}

// isStillValid reports whether everything that was admitted is still readable, from the same data.
func (a *shardAccess) isStillValid() bool {
	if a.queryCount == 0 {
		return true
	}
	after := a.held.GetView()
	return after.Lifetime == a.view.Lifetime && after.Floor <= a.oldestGeneration
}

// readAttempt is one pass over a batch, in one view of each shard. It is reused, so that it allocates nothing.
type readAttempt struct {
	host  *Host
	table *shardTable
	// historyID is that of every shard that the attempt reads, or 0 if none has data.
	historyID uint64
	// shards has an element for each index of table.
	shards []shardAccess
	// schemas has the generations of the admitted queries.
	schemas storewire.GenerationSchemas

	// session outlasts the attempt, so the next one of the batch reads the blocks that this one has missed, all at once.
	session mvcc.DiskSession
	// canWait lets the attempt wait for the disk, which it has done waitCount times in LoadMissedBlocks.
	canWait   bool
	waitCount int
	// postponedLookups and postponedWalks are the indexes of the queries that have no result because they need the disk.
	postponedLookups, postponedWalks []int

	// lookupShards holds the shard of each lookup.
	lookupShards []int
	// The buffers of appendSearches.
	searches []Search
	backends []storekit.Backend
	failures []*genpinv1.Error
}

// encodeResponse appends the StoreReadResponse of batch to buffer. The floors are checked again after reading. If one
// has passed a query, the batch is read again and that query fails, so the loop ends.
func (h *Host) encodeResponse(ctx context.Context, buffer []byte, batch *readBatch, refusal *apierror.Error) []byte {
	attempt := &batch.attempt
	for {
		// The shards' views are no older than this.
		durableGeneration := h.durableGeneration.Load()
		attempt.begin(h, batch, refusal)
		buffer = wire.AppendVarint(buffer[:0], storewire.ResponseID, batch.id)
		buffer = wire.AppendVarint(buffer, storewire.ResponseDurable, durableGeneration)
		buffer = wire.AppendVarint(buffer, storewire.ResponseStore, uint64(h.store))
		buffer = wire.AppendVarint(buffer, storewire.ResponseHistoryID, attempt.historyID)
		if len(batch.walks) > 0 {
			buffer = batch.getWalkRunner().AppendResults(buffer, batch.walks, attempt)
			attempt.postponedWalks = batch.walkRunner.ListPostponed()
		}
		batch.results.Reset(buffer)
		attempt.readLookups(ctx, batch.lookups, &batch.results)
		buffer = attempt.appendSearches(cmp.Or(batch.searchContext, ctx), batch.results.Buffer, batch.searches)
		if attempt.finish() {
			return attempt.schemas.AppendFields(buffer)
		}
	}
}

func (a *readAttempt) begin(h *Host, batch *readBatch, refusal *apierror.Error) {
	a.host = h
	a.table = h.shards.Load()
	a.shards = slices.Grow(a.shards[:0], len(a.table.byIndex))[:len(a.table.byIndex)]
	a.historyID = 0
	a.schemas = a.schemas[:0]
	a.postponedLookups = a.postponedLookups[:0]
	a.postponedWalks = nil
	a.resetWaits()
	isAnyReadable := false
	for _, held := range a.table.held {
		access := &a.shards[a.table.getIndex(held)]
		*access = shardAccess{held: held, view: held.GetView(), refusal: refusal, oldestGeneration: math.MaxUint64}
		if refusal == nil {
			access.refusal = held.CheckReadable(access.view)
		}
		if access.refusal == nil {
			access.refusal = admitHistory(access.view, &a.historyID)
		}
		if access.refusal != nil {
			continue
		}
		isAnyReadable = true
		access.schemas = &a.schemas
		access.floor = access.view.Floor
		access.durable = access.view.Generation
		access.lineage = access.view.GetLineage()
		if held.engineBackend != nil {
			access.engine = held.engineBackend.GetReader(&a.session)
		}
	}
	if isAnyReadable {
		h.node.Faults.Reach(FailpointReadAdmitted)
	}
}

// admitHistory admits, in a pass over the readable shards in ascending order, only the history of the first one.
// Shards can differ in that only until the coordinator has named the history.
func admitHistory(current *shard.View, historyID *uint64) *apierror.Error {
	if shard.IsOtherHistory(current.HistoryId, *historyID) {
		return apierror.New(apierror.StoreUnavailable, "the replica holds history %016x, but another shard of its host holds history %016x",
			current.HistoryId, *historyID)
	}
	*historyID = cmp.Or(*historyID, current.HistoryId)
	return nil
}

// finish reports whether the results are valid. It leaves every element of shards zero.
func (a *readAttempt) finish() (isValid bool) {
	isValid = true
	for _, held := range a.table.held {
		access := &a.shards[a.table.getIndex(held)]
		isValid = isValid && access.isStillValid()
		if access.queryCount > 0 {
			held.CountQueries(access.queryCount)
		}
		*access = shardAccess{}
	}
	return isValid
}

func (a *readAttempt) getKeyShard(key []byte) int {
	return int(a.table.firstIndexes[cluster.GetKeyBytesShard(key, len(a.shards))])
}

// GetReader implements walk.Source.
func (a *readAttempt) GetReader(key []byte, generation uint64) mvcc.Reader {
	access := &a.shards[a.getKeyShard(key)]
	if a.host.store != genpinv1.Store_STORE_GRAPH || !access.admitQuery(generation) {
		return nil
	}
	return access.engine
}

// HasFormat5 implements walk.Source.
func (a *readAttempt) HasFormat5(generation uint64) bool {
	return a.schemas.FindSchema(generation).HasFormat5
}

// describeRefusal returns the error of a query that a shard's admitQuery refused.
func (a *readAttempt) describeRefusal(shardIndex int, generation uint64) *genpinv1.Error {
	var err *apierror.Error
	switch access := &a.shards[shardIndex]; {
	case access.held == nil:
		err = a.host.newAbsentShardError(uint32(shardIndex))
	case access.refusal != nil:
		err = access.refusal
	case generation == 0:
		err = apierror.NewInvalidField("generation", generation, "expected at least 1")
	case access.lineage.HasSkipped(generation):
		err = access.held.CheckAncestor(access.view, generation)
	case generation < access.floor:
		err = apierror.New(apierror.LeaseExpired, "generation %d is below the floor, %d", generation, access.floor).
			WithGenerations(generation, access.floor)
	default:
		err = apierror.New(apierror.StoreLagging, "generation %d is above the durable generation, %d", generation, access.durable).
			WithGenerations(generation, access.durable)
	}
	return a.recordError(shardIndex, err)
}

// describeFailure returns the error of a query that a backend has failed.
func (a *readAttempt) describeFailure(shardIndex int, err error) *genpinv1.Error {
	if failure, isTyped := errors.AsType[*apierror.Error](err); isTyped {
		return a.recordError(shardIndex, failure)
	}
	reason := apierror.StoreUnavailable
	if errors.Is(err, storekit.ErrInvalidQuery) {
		reason = apierror.InvalidArgument
	}
	return a.recordError(shardIndex, apierror.New(reason, "%v", err))
}

func (a *readAttempt) recordError(shardIndex int, err *apierror.Error) *genpinv1.Error {
	a.host.metrics.queryErrors.WithLabelValues(string(err.Reason)).Inc()
	return err.WithShard(a.host.store, shardIndex).ToProto()
}

// readLookups passes each run of admitted lookups of one shard to its backend in one call.
func (a *readAttempt) readLookups(ctx context.Context, lookups []storekit.Lookup, results *storekit.Results) {
	a.lookupShards = a.lookupShards[:0]
	for index := range lookups {
		a.lookupShards = append(a.lookupShards, a.getKeyShard(lookups[index].Key))
	}
	if len(a.table.held) > 1 && a.table.held[0].engineBackend == nil {
		a.scatterLookups(ctx, lookups, results)
		return
	}
	a.preloadLookups(lookups, results)
	prefetchedEnd := 0
	for start := 0; start < len(lookups); {
		shardIndex := a.lookupShards[start]
		access := &a.shards[shardIndex]
		if !access.admitQuery(lookups[start].Generation) {
			results.FailResult(a.describeRefusal(shardIndex, lookups[start].Generation))
			start++
			continue
		}
		limit := len(lookups)
		if access.engine != nil {
			if start >= prefetchedEnd {
				prefetchedEnd = min(start+prefetchWindow, len(lookups))
				a.prefetchLookups(lookups, start, prefetchedEnd)
			}
			limit = prefetchedEnd
		}
		end := start + 1
		for end < limit && a.lookupShards[end] == shardIndex && access.admitQuery(lookups[end].Generation) {
			end++
		}
		length := len(results.Buffer)
		if access.engine != nil {
			a.readEngineLookups(lookups, start, end, results)
		} else if err := access.held.Backend.Lookup(ctx, lookups[start:end], results); err != nil {
			results.Reset(results.Buffer[:length])
			for range end - start {
				results.FailResult(a.describeFailure(shardIndex, err))
			}
		}
		start = end
	}
}

// prefetchLookups makes the cache misses of lookups[start:end] overlap.
func (a *readAttempt) prefetchLookups(lookups []storekit.Lookup, start, end int) {
	if end-start < 2 {
		return
	}
	for stage := range mvcc.PrefetchStageCount {
		for index := start; index < end; index++ {
			if engine := a.shards[a.lookupShards[index]].engine; engine != nil {
				engine.Prefetch(lookups[index].Key, stage)
			}
		}
	}
}

// listSearchedShards returns the shards that query covers. A query without a list means "the replica's shard", which
// is ambiguous unless the host holds exactly the one shard of its cluster file. The result is empty then.
func (a *readAttempt) listSearchedShards(query *genpinv1.SearchQuery) []uint32 {
	if len(query.Shards) > 0 {
		return query.Shards
	}
	configured := a.host.configuredShards
	if len(configured) == 1 && len(a.table.held) == 1 {
		return configured
	}
	return nil
}

// admitSearch adds query to searches, or returns why it is refused.
func (a *readAttempt) admitSearch(query *genpinv1.SearchQuery) *genpinv1.Error {
	indexes := a.listSearchedShards(query)
	if len(indexes) == 0 {
		return apierror.New(apierror.StoreUnavailable, "the search lists no shards, but host %s does not hold exactly one: upgrade the gateway", a.host.node.Name).ToProto()
	}
	for position, index := range indexes {
		id := cluster.ShardID{Index: index, SplitCount: query.SplitCount}
		if !id.IsValid(a.table.getInitialCount()) || position > 0 && index <= indexes[position-1] {
			return apierror.NewInvalidField("shards", index, "expected ascending shards below %d, doubled split_count times", a.table.getInitialCount()).ToProto()
		}
	}
	indexes, isExact := a.table.resolveShards(indexes, query.SplitCount)
	if !isExact {
		return a.recordError(int(indexes[0]), apierror.New(apierror.StoreUnavailable, "host %s cannot search the shard alone until it has divided it", a.host.node.Name))
	}
	if a.host.store != genpinv1.Store_STORE_DOCUMENT {
		return a.recordError(int(indexes[0]), apierror.NewInvalidField("searches", 1, "only the document store answers searches"))
	}
	start := len(a.backends)
	for _, index := range indexes {
		access := &a.shards[index]
		if !access.admitQuery(query.Generation) {
			return a.describeRefusal(int(index), query.Generation)
		}
		if err := checkCapabilities(access.held.Backend, query); err != nil {
			return a.recordError(int(index), err)
		}
		a.backends = append(a.backends, access.held.Backend)
	}
	if err := checkRestrictions(a.shards[indexes[0]].view.Control.GetSchema(), query); err != nil {
		return a.recordError(int(indexes[0]), err)
	}
	query.IsBeforeFormat_5 = !a.HasFormat5(query.Generation)
	a.searches = append(a.searches, Search{Query: query, Backends: a.backends[start:], shardIndexes: indexes})
	return nil
}

// checkCapabilities refuses a query with a field that backend would ignore.
func checkCapabilities(backend storekit.Backend, query *genpinv1.SearchQuery) *apierror.Error {
	const message = "%s needs the capability %s, which the adapter lacks"
	switch {
	case query.Predicate != nil && !storekit.HasCapability(backend, storekit.DocumentProperties):
		return apierror.New(apierror.CapabilityMissing, message, "documents.predicate", storekit.DocumentProperties)
	case query.VectorName != "" && !storekit.HasCapability(backend, storekit.NamedVectors):
		return apierror.New(apierror.CapabilityMissing, message, "documents.vector_name", storekit.NamedVectors)
	}
	return nil
}

func (a *readAttempt) appendSearches(ctx context.Context, buffer []byte, queries []*genpinv1.SearchQuery) []byte {
	if len(queries) == 0 {
		return buffer
	}
	a.searches = a.searches[:0]
	a.backends = a.backends[:0]
	a.failures = a.failures[:0]
	for _, query := range queries {
		a.failures = append(a.failures, a.admitSearch(query))
	}
	if len(a.searches) > 0 {
		a.host.storage.Search(ctx, a.searches)
	}
	searches := a.searches
	for index := range queries {
		if a.failures[index] != nil {
			buffer = appendSearchResult(buffer, &genpinv1.SearchResult{Error: a.failures[index]})
			continue
		}
		search := &searches[0]
		searches = searches[1:]
		buffer = a.appendSearchOutcome(buffer, search, int(search.shardIndexes[search.FailedIndex]))
		if search.Result.Release != nil {
			search.Result.Release()
		}
	}
	clear(a.searches)
	return buffer
}

// appendSearchOutcome names shardIndex in an error.
func (a *readAttempt) appendSearchOutcome(buffer []byte, search *Search, shardIndex int) []byte {
	if search.Result.Err != nil {
		return appendSearchResult(buffer, &genpinv1.SearchResult{Error: a.describeFailure(shardIndex, search.Result.Err)})
	}
	if search.Result.IsDeclined {
		return appendSearchResult(buffer, &genpinv1.SearchResult{IsDeclined: true})
	}
	result := &genpinv1.SearchResult{Hits: search.Result.Hits, InvalidDocumentCount: search.Result.InvalidDocumentCount}
	result.MissingVectorCount = search.Result.MissingVectorCount
	result.KeywordWeights = search.Result.KeywordWeights
	result.HasAppliedPredicate = search.Query.Predicate != nil
	result.HasAppliedVectorName = search.Query.VectorName != ""
	size := result.SizeVT()
	if size == 0 || len(buffer)+size <= limits.MaxResponseBytes {
		return appendSizedSearchResult(buffer, result, size)
	}
	failure := newResponseFullError()
	if size > limits.MaxResponseBytes {
		failure = apierror.NewLimitExceeded("search result", size, limits.MaxResponseBytes, "bytes")
	}
	return appendSearchResult(buffer, &genpinv1.SearchResult{Error: a.recordError(shardIndex, failure)})
}

func newResponseFullError() *apierror.Error {
	return apierror.New(apierror.Overloaded, "the results of the batch exceed %d bytes", limits.MaxResponseBytes)
}

func appendSearchResult(buffer []byte, result *genpinv1.SearchResult) []byte {
	return appendSizedSearchResult(buffer, result, result.SizeVT())
}

func appendSizedSearchResult(buffer []byte, result *genpinv1.SearchResult, size int) []byte {
	buffer = protowire.AppendTag(buffer, storewire.ResponseSearches, protowire.BytesType)
	buffer = protowire.AppendVarint(buffer, uint64(size))
	buffer = slices.Grow(buffer, size)[:len(buffer)+size]
	_, _ = result.MarshalToSizedBufferVT(buffer) // It fills the end of buffer, and cannot fail for this message.
	return buffer
}
