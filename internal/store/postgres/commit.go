package postgres

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/storekit"
)

const (
	lockState    = `SELECT history_id, generation, floor, history_bytes` + fromState + ` FOR UPDATE`
	selectNewest = `
		SELECT ordinality - 1, generation, is_backfill, length(value), coalesce(substr(value, 1, length($3::bytea)) = $3, false)
		FROM unnest($1::bytea[], $2::bytea[]) WITH ORDINALITY AS target (key, subkey),
		LATERAL (SELECT generation, is_backfill, value FROM {schema}.versions
		         WHERE key = target.key AND subkey = target.subkey ORDER BY generation DESC LIMIT 1) AS newest`
	insertVersions = `INSERT INTO {schema}.versions SELECT * FROM unnest($1::bytea[], $2::bytea[], $3::bigint[], $4::boolean[], $5::bytea[])`
	insertGarbage  = `INSERT INTO {schema}.garbage SELECT * FROM unnest($1::bigint[], $2::bytea[], $3::bytea[], $4::bigint[], $5::bigint[])`
	updateState    = `
		UPDATE {schema}.state SET history_id = $1, generation = $2, floor = $3, control = coalesce($4, control),
		                 live_bytes = live_bytes + $5, history_bytes = history_bytes + $6,
		                 invalid_count = invalid_count + $8
		WHERE generation = $7`

	deleteGarbage = `
		WITH taken AS (
			DELETE FROM {schema}.garbage WHERE ctid = ANY (ARRAY (
				SELECT ctid FROM {schema}.garbage WHERE superseded_at > $1 AND superseded_at <= $2 ORDER BY superseded_at LIMIT $3))
			RETURNING *
		), removed AS (
			DELETE FROM {schema}.versions WHERE ctid = ANY (ARRAY (
				SELECT (SELECT ctid FROM {schema}.versions WHERE (key, subkey, generation) = (taken.key, taken.subkey, taken.generation)) FROM taken))
		)
		UPDATE {schema}.state SET history_bytes = history_bytes - (SELECT coalesce(sum(byte_count), 0) FROM taken)
		WHERE generation = $4
		RETURNING history_bytes, (SELECT count(*) FROM taken)`
	deleteTombstones = `
		DELETE FROM {schema}.versions WHERE ctid = ANY (ARRAY (
			SELECT ctid FROM {schema}.versions WHERE value IS NULL AND generation > $1 AND generation <= $2 ORDER BY generation LIMIT $3))`
)

// queueStateCheck locks the state row and fails statements if that is not the state that this Backend committed.
// history_bytes reveals a database that has lost only transactions of Collect, whose garbage lies behind collectedFloor.
func (b *Backend) queueStateCheck(statements *pgx.Batch) {
	statements.Queue(b.qualify(lockState)).QueryRow(func(row pgx.Row) error {
		var historyID, supersededBytes int64
		var generation, floor uint64
		if err := row.Scan(&historyID, &generation, &floor, &supersededBytes); err != nil {
			return err
		}
		if uint64(historyID) != b.state.HistoryId || generation != b.state.Generation || floor != b.state.Floor {
			return fmt.Errorf("the database has generation %d and floor %d of history %016x, expected %d and %d of history %016x",
				generation, floor, uint64(historyID), b.state.Generation, b.state.Floor, b.state.HistoryId)
		}
		if expected := b.supersededBytes.Load(); supersededBytes != expected {
			return fmt.Errorf("the database has %d bytes of history at generation %d, expected %d", supersededBytes, generation, expected)
		}
		return nil
	})
}

