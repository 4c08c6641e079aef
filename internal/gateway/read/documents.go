package read

import (
	"bytes"
	"math"
	"slices"
	"unsafe"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/arena"
	"github.com/bilmora/genpin/internal/gateway/cache"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/predicate"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/internal/wire"
)

const (
	// Bodies that were written within recentGenerationCount generations come with their hits, because the cache is
	// likely to lack them. See journal/gateway-documents.md.
	recentGenerationCount = 128
	// maxPendingBodies bounds the lookups of bodies that one read has in flight.
	maxPendingBodies = 32
	// A body above this size is copied when its text is omitted, so that the read does not hold the text.
	maxSharedOmittedBytes = 4 << 10
	// maxPrefetchedBytes of one buffer are prefetched. The hardware prefetcher keeps up with a longer copy.
	maxPrefetchedBytes = 1 << 10
)

// errVectorNameIgnored is the error of a search whose replica has not applied the vector's name.
var errVectorNameIgnored = apierror.New(apierror.CapabilityMissing,
	"documents.vector_name needs the capability named_vectors, which a replica of the document store lacks").
	With(apierror.KeyStore, "document").With(apierror.KeyField, "documents.vector_name")

var errTextIgnored = apierror.New(apierror.CapabilityMissing, "documents.text needs a built-in engine in the document store").
	With(apierror.KeyStore, "document").With(apierror.KeyField, "documents.text")

// documents is the state of a read's search.
type documents struct {
	// results holds the encoded results of the searches, and resultEnds the end of each.
	results    []byte
	resultEnds []resultEnd
	// hitLimit is the number of hits after which each of those results may end.
	hitLimit int
	isHeavy  bool
	// hits and entries describe the answer's documents in order. They alias results. Before combineRankings they have
	// vectorHitCount hits of the vector ranking, and then those of the keyword ranking.
	vectorHitCount int
	hits           []hit
	entries        []cache.Entry
	// nextIndex is the first entry whose body has been neither accepted nor requested.
	nextIndex int
	bodyBytes int
	// invalidCount is the sum of the results' invalid_document_count.
	invalidCount uint64
	// missingVectorCount is the sum of their missing_vector_count.
	missingVectorCount uint64
	// ownerID is the entity whose own documents the attempt reads, or empty.
	ownerID string
	// own is nil unless the read searches an owner's documents and has not ranked them yet.
	own *ownDocuments
	// uncachedBodies holds the bodies that must not enter the cache, such as those without their text.
	uncachedBodies []byte
}

type resultEnd struct{ offset, ranking int }

type hit struct {
	score float32
	// stored is the StoredDocument, if the search included it.
	stored []byte
}

func (d *documents) reset() {
	const maxPooledHits = 4 * limits.DefaultK
	clear(d.hits)
	clear(d.entries)
	*d = documents{
		results:        wire.Recycle(d.results, maxPooledBufferBytes),
		resultEnds:     d.resultEnds[:0],
		hits:           wire.Recycle(d.hits, maxPooledHits),
		entries:        wire.Recycle(d.entries, maxPooledHits),
		uncachedBodies: wire.Recycle(d.uncachedBodies, maxPooledBufferBytes),
	}
}

// prefetchBuffers overlaps the cache misses of adding a result of resultBytes with hitCount hits. The buffers were last
// used by another read.
func (d *documents) prefetchBuffers(resultBytes, hitCount int) {
	prefetchCapacity(d.results, min(resultBytes, maxPrefetchedBytes))
	prefetchCapacity(d.hits, hitCount)
	prefetchCapacity(d.entries, hitCount)
}

// prefetchCapacity starts loading the memory of the next count elements that are appended to values.
func prefetchCapacity[T any](values []T, count int) {
	spare := values[len(values):min(len(values)+count, cap(values))]
	arena.Prefetch(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(spare))), uintptr(len(spare))*unsafe.Sizeof(spare[0])))
}

func (d *documents) buildUncachedBody(entry *cache.Entry, stored []byte) []byte {
	start := len(d.uncachedBodies)
	d.uncachedBodies = cache.AppendHeader(d.uncachedBodies, entry.ID, entry.Generation)
	d.uncachedBodies = append(d.uncachedBodies, stored...)
	return d.uncachedBodies[start:]
}

