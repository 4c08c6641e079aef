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
func (b *readBatch) takePostponed(response []byte) []byte {
	var packed []byte
	for _, index := range b.attempt.postponedLookups {
		packed = protowire.AppendVarint(packed, uint64(index))
	}
	for _, index := range b.attempt.postponedWalks {
		packed = protowire.AppendVarint(packed, uint64(len(b.lookups)+len(b.searches)+index))
	}
	b.lookups = keepElements(b.lookups, b.attempt.postponedLookups)
	b.walks = keepElements(b.walks, b.attempt.postponedWalks)
	b.searches = slices.Delete(b.searches, 0, len(b.searches))
	return protowire.AppendBytes(protowire.AppendTag(response, storewire.ResponsePostponedQueries, protowire.BytesType), packed)
}

// keepElements removes the elements of list that are not at one of indexes, which must be ascending.
func keepElements[T any](list []T, indexes []int) []T {
	for position, index := range indexes {
		list[position] = list[index]
	}
	return list[:len(indexes)]
}
