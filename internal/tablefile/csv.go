package tablefile

import (
	"bufio"
	"bytes"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"
	"unsafe"
)

// delimiterHint begins a first line with which a spreadsheet names the delimiter.
const delimiterHint = "sep="

// csvFormat has a header, and an empty cell is NULL. A column without a name, such as the index of pandas, is ignored.
type csvFormat struct {
	textFile
	delimiter rune
	hasHint   bool
	// hasSpaces is set if a space follows each delimiter of the header.
	hasSpaces bool
}

// newCSVFormat takes as the delimiter the one that is most frequent in the header, outside quotes.
func newCSVFormat(input textFile, firstLine []byte) csvFormat {
	if hint, hasHint := bytes.CutPrefix(firstLine, []byte(delimiterHint)); hasHint && len(hint) == 1 {
		return csvFormat{textFile: input, delimiter: rune(hint[0]), hasHint: true}
	}
	counts := map[rune]int{}
	isQuoted := false
	for _, character := range string(firstLine) {
		isQuoted = isQuoted != (character == '"')
		if !isQuoted {
			counts[character]++
		}
	}
	delimiter := slices.MaxFunc([]rune{',', ';', '\t', '|'}, func(x, y rune) int { return counts[x] - counts[y] })
	hasSpaces := counts[delimiter] > 0 && bytes.Count(firstLine, []byte{byte(delimiter), ' '}) >= counts[delimiter]
	return csvFormat{textFile: input, delimiter: delimiter, hasSpaces: hasSpaces && delimiter != '\t'}
}

// getBytes returns the bytes of text, which must not be modified.
func getBytes(text string) []byte { return unsafe.Slice(unsafe.StringData(text), len(text)) }

// readRecords calls visitHeader unless the file is empty, and then visit for each record that has a value.
func (f csvFormat) readRecords(
	ctx context.Context, visitHeader func(names []string) error, visit func(lineNumber int64, cells []string) error,
) error {
	return f.readText(ctx, textReadBytes, func(text *bufio.Reader) error {
		limited := &io.LimitedReader{R: text, N: maxRowBytes}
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
				err = fmt.Errorf("%s: the row has %d cells, but the header has %d", f.locateRow(int64(lineNumber)), len(cells), cellCount)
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
		for index, cell := range cells {
			if cell != "" && columns[index] != nil {
				columns[index].addUntypedValue(getBytes(cell), f.delimiter == ';', func() string { return f.locateRow(lineNumber) })
			}
		}
		return table.countInspectedRow(ctx, &rowCount)
	})
	return rowCount, names, err
}

func (f csvFormat) readRows(ctx context.Context, names []string, visit func(int64, [][]byte) error) error {
	var cellIndexes []int
	visitHeader := func(header []string) error {
		for _, name := range names {
			cellIndexes = append(cellIndexes, slices.Index(header, name))
		}
		return nil
	}
	texts := make([][]byte, len(names))
	return f.readRecords(ctx, visitHeader, func(lineNumber int64, cells []string) error {
		for index, cellIndex := range cellIndexes {
			texts[index] = nil
			if cellIndex >= 0 && cells[cellIndex] != "" {
				texts[index] = getBytes(cells[cellIndex])
			}
		}
		return visit(lineNumber, texts)
	})
}
