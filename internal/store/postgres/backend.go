// Package postgres is a store backend on PostgreSQL. It imports only genpin's public packages, so it also serves as
// the example of an adapter.
//
// Invariants:
//   - The state row and the versions change in one transaction.
//   - Every commit and read checks the state row in its own transaction. A database that went back in time, after a
//     failover or a restore from an old copy, therefore causes an error and a reload, never a wrong answer.
package postgres

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"maps"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/storekit"
)

const (
	defaultReadConnections = 8
	connectTimeout         = 5 * time.Second
	maxIdentifierBytes     = 63
	sqlStateDiskFull       = "53100"
)

//go:embed schema.sql
var schemaSQL string

//go:embed scan_rows.sql
var scanRowsSQL string

// endAbandonedWriters ends the sessions in which an earlier process of this replica was writing. If its machine died,
// the server would keep their transactions, and so the lock on the state row, until TCP gives up.
const endAbandonedWriters = `
	SELECT pg_terminate_backend(pid) FROM pg_stat_activity
	WHERE usename = session_user AND pid <> pg_backend_pid() AND pid IN (
		SELECT pid FROM pg_locks
		WHERE database = (SELECT oid FROM pg_database WHERE datname = current_database()) AND relation = to_regclass('state')
		      AND mode IN ('RowShareLock', 'RowExclusiveLock', 'AccessExclusiveLock'))`

// Every statement is written for an index. The planner settings keep a plan that was prepared for an empty table
// from scanning the table once it is large.
var sessionSettings = map[string]string{
	"synchronous_commit": "on", "jit": "off", "plan_cache_mode": "force_generic_plan",
	"enable_seqscan": "off", "enable_bitmapscan": "off", "enable_hashjoin": "off", "enable_mergejoin": "off",
	// The server closes the connections of a machine that has died after 20 seconds.
	"tcp_keepalives_idle": "5", "tcp_keepalives_interval": "5", "tcp_keepalives_count": "3",
}

// Backend implements storekit.Backend.
type Backend struct {
	shard  *genpinv1.ShardIdentity
	schema string
	// The writer has its own connection, so reads cannot delay a commit.
	writer, readers *pgxpool.Pool

	liveBytes, supersededBytes atomic.Int64
	historyID                  atomic.Uint64
	hasFailedRead              atomic.Bool

	// The remaining fields belong to the writer. Collection has finished up to the two floors.
	state                                *genpinv1.ReplicaState
	collectedFloor, collectedDeleteFloor uint64
}

// New returns a Backend that keeps its tables in the schema genpin_<nodeName> of the database at databaseURL, so
// that replicas can share a database. It does not connect.
func New(databaseURL, nodeName string, shard *genpinv1.ShardIdentity) (*Backend, error) {
	schema := "genpin_" + nodeName
	if len(schema) > maxIdentifierBytes {
		return nil, fmt.Errorf("the schema name %q has %d bytes, but PostgreSQL allows %d: shorten the node name", schema, len(schema), maxIdentifierBytes)
	}
	readers, err := pgxpool.ParseConfig(databaseURL)
	if err != nil {
		// The error of pgx may repeat a password.
		return nil, fmt.Errorf("postgres_url of node %q is not a valid PostgreSQL connection URL", nodeName)
	}
	b := &Backend{shard: shard, schema: pgx.Identifier{schema}.Sanitize()}
	if !strings.Contains(databaseURL, "pool_max_conns") {
		readers.MaxConns = defaultReadConnections
	}
	if readers.ConnConfig.ConnectTimeout == 0 {
		readers.ConnConfig.ConnectTimeout = connectTimeout
	}
	maps.Copy(readers.ConnConfig.RuntimeParams, sessionSettings)
	readers.ConnConfig.RuntimeParams["search_path"] = b.schema
	writer := readers.Copy()
	writer.MaxConns, writer.MinConns, writer.MinIdleConns = 1, 0, 0
	writer.ConnConfig.RuntimeParams["default_transaction_isolation"] = "read committed"
	// This ends an abandoned transaction that created the tables, which endAbandonedWriters cannot see.
	writer.ConnConfig.RuntimeParams["idle_in_transaction_session_timeout"] = "20s"
	readers.ConnConfig.RuntimeParams["default_transaction_isolation"] = "repeatable read"
	if b.writer, err = pgxpool.NewWithConfig(context.Background(), writer); err != nil {
		return nil, err
	}
	if b.readers, err = pgxpool.NewWithConfig(context.Background(), readers); err != nil {
		b.writer.Close()
		return nil, err
	}
	return b, nil
}