// startDocuments begins the document part of the read, once the walks that it depends on have ended.
func (r *Read) startDocuments() *apierror.Error {
	if err := r.resolveOwner(); err != nil {
		return err
	}
	if r.isFetch() {
		r.startFetch()
	} else {
		r.startSearch()
	}
	return nil
}

func (r *Read) startSearch() {
	search := r.buildSearch()
	if r.documents.ownerID != "" {
		r.startOwnScans(search)
	}
	r.addSearches(search, estimateHitLimit(int(r.documentQuery.K), r.stores.GetSearchShare()))
}

// buildSearch returns the fields of the SearchQuery that say which documents match, in the workspace.
func (r *Read) buildSearch() []byte {
	search := wire.AppendVarint(r.workspace.message[:0], storewire.SearchGeneration, r.Generation)
	return r.appendPredicate(r.appendFilters(search))
}

// addSearches completes the result of buildSearch for each ranking, and requests hitLimit hits from each part of the store.
func (r *Read) addSearches(search []byte, hitLimit int) {
	query := &r.documentQuery
	r.documents.hitLimit = hitLimit
	r.documents.isHeavy = r.hasRanking(vectorRanking) && r.estimateSearchCost().IsHeavy()
	search = wire.AppendVarint(search, storewire.SearchK, uint64(query.K))
	if hitLimit < int(query.K) {
		search = wire.AppendVarint(search, storewire.SearchHitLimit, uint64(hitLimit))
	}
	if query.OmitText {
		// Labels are about as small as ids. Through the cache, every gateway would fetch the text of every write.
		search = wire.AppendVarint(search, storewire.SearchPrefersLabels, 1)
	} else {
		valuesAfter := max(r.Generation, recentGenerationCount+1) - recentGenerationCount
		if r.workspace.misses.areCommon() {
			valuesAfter = 1
		}
		search = wire.AppendVarint(search, storewire.SearchValuesAfterGeneration, valuesAfter)
	}
	if r.hasRanking(keywordRanking) {
		keywordSearch := wire.AppendBytes(search, storewire.SearchText, query.Text)
		if r.workspace.MaxWorkBytes != math.MaxInt {
			keywordSearch = wire.AppendVarint(keywordSearch, storewire.SearchIsDeclinable, 1)
		}
		r.addSearch(keywordRanking, keywordSearch)
	}
	if r.hasRanking(vectorRanking) {
		search = wire.AppendBytes(search, storewire.SearchVector, getVectorBytes(query.Vector))
		if query.VectorName != "" {
			search = wire.AppendBytes(search, storewire.SearchVectorName, query.VectorName)
		}
		if query.Exact {
			search = wire.AppendVarint(search, storewire.SearchExact, 1)
		}
		r.addSearch(vectorRanking, search)
	}
	r.workspace.message = wire.Recycle(search, maxPooledBufferBytes)
}

// HasHeavySearch is storewire.SearchCost.IsHeavy for the searches that the attempt has added.
func (r *Read) HasHeavySearch() bool { return r.documents.isHeavy }

func (r *Read) estimateSearchCost() storewire.SearchCost {
	countValues := func(values []string, fromWalk *genpinv1.WalkProperty) int {
		if fromWalk == nil {
			return len(values)
		}
		return len(values) + r.getWalker(r.getCollectingPart()).GetCollected(r.findCollector(fromWalk)).GetCount()
	}
	query := &r.documentQuery
	cost := storewire.SearchCost{IsExact: query.Exact, K: int(query.K)}
	for _, filter := range query.Filters {
		cost.LabelCount += countValues(filter.Values, filter.FromWalk)
	}
	predicate.VisitComparisons(query.Predicate, func(comparison *genpinv1.Predicate) {
		cost.AddComparison(countValues(comparison.Values, comparison.FromWalk))
	})
	return cost
}

func (r *Read) addSearch(ranking int, search []byte) {
	r.pendingCounts[searchPart] += int32(r.stores.AddSearch(Query{part: searchPart, index: int32(ranking)}, search))
}

