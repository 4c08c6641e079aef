package tablefile

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"

	"github.com/parquet-go/parquet-go"
)

const (
	// parquetReadBytes is the size of one read of a column, and so of one request for an object.
	parquetReadBytes   = 1 << 20
	valueBufferLength  = 1024
	pandasIndexPrefix  = "__index_level_"
	parquetMagic       = "PAR1"
	unsupportedMessage = "%s: column %q has a type that cannot be read: a map, bytes, a pandas period, or a list of lists or of structs"
)

// parquetFormat names a field of a struct "struct.field", and gives a list as JSON.
type parquetFormat struct{ *file }

func (f parquetFormat) locateRow(rowNumber int64) string {
	return fmt.Sprintf("%s: row %d", f.name, rowNumber)
}

// parquetColumn is a leaf of the file's schema.
type parquetColumn struct {
	name string
	leaf *parquet.Column
	// valueType is nil if the column cannot be read.
	valueType *parquetType
	// A list is NULL below the definition level listLevel, and empty at it. It is -1 for a column that is no list.
	listLevel int
}

// listParquetColumns returns the columns within group, whose definition level is level.
func listParquetColumns(content *parquet.File, group *parquet.Column, prefix string, level int) (columns []parquetColumn) {
	for _, field := range group.Columns() {
		found := parquetColumn{name: prefix + field.Name(), leaf: field, listLevel: -1}
		fieldLevel := level
		if field.Optional() {
			fieldLevel++
		}
		isList := field.Repeated() || len(field.Columns()) == 1 && field.Columns()[0].Repeated()
		if !isList && !field.Leaf() {
			columns = append(columns, listParquetColumns(content, field, found.name+".", fieldLevel)...)
			continue
		}
		if isList {
			found.listLevel = fieldLevel
		}
		// A list has at most a repeated group between it and its element.
		for depth := 0; depth < 2 && len(found.leaf.Columns()) == 1; depth++ {
			found.leaf = found.leaf.Columns()[0]
		}
		if found.leaf.Leaf() && found.leaf.MaxRepetitionLevel() <= 1 {
			found.valueType = findParquetType(found.leaf.Type(), content.Metadata().CreatedBy)
		}
		if !strings.HasPrefix(found.name, pandasIndexPrefix) {
			columns = append(columns, found)
		}
	}
	return columns
}

// readFile calls read with the open file. It reports a panic of the decoder, which damage can cause, as an error.
func (f parquetFormat) readFile(ctx context.Context, read func(*parquet.File, []parquetColumn) error) (err error) {
	reader, err := f.open(ctx)
	if err != nil {
		return err
	}
	defer reader.Close()
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%s is damaged: %v", f.name, cause)
		}
	}()
	content, err := openParquet(reader, f.size)
	if err != nil {
		return fmt.Errorf("%s is incomplete or damaged: %w", f.name, err)
	}
	columns := listParquetColumns(content, content.Root(), "", 0)
	arrowTypes, err := readArrowTypes(content, len(content.Metadata().Schema))
	if err != nil {
		return fmt.Errorf("%s is damaged: %w", f.name, err)
	}
	for index, source := range columns {
		if arrowType, isSet := arrowTypes[source.name]; isSet && source.valueType != nil && source.leaf.Type().Kind() == parquet.Int64 {
			columns[index].valueType = arrowType
		}
	}
	return read(content, columns)
}

func openParquet(reader io.ReaderAt, size int64) (*parquet.File, error) {
	return parquet.OpenFile(reader, size, parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true),
		parquet.ReadBufferSize(parquetReadBytes), parquetCodecs)
}

// getSyntax needs a column that can be read.
func (c *parquetColumn) getSyntax() syntax {
	if c.listLevel >= 0 {
		return jsonSyntax
	}
	return c.valueType.syntax
}

func (f parquetFormat) inspect(ctx context.Context, table *Table) (rowCount int64, names []string, err error) {
	err = f.readFile(ctx, func(content *parquet.File, columns []parquetColumn) error {
		rowCount = content.NumRows()
		isNamed := map[string]bool{}
		for _, source := range columns {
			names = append(names, source.name)
			found := table.getColumn(source.name)
			switch {
			case source.valueType == nil:
				found.unusableErr = fmt.Errorf(unsupportedMessage, f.name, source.name)
			case isNamed[source.name]:
				found.unusableErr = fmt.Errorf("%s has column %q twice", f.name, source.name)
			case rowCount > 0:
				found.addSyntax(source.getSyntax(), f.name)
			}
			isNamed[source.name] = true
		}
		return nil
	})
	return rowCount, names, err
}

