// Package postgres is a store backend on PostgreSQL. It imports only genpin's public packages, so it also serves as
// the example of an adapter.
//
// Invariants:
//   - The state row and the versions change in one transaction.
//   - Every commit and read checks the state row in its own transaction. A database that went back in time, after a
//     failover or a restore from an old copy, therefore causes an error and a reload, never a wrong answer.
//
// A host uses up to 8 connections for writing and 8 for reading, which pool_max_conns in the URL changes, and one more for
// each backup or restore. It refuses a pooler or proxy that drops its startup parameters.
//
// A shard is in the schema genpin_<node>_shard_<N>, or genpin_<node> if it was the node's only one at its first start. A name
// above 63 bytes is shortened with a hash. An existing schema must belong to the role, to one that it is a member of, or to
// a superuser, because its owner could otherwise run code as the role.
package postgres

import (
	"context"
	"crypto/sha256"
	_ "embed"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/storekit"
)

const (
	maxIdentifierBytes = 63

	sqlStateDiskFull     = "53100"
	sqlStateDataCorrupt  = "XX001"
	sqlStateIndexCorrupt = "XX002"
)

//go:embed schema.sql
var schemaSQL string

//go:embed state_index.sql
var stateIndexSQL string

//go:embed invalid_count.sql
var invalidCountSQL string

//go:embed scan_rows.sql
var scanRowsSQL string

//go:embed replica_identity.sql
var replicaIdentitySQL string

// endAbandonedWriters ends the sessions in which an earlier process of this replica was writing. If its machine died,
// the server would keep their transactions, and so the lock on the state row, until TCP gives up.
const endAbandonedWriters = `
	SELECT pg_terminate_backend(pid) FROM pg_stat_activity
	WHERE usename = session_user AND pid <> pg_backend_pid() AND pid IN (
		SELECT pid FROM pg_locks
		WHERE database = (SELECT oid FROM pg_database WHERE datname = current_database()) AND relation = to_regclass('{schema}.state')
		      AND mode IN ('RowShareLock', 'RowExclusiveLock', 'AccessExclusiveLock'))`

// Backend implements storekit.Backend.
type Backend struct {
	database   *Database
	shard      *genpinv1.ShardIdentity
	schemaName string
	// schema is schemaName as a quoted identifier.
	schema string

	liveBytes, supersededBytes atomic.Int64
	invalidCount               atomic.Int64
	historyID                  atomic.Uint64
	hasFailedRead              atomic.Bool
	// corruption is the first error that proved damaged data, until Restore has replaced that.
	corruption atomic.Pointer[pgconn.PgError]
	// isReadingChunk is set while Restore waits for its source, and so leaves the connection idle.
	isReadingChunk atomic.Bool

	// The remaining fields belong to the writer. Collection has finished up to the two floors.
	state                                *genpinv1.ReplicaState
	collectedFloor, collectedDeleteFloor uint64
}

// NewBackend returns a Backend that keeps its tables in a schema that is named after replicaName, so that replicas can
// share a database.
func (d *Database) NewBackend(replicaName string, shard *genpinv1.ShardIdentity) *Backend {
	schemaName := getSchemaName(replicaName)
	return &Backend{database: d, shard: shard, schemaName: schemaName, schema: pgx.Identifier{schemaName}.Sanitize()}
}

// getSchemaName returns genpin_<replicaName>. If that is too long for PostgreSQL, a hash replaces its end.
func getSchemaName(replicaName string) string {
	name := "genpin_" + replicaName
	if len(name) <= maxIdentifierBytes {
		return name
	}
	hash := sha256.Sum256([]byte(name))
	suffix := fmt.Sprintf("_%x", hash[:8])
	return name[:maxIdentifierBytes-len(suffix)] + suffix
}

// qualify returns statements with the Backend's schema in place of {schema}. Shards share sessions, so every
// statement names its schema.
func (b *Backend) qualify(statements string) string {
	return strings.ReplaceAll(statements, "{schema}", b.schema)
}

// Close implements storekit.Backend. The connections belong to the Database.
func (b *Backend) Close() error { return nil }

// GetStatistics implements storekit.Backend.
func (b *Backend) GetStatistics() storekit.Statistics {
	return storekit.Statistics{
		LiveBytes:        uint64(b.liveBytes.Load()),
		HistoryBytes:     uint64(b.supersededBytes.Load()),
		InvalidItemCount: uint64(b.invalidCount.Load()),
	}
}

// ListCapabilities implements storekit.CapabilityLister.
func (b *Backend) ListCapabilities() []storekit.Capability {
	return []storekit.Capability{storekit.InvalidItems}
}

// classifyError makes every failure of the database one that the runtime retries. After corruption, the
// next Load returns storekit.ErrCorrupt.
func (b *Backend) classifyError(err error) error {
	if err == nil {
		return nil
	}
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok {
		switch failure.Code {
		case sqlStateDiskFull:
			return fmt.Errorf("%w: %w", storekit.ErrDiskFull, err)
		case sqlStateDataCorrupt, sqlStateIndexCorrupt:
			b.corruption.CompareAndSwap(nil, failure)
		}
	}
	return fmt.Errorf("%w: %w", storekit.ErrUnavailable, err)
}

// stateRow is the content of the state table.
type stateRow struct {
	shard                      genpinv1.ShardIdentity
	state                      *genpinv1.ReplicaState
	liveBytes, supersededBytes int64
	invalidCount               int64
}

const (
	// fromState finds the one row through its index, for the reason in state_index.sql.
	fromState   = ` FROM {schema}.state ORDER BY generation DESC LIMIT 1`
	selectState = `SELECT shard, history_id, generation, floor, control, live_bytes, history_bytes, invalid_count` + fromState
)

