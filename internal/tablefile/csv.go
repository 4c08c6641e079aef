package tablefile

import (
	"bufio"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"
	"unsafe"

	"golang.org/x/text/transform"
)

// csvFormat has a header, and an empty cell is NULL. A column without a name, such as the index of pandas, is ignored.
type csvFormat struct {
	textFile
	delimiter rune
	hasHint   bool
	// hasSpaces is set if a space follows each delimiter of the header.
	hasSpaces bool
}

// newCell returns NULL for an empty text.
func (f csvFormat) newCell(text string) cell {
	switch {
	case text == "":
		return cell{}
	case f.delimiter == ';':
		return cell{getBytes(text), untypedCommaSyntax}
	}
	return cell{getBytes(text), untypedSyntax}
}

// getBytes returns the bytes of text, which must not be modified.
func getBytes(text string) []byte { return unsafe.Slice(unsafe.StringData(text), len(text)) }

// readRecords calls visitHeader unless the file is empty, and then visit for each record that has a value.
func (f csvFormat) readRecords(
	ctx context.Context, visitHeader func(names []string) error, visit func(lineNumber int64, cells []string) error,
) error {
	return f.readText(ctx, textReadBytes, func(text *bufio.Reader) error {
		limited := &io.LimitedReader{R: transform.NewReader(text, &returnProtector{}), N: maxRowBytes}
		records := csv.NewReader(limited)
		records.Comma = f.delimiter
		records.TrimLeadingSpace = f.hasSpaces
		records.ReuseRecord = true
		records.FieldsPerRecord = -1
		if f.hasHint {
			// The header's read meets any failure again.
			_, _ = records.Read()
		}
		for cellCount := 0; ; limited.N = maxRowBytes {
			cells, err := records.Read()
			if limited.N == 0 {
				return fmt.Errorf("%s: %w, or a quote is not closed", f.name, errRowTooLarge)
			}
			if errors.Is(err, io.EOF) {
				return nil
			}
			if err != nil {
				return f.explainError(err)
			}
			lineNumber, _ := records.FieldPos(0)
			switch {
			case !slices.ContainsFunc(cells, func(cell string) bool { return strings.TrimSpace(cell) != "" }):
			case cellCount == 0:
				cellCount = len(cells)
				err = f.parseHeader(int64(lineNumber), cells, visitHeader)
			case len(cells) != cellCount:
				err = fmt.Errorf("%s: the row has %d cells, but the header has %d, with the delimiter %q",
					f.locateRow(int64(lineNumber)), len(cells), cellCount, f.delimiter)
			default:
				err = visit(int64(lineNumber), cells)
			}
			if err != nil {
				return err
			}
		}
	})
}

func (f csvFormat) explainError(err error) error {
	if failure, isParseError := errors.AsType[*csv.ParseError](err); isParseError {
		return fmt.Errorf(`%s: %w; a cell with a quote must be in quotes, and double its own, as with Spark's option escape='"'`,
			f.locateRow(int64(failure.StartLine)), failure.Err)
	}
	return fmt.Errorf("%s: %w", f.name, err)
}

func (f csvFormat) parseHeader(lineNumber int64, cells []string, visit func(names []string) error) error {
	var names []string
	isNamed := map[string]bool{}
	for _, cell := range cells {
		name := strings.TrimSpace(cell)
		if !utf8.ValidString(name) {
			return fmt.Errorf("%s: the header is not UTF-8; save the file in that encoding", f.locateRow(lineNumber))
		}
		if name != "" && isNamed[name] {
			return fmt.Errorf("%s: the header has column %q twice", f.locateRow(lineNumber), name)
		}
		isNamed[name] = true
		names = append(names, name)
	}
	return visit(names)
}

func (f csvFormat) inspect(ctx context.Context, table *Table) (rowCount int64, names []string, err error) {
	var columns []*column
	visitHeader := func(header []string) error {
		names = header
		columns = make([]*column, len(names))
		for index, name := range names {
			if name != "" {
				columns[index] = table.getColumn(name)
			}
		}
		return nil
	}
	err = f.readRecords(ctx, visitHeader, func(lineNumber int64, cells []string) error {
		for index, text := range cells {
			if text != "" && columns[index] != nil {
				columns[index].addValue(f.newCell(text), func() string { return f.locateRow(lineNumber) })
			}
		}
		return table.countInspectedRow(ctx, &rowCount)
	})
	return rowCount, names, err
}

func (f csvFormat) readRows(ctx context.Context, names []string, visit func(int64, []cell) error) error {
	var cellIndexes []int
	visitHeader := func(header []string) error {
		for _, name := range names {
			cellIndexes = append(cellIndexes, slices.Index(header, name))
		}
		return nil
	}
	selected := make([]cell, len(names))
	return f.readRecords(ctx, visitHeader, func(lineNumber int64, cells []string) error {
		for index, cellIndex := range cellIndexes {
			selected[index] = cell{}
			if cellIndex >= 0 {
				selected[index] = f.newCell(cells[cellIndex])
			}
		}
		return visit(lineNumber, selected)
	})
}
