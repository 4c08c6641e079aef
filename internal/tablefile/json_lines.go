package tablefile

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/go-json-experiment/json/jsontext"
)

// jsonLinesFormat has one object on each line. A key that a row lacks is NULL.
type jsonLinesFormat struct{ textFile }

// readObjects calls visitField for each field, and then endRow. A string is passed without its quotes.
func (f jsonLinesFormat) readObjects(
	ctx context.Context, visitField func(name []byte, kind jsontext.Kind, text []byte), endRow func(lineNumber int64) error,
) error {
	return f.readText(ctx, textReadBytes, func(text *bufio.Reader) error {
		lines := bufio.NewScanner(text)
		lines.Buffer(make([]byte, sampleBytes), maxRowBytes)
		var parser objectParser
		lineNumber := int64(1)
		for ; lines.Scan(); lineNumber++ {
			if len(bytes.TrimSpace(lines.Bytes())) == 0 {
				continue
			}
			if err := parser.visitFields(lines.Bytes(), visitField); err != nil {
				return fmt.Errorf("%s: expected one JSON object on the line: %w", f.locateRow(lineNumber), err)
			}
			if err := endRow(lineNumber); err != nil {
				return err
			}
		}
		if errors.Is(lines.Err(), bufio.ErrTooLong) {
			return fmt.Errorf("%s: %w", f.locateRow(lineNumber), errRowTooLarge)
		}
		if lines.Err() != nil {
			return fmt.Errorf("%s: %w", f.locateRow(lineNumber), lines.Err())
		}
		return nil
	})
}

// objectParser holds the buffers of visitFields.
type objectParser struct {
	input   bytes.Buffer
	decoder jsontext.Decoder
	name    []byte
	text    []byte
}

func (p *objectParser) visitFields(line []byte, visit func(name []byte, kind jsontext.Kind, text []byte)) error {
	p.input = *bytes.NewBuffer(line)
	p.decoder.Reset(&p.input)
	if token, err := p.decoder.ReadToken(); err != nil || token.Kind() != '{' {
		return errors.Join(errors.New(`it does not begin with "{"`), err)
	}
	for p.decoder.PeekKind() != '}' {
		quotedName, err := p.decoder.ReadValue()
		if err != nil {
			return err
		}
		// The decoder has validated each string.
		p.name, _ = jsontext.AppendUnquote(p.name[:0], quotedName)
		value, err := p.decoder.ReadValue()
		if err != nil {
			return err
		}
		if kind := value.Kind(); kind == '"' {
			p.text, _ = jsontext.AppendUnquote(p.text[:0], value)
			visit(p.name, kind, p.text)
		} else {
			visit(p.name, kind, value)
		}
	}
	_, _ = p.decoder.ReadToken()
	if _, err := p.decoder.ReadToken(); !errors.Is(err, io.EOF) {
		return errors.New("text follows the object")
	}
	return nil
}

// newJSONCell takes what readObjects passes for a field that is not null.
func newJSONCell(kind jsontext.Kind, text []byte) cell {
	switch kind {
	case '"':
		return cell{text, textSyntax}
	case '[', '{':
		return cell{text, jsonSyntax}
	}
	return cell{text, literalSyntax}
}

func (f jsonLinesFormat) inspect(ctx context.Context, table *Table) (rowCount int64, _ []string, err error) {
	locateRow := func() string { return fmt.Sprintf("%s: row %d", f.name, rowCount+1) }
	visitField := func(name []byte, kind jsontext.Kind, text []byte) {
		found := table.columnByName[string(name)]
		if found == nil {
			found = table.getColumn(string(name))
		}
		if kind != 'n' {
			found.addValue(newJSONCell(kind, text), locateRow)
		}
	}
	err = f.readObjects(ctx, visitField, func(int64) error { return table.countInspectedRow(ctx, &rowCount) })
	return rowCount, nil, err
}

func (f jsonLinesFormat) readRows(ctx context.Context, names []string, visit func(int64, []cell) error) error {
	indexByName := map[string]int{}
	for index, name := range names {
		indexByName[name] = index
	}
	cells := make([]cell, len(names))
	// An empty string must not be nil.
	buffer := []byte{}
	visitField := func(name []byte, kind jsontext.Kind, text []byte) {
		if index, isSelected := indexByName[string(name)]; isSelected && kind != 'n' {
			buffer = append(buffer, text...)
			cells[index] = newJSONCell(kind, buffer[len(buffer)-len(text):])
		}
	}
	return f.readObjects(ctx, visitField, func(lineNumber int64) error {
		err := visit(lineNumber, cells)
		clear(cells)
		buffer = buffer[:0]
		return err
	})
}