func (r *Read) appendFilters(search []byte) []byte {
	for _, filter := range r.documentQuery.Filters {
		var start int
		search, start = wire.BeginField(search, storewire.SearchFilters)
		for _, value := range filter.Values {
			search = appendLabel(search, filter.Name, value)
		}
		if filter.FromWalk != nil {
			for value := range r.getWalker(r.getCollectingPart()).GetCollected(r.findCollector(filter.FromWalk)).All() {
				search = appendLabel(search, filter.Name, value)
			}
			search = wire.AppendBytes(search, storewire.LabelSetName, filter.Name)
			search = wire.AppendBytes(search, storewire.LabelSetWalkProperty, filter.FromWalk.Property)
		}
		search = wire.EndField(search, start)
	}
	return search
}

func appendLabel[T string | []byte](destination []byte, name string, value T) []byte {
	destination = wire.AppendHeader(destination, storewire.LabelSetLabels, len(name)+1+len(value))
	destination = append(destination, name...)
	destination = append(destination, '=')
	return append(destination, value...)
}

func (r *Read) addSearchResult(ranking int, result []byte) *apierror.Error {
	d := &r.documents
	d.prefetchBuffers(len(result), int(r.documentQuery.K))
	summary := storewire.DecodeSearchSummary(result)
	if summary.IsDeclined {
		return r.explainDeclinedSearch()
	}
	if r.documentQuery.Predicate != nil && !summary.HasAppliedPredicate {
		return errPredicateIgnored
	}
	if ranking == keywordRanking {
		if summary.KeywordWeights == nil {
			return errTextIgnored
		}
		if d.own != nil {
			d.own.keywordWeights = bytes.Clone(summary.KeywordWeights)
		}
	} else if r.documentQuery.VectorName != "" && !summary.HasAppliedVectorName {
		return errVectorNameIgnored
	}
	d.missingVectorCount += summary.MissingVectorCount
	if ranking == vectorRanking || !r.isHybrid() {
		d.invalidCount += summary.InvalidDocumentCount
	}
	d.results = append(d.results, result...)
	d.resultEnds = append(d.resultEnds, resultEnd{len(d.results), ranking})
	if r.pendingCounts[searchPart] > 0 {
		return nil
	}
	for _, merged := range [...]int{vectorRanking, keywordRanking} {
		d.vectorHitCount = len(d.hits)
		isComplete, err := r.mergeHits(merged)
		if err != nil {
			return err
		}
		if !isComplete {
			r.repeatSearch()
			return nil
		}
	}
	// With own documents, the ranks are known only in Complete.
	if r.isHybrid() && d.own == nil {
		if err := r.combineRankings([rankingCount][]rankedDocument{}); err != nil {
			return err
		}
	}
	needsBodies := !r.documentQuery.OmitText || slices.ContainsFunc(d.hits, func(found hit) bool { return len(found.stored) == 0 })
	if needsBodies {
		r.findBodies()
	}
	if !r.documentQuery.OmitText {
		r.workspace.recordMisses(d.entries, len(d.resultEnds))
	}
	return r.collectBodies()
}

// explainDeclinedSearch moves the read to the loop without a work limit, in which no search is declinable.
func (r *Read) explainDeclinedSearch() *apierror.Error {
	if r.workspace.MaxWorkBytes == math.MaxInt {
		return ErrProtocol
	}
	return ErrOversized
}

// resultReader is the position of a merge in one result.
type resultReader struct {
	storewire.HitReader
	usedCount int
}

