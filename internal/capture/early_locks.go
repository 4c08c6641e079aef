package capture

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bilmora/genpin/internal/wait"
)

const (
	// earlyLockInterval is how long one request for a lock waits, and spaces the checks for a deadlock.
	earlyLockInterval = 50 * time.Millisecond
	// maxEarlyLockDuration ends a deadlock that passes through an application, which the source cannot show.
	maxEarlyLockDuration = 10 * time.Second
)

// lockUntil begins the transaction of a copy on s, and locks leaves until done is closed. Any of them may still be
// unlocked then. It releases the locks whenever the process slotProcessID, which creates the snapshot's slot, waits for
// a transaction that waits for them. The creation does not wait for a transaction that begins in its last round of
// waiting, so that one stays blocked, and cannot rewrite a leaf. It also releases them if the holder of an unlocked leaf
// waits for them, long before that transaction's deadlock_timeout would abort it.
//
// No statement on s takes a snapshot, so s can still import one.
func (s *source) lockUntil(ctx context.Context, done <-chan struct{}, leaves []*member, monitor *source, slotProcessID uint32) error {
	for {
		if _, err := s.connection.Exec(ctx, beginSnapshotStatement); err != nil {
			return err
		}
		unlocked := slices.Clone(leaves)
		for startTime, isDeadlocked := time.Now(), false; !isDeadlocked && time.Since(startTime) < maxEarlyLockDuration; {
			var err error
			if unlocked, err = s.tryLockLeaves(ctx, unlocked); err != nil {
				return err
			}
			select {
			case <-done:
				return nil
			default:
			}
			if len(unlocked) == 0 {
				_ = wait.Sleep(ctx, earlyLockInterval) // The next statement checks ctx.
			}
			if isDeadlocked, err = monitor.isBlockedBy(ctx, slotProcessID, unlocked, s.connection.PgConn().PID()); err != nil {
				return err
			}
		}
		if _, err := s.connection.Exec(ctx, "ROLLBACK"); err != nil {
			return err
		}
	}
}

// tryLockLeaves returns the leaves that it could not lock within earlyLockInterval. It waits only after it has locked
// those that are free, which the holder of the others may truncate next.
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
	_, err := s.connection.Exec(ctx, "SAVEPOINT locking; SET LOCAL lock_timeout = "+quoteLiteral(earlyLockInterval.String())+
		"; LOCK TABLE ONLY "+leaf.quotedName+" IN ACCESS SHARE MODE"+option+"; SET LOCAL lock_timeout = 0; RELEASE locking")
	if !hasCodePrefix(err, lockNotAvailableCodes) {
		return err == nil, classifyCopyError(err)
	}
	_, err = s.connection.Exec(ctx, "ROLLBACK TO locking; RELEASE locking")
	return false, err
}

// isBlockedBy reports whether the process waiterID, or one that holds or awaits an exclusive lock on one of leaves,
// waits, also through other processes, for a lock of holderID.
func (s *source) isBlockedBy(ctx context.Context, waiterID uint32, leaves []*member, holderID uint32) (isBlocked bool, err error) {
	var oids []uint32
	for _, leaf := range leaves {
		oids = append(oids, leaf.oid)
	}
	err = s.connection.QueryRow(ctx, `WITH RECURSIVE blocker (pid) AS (
			SELECT unnest(pg_blocking_pids($1::int))
			UNION SELECT pid FROM pg_locks WHERE database = $3 AND relation = ANY ($4::oid[]) AND mode = 'AccessExclusiveLock'
			UNION SELECT unnest(pg_blocking_pids(pid)) FROM blocker)
		SELECT EXISTS (SELECT FROM blocker WHERE pid = $2)`, waiterID, holderID, s.database.OID, oids).Scan(&isBlocked)
	return isBlocked, err
}

// lockLeaf waits in the queue for a lock on leaf. If that closes a cycle with the locks that a.source has, it fails before
// the source would abort the other transaction, and the next attempt locks early.
func (a *attempt) lockLeaf(ctx context.Context, leaf *member) error {
	connection := a.source.connection
	statement := "LOCK TABLE ONLY " + leaf.quotedName + " IN ACCESS SHARE MODE"
	if _, err := connection.Exec(ctx, "SAVEPOINT free_leaf; "+statement+" NOWAIT; RELEASE free_leaf"); !hasCodePrefix(err, lockNotAvailableCodes) {
		return err
	}
	if _, err := connection.Exec(ctx, "ROLLBACK TO free_leaf; RELEASE free_leaf"); err != nil {
		return err
	}
	monitor, err := a.connectSameServer(ctx)
	if err != nil {
		return err
	}
	defer monitor.connection.Close(ctx)
	processID := connection.PgConn().PID()
	checkCycle := func(ctx context.Context, leaves ...*member) error {
		isDeadlocked, err := monitor.isBlockedBy(ctx, processID, leaves, processID)
		if isDeadlocked {
			a.hasContendedLeaves = true
			return fmt.Errorf("%w: the transaction that has locked %s waits for the copy", errTransient, leaf.quotedName)
		}
		return err
	}
	if err := checkCycle(ctx, leaf); err != nil {
		return err
	}
	done := make(chan struct{})
	group, lockContext := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(done)
		_, err := connection.Exec(lockContext, statement)
		return err
	})
	group.Go(func() error {
		for {
			select {
			case <-done:
				return nil
			case <-time.After(earlyLockInterval):
			}
			// Later requests for leaf now wait for this one, so only its own blockers count.
			if err := checkCycle(lockContext); err != nil {
				return err
			}
		}
	})
	err = group.Wait()
	a.hasContendedLeaves = a.hasContendedLeaves || hasCodePrefix(err, deadlockCodes)
	return err
}

// createSlotBesideLocks creates slot, and leaves a.source in a transaction that locks leaves as far as lockUntil could.
func (a *attempt) createSlotBesideLocks(ctx context.Context, slot *temporarySlot, leaves []*member, monitor *source) error {
	done := make(chan struct{})
	processID := slot.connection.PID()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(done)
		return slot.create(ctx)
	})
	group.Go(func() error { return a.source.lockUntil(ctx, done, leaves, monitor, processID) })
	return group.Wait()
}
