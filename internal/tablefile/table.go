// Package tablefile reads Parquet, CSV and JSON Lines files as one table, in the columns and values of package mapping.
//
// A file's content decides its format. A value of Parquet or JSON Lines keeps its own kind. The kind of a column is the
// narrowest that holds its values in all files. It gives a new feature its type, and decides whether CSV cells are strings.
package tablefile

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/bilmora/genpin/internal/capture/mapping"
)

// format reads one kind of file.
type format interface {
	// inspect adds the file's columns to table. It returns the number of rows and, unless rows may lack columns, their names.
	inspect(ctx context.Context, table *Table) (rowCount int64, names []string, err error)
	// readRows calls visit with each row's number and its cells for names. They are valid until visit returns.
	readRows(ctx context.Context, names []string, visit func(rowNumber int64, cells []cell) error) error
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

// DescribeFiles returns the base name and the size of each file, in the order in which they are read.
func (i Input) DescribeFiles() (descriptions []string) {
	for _, input := range i.files {
		descriptions = append(descriptions, fmt.Sprint(filepath.Base(input.name), " ", input.size))
	}
	return descriptions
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
			found.addValue(cell{[]byte(value), untypedSyntax}, func() string { return input.name })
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
	case parquetMagic:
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
			IsSchemaless: true, HasMixedKinds: found.getKind() == mapping.Text,
		})
	}
	return columns
}

// SelectColumns removes the columns that no element of uses has, and prepares the others for their uses.
func (t *Table) SelectColumns(uses []mapping.ColumnUse) error {
	isUsed := map[string]bool{}
	for _, use := range uses {
		for _, name := range use.Columns {
			isUsed[name] = true
			if err := t.columnByName[name].unusableErr; err != nil {
				return err
			}
		}
		for _, name := range use.NewFeatureColumns {
			if err := t.columnByName[name].checkNewFeature(); err != nil {
				return err
			}
		}
	}
	for _, use := range uses {
		for _, name := range use.IDColumns {
			if err := t.columnByName[name].useAsID(); err != nil {
				return err
			}
		}
		for _, name := range use.StringColumns {
			t.columnByName[name].isString = true
		}
		for _, name := range use.TypedFeatureColumns {
			t.columnByName[name].isTypedFeature = true
		}
		for _, name := range use.LabelColumns {
			t.columnByName[name].isLabel = true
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

// countInspectedRow reports progress after each batch's worth of rows, and then returns the error of ctx.
func (t *Table) countInspectedRow(ctx context.Context, rowCount *int64) error {
	if *rowCount++; *rowCount%maxBatchRowCount != 0 {
		return nil
	}
	t.reportRows(maxBatchRowCount)
	return ctx.Err()
}
