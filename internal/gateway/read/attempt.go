package read

import (
	"unsafe"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/gateway/cache"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/internal/walk"
)

const (
	// queryWorkBytes is what a query counts as, besides its result, towards Workspace.MaxWorkBytes.
	queryWorkBytes = 128
	// initialByteLimit bounds the result of a lookup until the store has said that it needs more.
	initialByteLimit = 64 << 10
)

// Errors of Start and AddResult that are not meant for clients as they are.
var (
	// ErrOversized means that the read needs more than Workspace.MaxWorkBytes.
	ErrOversized = apierror.New(apierror.Internal, "the read exceeds the work limit of its loop")
	// ErrProtocol lacks the name of the store.
	ErrProtocol = apierror.New(apierror.Internal, "a replica's result does not fit its query")
)

// part says which part of a read a query serves.
type part uint8

const (
	featurePart part = iota
	// pagePart is the walk that produces the page, and filterPart the one that a later page needs for its filters.
	pagePart
	filterPart
	searchPart
	bodyPart
	keyPart
	fetchPart
	ownPart
	partCount
)

// Query identifies a query among those of one attempt.
type Query struct {
	part  part
	index int32
}

// Stores sends the queries of one attempt, at its generation. It retains no argument.
type Stores interface {
	AddLookup(query Query, store genpinv1.Store, lookup *storewire.Lookup)
	CanRunWalk(startID []byte) bool
	AddWalk(query Query, startID, walk []byte)
	// GetSearchShare returns the largest share of the document shards that one result of a search covers.
	GetSearchShare() float64
	// AddSearch returns the number of results that together cover the store.
	AddSearch(query Query, search []byte) (resultCount int)
	// TryStartRound reports whether the walk of query may request about rowCount rows now. If not, it waits for Read.StartRound.
	TryStartRound(query Query, rowCount int) bool
	// EndRound reports that the lookups of a started round have been answered.
	EndRound(query Query)
	// IsTimeSliceOver reports whether the attempt should make room for other reads.
	IsTimeSliceOver() bool
	// TrySuspend reports whether the attempt, which has no unanswered query and holds byteCount bytes, waits for Read.Resume.
	TrySuspend(byteCount int) bool
}

// Workspace is what the attempts of one loop share. It is not safe for concurrent use.
type Workspace struct {
	Cache *cache.Cache
	// MaxWorkBytes bounds the sum of an attempt's request, results and response, and with it its time and memory. Computation
	// beyond copying those counts too, a byte for about each nanosecond.
	MaxWorkBytes int
	// MissedBodyCount counts the bodies that no cache had, until the loop resets it.
	MissedBodyCount int

	misses   missRate
	vertices walk.Pool
	// The remaining fields are scratch memory.
	lookup         storewire.Lookup
	subkeys        []string
	walkLookup     storewire.Lookup
	lookupResult   storewire.LookupResult
	hitReaders     []resultReader
	missingEntries []cache.Entry
	message        []byte
}

// attempt is one execution of a read, at one generation.
type attempt struct {
	stores    Stores
	workspace *Workspace
	// pendingCounts are the unanswered queries of each part.
	pendingCounts [partCount]int32
	workBytes     int
	// suspendedPart is the walk or the scan that Resume continues.
	suspendedPart part

	// schemaGeneration identifies the schema of the attempt's generation, once a replica has answered.
	schemaGeneration uint64
	// hasFormat5 says whether that generation has format version 5, once a replica has answered.
	hasFormat5 bool
	// features holds the encoded GetContextResponse.features, with packed rows.
	features []byte
	// hasFeatureMark is set if a row of features is the mark of an invalid item.
	hasFeatureMark bool
	entities       []featureEntity
	// unmergedFeatureBytes is the size of the features of entities.
	unmergedFeatureBytes int
	// featureNameBytes is about by how much Complete will lengthen the features.
	featureNameBytes int
	walker           walk.Walker
	// pageParts precede walker.Page in a large page.
	pageParts [][]byte
	// filterWalker is nil until a read needs it, which few do.
	filterWalker *walk.Walker
	documents    documents
}

// Start begins an attempt at generation. The caller passes each query's result to AddResult until IsComplete or an
// error, and then calls Stop.
func (r *Read) Start(generation uint64, stores Stores, workspace *Workspace) *apierror.Error {
	r.DiscardResults()
	r.Generation = generation
	r.schemaGeneration = 0
	r.hasFormat5 = false
	r.hasFeatureMark = false
	r.stores = stores
	r.workspace = workspace
	r.pendingCounts = [partCount]int32{}
	r.workBytes = 0
	if err := r.chargeWork(r.estimateRequestWork()); err != nil {
		return err
	}
	if len(r.keys) > 0 {
		r.requestKeys()
		return nil
	}
	return r.startQueries()
}

