package postgres

import (
	"bytes"
	"context"
	"errors"
	"io"

	"github.com/jackc/pgx/v5"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/storekit"
)

const (
	selectVersions = `SELECT key, subkey, generation, is_backfill, value FROM {schema}.versions ORDER BY key, subkey, generation DESC`
	truncateTables = `TRUNCATE {schema}.state, {schema}.versions, {schema}.garbage;`
	rebuildGarbage = `
		INSERT INTO {schema}.garbage SELECT * FROM (
			SELECT lag(generation) OVER (PARTITION BY key, subkey ORDER BY generation DESC) AS superseded_at,
			       key, subkey, generation, length(key) + length(subkey) + coalesce(length(value), 0)
			FROM {schema}.versions) AS version
		WHERE superseded_at IS NOT NULL`
)

// emptyGeneration is the generation of a new state row.
const emptyGeneration = 0

var versionColumns = []string{"key", "subkey", "generation", "is_backfill", "value"}

// snapshot streams the result of one query.
type snapshot struct {
	backend    *Backend
	state      *genpinv1.ReplicaState
	connection *pgx.Conn
	rows       pgx.Rows
	cancel     context.CancelFunc
	// previous is the last version that no other has superseded at or below the floor.
	previous storekit.Version
}

// OpenSnapshot implements storekit.Backend.
func (b *Backend) OpenSnapshot(ctx context.Context) (storekit.Snapshot, error) {
	// Only the writer knows the committed state. If the runtime refuses this snapshot as older, that check makes it reload.
	defer b.hasFailedRead.Store(true)
	connection, err := b.takeConnection(ctx, b.database.readers)
	if err != nil {
		return nil, b.classifyError(err)
	}
	s := &snapshot{backend: b, connection: connection}
	ctx, s.cancel = context.WithCancel(ctx)
	var row *stateRow
	tx, err := connection.Begin(ctx)
	if err == nil {
		row, err = scanState(tx.QueryRow(ctx, b.qualify(selectState)))
	}
	if err == nil && row.state.HistoryId != b.historyID.Load() {
		err = errors.New("the database no longer has the history that was loaded")
	}
	if err == nil {
		s.state = row.state
		s.rows, err = tx.Query(ctx, b.qualify(selectVersions))
	}
	if err != nil {
		s.Close()
		return nil, b.classifyError(err)
	}
	return s, nil
}

func (s *snapshot) GetState() *genpinv1.ReplicaState { return s.state }

func (s *snapshot) AppendChunk(buffer []byte, targetBytes int) ([]byte, bool, error) {
	for end := len(buffer) + targetBytes; len(buffer) < end; {
		if !s.rows.Next() {
			return buffer, true, s.backend.classifyError(s.rows.Err())
		}
		var version storekit.Version
		if err := s.rows.Scan(&version.Key, &version.Subkey, &version.Generation, &version.Backfill, &version.Value); err != nil {
			return nil, false, s.backend.classifyError(err)
		}
		// A version that was superseded at or below the floor is garbage that has not been collected yet.
		if s.previous.Generation != 0 && s.previous.Generation <= s.state.Floor && isSameRow(version, s.previous) {
			continue
		}
		version.Delete = version.Value == nil
		// So is such a delete. A failover may have undone its collection, after which a round of erasure took it for done.
		if s.previous = version; !version.Delete || version.Generation > getDeleteFloor(s.state) {
			buffer = storekit.AppendVersion(buffer, version)
		}
	}
	return buffer, false, nil
}

// getDeleteFloor returns the generation through which state needs no delete.
func getDeleteFloor(state *genpinv1.ReplicaState) uint64 {
	if begin := state.Control.GetBackfillGeneration(); begin != 0 {
		return min(state.Floor, begin)
	}
	return state.Floor
}

func isSameRow(first, second storekit.Version) bool {
	return bytes.Equal(first.Key, second.Key) && bytes.Equal(first.Subkey, second.Subkey)
}

func (s *snapshot) Close() {
	// Without the cancellation, closing the rows would read the rest of the table.
	s.cancel()
	if s.rows != nil {
		s.rows.Close()
	}
	closeConnection(s.connection)
}

// Restore implements storekit.Backend, in one transaction.
func (b *Backend) Restore(ctx context.Context, state *genpinv1.ReplicaState, readChunk func() ([]byte, error)) error {
	control, err := proto.Marshal(state.Control)
	if err != nil {
		return err
	}
	source := &versionSource{readChunk: func() ([]byte, error) {
		b.isReadingChunk.Store(true)
		defer b.isReadingChunk.Store(false)
		return readChunk()
	}}
	connection, err := b.takeConnection(ctx, b.database.writers)
	if err != nil {
		return b.classifyError(err)
	}
	defer closeConnection(connection)
	err = b.runWatchedTransaction(ctx, connection, func(tx pgx.Tx) error {
		// TRUNCATE also empties the table for older snapshots. They then find no state row, and fail.
		// A Load that found corrupt data has not updated the definitions.
		if err := b.executeDDL(ctx, tx, truncateTables+invalidCountSQL+scanRowsSQL+replicaIdentitySQL); err != nil {
			return err
		}
		if err := b.insertEmptyState(ctx, tx); err != nil {
			return err
		}
		if _, err := tx.CopyFrom(ctx, pgx.Identifier{b.schemaName, "versions"}, versionColumns, pgx.CopyFromFunc(source.readRow)); err != nil {
			return err
		}
		statements := &pgx.Batch{}
		statements.Queue(b.qualify(rebuildGarbage))
		statements.Queue(b.qualify(updateState), int64(state.HistoryId), state.Generation, state.Floor, control, source.liveBytes, source.supersededBytes,
			emptyGeneration, source.invalidCount)
		return tx.SendBatch(ctx, statements).Close()
	})
	if err != nil {
		return b.classifyError(err)
	}
	b.corruption.Store(nil)
	b.adoptState(&stateRow{
		state: state, liveBytes: source.liveBytes, supersededBytes: source.supersededBytes, invalidCount: source.invalidCount,
	})
	return nil
}

// versionSource turns checkpoint chunks into rows of the versions table, and adds up their sizes.
type versionSource struct {
	readChunk                  func() ([]byte, error)
	pending                    []storekit.Version
	previous                   storekit.Version
	liveBytes, supersededBytes int64
	invalidCount               int64
}

// readRow returns nil after the last row.
func (s *versionSource) readRow() ([]any, error) {
	for len(s.pending) == 0 {
		chunk, err := s.readChunk()
		if errors.Is(err, io.EOF) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		// The clone keeps previous valid while the next chunk is read.
		err = storekit.VisitVersions(bytes.Clone(chunk), func(version storekit.Version) error {
			s.pending = append(s.pending, version)
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	version := s.pending[0]
	byteCount := int64(len(version.Key) + len(version.Subkey) + len(version.Value))
	if s.previous.Generation != 0 && isSameRow(version, s.previous) {
		s.supersededBytes += byteCount
	} else if !version.Delete {
		s.liveBytes += byteCount
		if storekit.IsMark(version.Value) {
			s.invalidCount++
		}
	}
	s.pending, s.previous = s.pending[1:], version
	return []any{avoidNull(version.Key), avoidNull(version.Subkey), version.Generation, version.Backfill, getValueColumn(version.Mutation)}, nil
}
