package postgres

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/bilmora/genpin/internal/wait"

	"github.com/bilmora/genpin/internal/capture"
)

// transactionPollInterval spaces the checks for the end of the source's running transactions.
const transactionPollInterval = 10 * time.Millisecond

const beginSnapshotStatement = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"

// snapshot is a transaction of the source that sees exactly the commits before position.
type snapshot struct {
	position pglogrepl.LSN
	// name lets other connections import the snapshot while the transaction is open.
	name string
}

// temporarySlot is a slot that exists until its connection is closed.
type temporarySlot struct {
	connection *pgconn.PgConn
	name       string
	// exported can be imported until the next command on connection.
	exported snapshot
}

// connectTemporarySlot returns a slot that is yet to be created.
func (s *source) connectTemporarySlot(ctx context.Context) (*temporarySlot, error) {
	connection, _, err := s.connectReplication(ctx)
	return &temporarySlot{connection: connection, name: "genpin_snapshot_" + strings.ToLower(rand.Text())}, err
}

// create waits for the source's running transactions.
func (t *temporarySlot) create(ctx context.Context) error {
	result, err := pglogrepl.ParseCreateReplicationSlot(t.connection.Exec(ctx, "CREATE_REPLICATION_SLOT "+t.name+" TEMPORARY LOGICAL pgoutput (SNAPSHOT 'export')"))
	if err == nil {
		t.exported.name = result.SnapshotName
		t.exported.position, err = pglogrepl.ParseLSN(result.ConsistentPoint)
	}
	if err != nil {
		return fmt.Errorf("create replication slot %q: %w", t.name, err)
	}
	return nil
}

// copyToPermanentSlot creates the slot name at the position of t. It fails if the name is in use.
func (t *temporarySlot) copyToPermanentSlot(ctx context.Context, name string, serverVersion int) error {
	if err := copySlot(ctx, t.connection, t.name, name); err != nil {
		return err
	}
	return enableSlotFailover(ctx, t.connection, name, serverVersion)
}

// beginSnapshot creates slot, and starts a transaction on a.source with its snapshot. It tries to lock contendedLeaves
// first.
func (a *attempt) beginSnapshot(ctx context.Context, slot *temporarySlot, contendedLeaves []*member) (_ snapshot, err error) {
	s, monitor := a.source, a.source
	if len(contendedLeaves) == 0 {
		err = slot.create(ctx)
	} else if monitor, err = a.connectSameServer(ctx); err == nil {
		defer monitor.connection.Close(ctx)
		err = a.createSlotBesideLocks(ctx, slot, contendedLeaves, monitor)
	}
	if err != nil {
		return snapshot{}, err
	}
	runningIDs, err := monitor.listRunningTransactions(ctx)
	if err != nil {
		return snapshot{}, err
	}
	if err := s.importSnapshot(ctx, slot.exported); err != nil {
		return snapshot{}, err
	}
	if err := s.waitForVisibleTransactions(ctx, runningIDs); err != nil {
		return snapshot{}, err
	}
	begun := snapshot{position: slot.exported.position}
	err = s.connection.QueryRow(ctx, "SELECT pg_export_snapshot()").Scan(&begun.name)
	return begun, err
}

// listRunningTransactions returns the ids of the source's running transactions.
func (s *source) listRunningTransactions(ctx context.Context) (ids []string, err error) {
	// A snapshot lists only the ids below that of the newest completed transaction.
	if _, err := s.connection.Exec(ctx, "SELECT pg_current_xact_id()"); err != nil {
		return nil, err
	}
	err = s.connection.QueryRow(ctx, "SELECT ARRAY(SELECT pg_snapshot_xip(pg_current_snapshot())::text)").Scan(&ids)
	return ids, err
}

// waitForVisibleTransactions returns once those of runningIDs that the imported snapshot includes have ended. Before
// PostgreSQL 15.20, 16.16, 17.12 and 18.7, a slot's snapshot includes a transaction from its commit record on. That one
// may still be waiting for a synchronous standby, or not yet be marked as committed, so that a query of a table would
// mark its rows as aborted in the source. Other transactions are not awaited, because the tables are not locked yet.
func (s *source) waitForVisibleTransactions(ctx context.Context, runningIDs []string) error {
	for {
		var isRunning bool
		err := s.connection.QueryRow(ctx, `SELECT EXISTS (SELECT FROM unnest($1::text[]::xid8[]) id
			WHERE pg_visible_in_snapshot(id, pg_current_snapshot()) AND pg_xact_status(id) = 'in progress')`, runningIDs).Scan(&isRunning)
		if err != nil || !isRunning {
			return err
		}
		if err := wait.Sleep(ctx, transactionPollInterval); err != nil {
			return err
		}
	}
}

// importSnapshot begins a transaction, unless s is in one. It applies sessionSettings again, because a transaction
// pooler that has passed checkDedicatedBackend by chance may assign another backend.
func (s *source) importSnapshot(ctx context.Context, imported snapshot) error {
	statements := "SET TRANSACTION SNAPSHOT " + quoteLiteral(imported.name) + "; " + newSetConfigStatement(true)
	if s.connection.PgConn().TxStatus() == 'I' {
		statements = beginSnapshotStatement + "; " + statements
	}
	_, err := s.connection.Exec(ctx, statements)
	if hasCodePrefix(err, lostSnapshotCodes) {
		return fmt.Errorf("%w: the connection that exported the snapshot has ended: %s", capture.ErrTransient, err.Error())
	}
	return err
}
