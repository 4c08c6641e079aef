package tablefile

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	parquetformat "github.com/parquet-go/parquet-go/format"
	"github.com/stretchr/testify/require"
)

// writeVersion2File returns the path of a file with one row, whose id is 1. Its column score has codec, and a page with
// definitionLevel and no value bytes.
func writeVersion2File(t *testing.T, codec parquetformat.CompressionCodec, definitionLevel byte) string {
	content := []byte(parquetMagic)
	encode := func(value any) []byte {
		encoded, err := thrift.Marshal(new(thrift.CompactProtocol), value)
		require.NoError(t, err)
		return encoded
	}
	metadata := parquetformat.FileMetaData{Version: 2, NumRows: 1, RowGroups: []parquetformat.RowGroup{{NumRows: 1}}}
	metadata.Schema = []parquetformat.SchemaElement{{Name: "schema", NumChildren: thrift.New(int32(2))}}
	addColumn := func(name string, codec parquetformat.CompressionCodec, level byte, values []byte) {
		body := slices.Concat([]byte{2, level}, values)
		page := append(encode(&parquetformat.PageHeader{
			Type: parquetformat.DataPageV2, UncompressedPageSize: int32(len(body)), CompressedPageSize: int32(len(body)),
			DataPageHeaderV2: thrift.New(parquetformat.DataPageHeaderV2{
				NumValues: 1, NumNulls: 1 - int32(level), NumRows: 1, DefinitionLevelsByteLength: 2,
			}),
		}), body...)
		metadata.Schema = append(metadata.Schema, parquetformat.SchemaElement{
			Name: name, Type: thrift.New(parquetformat.Int32), RepetitionType: thrift.New(parquetformat.Optional),
		})
		group := &metadata.RowGroups[0]
		group.Columns = append(group.Columns, parquetformat.ColumnChunk{MetaData: parquetformat.ColumnMetaData{
			Type: parquetformat.Int32, PathInSchema: []string{name}, Codec: codec, NumValues: 1,
			TotalUncompressedSize: int64(len(page)), TotalCompressedSize: int64(len(page)), DataPageOffset: int64(len(content)),
		}})
		content = append(content, page...)
	}
	addColumn("id", parquetformat.Uncompressed, 1, []byte{1, 0, 0, 0})
	addColumn("score", codec, definitionLevel, nil)
	footer := encode(&metadata)
	return writeFile(t, string(binary.LittleEndian.AppendUint32(append(content, footer...), uint32(len(footer))))+parquetMagic)
}

// K1423
func TestParquetPageOfOnlyNullsNeedsNoValueBytes(t *testing.T) {
	for _, codec := range []parquetformat.CompressionCodec{
		parquetformat.Uncompressed, parquetformat.Snappy, parquetformat.Gzip, parquetformat.Brotli, parquetformat.Lz4,
		parquetformat.Zstd, parquetformat.Lz4Raw,
	} {
		t.Run(parquet.LookupCompressionCodec(codec).String(), func(t *testing.T) {
			requireNodes(t, `[{"id": 1}]`, "id", writeVersion2File(t, codec, 0))
			_, err := readNodes(t, "id", writeVersion2File(t, codec, 1))
			require.Error(t, err, "the page lacks a value that is not null")
		})
	}
}

func TestPageCodecStopsAtTheDeclaredSize(t *testing.T) {
	expected := bytes.Repeat([]byte("value"), 10_000)
	for _, codec := range []pageCodec{{&parquet.Snappy, decodeSnappy}, {&parquet.Gzip, decodeGzip}, {&parquet.Brotli, decodeBrotli}} {
		compressed, err := codec.Encode(nil, expected)
		require.NoError(t, err)
		// The declared size of a page of version 2 includes its levels.
		for _, size := range []int{len(expected), len(expected) + 2} {
			decoded, err := codec.Decode(make([]byte, size), compressed)
			require.NoError(t, err, codec)
			require.Equal(t, expected, decoded, codec)
		}
		_, err = codec.Decode(make([]byte, len(expected)-1), compressed)
		require.ErrorIs(t, err, errPageSize, codec)
		_, err = codec.Decode(make([]byte, len(expected)), compressed[:len(compressed)-1])
		require.Error(t, err, codec)
	}
}
