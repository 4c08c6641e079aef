package tablefile

import (
	"encoding/binary"
	"io"
	"slices"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	parquetformat "github.com/parquet-go/parquet-go/format"
)

// isDeltaInt32 reports whether every value of an INT32 chunk is delta-encoded. DuckDB computes such deltas in 64 bits, and
// parquet-go misreads those of more than 32. The encoding is the same for INT64, and its lower 32 bits are right for
// every writer.
func isDeltaInt32(chunk *parquetformat.ColumnChunk) bool {
	isOtherEncoding := func(encoding parquetformat.Encoding) bool {
		// The other two are those of levels.
		return encoding != parquetformat.DeltaBinaryPacked && encoding != parquetformat.RLE && encoding != parquetformat.BitPacked
	}
	return chunk.MetaData.Type == parquetformat.Int32 &&
		slices.Contains(chunk.MetaData.Encoding, parquetformat.DeltaBinaryPacked) && !slices.ContainsFunc(chunk.MetaData.Encoding, isOtherEncoding)
}

// openWidened opens content again with a footer that gives each INT32 column the type INT64. Only the chunks for which
// isDeltaInt32 holds can be read from the result.
func openWidened(content *parquet.File) (*parquet.File, error) {
	metadata := *content.Metadata()
	metadata.Schema = slices.Clone(metadata.Schema)
	for index, element := range metadata.Schema {
		if element.Type.Valid && element.Type.V == parquetformat.Int32 {
			metadata.Schema[index] = parquetformat.SchemaElement{
				Name: element.Name, RepetitionType: element.RepetitionType, Type: thrift.New(parquetformat.Int64),
			}
		}
	}
	footer, err := thrift.Marshal(new(thrift.CompactProtocol), &metadata)
	if err != nil {
		return nil, err
	}
	footer = append(binary.LittleEndian.AppendUint32(footer, uint32(len(footer))), parquetMagic...)
	return openParquet(appendedReader{content, content.Size(), footer}, content.Size()+int64(len(footer)))
}

// appendedReader has the size bytes of original, and then suffix.
type appendedReader struct {
	original io.ReaderAt
	size     int64
	suffix   []byte
}

// ReadAt implements io.ReaderAt.
func (r appendedReader) ReadAt(buffer []byte, offset int64) (byteCount int, err error) {
	if offset < r.size {
		length := int(min(int64(len(buffer)), r.size-offset))
		if byteCount, err = r.original.ReadAt(buffer[:length], offset); byteCount < length {
			return byteCount, err
		}
	}
	byteCount += copy(buffer[byteCount:], r.suffix[min(max(offset-r.size, 0), int64(len(r.suffix))):])
	if byteCount < len(buffer) {
		return byteCount, io.EOF
	}
	return byteCount, nil
}
