package postgres

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"github.com/bilmora/genpin/internal/capture"
)

// deadlockCheckInterval spaces the checks for a deadlock. It is far below the default deadlock_timeout of 1 s, after
// which the source would abort the transaction that began to wait last.
const deadlockCheckInterval = 50 * time.Millisecond

var errDeadlock = fmt.Errorf("%w: capture needs a lock of a transaction that waits for capture", capture.ErrTransient)

// lockMonitor watches connections that may wait, for a lock or for the cluster, while they hold locks.
type lockMonitor struct {
	source      *source
	clusterWait clusterWait

	mutex                 sync.Mutex
	connectionByProcessID map[uint32]*pgconn.PgConn
}

func (m *lockMonitor) addConnection(s *source) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.connectionByProcessID[s.processID] = s.connection.PgConn()
}

func (m *lockMonitor) listProcessIDs() []uint32 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Collect(maps.Keys(m.connectionByProcessID))
}

// cancelDeadlockedStatements returns errDeadlock if a connection waited, through other processes, for its own lock.
func (m *lockMonitor) cancelDeadlockedStatements(ctx context.Context) error {
	m.mutex.Lock()
	connectionByProcessID := maps.Clone(m.connectionByProcessID)
	m.mutex.Unlock()
	var deadlockedIDs []uint32
	err := m.source.connection.QueryRow(ctx, `WITH RECURSIVE blocker (waiter, pid) AS (
			SELECT waiter, unnest(pg_blocking_pids(waiter)) FROM unnest($1::int[]) waiter
			UNION SELECT waiter, unnest(pg_blocking_pids(pid)) FROM blocker)
		SELECT ARRAY(SELECT pid FROM blocker WHERE pid = waiter)`, slices.Collect(maps.Keys(connectionByProcessID))).Scan(&deadlockedIDs)
	if err != nil || len(deadlockedIDs) == 0 {
		return err
	}
	// The failure of the first cancelled statement ends ctx.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), connectTimeout)
	defer cancel()
	var requests errgroup.Group
	for _, processID := range deadlockedIDs {
		requests.Go(func() error { return connectionByProcessID[processID].CancelRequest(ctx) })
	}
	_ = requests.Wait() // Closing an interrupted connection repeats its request.
	return errDeadlock
}

// runWithLockMonitor calls run while another connection watches a.source, and those that run adds. At a deadlock it
// makes run fail before the source would abort the other transaction. It also ends run if checkClusterWait fails.
func (a *attempt) runWithLockMonitor(ctx context.Context, run func(context.Context, *lockMonitor) error) error {
	other, err := a.connectSameServer(ctx)
	if err != nil {
		return err
	}
	defer other.connection.Close(ctx)
	monitor := &lockMonitor{source: other, connectionByProcessID: map[uint32]*pgconn.PgConn{}}
	monitor.addConnection(a.source)
	var monitorErr error
	err = runWithPeriodicCheck(ctx, func(ctx context.Context) error { return run(ctx, monitor) }, func(ctx context.Context) error {
		if monitorErr = monitor.cancelDeadlockedStatements(ctx); monitorErr != nil {
			return monitorErr
		}
		return monitor.checkClusterWait(ctx, outboxTimeoutFactor*a.CallTimeout)
	})
	if errors.Is(monitorErr, errDeadlock) {
		err = monitorErr
	}
	if isDeadlock(err) {
		a.hasContendedLeaves = true
	}
	return err
}

func isDeadlock(err error) bool {
	return errors.Is(err, errDeadlock) || hasCodePrefix(err, deadlockCodes)
}

// runWithPeriodicCheck calls check after each deadlockCheckInterval until run returns. An error of either cancels the
// other.
func runWithPeriodicCheck(ctx context.Context, run, check func(context.Context) error) error {
	done := make(chan struct{})
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(done)
		return run(ctx)
	})
	group.Go(func() error { return pollUntil(done, func() (bool, error) { return false, check(ctx) }) })
	return group.Wait()
}

// pollUntil calls condition after each deadlockCheckInterval, until it is true or fails, or done is closed.
func pollUntil(done <-chan struct{}, condition func() (bool, error)) error {
	for {
		select {
		case <-done:
			return nil
		case <-time.After(deadlockCheckInterval):
		}
		if isTrue, err := condition(); isTrue || err != nil {
			return err
		}
	}
}

// isBlockedBy reports whether one of the transactions virtualIDs, or one that holds or awaits an exclusive lock on one
// of leaves, waits, also through other processes, for a lock of the process holderID.
func (s *source) isBlockedBy(ctx context.Context, virtualIDs []string, leaves []*member, holderID uint32) (isBlocked bool, err error) {
	err = s.connection.QueryRow(ctx, `WITH RECURSIVE blocker (pid) AS (
			SELECT pid FROM pg_locks
			WHERE virtualtransaction = ANY ($1::text[]) OR database = $3 AND relation = ANY ($4::oid[]) AND mode = 'AccessExclusiveLock'
			UNION SELECT unnest(pg_blocking_pids(pid)) FROM blocker)
		SELECT EXISTS (SELECT FROM blocker WHERE pid = $2)`, virtualIDs, holderID, s.database.OID, listOIDs(leaves)).Scan(&isBlocked)
	return isBlocked, err
}

func listOIDs(members []*member) (oids []uint32) {
	for _, m := range members {
		oids = append(oids, m.oid)
	}
	return oids
}

func newLockStatement(leaf *member) string {
	return "LOCK TABLE ONLY " + leaf.quotedName + " IN ACCESS SHARE MODE"
}

// lockLeaf waits in the queue for a lock on leaf, unless that would close a cycle with the locks of s. It needs a
// lockMonitor.
func (s *source) lockLeaf(ctx context.Context, leaf *member) error {
	statement := newLockStatement(leaf)
	if _, err := s.connection.Exec(ctx, "SAVEPOINT free_leaf; "+statement+" NOWAIT; RELEASE free_leaf"); !hasCodePrefix(err, lockNotAvailableCodes) {
		return err
	}
	if _, err := s.connection.Exec(ctx, "ROLLBACK TO free_leaf; RELEASE free_leaf"); err != nil {
		return err
	}
	if isDeadlocked, err := s.isBlockedBy(ctx, nil, []*member{leaf}, s.processID); err != nil {
		return err
	} else if isDeadlocked {
		return errDeadlock
	}
	_, err := s.connection.Exec(ctx, statement)
	return err
}
