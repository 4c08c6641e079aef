// Package eventfile reads events from JSON Lines. A line is one event, or one transaction as {"events": [...]}.
// The last line may be EndRecord, which is not delivered and has no position.
//
// Records are delivered in file order and only if they are valid under the schema. Every error about the
// content names the file and the line, and all records before that line have been delivered.
package eventfile

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"runtime"
	"unicode/utf8"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/schema"
)

// batchSize is how many bytes of lines one goroutine decodes.
const batchSize = 256 << 10

// ErrDifferentInput means that Options.ResumeAfter is not a position of this input.
var ErrDifferentInput = errors.New("the input does not begin with the lines that were already saved")

// ErrIncompleteLine means that the input ends inside the JSON value of its last line.
var ErrIncompleteLine = errors.New("the last line is incomplete: the input is truncated or still being written")

// Record is one line that is not blank.
type Record struct {
	LineNumber int
	Events     []*genpinv1.Event
	// Position is the number of records so far, a hash of them, and a hash of the first. Positions of one input ascend bytewise.
	Position []byte

	line []byte
}

// Options configures Read.
type Options struct {
	// Name stands for the input in errors.
	Name   string
	Schema *genpinv1.Schema
	// FetchSchema, if set, is called before a line is refused, because the schema may have grown.
	FetchSchema func() (*genpinv1.Schema, error)
	// Store, if set, is the only store that events may change.
	Store genpinv1.Store
	// ResumeAfter, if set, is the Position of the last record to skip.
	ResumeAfter []byte
	// IsInteractive delivers each line as soon as it is complete, which is slower than decoding in batches.
	IsInteractive bool
	// RequiresEnd makes an input without EndRecord an error. A pipe closes in the same way whether its writer has
	// finished or failed, so only the content can tell the two apart.
	RequiresEnd bool
}

// batch is a run of records that one goroutine decodes. err, if set, follows the records.
type batch struct {
	records []Record
	err     error
	decoded chan struct{}
}

// Read decodes input on all cores and calls handle with each record, until the first error.
func Read(ctx context.Context, input io.Reader, options Options, handle func(Record) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	checker := &eventChecker{options: options}
	checker.index.Store(schema.NewIndex(options.Schema))
	batches := make(chan *batch, runtime.GOMAXPROCS(0))
	go func() {
		defer close(batches)
		splitInput(input, options, func(records []Record, err error) bool {
			next := &batch{records: records, err: err, decoded: make(chan struct{})}
			go next.decode(checker)
			select {
			case batches <- next:
				return true
			case <-ctx.Done():
				return false
			}
		})
	}()
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case next := <-batches:
			if next == nil {
				return ctx.Err()
			}
			<-next.decoded
			for _, record := range next.records {
				if err := handle(record); err != nil {
					return err
				}
			}
			if next.err != nil {
				return next.err
			}
		}
	}
}

// splitInput passes the undecoded records after options.ResumeAfter to emit, until emit returns false.
func splitInput(input io.Reader, options Options, emit func([]Record, error) bool) {
	text, isUTF16, err := NewTextReader(input)
	if err != nil {
		emit(nil, fmt.Errorf("%s:1: %w", options.Name, err))
		return
	}
	scanner := bufio.NewScanner(text)
	scanner.Buffer(nil, limits.MaxInputLineBytes)
	var hasNewline bool
	scanner.Split(func(data []byte, isAtEOF bool) (int, []byte, error) {
		advance, line, err := bufio.ScanLines(data, isAtEOF)
		hasNewline = advance > 0 && data[advance-1] == '\n'
		return advance, line, err
	})
	var tracker positionTracker
	differentInputErr := fmt.Errorf("%s: %w", options.Name, ErrDifferentInput)
	isSkipping := len(options.ResumeAfter) > 0
	var (
		records               []Record
		lineNumber, byteCount int
		hasEnd                bool
	)
	for scanner.Scan() {
		lineNumber++
		// Files that were concatenated have a byte order mark at the start of each part.
		line := bytes.TrimSpace(bytes.TrimPrefix(scanner.Bytes(), []byte(byteOrderMark)))
		if len(line) == 0 {
			continue
		}
		if hasEnd {
			emit(records, fmt.Errorf("%s:%d: %w", options.Name, lineNumber, errLineAfterEnd))
			return
		}
		if endRecordPattern.Match(line) {
			hasEnd = true
			continue
		}
		if !hasNewline && !isSkipping && scanner.Err() == nil && isIncomplete(line, isUTF16) {
			emit(records, fmt.Errorf("%s:%d: %w", options.Name, lineNumber, ErrIncompleteLine))
			return
		}
		if isUTF16 && !utf8.Valid(line) {
			emit(records, fmt.Errorf("%s:%d: %w", options.Name, lineNumber, errInvalidUTF16))
			return
		}
		position := tracker.addRecord(line)
		if isSkipping {
			if isSkipping = !isSamePosition(position, options.ResumeAfter); isSkipping && !mayPrecede(position, options.ResumeAfter) {
				emit(nil, differentInputErr)
				return
			}
			continue
		}
		records = append(records, Record{LineNumber: lineNumber, Position: position, line: bytes.Clone(line)})
		if byteCount += len(line); byteCount >= batchSize || options.IsInteractive {
			if !emit(records, nil) {
				return
			}
			records, byteCount = nil, 0
		}
	}
	switch err := scanner.Err(); {
	case errors.Is(err, bufio.ErrTooLong):
		emit(records, fmt.Errorf("%s:%d: the line is longer than %d bytes", options.Name, lineNumber+1, limits.MaxInputLineBytes))
	case err != nil:
		emit(records, fmt.Errorf("%s:%d: %w", options.Name, lineNumber+1, err))
	case options.RequiresEnd && !hasEnd:
		emit(records, fmt.Errorf("%s: %w", options.Name, ErrMissingEnd))
	case isSkipping:
		emit(nil, differentInputErr)
	default:
		emit(records, nil)
	}
}

// isIncomplete reports whether line ends inside a JSON value.
func isIncomplete(line []byte, isUTF16 bool) bool {
	if isUTF16 {
		line = bytes.TrimSuffix(line, []byte{invalidUTF8Byte}) // It stands for an incomplete character.
	}
	return errors.Is(json.NewDecoder(bytes.NewReader(line)).Decode(new(json.RawMessage)), io.ErrUnexpectedEOF)
}

func (b *batch) decode(checker *eventChecker) {
	defer close(b.decoded)
	var converter schema.Converter
	for recordIndex := range b.records {
		record := &b.records[recordIndex]
		var err error
		if record.Events, err = decodeLine(record.line); err == nil {
			err = checker.checkEvents(&converter, record.Events)
		}
		if err != nil {
			b.records, b.err = b.records[:recordIndex], fmt.Errorf("%s:%d: %w", checker.options.Name, record.LineNumber, err)
			return
		}
	}
}
