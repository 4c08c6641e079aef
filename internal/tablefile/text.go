package tablefile

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/gzip"

	"github.com/bilmora/genpin/internal/eventfile"
)

const (
	// textReadBytes is the size of one read, and so of one request for an object.
	textReadBytes = 8 << 20
	// maxRowBytes bounds a line, or a CSV record.
	maxRowBytes = 64 << 20
	// sampleBytes of a file's start decide its format and its delimiter.
	sampleBytes   = 64 << 10
	byteOrderMark = "\uFEFF"
)

var (
	gzipMagic      = []byte{0x1F, 0x8B}
	errRowTooLarge = fmt.Errorf("a row has more than %d bytes", maxRowBytes)
)

// textFile is a CSV or JSON Lines file.
type textFile struct {
	*file
	isCompressed bool
}

func (f textFile) locateRow(lineNumber int64) string { return fmt.Sprintf("%s:%d", f.name, lineNumber) }

// readText calls read with the file's content in UTF-8, without a byte order mark.
func (f textFile) readText(ctx context.Context, bufferBytes int, read func(*bufio.Reader) error) error {
	reader, err := f.open(ctx)
	if err != nil {
		return err
	}
	defer reader.Close()
	var content io.Reader = bufio.NewReaderSize(io.NewSectionReader(reader, 0, f.size), int(min(int64(bufferBytes), f.size)))
	if f.isCompressed {
		if content, err = gzip.NewReader(content); err != nil {
			return fmt.Errorf("%s: %w", f.name, err)
		}
	}
	if content, _, err = eventfile.NewTextReader(content); err != nil {
		return fmt.Errorf("%s: %w", f.name, err)
	}
	text := bufio.NewReaderSize(content, sampleBytes)
	if prefix, _ := text.Peek(len(byteOrderMark)); string(prefix) == byteOrderMark {
		_, _ = text.Discard(len(byteOrderMark))
	}
	return read(text)
}

func detectTextFormat(ctx context.Context, input textFile) (detected format, err error) {
	err = input.readText(ctx, sampleBytes, func(text *bufio.Reader) error {
		sample, err := text.Peek(sampleBytes)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		physicalLine, _, _ := bytes.Cut(sample, []byte{'\n'})
		// The last element is the header of an empty file.
		records := append(listSampleRecords(sample), nil)
		firstLine := bytes.TrimLeft(records[0], "\r ")
		switch {
		case bytes.IndexByte(physicalLine, 0) >= 0:
			return errors.New("expected Parquet, or CSV or JSON Lines that is plain or compressed with gzip")
		case bytes.IndexByte(bytes.TrimRight(firstLine, "\r"), '\r') >= 0:
			return errors.New("its lines end with CR alone; save it with LF or CRLF")
		case bytes.HasPrefix(firstLine, []byte{'['}):
			return errors.New("expected one JSON object on each line, not a list")
		case bytes.HasPrefix(firstLine, []byte{'{'}):
			detected = jsonLinesFormat{input}
		default:
			detected = newCSVFormat(input, records)
		}
		return nil
	})
	return detected, err
}
