package postgres

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bilmora/genpin/internal/wait"
)

const (
	// maxEarlyLockDuration ends a deadlock that passes through an application, which the source cannot show.
	maxEarlyLockDuration = 10 * time.Second
	// maxEarlyDeadlockCount bounds how often the leaves are locked again while nothing else delays the snapshot.
	maxEarlyDeadlockCount = 4
	// barrierLockKeys identify the shared advisory lock that marks a barrier, so that two captures do not wait for each
	// other's.
	barrierLockKeys = "1734700656, 1768841826"
	// barrierProcessIDsQuery selects the backends that are in a barrier, in any database.
	barrierProcessIDsQuery = "SELECT pid FROM pg_locks WHERE locktype = 'advisory' AND (classid, objid, objsubid) = (" + barrierLockKeys + ", 2)"
	// exclusiveLocksClause selects the held and awaited exclusive locks on the relations $2 of the database $1.
	exclusiveLocksClause = "FROM pg_locks WHERE locktype = 'relation' AND database = $1 AND relation = ANY ($2::oid[]) AND mode = 'AccessExclusiveLock'"
)

// createSlotBesideLocks creates slot, and tries to leave a.source in a transaction that has locked leaves since before
// the slot's snapshot. No statement of that transaction takes a snapshot, so it can still import one.
//
// The creation waits for the running transactions, and then once more for those that have begun meanwhile. Any of them
// may need an exclusive lock on a leaf, and any later one may rewrite it. So a barrier, which is an empty transaction
// of monitor, prolongs the second wait until the others have ended and the leaves are locked.
func (a *attempt) createSlotBesideLocks(ctx context.Context, slot *temporarySlot, leaves []*member, monitor *source) error {
	processID, err := readProcessID(ctx, slot.connection)
	if err != nil {
		return err
	}
	if err := a.source.beginBarrier(ctx); hasCodePrefix(err, insufficientPrivilegeCodes) {
		a.Logger.Warn("cannot lock the tables before the snapshot", "error", err)
		if err := a.source.rollBackTransaction(ctx); err != nil {
			return err
		}
		return slot.create(ctx)
	} else if err != nil {
		return err
	}
	done := make(chan struct{})
	locker := &earlyLocker{source: a.source, monitor: monitor, leaves: leaves, slotProcessID: processID, slotCreated: done}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(done)
		return slot.create(ctx)
	})
	group.Go(func() error { return locker.run(ctx) })
	return group.Wait()
}

// beginBarrier begins a transaction that has an id and locks no table. It delays the creation of every logical slot, so
// the source ends it if capture is paused.
func (s *source) beginBarrier(ctx context.Context) error {
	_, err := s.connection.Exec(ctx, fmt.Sprintf("BEGIN; SET LOCAL idle_in_transaction_session_timeout = %d; SELECT pg_advisory_xact_lock_shared(%s); SELECT pg_current_xact_id()",
		receiveTimeout.Milliseconds(), barrierLockKeys))
	return err
}

// rollBackTransaction ends the transaction of s, if it has one.
func (s *source) rollBackTransaction(ctx context.Context) (err error) {
	if s.connection.PgConn().TxStatus() != 'I' {
		_, err = s.connection.Exec(ctx, "ROLLBACK")
	}
	return err
}

// earlyLocker locks leaves on source while the process slotProcessID creates a slot.
type earlyLocker struct {
	source, monitor *source
	leaves          []*member
	slotProcessID   uint32
	slotCreated     <-chan struct{}

	// awaitedIDs are the virtual ids of the transactions, other than barriers, that the creation may still wait for.
	awaitedIDs []string
	// unlocked are the leaves that the last call of lockLeaves did not get.
	unlocked []*member
}

// run needs a barrier on l.source from before the creation. That prolongs the first wait until the barrier on l.monitor
// has begun.
func (l *earlyLocker) run(ctx context.Context) error {
	if _, err := l.waitUntilSlotIsBlocked(ctx); err != nil {
		return err
	}
	if err := l.monitor.beginBarrier(ctx); err != nil {
		return err
	}
	if err := l.source.rollBackTransaction(ctx); err != nil {
		return err
	}
	if err := l.waitUntilSlotReachesBarrier(ctx); err != nil {
		return err
	}
	err := l.source.connection.QueryRow(ctx, `SELECT ARRAY(SELECT virtualtransaction FROM pg_locks
		WHERE locktype = 'transactionid' AND mode = 'ExclusiveLock' AND (pid IN (`+barrierProcessIDsQuery+`)) IS NOT TRUE)`).Scan(&l.awaitedIDs)
	if err != nil {
		return err
	}
	for deadlockCount := 0; deadlockCount < maxEarlyDeadlockCount; {
		if isReady, err := l.lockLeaves(ctx); err != nil {
			return err
		} else if isReady {
			break
		}
		if err := l.source.rollBackTransaction(ctx); err != nil {
			return err
		}
		if len(l.awaitedIDs) == 0 {
			deadlockCount++
		}
	}
	if err := l.monitor.rollBackTransaction(ctx); err != nil {
		return err
	}
	// The creation may still wait for the barrier of another capture, and so for a transaction that these locks block.
	if isBlocked, err := l.waitUntilSlotIsBlocked(ctx); err != nil || !isBlocked {
		return err
	}
	return l.source.rollBackTransaction(ctx)
}

// waitUntilSlotIsBlocked returns false if the slot is created first.
func (l *earlyLocker) waitUntilSlotIsBlocked(ctx context.Context) (isBlocked bool, err error) {
	err = pollUntil(l.slotCreated, func() (bool, error) {
		err := l.monitor.connection.QueryRow(ctx, "SELECT pg_blocking_pids($1) <> '{}'", l.slotProcessID).Scan(&isBlocked)
		return isBlocked, err
	})
	return isBlocked, err
}

