package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/bench"
	"github.com/bilmora/genpin/internal/bench/source"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/wait"
)

// leaseQueryCount is the number of customers read on a held lease, which is enough to reach every shard.
const leaseQueryCount = 32

var errNoLease = errors.New("the scenario holds no lease: expected an earlier take-lease")

func (r *runner) newRead(queryIndex int) bench.Read {
	random := r.Dataset.NewRandom(randomLabel+1, uint64(queryIndex))
	query := r.Dataset.DrawQuery(&random)
	query.Customer = r.Dataset.GetRankedCustomer(queryIndex % r.Dataset.Profile.CustomerCount)
	return bench.Read{Query: query, Timeout: r.Dataset.Profile.ReadMix.Timeout}
}

func (r *runner) acquireLease(ctx context.Context) (lease bench.Lease, err error) {
	err = waitUntil(ctx, func() error {
		outcome := r.SendRead(r.newRead(0))
		if lease = outcome.Lease; outcome.Err != nil {
			return fmt.Errorf("take a lease: %w", outcome.Err)
		}
		return nil
	})
	return lease, err
}

// readOnLease reads the busiest customers, and repeats each read until it succeeds or the lease has expired.
// The checker compares each answer with the source at that generation, and reports an early LEASE_EXPIRED.
func (r *runner) readOnLease(ctx context.Context, lease bench.Lease) (isExpired bool, err error) {
	for i := 0; i < leaseQueryCount && !isExpired && err == nil; i++ {
		read := r.newRead(i)
		read.Lease = lease
		err = waitUntil(ctx, func() error {
			failure := r.SendRead(read).Err
			if isExpired = failure != nil && failure.Reason == apierror.LeaseExpired; failure != nil && !isExpired {
				return fmt.Errorf("read on the lease of generation %d: %w", lease.Generation, failure)
			}
			return nil
		})
	}
	return isExpired, err
}

func (e *execution) takeLease(ctx context.Context, _ arguments) (err error) {
	e.lease, err = e.acquireLease(ctx)
	return err
}

// readLease reads on the scenario's lease once the given share of its time has passed.
func (e *execution) readLease(ctx context.Context, a arguments) error {
	if e.lease.Token == "" {
		return errNoLease
	}
	if err := wait.Sleep(ctx, e.GetLeaseRemaining(e.lease)-scaleDuration(e.Config.LeaseTTL, 1-a.number)); err != nil {
		return err
	}
	isExpired, err := e.readOnLease(ctx, e.lease)
	if err == nil && !isExpired {
		e.recordFigure("oldest_read_lease_seconds", (e.Config.LeaseTTL - e.GetLeaseRemaining(e.lease)).Seconds())
	}
	return err
}

// expectLease waits until reads on the scenario's lease succeed, which must be before it expires.
func (e *execution) expectLease(ctx context.Context, _ arguments) error {
	if e.lease.Token == "" {
		return errNoLease
	}
	startTime := time.Now()
	isExpired, err := e.readOnLease(ctx, e.lease)
	if isExpired {
		return fmt.Errorf("the lease of generation %d expired before it was served", e.lease.Generation)
	}
	e.recordFigure("lease_served_after_seconds", time.Since(startTime).Seconds())
	return err
}

// awaitLeaseExpiry reads on the scenario's lease until that is refused, and then waits until every replica has
// raised its floor past it, which frees its history.
func (e *execution) awaitLeaseExpiry(ctx context.Context, _ arguments) error {
	if e.lease.Token == "" {
		return errNoLease
	}
	if err := wait.Sleep(ctx, e.GetLeaseRemaining(e.lease)); err != nil {
		return err
	}
	return waitUntil(ctx, func() error {
		if isExpired, err := e.readOnLease(ctx, e.lease); err != nil || !isExpired {
			return errors.Join(err, fmt.Errorf("generation %d is readable %v after its lease", e.lease.Generation, -e.GetLeaseRemaining(e.lease)))
		}
		replicas, err := e.listReplicaStatuses(ctx)
		for key, replica := range replicas {
			if replica.Report.Floor <= e.lease.Generation {
				return fmt.Errorf("replica %v has floor %d: expected one above %d", key, replica.Report.Floor, e.lease.Generation)
			}
		}
		return err
	})
}

// expectFallback waits until a read that needs the shard of a graph replica, and permits any staleness, is answered
// below the published generation.
func (e *execution) expectFallback(ctx context.Context, a arguments) error {
	replica := a.nodes[0][0]
	if replica.Store != cluster.StoreGraph {
		return fmt.Errorf("node %s is not a graph replica", replica.Name)
	}
	var read bench.Read
	for i := range e.Dataset.Profile.CustomerCount {
		read = e.newRead(i)
		id := source.NewKey(source.KindCustomer, read.Query.Customer, 0, 0).FormatID()
		if slices.Contains(replica.Shards, cluster.GetKeyShard(id, e.Config.Stores.Graph.ShardCount)) {
			break
		}
	}
	read.MaxStaleness = time.Hour
	return waitUntil(ctx, func() error {
		_, published := e.GetGenerations()
		outcome := e.SendRead(read)
		if outcome.Err != nil {
			return outcome.Err
		}
		if generation := outcome.Answer.Generation; generation >= published {
			return fmt.Errorf("a read returned generation %d: expected one below %d", generation, published)
		}
		return nil
	})
}
