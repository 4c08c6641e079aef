package postgres

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pglogrepl"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/capture/mapping"
)

// identityColumnFlag marks a column of the replica identity in a Relation message.
const identityColumnFlag = 1

var errMalformedRow = errors.New("the source sent a malformed row")

// relation says how to read the rows that the slot sends for a mapped table. It is immutable.
type relation struct {
	table      *tablePlan
	tableIndex int
	// columnIndexes has, for each column of the slot's rows, its index in the table, or -1 if it is not used.
	columnIndexes []int
	isIdentity    []bool
	// mismatch is set if the rows do not have the table's columns.
	mismatch error
	// vectorIndexes are those of the table's columns whose previous value tells whether a row had a document.
	vectorIndexes []int
	// requiredIndexes are those of the other vectors. Each old row counts as having had their documents.
	requiredIndexes []int
}

func listIdentityColumns(message *pglogrepl.RelationMessage) (names []string) {
	for _, column := range message.Columns {
		if column.Flags&identityColumnFlag != 0 {
			names = append(names, column.Name)
		}
	}
	return names
}

// newRelation matches the columns of message by name.
func newRelation(
	table *tablePlan, tableIndex int, message *pglogrepl.RelationMessage, identityColumns []string,
) *relation {
	r := &relation{table: table, tableIndex: tableIndex}
	for _, column := range message.Columns {
		index := table.findColumn(column.Name)
		if index >= 0 && (!table.attributes[index].isUsed || table.attributes[index].typeOID != column.DataType) {
			index = -1
		}
		r.columnIndexes = append(r.columnIndexes, index)
		r.isIdentity = append(r.isIdentity, slices.Contains(identityColumns, column.Name))
	}
	for index, attribute := range table.attributes {
		if attribute.isUsed && !slices.Contains(r.columnIndexes, index) {
			r.mismatch = fmt.Errorf("the slot has rows without column %q, or with another type for it", attribute.name)
		}
	}
	for _, use := range table.binding.ListColumnUses() {
		switch index := table.findColumn(use.VectorColumn); {
		case use.VectorColumn == "":
		case table.assumesDocument(use.VectorColumn):
			r.requiredIndexes = append(r.requiredIndexes, index)
		default:
			r.vectorIndexes = append(r.vectorIndexes, index)
		}
	}
	return r
}

// rowConverter turns the slot's row messages into events. It is not safe for concurrent use.
type rowConverter struct {
	// bindings has the binding of the table at the same index.
	bindings       []*mapping.Binding
	oldRow, newRow []mapping.Value
}

// appendEvents is Binding.AppendEvents for an Insert, Update or Delete message.
func (c *rowConverter) appendEvents(events []*genpinv1.Event, r *relation, message []byte, isBeforePlan bool) ([]*genpinv1.Event, mapping.KeyDigest, error) {
	columnCount := len(r.table.columns)
	c.oldRow = append(c.oldRow[:0], make([]mapping.Value, columnCount)...)
	c.newRow = append(c.newRow[:0], make([]mapping.Value, columnCount)...)
	var oldRow, newRow []mapping.Value
	for tuples := message[rowHeaderBytes:]; len(tuples) > 0; {
		target := c.newRow
		if tuples[0] == 'N' {
			newRow = target
		} else {
			target = c.oldRow
			oldRow = target
		}
		var err error
		if tuples, err = r.decodeTuple(target, tuples[1:]); err != nil {
			return nil, 0, err
		}
	}
	// An update has no old row if the replica identity has not changed.
	hasOldTuple := oldRow != nil
	if !hasOldTuple && pglogrepl.MessageType(message[0]) == pglogrepl.MessageTypeUpdate {
		oldRow = append(c.oldRow[:0], newRow...)
	}
	if err := r.markUnavailableValues(oldRow, newRow, hasOldTuple); err != nil {
		return nil, 0, r.table.Errorf("%w", err)
	}
	for _, index := range r.requiredIndexes {
		if newRow != nil && newRow[index].State == mapping.Null {
			return nil, 0, r.table.Errorf("the slot has a NULL in column %q, which has allowed it for a time", r.table.attributes[index].name)
		}
	}
	if isBeforePlan {
		if err := errors.Join(r.checkLabels(oldRow), r.checkLabels(newRow)); err != nil {
			return nil, 0, r.table.Errorf("%w", err)
		}
	}
	binding := c.bindings[r.tableIndex]
	events, digestChange, err := binding.AppendEvents(events, oldRow, newRow)
	if err != nil || r.table.copyCause == "" {
		return events, digestChange, err
	}
	// An update can move a row to a block that the copy has passed, also if it changes none of the row's items.
	if oldRow != nil && newRow != nil {
		events, _, err = binding.AppendEvents(events, nil, newRow)
	}
	// The copy counts the keys of the table.
	return events, 0, err
}