// startQueries starts the queries that do not wait for the walk. The keys must have been resolved.
func (r *Read) startQueries() *apierror.Error {
	if r.hasFeatures && !hasWalkReference(r.featureQuery.Entities) {
		if err := r.startFeatures(); err != nil {
			return err
		}
	}
	if r.hasWalk {
		if err := r.startWalks(); err != nil {
			return err
		}
	}
	if r.hasDocuments && len(r.collectors) == 0 && !r.hasEmptyFilter() {
		return r.startDocuments()
	}
	return nil
}

// estimateRequestWork converts what a request costs the stores, whatever its results, to bytes.
func (r *Read) estimateRequestWork() int {
	const hitWorkBytes = 4 << 10
	const filterValueWorkBytes = 1 << 10
	workBytes := len(r.encoded) + (int(r.documentQuery.K)+len(r.documentQuery.Ids))*hitWorkBytes
	workBytes += (r.predicateSizes.GetValueCount() + len(r.terms)) * filterValueWorkBytes
	for _, filter := range r.documentQuery.Filters {
		workBytes += len(filter.Values) * filterValueWorkBytes
	}
	return workBytes
}

func (r *Read) chargeWork(size int) *apierror.Error {
	r.workBytes += size
	return r.checkWork(0)
}

func (r *Read) getRemainingWork() int { return r.workspace.MaxWorkBytes - r.workBytes }

// setRemainingWork takes a result of getRemainingWork from which some work has been subtracted.
func (r *Read) setRemainingWork(remainingWork int) *apierror.Error {
	return r.chargeWork(r.getRemainingWork() - remainingWork)
}

// checkWork fails if the attempt cannot afford size more bytes.
func (r *Read) checkWork(size int) *apierror.Error {
	if r.workBytes+size > r.workspace.MaxWorkBytes {
		return ErrOversized
	}
	return nil
}

// AddResult advances the attempt with the encoded result of query, which it does not retain.
func (r *Read) AddResult(query Query, result []byte) *apierror.Error {
	r.pendingCounts[query.part]--
	if err := r.chargeWork(queryWorkBytes + len(result)); err != nil {
		return err
	}
	if query.part == searchPart {
		if err := r.addSearchResult(int(query.index), result); err != nil || r.documents.own == nil {
			return err
		}
		return r.advanceOwnScans()
	}
	if query.index == hostWalkIndex {
		return r.addHostWalk(query.part, result)
	}
	decoded := &r.workspace.lookupResult
	if !decoded.Decode(result) {
		return ErrProtocol
	}
	switch query.part {
	case featurePart:
		return r.addFeatures(int(query.index), decoded)
	case keyPart:
		return r.addKeyResult(int(query.index), decoded)
	case bodyPart:
		return r.addBody(int(query.index), decoded)
	case fetchPart:
		return r.addFetchedDocument(int(query.index), decoded)
	case ownPart:
		return r.addOwnRows(int(query.index), decoded)
	}
	return r.addWalkLookup(query, decoded)
}

// trySuspend reports whether p, which has just ended a round, waits for Resume.
func (r *Read) trySuspend(p part) bool {
	// Without an unanswered query, the attempt can wait for any time.
	if !r.IsComplete() || !r.stores.IsTimeSliceOver() || !r.stores.TrySuspend(r.GetRetainedBytes()+r.getWalker(p).GetRetainedBytes()) {
		return false
	}
	r.suspendedPart = p
	r.pendingCounts[p]++
	return true
}

// Resume continues an attempt after Stores.TrySuspend, like AddResult.
func (r *Read) Resume() *apierror.Error {
	r.pendingCounts[r.suspendedPart]--
	if r.suspendedPart == ownPart {
		return r.continueOwnScans()
	}
	return r.advanceWalk(r.suspendedPart)
}

// IsComplete reports whether the attempt has all its results.
func (r *Read) IsComplete() bool { return r.pendingCounts == [partCount]int32{} }

// Stop ends the attempt, if there is one. Its results stay.
func (r *Read) Stop() {
	r.walker.Release()
	if r.filterWalker != nil {
		r.filterWalker.Release()
	}
	r.stores = nil
	r.workspace = nil
}

func (r *Read) addLookup(p part, index int, store genpinv1.Store, lookup *storewire.Lookup) {
	r.pendingCounts[p]++
	r.stores.AddLookup(Query{part: p, index: int32(index)}, store, lookup)
}

// errResponseTooLarge has no size, because that would depend on the order of the results.
var errResponseTooLarge = apierror.NewLimitExceeded("response", limits.MaxResponseBytes+1, limits.MaxResponseBytes, "or more bytes")

func (r *Read) checkResponseSize() *apierror.Error {
	if r.getPayloadSize() > limits.MaxResponseBytes {
		return errResponseTooLarge
	}
	return nil
}

// getBytes returns the bytes of text, which must not be modified.
func getBytes(text string) []byte { return unsafe.Slice(unsafe.StringData(text), len(text)) }
