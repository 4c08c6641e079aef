// Package tablefile reads Parquet, CSV and JSON Lines files as one table, in the columns and values of package mapping.
//
// A file's content decides its format. The kind of a column is the narrowest that holds its values in all files, so
// the same rows give the same values in each format, and in any division into files.
package tablefile

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/bilmora/genpin/internal/capture/mapping"
)

// A batch ends at the first of these.
const (
	maxBatchRowCount = 1000
	maxBatchBytes    = 1 << 20
)

// format reads one kind of file.
type format interface {
	// inspect adds the file's columns to table. It returns the number of rows and, unless rows may lack columns, their names.
	inspect(ctx context.Context, table *Table) (rowCount int64, names []string, err error)
	// readRows calls visit with each row's number and its texts for names, which are nil for NULL. They are valid until
	// visit returns.
	readRows(ctx context.Context, names []string, visit func(rowNumber int64, texts [][]byte) error) error
	// locateRow returns the file's name and the number of a row, for an error.
	locateRow(rowNumber int64) string
}

// Table is the inspected content of some files.
type Table struct {
	RowCount int64

	files   []*file
	formats []format
	columns []*column
	// columnByName also has the columns that SelectColumns has removed.
	columnByName map[string]*column
	// reportRows gets the number of rows that have been inspected since its last call.
	reportRows func(int)
}

// Input is the listed files of some locations. Reading one fails once it is no longer the listed version.
type Input struct{ files []*file }

// ListInput reads no content. A location is a path or an s3:// URL, of a file or a directory.
func ListInput(ctx context.Context, locations []string) (input Input, err error) {
	for _, location := range locations {
		files, err := listFiles(ctx, location)
		if err != nil {
			return Input{}, err
		}
		input.files = append(input.files, files...)
	}
	return input, nil
}

// ListFileSizes returns the bytes of each file, in the order in which they are read.
func (i Input) ListFileSizes() (sizes []int64) {
	for _, input := range i.files {
		sizes = append(sizes, input.size)
	}
	return sizes
}

// Inspect reads the metadata of Parquet files, and all of other files.
func (i Input) Inspect(ctx context.Context, reportRows func(count int)) (_ *Table, err error) {
	t := &Table{columnByName: map[string]*column{}, reportRows: reportRows}
	namesByFile := map[*file][]string{}
	for _, input := range i.files {
		if namesByFile[input], err = t.addFile(ctx, input); err != nil {
			return nil, err
		}
	}
	for _, input := range t.files {
		names := namesByFile[input]
		for _, found := range t.columns {
			_, isPartition := input.partitionValues[found.name]
			if names != nil && !slices.Contains(names, found.name) && !isPartition && found.unusableErr == nil {
				found.unusableErr = fmt.Errorf("%s lacks column %q, which another file has", input.name, found.name)
			}
		}
	}
	return t, nil
}

func (t *Table) addFile(ctx context.Context, input *file) (names []string, err error) {
	fileFormat, err := detectFormat(ctx, input)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", input.name, err)
	}
	rowCount, names, err := fileFormat.inspect(ctx, t)
	if err != nil || rowCount == 0 {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(input.partitionValues)) {
		if slices.Contains(names, name) {
			delete(input.partitionValues, name)
		} else if found, value := t.getColumn(name), input.partitionValues[name]; value != "" {
			found.addUntypedValue([]byte(value), false, func() string { return input.name })
		}
	}
	t.RowCount += rowCount
	t.files = append(t.files, input)
	t.formats = append(t.formats, fileFormat)
	return names, nil
}

func detectFormat(ctx context.Context, input *file) (format, error) {
	reader, err := input.open(ctx)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	magic := make([]byte, 4)
	if _, err := reader.ReadAt(magic, 0); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if input.size == 0 && strings.HasSuffix(input.name, ".parquet") {
		return nil, errors.New("the file is empty, so the job that writes it has not finished")
	}
	switch string(magic) {
	case "PAR1":
		return parquetFormat{input}, nil
	case "PK\x03\x04", "\xD0\xCF\x11\xE0":
		return nil, errors.New("this is a workbook or a ZIP archive; save the sheet as CSV in UTF-8")
	}
	return detectTextFormat(ctx, textFile{file: input, isCompressed: bytes.HasPrefix(magic, gzipMagic)})
}

// getColumn adds the column if it is new.
func (t *Table) getColumn(name string) *column {
	found := t.columnByName[name]
	if found == nil {
		found = &column{name: name}
		t.columnByName[name] = found
		t.columns = append(t.columns, found)
	}
	return found
}