// Close implements storekit.Backend.
func (b *Backend) Close() error {
	b.writer.Close()
	b.readers.Close()
	return nil
}

// GetStatistics implements storekit.Backend.
func (b *Backend) GetStatistics() storekit.Statistics {
	return storekit.Statistics{LiveBytes: uint64(b.liveBytes.Load()), HistoryBytes: uint64(b.supersededBytes.Load())}
}

// classifyError makes every failure of the database one that the runtime retries.
func classifyError(err error) error {
	if err == nil {
		return nil
	}
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok && failure.Code == sqlStateDiskFull {
		return fmt.Errorf("%w: %w", storekit.ErrDiskFull, err)
	}
	return fmt.Errorf("%w: %w", storekit.ErrUnavailable, err)
}

// stateRow is the content of the state table.
type stateRow struct {
	shard                      genpinv1.ShardIdentity
	state                      *genpinv1.ReplicaState
	liveBytes, supersededBytes int64
}

const selectState = `SELECT shard, history_id, generation, floor, control, live_bytes, history_bytes FROM state`

func scanState(row pgx.Row) (*stateRow, error) {
	result := &stateRow{state: &genpinv1.ReplicaState{Control: &genpinv1.StoreControl{}}}
	var shard, control []byte
	var historyID int64
	err := row.Scan(&shard, &historyID, &result.state.Generation, &result.state.Floor, &control, &result.liveBytes, &result.supersededBytes)
	if err != nil {
		return nil, err
	}
	result.state.HistoryId = uint64(historyID)
	return result, errors.Join(proto.Unmarshal(shard, &result.shard), proto.Unmarshal(control, result.state.Control))
}

// Load implements storekit.Backend. It creates the tables if they do not exist.
func (b *Backend) Load(ctx context.Context) (*genpinv1.ReplicaState, error) {
	var row *stateRow
	err := pgx.BeginFunc(ctx, b.writer, func(tx pgx.Tx) (err error) {
		if _, err := tx.Exec(ctx, endAbandonedWriters); err != nil {
			return err
		}
		if err := b.createTables(ctx, tx); err != nil {
			return err
		}
		// The lock waits until a transaction of the previous process has committed or rolled back.
		row, err = scanState(tx.QueryRow(ctx, selectState+" FOR UPDATE"))
		if err != nil {
			return err
		}
		_, err = tx.Exec(ctx, scanRowsSQL)
		return err
	})
	if errors.Is(err, pgx.ErrNoRows) {
		return nil, fmt.Errorf("%w: table %s.state is empty", storekit.ErrCorrupt, b.schema)
	} else if err != nil {
		return nil, classifyError(err)
	}
	if !proto.Equal(&row.shard, b.shard) {
		return nil, fmt.Errorf("schema %s holds the data of {%v}, expected {%v}", b.schema, &row.shard, b.shard)
	}
	b.adoptState(row)
	return row.state, nil
}

func (b *Backend) adoptState(row *stateRow) {
	b.state, b.collectedFloor, b.collectedDeleteFloor = row.state, 0, 0
	b.historyID.Store(row.state.HistoryId)
	b.liveBytes.Store(row.liveBytes)
	b.supersededBytes.Store(row.supersededBytes)
}

func (b *Backend) createTables(ctx context.Context, tx pgx.Tx) error {
	var exists bool
	if err := tx.QueryRow(ctx, `SELECT to_regclass('state') IS NOT NULL`).Scan(&exists); err != nil || exists {
		return err
	}
	if _, err := tx.Exec(ctx, "CREATE SCHEMA IF NOT EXISTS "+b.schema+";\n"+schemaSQL); err != nil {
		return err
	}
	return b.insertEmptyState(ctx, tx)
}

func (b *Backend) insertEmptyState(ctx context.Context, tx pgx.Tx) error {
	shard, err := proto.Marshal(b.shard)
	if err == nil {
		_, err = tx.Exec(ctx, `INSERT INTO state (shard) VALUES ($1)`, shard)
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