// Commit implements storekit.Backend. It reads the newest version of every row that batch writes, decides in memory
// what to store, and inserts that.
func (b *Backend) Commit(ctx context.Context, batch *genpinv1.CommitBatch) error {
	plan, err := newWritePlan(batch)
	if err != nil {
		return err
	}
	next := storekit.AdvanceState(b.state, batch)
	var control []byte
	if next.Control != b.state.Control {
		if control, err = proto.Marshal(next.Control); err != nil {
			return err
		}
		control = avoidNull(control)
	}
	err = b.runTransaction(ctx, func(tx pgx.Tx) error {
		statements := &pipeline{tx: tx}
		b.queueStateCheck(&statements.batch)
		statements.queueRanges(ctx, func(start, end int) {
			statements.batch.Queue(b.qualify(selectNewest), plan.keys[start:end], plan.subkeys[start:end], []byte(storekit.MarkPrefix)).
				Query(func(rows pgx.Rows) error { return plan.readNewestVersions(rows, start) })
		}, plan.keys, plan.subkeys)
		if err := statements.sendStatements(ctx); err != nil {
			return err
		}
		if err := plan.applyBatch(batch, b.state.Control.GetBackfillGeneration()); err != nil {
			return err
		}
		v, g := &plan.versions, &plan.garbage
		statements.queueRanges(ctx, func(start, end int) {
			statements.batch.Queue(b.qualify(insertVersions),
				v.keys[start:end], v.subkeys[start:end], v.generations[start:end], v.backfillFlags[start:end], v.values[start:end])
		}, v.keys, v.subkeys, v.values)
		statements.queueRanges(ctx, func(start, end int) {
			statements.batch.Queue(b.qualify(insertGarbage),
				g.supersededAt[start:end], g.keys[start:end], g.subkeys[start:end], g.generations[start:end], g.byteCounts[start:end])
		}, g.keys, g.subkeys)
		statements.batch.Queue(b.qualify(updateState), int64(next.HistoryId), next.Generation, next.Floor, control, plan.liveBytes, plan.supersededBytes,
			b.state.Generation, plan.invalidCount)
		return statements.sendStatements(ctx)
	})
	if err != nil {
		return b.classifyError(err)
	}
	b.state = next
	b.historyID.Store(next.HistoryId)
	b.liveBytes.Add(plan.liveBytes)
	b.invalidCount.Add(plan.invalidCount)
	b.supersededBytes.Add(plan.supersededBytes)
	return nil
}

// Collect implements storekit.Backend. A delete is removed only after the versions that it hides.
func (b *Backend) Collect(ctx context.Context, versionLimit int) (more bool, err error) {
	if corruption := b.corruption.Load(); corruption != nil {
		return false, b.classifyError(corruption)
	}
	floor, deleteFloor := b.state.Floor, b.state.Floor
	if begin := b.state.Control.GetBackfillGeneration(); begin != 0 {
		deleteFloor = min(floor, begin)
	}
	// After a failed read the transaction runs anyway, because its state check makes the runtime reload.
	if !b.hasFailedRead.Swap(false) && floor == b.collectedFloor && deleteFloor <= b.collectedDeleteFloor {
		return false, nil
	}
	var supersededBytes, removedCount int64
	err = b.runTransaction(ctx, func(tx pgx.Tx) error {
		check := &pgx.Batch{}
		b.queueStateCheck(check)
		if err := tx.SendBatch(ctx, check).Close(); err != nil {
			return err
		}
		if err := tx.QueryRow(ctx, b.qualify(deleteGarbage), b.collectedFloor, floor, versionLimit, b.state.Generation).Scan(&supersededBytes, &removedCount); err != nil {
			return err
		}
		result, err := tx.Exec(ctx, b.qualify(deleteTombstones), b.collectedDeleteFloor, deleteFloor, int64(versionLimit)-removedCount)
		removedCount += result.RowsAffected()
		return err
	})
	if err != nil {
		return false, b.classifyError(err)
	}
	b.supersededBytes.Store(supersededBytes)
	if more = removedCount == int64(versionLimit); !more {
		b.collectedFloor, b.collectedDeleteFloor = floor, deleteFloor
	}
	return more, nil
}