// mergeHits appends the best k hits of a ranking's sorted results by rank score, in the order of their scores. They are
// not complete if the merge has needed a hit beyond the limit of a result.
func (r *Read) mergeHits(ranking int) (isComplete bool, err *apierror.Error) {
	d := &r.documents
	k := int(r.documentQuery.K)
	readers := r.workspace.hitReaders[:0]
	start := 0
	for _, end := range d.resultEnds {
		reader := storewire.HitReader{Rest: d.results[start:end.offset]}
		start = end.offset
		if end.ranking != ranking {
			continue
		}
		if reader.Next() {
			readers = append(readers, resultReader{HitReader: reader})
		} else if reader.IsMalformed {
			return false, ErrProtocol
		}
	}
	r.workspace.hitReaders = readers
	first := len(d.hits)
	for len(readers) > 0 && len(d.hits)-first < k {
		best := &readers[0]
		for i := 1; i < len(readers); i++ {
			other := &readers[i]
			if other.RankScore > best.RankScore || other.RankScore == best.RankScore && bytes.Compare(other.ID, best.ID) < 0 {
				best = other
			}
		}
		d.insertHit(&best.HitReader, first)
		best.usedCount++
		if best.Next() {
			continue
		}
		if best.IsMalformed {
			return false, ErrProtocol
		}
		if best.usedCount >= d.hitLimit && len(d.hits)-first < k {
			return false, nil
		}
		*best = readers[len(readers)-1]
		readers = readers[:len(readers)-1]
	}
	return true, nil
}

// insertHit keeps the hits from first on ordered by descending score, then ascending id. Those of an exact search arrive
// in that order.
func (d *documents) insertHit(found *storewire.HitReader, first int) {
	index := len(d.hits)
	for ; index > first; index-- {
		score := d.hits[index-1].score
		isTieInOrder := score == found.Score && bytes.Compare(d.entries[index-1].ID, found.ID) <= 0
		if score > found.Score || isTieInOrder {
			break
		}
	}
	d.hits = insertValue(d.hits, index, hit{score: found.Score, stored: found.Value})
	d.entries = insertValue(d.entries, index, cache.Entry{ID: found.ID, Generation: found.Generation})
}

// insertValue is slices.Insert for one value that usually goes to the end, which it then only appends.
func insertValue[T any](values []T, index int, value T) []T {
	if index == len(values) {
		return append(values, value)
	}
	return slices.Insert(values, index, value)
}

// collectBodies takes the next bodies from the cache or the search results, or else requests them.
func (r *Read) collectBodies() *apierror.Error {
	d := &r.documents
	for ; d.nextIndex < len(d.entries) && r.pendingCounts[bodyPart] < maxPendingBodies; d.nextIndex++ {
		entry := &d.entries[d.nextIndex]
		stored := d.hits[d.nextIndex].stored
		switch {
		case entry.GetBodySize() > 0 || len(stored) == 0:
		case r.documentQuery.OmitText:
			entry.Body = d.buildUncachedBody(entry, stored)
		default:
			entry.Body = r.workspace.Cache.AddBody(entry.ID, entry.Generation, stored)
		}
		if entry.GetBodySize() == 0 {
			r.requestBody(d.nextIndex, initialByteLimit)
		} else {
			r.acceptBody(entry)
		}
	}
	if err := r.checkWork(d.bodyBytes); err != nil {
		return err
	}
	return r.checkResponseSize()
}

func (r *Read) requestBody(index, byteLimit int) {
	lookup := &r.workspace.lookup
	*lookup = storewire.Lookup{Key: r.documents.entries[index].ID, Subkeys: storewire.EmptySubkey, ByteLimit: byteLimit}
	r.addLookup(bodyPart, index, genpinv1.Store_STORE_DOCUMENT, lookup)
}

func (r *Read) addBody(index int, result *storewire.LookupResult) *apierror.Error {
	if result.RequiredBytes > 0 {
		// The other pending bodies may be as large.
		if err := r.checkWork(result.RequiredBytes * int(r.pendingCounts[bodyPart]+1)); err != nil {
			return err
		}
		r.requestBody(index, result.RequiredBytes)
		return nil
	}
	entry := &r.documents.entries[index]
	if len(result.Rows) != 1 || result.Rows[0].Generation != entry.Generation {
		return ErrProtocol
	}
	entry.Body = r.workspace.Cache.AddBody(entry.ID, entry.Generation, result.Rows[0].Value)
	r.acceptBody(entry)
	return r.collectBodies()
}

func (r *Read) acceptBody(entry *cache.Entry) {
	if r.documentQuery.OmitText {
		withoutText, _ := storewire.SplitDocument(entry.Body)
		if len(entry.Body) > maxSharedOmittedBytes {
			withoutText = bytes.Clone(withoutText)
		}
		entry.Body = withoutText
	}
	r.documents.bodyBytes += entry.GetBodySize()
}
