package tablefile

import (
	"bytes"
	"errors"
	"io"

	"github.com/andybalholm/brotli"
	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/snappy"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress"
)

// parquetCodecs replaces the codecs of parquet-go that refuse an empty input. Spark writes no value bytes in a page of
// version 2 that has only nulls.
var parquetCodecs = parquet.FileCompressionCodecs(
	pageCodec{&parquet.Snappy, decodeSnappy}, pageCodec{&parquet.Gzip, decodeGzip}, pageCodec{&parquet.Brotli, decodeBrotli},
)

var errPageSize = errors.New("the page is larger than its header's uncompressed_page_size")

// pageCodec has its own decode, because parquet-go stops at a page's declared size only within its built-in codecs.
type pageCodec struct {
	compress.Codec
	// decode may use the memory of page, and fails if the result would be longer.
	decode func(page, compressed []byte) ([]byte, error)
}

// Decode implements compress.Codec. parquet-go passes a page whose length is the declared size.
func (c pageCodec) Decode(page, compressed []byte) ([]byte, error) {
	if len(compressed) == 0 {
		return page[:0], nil
	}
	return c.decode(page, compressed)
}

func decodeSnappy(page, compressed []byte) ([]byte, error) {
	if size, err := snappy.DecodedLen(compressed); err == nil && size > len(page) {
		return nil, errPageSize
	}
	return snappy.Decode(page, compressed)
}

func decodeGzip(page, compressed []byte) ([]byte, error) {
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	if err != nil {
		return nil, err
	}
	return readPage(page, reader)
}

func decodeBrotli(page, compressed []byte) ([]byte, error) {
	return readPage(page, brotli.NewReader(bytes.NewReader(compressed)))
}

// readPage reads to the end of reader, which checks its checksum there.
func readPage(page []byte, reader io.Reader) ([]byte, error) {
	decoded := bytes.NewBuffer(page[:0])
	if _, err := decoded.ReadFrom(io.LimitReader(reader, int64(len(page))+1)); err != nil {
		return nil, err
	}
	if decoded.Len() > len(page) {
		return nil, errPageSize
	}
	return decoded.Bytes(), nil
}
