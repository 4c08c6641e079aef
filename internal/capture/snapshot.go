package capture

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"github.com/bilmora/genpin/internal/capture/mapping"
)

// copyTables saves one snapshot of all tables, and leaves the checkpoint in phaseCopied.
func (s *session) copyTables(ctx context.Context) error {
	w := s.writer
	isClosed, err := s.isClusterClosed(ctx)
	if err != nil {
		return err
	}
	if w.checkpoint.phase == phaseNone {
		w.checkpoint.phase = phaseReserved
		if err := w.save(ctx); err != nil {
			return err
		}
	}
	if !isClosed && w.checkpoint.phase == phaseCopying {
		s.Logger.Error("the cluster was opened during the initial copy; reads see a partial copy until it is complete")
	}
	err = s.copySnapshot(ctx, isClosed || w.checkpoint.phase == phaseCopying)
	if errors.Is(err, errTooLarge) {
		err = fmt.Errorf("the initial copy has %w, so it cannot become visible at once in an open cluster; nothing was saved. "+
			"Capture into a new, closed cluster (\"genpin up --initial-load\", or initial_load: true)", err)
	}
	if err != nil && ctx.Err() == nil && !isTransient(err) && w.submitted.phase == phaseReserved {
		return errors.Join(err, s.releaseSlot(ctx))
	}
	return err
}

// releaseSlot drops the slot of a copy that failed before it saved a row, so that the source does not keep WAL for it.
func (s *session) releaseSlot(ctx context.Context) error {
	w := s.writer
	if err := w.resume(ctx); err != nil {
		return err
	}
	if err := w.save(ctx); err != nil { // It fails if a successor, which now owns the slot, has fenced this capture.
		return err
	}
	connection, err := pgx.ConnectConfig(ctx, s.sourceConfig) // The session's connection may be inside a result.
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	if _, err := connection.Exec(ctx, "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = $1", s.Mapping.Name); err != nil {
		return err
	}
	w.checkpoint.phase = phaseNone
	return w.save(ctx)
}

func (s *session) copySnapshot(ctx context.Context, isSplit bool) error {
	w := s.writer
	snapshotPosition, err := s.beginSnapshot(ctx)
	if err != nil {
		return err
	}
	bindings, err := s.lockTables(ctx)
	if err != nil {
		return err
	}
	if err := s.extendSchema(ctx, bindings...); err != nil {
		return err
	}
	if w.checkpoint.phase == phaseReserved {
		w.checkpoint.phase, w.checkpoint.position = phaseCopying, snapshotPosition
	}
	mode := splitNever
	if isSplit {
		mode = splitAlways
	}
	for index, table := range s.tables {
		if err := s.copyTable(ctx, table, bindings[index], mode); err != nil {
			return err
		}
	}
	if _, err := s.source.connection.Exec(ctx, "COMMIT"); err != nil {
		return err
	}
	w.checkpoint.phase, w.checkpoint.snapshotPosition = phaseCopied, snapshotPosition
	return w.save(ctx)
}

// beginSnapshot starts a transaction that sees exactly the commits before the returned position. It creates the
// stream's slot or, if that exists, takes the snapshot from a temporary one.
func (s *session) beginSnapshot(ctx context.Context) (pglogrepl.LSN, error) {
	name := s.Mapping.Name
	existing, err := s.source.findSlot(ctx, name)
	if err != nil {
		return 0, err
	}
	isTemporary := existing != nil || s.writer.checkpoint.phase == phaseCopying
	if isTemporary {
		if existing != nil && existing.confirmedPosition == 0 {
			return 0, fmt.Errorf("%w: an earlier connection is still creating replication slot %q", errTransient, name)
		}
		name = "genpin_snapshot_" + strings.ToLower(rand.Text())
	}
	connection, err := s.connectReplication(ctx)
	if err != nil {
		return 0, err
	}
	defer connection.Close(ctx)
	s.Logger.Info("taking a snapshot, which waits for the source's running transactions", "slot", name)
	slot, err := pglogrepl.CreateReplicationSlot(ctx, connection, quoteIdentifier(name), "pgoutput",
		pglogrepl.CreateReplicationSlotOptions{Temporary: isTemporary, Mode: pglogrepl.LogicalReplication, SnapshotAction: "EXPORT_SNAPSHOT"})
	if err != nil {
		return 0, fmt.Errorf("create replication slot %q: %w", name, err)
	}
	if _, err := s.source.connection.Exec(ctx, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT "+quoteLiteral(slot.SnapshotName)); err != nil {
		return 0, err
	}
	return pglogrepl.ParseLSN(slot.ConsistentPoint)
}

// lockTables keeps the tables' definitions from changing during the copy, and binds them as the snapshot has them.
func (s *session) lockTables(ctx context.Context) ([]*mapping.Binding, error) {
	for _, table := range s.tables {
		if _, err := s.source.connection.Exec(ctx, "LOCK TABLE ONLY "+table.getQuotedName()+" IN ACCESS SHARE MODE"); err != nil {
			return nil, table.Errorf("%w", err)
		}
	}
	tables, err := s.source.describeTables(ctx, s.Mapping)
	if err != nil {
		return nil, err
	}
	var bindings []*mapping.Binding
	for index, table := range tables {
		// A table that was rewritten after the snapshot would look empty.
		if table.isRewritten || table.oid != s.tables[index].oid {
			return nil, table.Errorf("%w: the table was rewritten while the snapshot was taken", errTransient)
		}
		binding, err := s.bindCheckedTable(table)
		if err != nil {
			return nil, err
		}
		bindings = append(bindings, binding)
	}
	s.tables = tables
	return bindings, nil
}

func (s *session) copyTable(ctx context.Context, table *sourceTable, binding *mapping.Binding, mode splitMode) error {
	uses := binding.ListColumnUses()
	expressions := make([]string, len(table.columns))
	for index, column := range table.columns {
		expressions[index] = "NULL"
		if slices.ContainsFunc(uses, func(use mapping.ColumnUse) bool { return slices.Contains(use.Columns, column.Name) }) {
			expressions[index] = quoteIdentifier(column.Name)
		}
	}
	query := fmt.Sprintf("SELECT %s FROM ONLY %s", strings.Join(expressions, ", "), table.getQuotedName())
	result := s.source.connection.PgConn().ExecParams(ctx, query, nil, nil, nil, nil)
	values, rowCount := make([]mapping.Value, len(table.columns)), 0
	for ; result.NextRow(); rowCount++ {
		for index, text := range result.Values() {
			if values[index] = (mapping.Value{Text: text}); text != nil {
				values[index].State = mapping.Present
			}
		}
		if err := s.writer.addChange(ctx, binding, nil, values, mode); err != nil {
			return err // The result is not drained, so the session's connection can only be closed.
		}
	}
	if _, err := result.Close(); err != nil {
		return table.Errorf("%w", err)
	}
	s.Logger.Info("copied a table", "table", table.String(), "row_count", rowCount)
	return nil
}