func (f parquetFormat) readRows(ctx context.Context, names []string, visit func(int64, []cell) error) error {
	return f.readFile(ctx, func(content *parquet.File, columns []parquetColumn) error {
		selected := make([]*parquetColumn, len(names))
		for index := range columns {
			if position := slices.Index(names, columns[index].name); position >= 0 && columns[index].valueType != nil {
				selected[position] = &columns[index]
			}
		}
		return f.readColumns(content, selected, visit)
	})
}

// readColumns gives NULL for an element of columns that is nil.
func (f parquetFormat) readColumns(content *parquet.File, columns []*parquetColumn, visit func(int64, []cell) error) error {
	rowNumber := int64(0)
	cells := make([]cell, len(columns))
	getWidened := sync.OnceValues(func() (*parquet.File, error) { return openWidened(content) })
	readRowGroup := func(groupIndex int) (err error) {
		cursors := make([]*parquetCursor, len(columns))
		for index, source := range columns {
			if source == nil {
				continue
			}
			opened := content
			if isDeltaInt32(&content.Metadata().RowGroups[groupIndex].Columns[source.leaf.Index()]) {
				if opened, err = getWidened(); err != nil {
					return fmt.Errorf("%s: %w", f.name, err)
				}
			}
			cursors[index] = newParquetCursor(source, opened.RowGroups()[groupIndex])
			defer cursors[index].reader.Close()
		}
		for range content.RowGroups()[groupIndex].NumRows() {
			rowNumber++
			for index, cursor := range cursors {
				if cursor == nil {
					continue
				}
				cells[index].syntax = cursor.getSyntax()
				if cells[index].text, err = cursor.readText(); err != nil {
					return fmt.Errorf("%s: column %q: %w", f.locateRow(rowNumber), cursor.name, err)
				}
			}
			if err := visit(rowNumber, cells); err != nil {
				return err
			}
		}
		return nil
	}
	for groupIndex := range content.RowGroups() {
		if err := readRowGroup(groupIndex); err != nil {
			return err
		}
	}
	return nil
}

// parquetCursor reads one column of a row group.
type parquetCursor struct {
	*parquetColumn
	reader parquet.ColumnChunkValueReader
	buffer []parquet.Value
	// unread is the end of buffer.
	unread []parquet.Value
	text   []byte
}

func newParquetCursor(source *parquetColumn, group parquet.RowGroup) *parquetCursor {
	return &parquetCursor{
		parquetColumn: source, reader: parquet.NewColumnChunkValueReader(group.ColumnChunks()[source.leaf.Index()]),
		buffer: make([]parquet.Value, valueBufferLength), text: []byte{},
	}
}

// fillBuffer returns nil if unread has a value, and io.EOF after the last.
func (c *parquetCursor) fillBuffer() error {
	for len(c.unread) == 0 {
		count, err := c.reader.ReadValues(c.buffer)
		c.unread = c.buffer[:count]
		if count == 0 && err != nil {
			return err
		}
	}
	return nil
}

// readText returns the next row's text, or nil for NULL. It is valid until the next call.
func (c *parquetCursor) readText() ([]byte, error) {
	if err := c.fillBuffer(); err != nil {
		return nil, fmt.Errorf("its page cannot be read, or has an encoding that is not supported: %w", err)
	}
	first := c.unread[0]
	c.unread = c.unread[1:]
	switch {
	case c.listLevel < 0 && first.IsNull(), first.DefinitionLevel() < c.listLevel:
		return nil, nil
	case c.listLevel < 0:
		c.text = c.valueType.appendText(c.text[:0], first)
		return c.text, nil
	case first.DefinitionLevel() == c.listLevel:
		return []byte("[]"), nil
	}
	var err error
	c.text, err = c.valueType.appendJSON(append(c.text[:0], '['), first)
	for err == nil {
		if err = c.fillBuffer(); errors.Is(err, io.EOF) || err == nil && c.unread[0].RepetitionLevel() == 0 {
			c.text = append(c.text, ']')
			return c.text, nil
		}
		if err == nil {
			c.text, err = c.valueType.appendJSON(append(c.text, ','), c.unread[0])
			c.unread = c.unread[1:]
		}
	}
	return nil, err
}
