package bench

import (
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bilmora/genpin/internal/bench/source"
)

// leaseSpacing is the least time between two leases that are kept for follow-ups.
const leaseSpacing = time.Millisecond

type grantedLease struct {
	Lease
	grantedAt time.Duration
	// query was granted the lease, with an answer that had documentDigest.
	query          source.Query
	documentDigest uint64
}

// leaseList holds a sample of the valid leases, oldest first. No method waits for a lock.
type leaseList struct {
	// leases points to a slice whose elements never change.
	leases      atomic.Pointer[[]grantedLease]
	appendMutex sync.Mutex
}

func (l *leaseList) listLeases() []grantedLease {
	if leases := l.leases.Load(); leases != nil {
		return *leases
	}
	return nil
}

// keepLease adds the lease of outcome, unless another was added within leaseSpacing or is being added.
func (l *leaseList) keepLease(outcome *Outcome, now time.Duration) {
	if !l.appendMutex.TryLock() {
		return
	}
	defer l.appendMutex.Unlock()
	leases := l.listLeases()
	if len(leases) > 0 && now-leases[len(leases)-1].grantedAt < leaseSpacing {
		return
	}
	for len(leases) > 0 && leases[0].ExpiresAt < now {
		leases = leases[1:]
	}
	granted := grantedLease{outcome.getLease(), now, outcome.Read.Query, outcome.Answer.DocumentDigest}
	l.leases.Store(new(append(leases, granted)))
}

// selectLease returns a valid lease whose age is the given fraction of maxAge, or of the oldest lease's age
// if that is less. It returns the zero value if there is none.
func (l *leaseList) selectLease(now, maxAge time.Duration, fraction float64) grantedLease {
	leases := l.listLeases()
	if len(leases) == 0 {
		return grantedLease{}
	}
	grantedAt := now - time.Duration(fraction*float64(min(maxAge, now-leases[0].grantedAt)))
	index := sort.Search(len(leases)-1, func(i int) bool { return leases[i].grantedAt >= grantedAt })
	if lease := leases[index]; lease.ExpiresAt > now && now-lease.grantedAt <= maxAge {
		return lease
	}
	return grantedLease{}
}