// decodeTuple sets the used columns of row from the TupleData at the start of data, and returns the rest of data.
func (r *relation) decodeTuple(row []mapping.Value, data []byte) ([]byte, error) {
	if len(data) < 2 || int(binary.BigEndian.Uint16(data)) != len(r.columnIndexes) {
		return nil, errMalformedRow
	}
	data = data[2:]
	for _, index := range r.columnIndexes {
		var value mapping.Value
		size := 1
		switch {
		case len(data) == 0:
			return nil, errMalformedRow
		case data[0] == pglogrepl.TupleDataTypeToast:
			value.State = mapping.Unavailable
		case data[0] != pglogrepl.TupleDataTypeNull:
			if len(data) < 5 || int(binary.BigEndian.Uint32(data[1:])) > len(data)-5 {
				return nil, errMalformedRow
			}
			size = 5 + int(binary.BigEndian.Uint32(data[1:]))
			value = mapping.Value{State: mapping.Present, Text: data[5:size]}
		}
		data = data[size:]
		if index >= 0 {
			row[index] = value
		}
	}
	return data, nil
}

// markUnavailableValues marks the columns of oldRow that the source does not report. It fails if newRow or the key
// digest needs one. An old tuple has NULL for each column outside its leaf's replica identity, so any other value in it
// is reported.
func (r *relation) markUnavailableValues(oldRow, newRow []mapping.Value, hasOldTuple bool) error {
	if oldRow == nil {
		return nil
	}
	for position, index := range r.columnIndexes {
		if index < 0 {
			continue
		}
		isSent := hasOldTuple && oldRow[index].State == mapping.Present
		if !isSent && !r.isIdentity[position] {
			oldRow[index] = mapping.Value{State: mapping.Unavailable}
			if slices.Contains(r.vectorIndexes, index) {
				return fmt.Errorf("the slot has an update or delete without the previous value of column %q, "+
					"which was not in the replica identity", r.table.attributes[index].name)
			}
		}
		if newRow != nil && newRow[index].State == mapping.Unavailable && oldRow[index].State == mapping.Unavailable {
			return fmt.Errorf("the slot has an update without the TOAST value of column %q, which REPLICA IDENTITY FULL would send", r.table.attributes[index].name)
		}
	}
	return nil
}

// checkLabels accepts a column with new enum values only if it holds a stable label, or a flat array of unquoted ones.
func (r *relation) checkLabels(row []mapping.Value) error {
	for index, stableLabels := range r.table.stableLabels {
		if row == nil || row[index].State != mapping.Present {
			continue
		}
		elements := [][]byte{row[index].Text}
		if r.table.columns[index].Type.IsArray {
			elements = bytes.FieldsFunc(row[index].Text, func(character rune) bool { return character == '{' || character == ',' || character == '}' })
		}
		if slices.ContainsFunc(elements, func(text []byte) bool { return !slices.Contains(stableLabels, string(text)) }) {
			return fmt.Errorf("the slot has a new enum value in column %q, which may have been renamed", r.table.attributes[index].name)
		}
	}
	return nil
}