// waitUntilSlotReachesBarrier returns once the creation waits for a barrier of any capture, or has ended.
func (l *earlyLocker) waitUntilSlotReachesBarrier(ctx context.Context) error {
	return l.runWithBarrierKeepalive(ctx, func(ctx context.Context) error {
		return pollUntil(l.slotCreated, func() (isBlocked bool, err error) {
			err = l.source.connection.QueryRow(ctx, "SELECT pg_blocking_pids($1) && ARRAY("+barrierProcessIDsQuery+")", l.slotProcessID).Scan(&isBlocked)
			return isBlocked, err
		})
	})
}

// runWithBarrierKeepalive calls run, which must not use l.monitor, and keeps the barrier from reaching its idle
// timeout.
func (l *earlyLocker) runWithBarrierKeepalive(ctx context.Context, run func(context.Context) error) error {
	return runWithPeriodicCheck(ctx, run, l.monitor.connection.Ping)
}

// lockLeaves begins a transaction, and locks as many leaves as it can. isReady is true once l.awaitedIDs have ended,
// and it has waited for one holder of each unlocked leaf. Otherwise the transaction may be part of a deadlock, and must
// end.
func (l *earlyLocker) lockLeaves(ctx context.Context) (isReady bool, err error) {
	if _, err := l.source.connection.Exec(ctx, beginSnapshotStatement); err != nil {
		return false, err
	}
	if err := l.lockFirstLeaf(ctx); err != nil {
		return false, err
	}
	var holderIDs []string
	err = l.monitor.connection.QueryRow(ctx, "SELECT ARRAY(SELECT virtualtransaction "+exclusiveLocksClause+" AND granted)", l.source.database.OID, listOIDs(l.leaves)).Scan(&holderIDs)
	if err != nil {
		return false, err
	}
	l.unlocked = l.leaves
	for startTime := time.Now(); time.Since(startTime) < maxEarlyLockDuration; {
		err := l.runWithBarrierKeepalive(ctx, func(ctx context.Context) (err error) {
			l.unlocked, err = l.source.tryLockLeaves(ctx, l.unlocked)
			return err
		})
		if err != nil {
			return false, err
		}
		if len(l.awaitedIDs) == 0 && (len(l.unlocked) == 0 || len(holderIDs) == 0) {
			return true, nil
		}
		if len(l.unlocked) == 0 {
			_ = wait.Sleep(ctx, deadlockCheckInterval) // The next statement checks ctx.
		}
		err = l.monitor.connection.QueryRow(ctx, `SELECT array_agg(DISTINCT id) FILTER (WHERE id = ANY ($1::text[])), array_agg(DISTINCT id) FILTER (WHERE id = ANY ($2::text[]))
			FROM (SELECT virtualtransaction FROM pg_locks) running (id)`, l.awaitedIDs, holderIDs).Scan(&l.awaitedIDs, &holderIDs)
		if err != nil {
			return false, err
		}
		if isDeadlocked, err := l.monitor.isBlockedBy(ctx, l.awaitedIDs, l.unlocked, l.source.processID); err != nil || isDeadlocked {
			return false, err
		}
	}
	return len(l.awaitedIDs) == 0, nil
}

// lockFirstLeaf stays in the queue of one contended leaf, by preference one of l.unlocked, until it has the lock. That
// cannot cause a deadlock, because l.source holds no other. A job that locks this leaf first then holds none either.
func (l *earlyLocker) lockFirstLeaf(ctx context.Context) error {
	var oid uint32
	err := l.monitor.connection.QueryRow(ctx, "SELECT coalesce((SELECT relation "+exclusiveLocksClause+" ORDER BY relation = ANY ($3::oid[]) DESC, random() LIMIT 1), 0)",
		l.source.database.OID, listOIDs(l.leaves), listOIDs(l.unlocked)).Scan(&oid)
	if err != nil || oid == 0 {
		return err
	}
	leaf := l.leaves[slices.Index(listOIDs(l.leaves), oid)]
	return l.runWithBarrierKeepalive(ctx, func(ctx context.Context) error {
		_, err := l.source.connection.Exec(ctx, newLockStatement(leaf))
		return classifyCopyError(err)
	})
}

// tryLockLeaves returns the leaves that it could not lock within deadlockCheckInterval. It waits only after it has
// locked those that are free, which the holder of the others may truncate next.
func (s *source) tryLockLeaves(ctx context.Context, leaves []*member) (unlocked []*member, err error) {
	for _, leaf := range leaves {
		if isLocked, err := s.tryLock(ctx, leaf, " NOWAIT"); err != nil {
			return nil, err
		} else if !isLocked {
			unlocked = append(unlocked, leaf)
		}
	}
	if len(unlocked) == 0 {
		return nil, nil
	}
	isLocked, err := s.tryLock(ctx, unlocked[0], "")
	if isLocked {
		unlocked = unlocked[1:]
	}
	return unlocked, err
}

func (s *source) tryLock(ctx context.Context, leaf *member, option string) (bool, error) {
	_, err := s.connection.Exec(ctx, "SAVEPOINT locking; SET LOCAL lock_timeout = "+quoteLiteral(deadlockCheckInterval.String())+
		"; "+newLockStatement(leaf)+option+"; SET LOCAL lock_timeout = 0; RELEASE locking")
	if !hasCodePrefix(err, lockNotAvailableCodes) {
		return err == nil, classifyCopyError(err)
	}
	_, err = s.connection.Exec(ctx, "ROLLBACK TO locking; RELEASE locking")
	return false, err
}
