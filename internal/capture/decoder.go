package capture

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pglogrepl"

	"github.com/bilmora/genpin/internal/capture/mapping"
)

// identityColumnFlag marks a column of the replica identity in a Relation message.
const identityColumnFlag = 1

// decoder turns pgoutput messages into transactions.
type decoder struct {
	*session
	// relations holds the mapped tables that the server has described on this connection.
	relations map[uint32]*relation
	// begin is nil between transactions.
	begin          *pglogrepl.BeginMessage
	oldRow, newRow []mapping.Value
}

// relation is a table's definition at the current position of the slot.
type relation struct {
	table   *mapping.Table
	message *pglogrepl.RelationMessage
	// binding is nil until a row needs it.
	binding *mapping.Binding
	columns []mapping.Column
}

func (d *decoder) handleMessage(ctx context.Context, data []byte) error {
	message, err := pglogrepl.Parse(data)
	if err != nil {
		return fmt.Errorf("parse pgoutput message %q: %w", data[0], err)
	}
	switch message := message.(type) {
	case *pglogrepl.BeginMessage:
		d.begin = message
	case *pglogrepl.CommitMessage:
		if d.begin = nil; message.CommitLSN >= d.writer.checkpoint.position {
			d.writer.checkpoint.position = message.TransactionEndLSN
			return d.writer.submit(ctx)
		}
	case *pglogrepl.RelationMessage:
		d.setRelation(message)
	case *pglogrepl.InsertMessage:
		err = d.addChange(ctx, message.RelationID, nil, message.Tuple)
	case *pglogrepl.UpdateMessage:
		// Without an old row, the replica identity has not changed.
		err = d.addChange(ctx, message.RelationID, cmp.Or(message.OldTuple, message.NewTuple), message.NewTuple)
	case *pglogrepl.DeleteMessage:
		err = d.addChange(ctx, message.RelationID, message.OldTuple, nil)
	case *pglogrepl.TruncateMessage:
		err = d.checkTruncate(message)
	}
	if err != nil {
		return fmt.Errorf("transaction %d, committed at %s: %w", d.begin.Xid, d.begin.FinalLSN, err)
	}
	return nil
}

// isSaved reports whether the current transaction is before the checkpoint.
func (d *decoder) isSaved() bool { return d.begin.FinalLSN < d.writer.checkpoint.position }

func (d *decoder) setRelation(message *pglogrepl.RelationMessage) {
	index := slices.IndexFunc(d.tables, func(table *sourceTable) bool { return table.oid == message.RelationID })
	if index < 0 {
		return
	}
	if previous := d.relations[message.RelationID]; previous != nil &&
		!slices.EqualFunc(previous.message.Columns, message.Columns, func(x, y *pglogrepl.RelationMessageColumn) bool { return *x == *y }) {
		d.Logger.Warn("the columns of a table have changed; each row keeps its previous items until it is updated", "table", previous.table.String())
	}
	d.relations[message.RelationID] = &relation{table: d.tables[index].Table, message: message}
}

func (d *decoder) bindRelation(ctx context.Context, r *relation) error {
	var columns []mapping.Column
	var typeOIDs []uint32
	for _, column := range r.message.Columns {
		columns = append(columns, mapping.Column{Name: column.Name, TypeModifier: column.TypeModifier, IsIdentity: column.Flags&identityColumnFlag != 0})
		typeOIDs = append(typeOIDs, column.DataType)
	}
	if err := d.source.resolveTypes(ctx, columns, typeOIDs); err != nil {
		return err
	}
	binding, err := mapping.Bind(r.table, columns, d.logOmission)
	if err != nil {
		return err
	}
	r.binding, r.columns = binding, columns
	return d.extendSchema(ctx, binding)
}

func (d *decoder) addChange(ctx context.Context, relationID uint32, oldTuple, newTuple *pglogrepl.TupleData) error {
	r := d.relations[relationID]
	if r == nil || d.isSaved() {
		return nil
	}
	if r.binding == nil {
		if err := d.bindRelation(ctx, r); err != nil {
			return err
		}
	}
	var oldRow, newRow []mapping.Value
	if newTuple != nil {
		d.newRow = appendValues(d.newRow[:0], newTuple)
		newRow = d.newRow
	}
	if oldTuple != nil {
		d.oldRow = appendValues(d.oldRow[:0], oldTuple)
		oldRow = d.oldRow
		for index, column := range r.columns {
			if !column.IsIdentity {
				oldRow[index] = mapping.Value{State: mapping.Unavailable}
			}
		}
	}
	mode := splitNever
	// No reader sees the replay over an interrupted copy.
	if d.SplitLargeTransactions || d.begin.FinalLSN < d.writer.checkpoint.snapshotPosition {
		mode = splitIfTooLarge
	}
	err := d.writer.addChange(ctx, r.binding, oldRow, newRow, mode)
	if errors.Is(err, errTooLarge) {
		return r.table.Errorf("the transaction has %w, so it cannot become visible at once; pass --split-large-transactions to save it in parts", err)
	}
	return err
}

func appendValues(values []mapping.Value, tuple *pglogrepl.TupleData) []mapping.Value {
	for _, column := range tuple.Columns {
		value := mapping.Value{State: mapping.Present, Text: column.Data}
		switch column.DataType {
		case pglogrepl.TupleDataTypeNull:
			value.State = mapping.Null
		case pglogrepl.TupleDataTypeToast:
			value.State = mapping.Unavailable
		}
		values = append(values, value)
	}
	return values
}

func (d *decoder) checkTruncate(message *pglogrepl.TruncateMessage) error {
	for _, relationID := range message.RelationIDs {
		if r := d.relations[relationID]; r != nil && !r.table.IsTruncateIgnored() && !d.isSaved() {
			return r.table.Errorf("the table was truncated, and PostgreSQL does not report which rows it had; " +
				"set \"on_truncate: ignore\" on the table to keep their items and continue, or load a new cluster")
		}
	}
	return nil
}
