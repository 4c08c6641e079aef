package tablefile

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/bilmora/genpin/internal/capture/mapping"
)

// A batch ends at the first of these.
const (
	maxBatchRowCount = 1000
	maxBatchBytes    = 1 << 20
)

// Batch is consecutive rows of one file.
type Batch struct {
	converters []cellConverter
	format     format
	rowNumbers []int64
	// cells has one element for each row and column, and texts is their memory.
	cells []cell
	texts []byte
}

// Row has one value, and the kind of that value, for each column of the table.
type Row struct {
	Values []mapping.Value
	Kinds  []mapping.Kind
}

// CountRows returns the number of rows, which is at least 1.
func (b *Batch) CountRows() int { return len(b.rowNumbers) }

// LocateRow returns the file and the row or line number of the row at index.
func (b *Batch) LocateRow(index int) string { return b.format.locateRow(b.rowNumbers[index]) }

// ConvertRow sets row to the one at index, and reuses its memory.
func (b *Batch) ConvertRow(index int, row *Row) error {
	row.Values, row.Kinds = row.Values[:0], row.Kinds[:0]
	for columnIndex, source := range b.cells[index*len(b.converters):][:len(b.converters)] {
		converter := &b.converters[columnIndex]
		value, kind := mapping.Value{}, converter.columnKind
		if source.text != nil {
			var err error
			if value, kind, err = converter.convertCell(source); err != nil {
				return fmt.Errorf("%s: column %q: %w", b.LocateRow(index), converter.name, err)
			}
		}
		row.Values, row.Kinds = append(row.Values, value), append(row.Kinds, kind)
	}
	return nil
}

func (b *Batch) addRow(rowNumber int64, cells []cell) {
	for _, source := range cells {
		if source.text != nil {
			start := len(b.texts)
			b.texts = append(b.texts, source.text...)
			source.text = b.texts[start:len(b.texts):len(b.texts)]
		}
		b.cells = append(b.cells, source)
	}
	b.rowNumbers = append(b.rowNumbers, rowNumber)
}

// newSuccessor returns an empty batch with room for the content of b.
func (b *Batch) newSuccessor(fileFormat format) *Batch {
	return &Batch{
		converters: b.converters, format: fileFormat, rowNumbers: make([]int64, 0, len(b.rowNumbers)),
		cells: make([]cell, 0, len(b.cells)), texts: make([]byte, 0, len(b.texts)+len(b.texts)/8),
	}
}

// ReadBatches calls visit with all rows, in order. visit owns its batch. The same files always give the same batches.
func (t *Table) ReadBatches(ctx context.Context, visit func(*Batch) error) error {
	var names []string
	batch := &Batch{}
	for _, found := range t.columns {
		names = append(names, found.name)
		batch.converters = append(batch.converters, cellConverter{found, found.getKind(), found.keepsTexts()})
	}
	var rowCount int64
	for fileIndex, fileFormat := range t.formats {
		partitionCells := map[int]cell{}
		for name, value := range t.files[fileIndex].partitionValues {
			if index := slices.Index(names, name); index >= 0 && value != "" {
				partitionCells[index] = cell{[]byte(value), untypedSyntax}
			}
		}
		batch = batch.newSuccessor(fileFormat)
		err := fileFormat.readRows(ctx, names, func(rowNumber int64, cells []cell) error {
			rowCount++
			for index, partitionCell := range partitionCells {
				if cells[index].text == nil {
					cells[index] = partitionCell
				}
			}
			if batch.addRow(rowNumber, cells); batch.CountRows() < maxBatchRowCount && len(batch.texts) < maxBatchBytes {
				return nil
			}
			full := batch
			batch = full.newSuccessor(fileFormat)
			return errors.Join(ctx.Err(), visit(full))
		})
		if err == nil && batch.CountRows() > 0 {
			full := batch
			batch = full.newSuccessor(fileFormat)
			err = visit(full)
		}
		if err != nil {
			return err
		}
	}
	if rowCount != t.RowCount {
		return fmt.Errorf("%w: it has %d rows, expected %d", ErrInputChanged, rowCount, t.RowCount)
	}
	return nil
}
