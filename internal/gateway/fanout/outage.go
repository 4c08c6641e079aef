package fanout

import (
	"time"

	"github.com/bilmora/genpin/internal/apierror"
)

// outageTable holds the latest failures of the shards of one store that no replica can serve. The zero value is empty.
//
// A host that loads its shards refuses queries slowly, so the reads that need them would hold every permit. While other
// reads wait for one, these get the shard's latest error without a query.
type outageTable struct {
	isSaturated bool
	byShard     map[int]outage
}

type outage struct {
	err      *apierror.Error
	failedAt time.Duration
}

// SetSaturated says whether reads are waiting for others to finish.
func (r *Router[T]) SetSaturated(isSaturated bool) {
	for index := range r.stores {
		r.stores[index].outages.isSaturated = isSaturated
	}
}

func (t *outageTable) getRecentError(shard int, now time.Duration) *apierror.Error {
	if latest := t.byShard[shard]; now-latest.failedAt < recoveryPeriod {
		return latest.err
	}
	return nil
}

// findError returns the error that replaces a new query for shard, or nil.
func (t *outageTable) findError(shard int, now time.Duration) *apierror.Error {
	if !t.isSaturated {
		return nil
	}
	return t.getRecentError(shard, now)
}

// recordFailure begins an outage only once retries have ended.
func (t *outageTable) recordFailure(shard int, failure Failure, now time.Duration) {
	if failure.Err.Reason != apierror.StoreUnavailable || failure.MayRecover && t.getRecentError(shard, now) == nil {
		return
	}
	if t.byShard == nil {
		t.byShard = map[int]outage{}
	}
	t.byShard[shard] = outage{err: failure.Err, failedAt: now}
}