// ListColumns returns the columns, in the order of a batch's values.
func (t *Table) ListColumns() (columns []mapping.Column) {
	for _, found := range t.columns {
		columns = append(columns, mapping.Column{
			Name: found.name, Type: mapping.Type{Kind: found.getKind()}, TypeModifier: int32(found.dimension),
			IsSchemaless: true,
		})
	}
	return columns
}

// SelectColumns removes the columns that no element of uses has, and keeps the texts of those that become ids or strings.
func (t *Table) SelectColumns(uses []mapping.ColumnUse) error {
	isUsed := map[string]bool{}
	for _, use := range uses {
		for _, name := range use.Columns {
			isUsed[name] = true
			if err := t.columnByName[name].unusableErr; err != nil {
				return err
			}
		}
		for _, name := range use.IDColumns {
			if err := t.columnByName[name].useAsID(); err != nil {
				return err
			}
		}
		for _, name := range use.NewFeatureColumns {
			if err := t.columnByName[name].checkNewFeature(); err != nil {
				return err
			}
		}
		for _, name := range use.StringColumns {
			t.columnByName[name].syntax |= textSyntax
		}
	}
	t.columns = slices.DeleteFunc(t.columns, func(found *column) bool { return !isUsed[found.name] })
	for _, found := range t.columns {
		if err := found.checkNumbers(); err != nil {
			return err
		}
	}
	return nil
}

// Batch is consecutive rows of one file.
type Batch struct {
	// Rows has one value for each column of the table.
	Rows [][]mapping.Value

	format     format
	rowNumbers []int64
	// values and texts are the memory of Rows.
	values    []mapping.Value
	texts     []byte
	byteCount int
}

// LocateRow returns the file and the row or line number of Rows[index].
func (b *Batch) LocateRow(index int) string { return b.format.locateRow(b.rowNumbers[index]) }

func (b *Batch) addRow(rowNumber int64, texts [][]byte, columns []*column, kinds []mapping.Kind) (err error) {
	firstIndex := len(b.values)
	for index, text := range texts {
		if text == nil {
			b.values = append(b.values, mapping.Value{})
			continue
		}
		start := len(b.texts)
		b.texts, err = appendNormalized(b.texts, text, kinds[index])
		if err = cmp.Or(err, columns[index].checkID(text)); err != nil {
			return fmt.Errorf("%s: column %q: %w", b.format.locateRow(rowNumber), columns[index].name, err)
		}
		b.values = append(b.values, mapping.Value{State: mapping.Present, Text: b.texts[start:len(b.texts):len(b.texts)]})
		b.byteCount += len(text)
	}
	b.Rows = append(b.Rows, b.values[firstIndex:])
	b.rowNumbers = append(b.rowNumbers, rowNumber)
	return nil
}

// newSuccessor returns an empty batch with room for the content of b.
func (b *Batch) newSuccessor(fileFormat format) *Batch {
	return &Batch{
		format: fileFormat, Rows: make([][]mapping.Value, 0, len(b.Rows)), rowNumbers: make([]int64, 0, len(b.Rows)),
		values: make([]mapping.Value, 0, len(b.values)), texts: make([]byte, 0, len(b.texts)+len(b.texts)/8),
	}
}

// ReadBatches calls visit with all rows, in order. visit owns its batch. The same files always give the same batches.
func (t *Table) ReadBatches(ctx context.Context, visit func(*Batch) error) error {
	var names []string
	var kinds []mapping.Kind
	for _, found := range t.columns {
		names = append(names, found.name)
		kinds = append(kinds, found.getKind())
	}
	batch := &Batch{}
	var rowCount int64
	for fileIndex, fileFormat := range t.formats {
		partitionTexts := map[int][]byte{}
		for name, value := range t.files[fileIndex].partitionValues {
			if index := slices.Index(names, name); index >= 0 && value != "" {
				partitionTexts[index] = []byte(value)
			}
		}
		batch = batch.newSuccessor(fileFormat)
		err := fileFormat.readRows(ctx, names, func(rowNumber int64, texts [][]byte) error {
			rowCount++
			for index, text := range partitionTexts {
				if texts[index] == nil {
					texts[index] = text
				}
			}
			if err := batch.addRow(rowNumber, texts, t.columns, kinds); err != nil {
				return err
			}
			if len(batch.Rows) < maxBatchRowCount && batch.byteCount < maxBatchBytes {
				return nil
			}
			full := batch
			batch = full.newSuccessor(fileFormat)
			return errors.Join(ctx.Err(), visit(full))
		})
		if err == nil && len(batch.Rows) > 0 {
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

// countInspectedRow reports progress after each batch's worth of rows, and then returns the error of ctx.
func (t *Table) countInspectedRow(ctx context.Context, rowCount *int64) error {
	if *rowCount++; *rowCount%maxBatchRowCount != 0 {
		return nil
	}
	t.reportRows(maxBatchRowCount)
	return ctx.Err()
}
