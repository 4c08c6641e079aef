package host

import (
	"errors"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/bilmora/genpin/internal/mvcc"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/storekit"
)

// A batch is first answered without waiting for the disk. The lookups and walks that need it are postponed: the others
// leave at once, and these follow in a second response, from a goroutine of their own. A caller that accepts no
// response in parts gets all results in the second.
//
// The second attempt does not wait at each miss either, because a batch would then take the sum of its queries' waits. It
// advances every query to its next missing block, and waits once for all of those.

// maxSharedWaits bounds those waits, because each repeats the scans that have missed. Later reads wait by themselves.
const maxSharedWaits = 16

// resetWaits begins an attempt. One that can wait first reads what the previous one has missed.
func (a *readAttempt) resetWaits() {
	a.session.IsNonBlocking = true
	a.waitCount = 0
	a.LoadMissedBlocks()
}

// LoadMissedBlocks implements walk.Source.
func (a *readAttempt) LoadMissedBlocks() bool {
	if a.canWait {
		a.session.LoadMissedBlocks()
		a.waitCount++
		a.session.IsNonBlocking = a.waitCount < maxSharedWaits
	}
	return a.canWait
}

// preloadLookups reads the blocks of lookups, if the attempt can wait, and then lets every read wait. Results must be in
// order, so it leaves results as they are.
func (a *readAttempt) preloadLookups(lookups []storekit.Lookup, results *storekit.Results) {
	if !a.canWait {
		return
	}
	length := len(results.Buffer)
	isLoaded := func(index int) bool {
		access := &a.shards[a.lookupShards[index]]
		if access.engine == nil {
			return true
		}
		defer func() { results.Reset(results.Buffer[:length]) }()
		return !errors.Is(access.held.engineBackend.LookupWith(access.engine, lookups[index:index+1], results), mvcc.ErrNotCached)
	}
	missing := a.postponedLookups
	for index := range lookups {
		missing = append(missing, index)
	}
	for a.session.IsNonBlocking {
		if missing = slices.DeleteFunc(missing, isLoaded); len(missing) == 0 {
			break
		}
		a.LoadMissedBlocks()
	}
	a.postponedLookups = missing[:0]
	a.session.IsNonBlocking = false
}

// readEngineLookups reads the lookups from index start to end, which belong to one shard with a built-in engine.
func (a *readAttempt) readEngineLookups(lookups []storekit.Lookup, start, end int, results *storekit.Results) {
	shardIndex := a.lookupShards[start]
	access := &a.shards[shardIndex]
	for index := start; index < end; index++ {
		length := len(results.Buffer)
		err := access.held.engineBackend.LookupWith(access.engine, lookups[index:index+1], results)
		if err == nil {
			continue
		}
		results.Reset(results.Buffer[:length])
		if errors.Is(err, mvcc.ErrNotCached) {
			a.postponedLookups = append(a.postponedLookups, index)
		} else {
			results.FailResult(a.describeFailure(shardIndex, err))
		}
	}
}

func (a *readAttempt) getPostponedCount() int { return len(a.postponedLookups) + len(a.postponedWalks) }

// canAnswerInPart reports whether the caller gains from the results of an attempt that has postponed queries.
func (b *readBatch) canAnswerInPart() bool {
	return b.acceptsParts && b.attempt.getPostponedCount() < len(b.lookups)+len(b.searches)+len(b.walks)
}

// takePostponed appends StoreReadResponse.postponed_queries to response, and removes the other queries from the batch.
// The first postponedSearchCount searches are among the postponed ones.
func (b *readBatch) takePostponed(response []byte, postponedSearchCount int) []byte {
	var packed []byte
	for _, index := range b.attempt.postponedLookups {
		packed = protowire.AppendVarint(packed, uint64(index))
	}
	for index := range postponedSearchCount {
		packed = protowire.AppendVarint(packed, uint64(len(b.lookups)+index))
	}
	for _, index := range b.attempt.postponedWalks {
		packed = protowire.AppendVarint(packed, uint64(len(b.lookups)+len(b.searches)+index))
	}
	b.lookups = keepElements(b.lookups, b.attempt.postponedLookups)
	b.walks = keepElements(b.walks, b.attempt.postponedWalks)
	b.searches = slices.Delete(b.searches, postponedSearchCount, len(b.searches))
	return protowire.AppendBytes(protowire.AppendTag(response, storewire.ResponsePostponedQueries, protowire.BytesType), packed)
}

// keepElements removes the elements of list that are not at one of indexes, which must be ascending.
func keepElements[T any](list []T, indexes []int) []T {
	for position, index := range indexes {
		list[position] = list[index]
	}
	return list[:len(indexes)]
}