func scanState(row pgx.Row) (*stateRow, error) {
	result := &stateRow{state: &genpinv1.ReplicaState{Control: &genpinv1.StoreControl{}}}
	var shard, control []byte
	var historyID int64
	err := row.Scan(&shard, &historyID, &result.state.Generation, &result.state.Floor, &control, &result.liveBytes, &result.supersededBytes,
		&result.invalidCount)
	if err != nil {
		return nil, err
	}
	result.state.HistoryId = uint64(historyID)
	return result, errors.Join(proto.Unmarshal(shard, &result.shard), proto.Unmarshal(control, result.state.Control))
}

// Load implements storekit.Backend. It creates the tables if they do not exist.
func (b *Backend) Load(ctx context.Context) (*genpinv1.ReplicaState, error) {
	// The connections may lead to a former primary.
	b.database.writers.Reset()
	b.database.readers.Reset()
	var row *stateRow
	err := b.runTransaction(ctx, func(tx pgx.Tx) (err error) {
		if row = b.findForeignState(ctx, tx); row != nil {
			return nil
		}
		if _, err := tx.Exec(ctx, b.qualify(endAbandonedWriters)); err != nil {
			return err
		}
		if err := b.createTables(ctx, tx); err != nil {
			return err
		}
		if err := b.executeDDL(ctx, tx, invalidCountSQL+stateIndexSQL); err != nil {
			return err
		}
		// The lock waits until a transaction of the previous process has committed or rolled back.
		row, err = scanState(tx.QueryRow(ctx, b.qualify(selectState+" FOR UPDATE")))
		if err != nil {
			return err
		}
		if row.state.Generation == 0 && row.shard.ClusterId == b.shard.ClusterId && !proto.Equal(&row.shard, b.shard) {
			// This node has released another shard, and emptied the schema.
			if _, err := tx.Exec(ctx, b.qualify(`DELETE FROM {schema}.state`)); err != nil {
				return err
			}
			if err := b.insertEmptyState(ctx, tx); err != nil {
				return err
			}
			if row, err = scanState(tx.QueryRow(ctx, b.qualify(selectState))); err != nil {
				return err
			}
		}
		return b.executeDDL(ctx, tx, scanRowsSQL+replicaIdentitySQL)
	})
	if errors.Is(err, pgx.ErrNoRows) {
		return nil, fmt.Errorf("%w: table %s.state is empty", storekit.ErrCorrupt, b.schema)
	}
	if err == nil && !proto.Equal(&row.shard, b.shard) {
		return nil, fmt.Errorf("schema %s holds the data of {%v}, expected {%v}", b.schema, &row.shard, b.shard)
	}
	err = b.classifyError(err)
	if corruption := b.corruption.Load(); corruption != nil {
		return nil, fmt.Errorf("%w: schema %s: %w", storekit.ErrCorrupt, b.schema, corruption)
	} else if err != nil {
		return nil, err
	}
	b.adoptState(row)
	return row.state, nil
}

// findForeignState returns the shard of a schema that belongs to another cluster, whose sessions must not be ended, or nil.
// An abandoned writer may block the read, so that has a timeout.
func (b *Backend) findForeignState(ctx context.Context, tx pgx.Tx) *stateRow {
	savepoint, err := tx.Begin(ctx)
	if err != nil {
		return nil
	}
	defer func() { _ = savepoint.Rollback(ctx) }() // The next statement reports a broken connection.
	var exists bool
	query := b.qualify(`SELECT to_regclass('{schema}.state') IS NOT NULL FROM set_config('lock_timeout', '1s', true)`)
	if savepoint.QueryRow(ctx, query).Scan(&exists) != nil || !exists {
		return nil
	}
	var shard []byte
	row := &stateRow{}
	if savepoint.QueryRow(ctx, b.qualify(`SELECT shard`+fromState)).Scan(&shard) != nil || proto.Unmarshal(shard, &row.shard) != nil ||
		row.shard.ClusterId == b.shard.ClusterId {
		return nil
	}
	return row
}

func (b *Backend) adoptState(row *stateRow) {
	b.state, b.collectedFloor, b.collectedDeleteFloor = row.state, 0, 0
	b.historyID.Store(row.state.HistoryId)
	b.liveBytes.Store(row.liveBytes)
	b.invalidCount.Store(row.invalidCount)
	b.supersededBytes.Store(row.supersededBytes)
}

func (b *Backend) createTables(ctx context.Context, tx pgx.Tx) error {
	var exists bool
	if err := tx.QueryRow(ctx, b.qualify(`SELECT to_regclass('{schema}.state') IS NOT NULL`)).Scan(&exists); err != nil || exists {
		return err
	}
	if err := b.executeDDL(ctx, tx, schemaSQL); err != nil {
		return err
	}
	return b.insertEmptyState(ctx, tx)
}

func (b *Backend) insertEmptyState(ctx context.Context, tx pgx.Tx) error {
	shard, err := proto.Marshal(b.shard)
	if err == nil {
		_, err = tx.Exec(ctx, b.qualify(`INSERT INTO {schema}.state (shard) VALUES ($1)`), shard)
	}
	return err
}

// avoidNull returns data, but never nil, which pgx would send as NULL.
func avoidNull(data []byte) []byte {
	if data == nil {
		return []byte{}
	}
	return data
}

// getValueColumn returns nil for a delete.
func getValueColumn(mutation storekit.Mutation) []byte {
	if mutation.Delete {
		return nil
	}
	return avoidNull(mutation.Value)
}
