package tablefile

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go"
)

const (
	// parquetReadBytes is the size of one read of a column, and so of one request for an object.
	parquetReadBytes   = 1 << 20
	valueBufferLength  = 1024
	pandasIndexPrefix  = "__index_level_"
	unsupportedMessage = "%s: column %q has a type that cannot be read: a map, bytes, or a list of lists or of structs"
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
func listParquetColumns(group *parquet.Column, prefix string, level int) (columns []parquetColumn) {
	for _, field := range group.Columns() {
		found := parquetColumn{name: prefix + field.Name(), leaf: field, listLevel: -1}
		fieldLevel := level
		if field.Optional() {
			fieldLevel++
		}
		isList := field.Repeated() || len(field.Columns()) == 1 && field.Columns()[0].Repeated()
		if !isList && !field.Leaf() {
			columns = append(columns, listParquetColumns(field, found.name+".", fieldLevel)...)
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
			found.valueType = findParquetType(found.leaf.Type())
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
	content, err := parquet.OpenFile(reader, f.size,
		parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true), parquet.ReadBufferSize(parquetReadBytes))
	if err != nil {
		return fmt.Errorf("%s is incomplete or damaged: %w", f.name, err)
	}
	return read(content, listParquetColumns(content.Root(), "", 0))
}

func (f parquetFormat) inspect(ctx context.Context, table *Table) (rowCount int64, names []string, err error) {
	err = f.readFile(ctx, func(content *parquet.File, columns []parquetColumn) error {
		rowCount = content.NumRows()
		for _, source := range columns {
			names = append(names, source.name)
			found := table.getColumn(source.name)
			switch {
			case source.valueType == nil:
				found.unusableErr = fmt.Errorf(unsupportedMessage, f.name, source.name)
			case source.listLevel < 0:
				found.syntax |= source.valueType.syntax
			case source.valueType.syntax&(float32Syntax|float64Syntax) == 0:
				found.syntax |= jsonSyntax
			default:
				found.syntax |= numberListSyntax
				if err := f.findDimension(content, source, found); err != nil {
					return err
				}
			}
		}
		return nil
	})
	return rowCount, names, err
}

var errDimensionFound = errors.New("the dimension is found")

// findDimension reads source up to its first list that is not empty, unless found has a dimension.
func (f parquetFormat) findDimension(content *parquet.File, source parquetColumn, found *column) error {
	if found.dimension != 0 {
		return nil
	}
	err := f.readColumns(content, []*parquetColumn{&source}, func(_ int64, texts [][]byte) error {
		if texts[0] != nil {
			_, found.dimension = classifyList(texts[0])
		}
		if found.dimension != 0 {
			return errDimensionFound
		}
		return nil
	})
	if errors.Is(err, errDimensionFound) {
		return nil
	}
	return err
}

func (f parquetFormat) readRows(ctx context.Context, names []string, visit func(int64, [][]byte) error) error {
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
func (f parquetFormat) readColumns(content *parquet.File, columns []*parquetColumn, visit func(int64, [][]byte) error) error {
	rowNumber := int64(0)
	texts := make([][]byte, len(columns))
	readRowGroup := func(group parquet.RowGroup) (err error) {
		cursors := make([]*parquetCursor, len(columns))
		for index, source := range columns {
			if source != nil {
				cursors[index] = newParquetCursor(source, group)
				defer cursors[index].reader.Close()
			}
		}
		for range group.NumRows() {
			rowNumber++
			for index, cursor := range cursors {
				if cursor == nil {
					continue
				}
				if texts[index], err = cursor.readText(); err != nil {
					return fmt.Errorf("%s: column %q: %w", f.locateRow(rowNumber), cursor.name, err)
				}
			}
			if err := visit(rowNumber, texts); err != nil {
				return err
			}
		}
		return nil
	}
	for _, group := range content.RowGroups() {
		if err := readRowGroup(group); err != nil {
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
		return nil, fmt.Errorf("the file is damaged: %w", err)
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
