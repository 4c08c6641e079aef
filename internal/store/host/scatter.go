package host

import (
	"context"
	"sync"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/wire"
	"github.com/bilmora/genpin/storekit"
)

// shardLookups are the admitted lookups of one shard, and their results.
type shardLookups struct {
	lookups []storekit.Lookup
	results storekit.Results
	err     error
	// unread holds the results that are not in the response yet.
	unread wire.Reader
}

// scatterLookups is readLookups for the backends of an adapter, for which a call may be a round trip. It makes one
// call for each shard, all at once, and then copies the results to the response in request order.
func (a *readAttempt) scatterLookups(ctx context.Context, lookups []storekit.Lookup, results *storekit.Results) {
	groups := map[int]*shardLookups{}
	isAdmitted := make([]bool, len(lookups))
	for index, lookup := range lookups {
		shardIndex := a.lookupShards[index]
		isAdmitted[index] = a.shards[shardIndex].admitQuery(lookup.Generation)
		if !isAdmitted[index] {
			continue
		}
		if groups[shardIndex] == nil {
			groups[shardIndex] = &shardLookups{}
		}
		groups[shardIndex].lookups = append(groups[shardIndex].lookups, lookup)
	}
	var reading sync.WaitGroup
	for shardIndex, group := range groups {
		reading.Go(func() {
			group.err = a.shards[shardIndex].held.Backend.Lookup(ctx, group.lookups, &group.results)
			group.unread.Rest = group.results.Buffer
		})
	}
	reading.Wait()
	for index, shardIndex := range a.lookupShards {
		switch group := groups[shardIndex]; {
		case !isAdmitted[index]:
			results.FailResult(a.describeRefusal(shardIndex, lookups[index].Generation))
		case group.err != nil:
			results.FailResult(a.describeFailure(shardIndex, group.err))
		default:
			a.copyNextResult(shardIndex, &group.unread, results)
		}
	}
}

func (a *readAttempt) copyNextResult(shardIndex int, unread *wire.Reader, results *storekit.Results) {
	rest := unread.Rest
	if !unread.Next() {
		results.FailResult(a.recordError(shardIndex, apierror.New(apierror.StoreUnavailable, "the backend wrote fewer results than it got lookups")))
		return
	}
	field := rest[:len(rest)-len(unread.Rest)]
	if len(results.Buffer)+len(field) > limits.MaxResponseBytes {
		results.FailResult(a.recordError(shardIndex, newResponseFullError()))
		return
	}
	results.Buffer = append(results.Buffer, field...)
}
