package export

import (
	"context"
	"fmt"
	"unsafe"

	"github.com/parquet-go/parquet-go"
	"gocloud.dev/blob"
)

const (
	// maxBufferedBytes of a shard's rows end the row groups of all its files, which bounds its memory.
	maxBufferedBytes = 64 << 20
	// A null feature has no stored bytes, so values are counted too. maxPendingValueCount of them are passed to the
	// writers, whose pages take about a byte for valuesPerByte nulls.
	maxPendingValueCount = 1 << 18
	valuesPerByte        = 16
	// The open pages of a shard's columns share maxOpenPageBytes, but each has at least minPageBytes.
	maxOpenPageBytes = 16 << 20
	minPageBytes     = 2 << 10
)

// column is one column of a table. Its node is a leaf, an optional leaf, or an optional list of leaves.
type column struct {
	name string
	node parquet.Node
}

// tableFile is one shard's file of one table. A row is one call of an add method for each column, in their order, and
// then endRow. The added bytes must stay unchanged until writeValues.
type tableFile struct {
	output *blob.Writer
	writer *parquet.GenericWriter[any]
	// leafIndexes has the index in the file of each column, because the library sorts them by name.
	leafIndexes []int
	values      [][]parquet.Value
	nextColumn  int
	rowCount    int64
}

func (f *tableFile) appendValue(value parquet.Value, repetitionLevel, definitionLevel int) {
	leafIndex := f.leafIndexes[f.nextColumn]
	f.values[leafIndex] = append(f.values[leafIndex], value.Level(repetitionLevel, definitionLevel, leafIndex))
}

func (f *tableFile) addRequired(value parquet.Value) {
	f.appendValue(value, 0, 0)
	f.nextColumn++
}

func (f *tableFile) addOptional(value parquet.Value) {
	definitionLevel := 1
	if value.IsNull() {
		definitionLevel = 0
	}
	f.appendValue(value, 0, definitionLevel)
	f.nextColumn++
}

// addList adds a list of length elements. An empty one is NULL if isNullIfEmpty.
func (f *tableFile) addList(length int, isNullIfEmpty bool, getElement func(index int) parquet.Value) {
	const elementLevel = 2
	switch {
	case length == 0 && isNullIfEmpty:
		f.appendValue(parquet.NullValue(), 0, 0)
	case length == 0:
		f.appendValue(parquet.NullValue(), 0, 1)
	}
	for index := range length {
		f.appendValue(getElement(index), min(index, 1), elementLevel)
	}
	f.nextColumn++
}

func (f *tableFile) endRow() {
	f.nextColumn = 0
	f.rowCount++
}

func newTextValue(text string) parquet.Value {
	return parquet.ByteArrayValue(unsafe.Slice(unsafe.StringData(text), len(text)))
}

// newOptionalText is NULL for an empty text.
func newOptionalText(text string) parquet.Value {
	if text == "" {
		return parquet.NullValue()
	}
	return newTextValue(text)
}

// shardFiles is the files of one attempt to export a shard. None of them exists until close.
type shardFiles struct {
	ctx         context.Context
	cancel      context.CancelFunc
	bucket      *blob.Bucket
	fileName    string
	byDirectory map[string]*tableFile
	// bufferedBytes is the size of the rows since the last row group.
	bufferedBytes int
	// pendingValueCount counts the features that were added since writeValues.
	pendingValueCount int
	pageBytes         int
}

// newShardFiles takes the number of features that the files may have.
func newShardFiles(ctx context.Context, bucket *blob.Bucket, fileName string, featureCount int) *shardFiles {
	ctx, cancel := context.WithCancel(ctx)
	return &shardFiles{
		ctx: ctx, cancel: cancel, bucket: bucket, fileName: fileName, byDirectory: map[string]*tableFile{},
		pageBytes: min(max(maxOpenPageBytes/max(featureCount, 1), minPageBytes), parquet.DefaultPageBufferSize),
	}
}

// getFile begins the file of directory, with columns, if there is none.
func (s *shardFiles) getFile(directory string, columns []column) (*tableFile, error) {
	if file := s.byDirectory[directory]; file != nil {
		return file, nil
	}
	output, err := s.bucket.NewWriter(s.ctx, directory+"/"+s.fileName, &blob.WriterOptions{ContentType: "application/vnd.apache.parquet"})
	if err != nil {
		return nil, err
	}
	group := parquet.Group{}
	for _, added := range columns {
		group[added.name] = added.node
	}
	indexByName := map[string]int{}
	for index, field := range group.Fields() {
		indexByName[field.Name()] = index
	}
	file := &tableFile{output: output, values: make([][]parquet.Value, len(columns))}
	for _, added := range columns {
		file.leafIndexes = append(file.leafIndexes, indexByName[added.name])
	}
	file.writer = parquet.NewGenericWriter[any](output, parquet.NewSchema("genpin", group), parquet.Compression(&parquet.Snappy),
		parquet.PageBufferSize(s.pageBytes), parquet.ColumnPageBuffers(parquet.NewChunkBufferPool(s.pageBytes)))
	s.byDirectory[directory] = file
	return file, nil
}

// countFeatures records a row with featureCount values.
func (s *shardFiles) countFeatures(featureCount int) error {
	if s.pendingValueCount += featureCount; s.pendingValueCount < maxPendingValueCount {
		return nil
	}
	return s.writeValues(0)
}

// writeValues passes the added rows, which have byteCount bytes, to the files' writers.
func (s *shardFiles) writeValues(byteCount int) error {
	s.bufferedBytes += byteCount + s.pendingValueCount/valuesPerByte
	s.pendingValueCount = 0
	endsRowGroups := s.bufferedBytes >= maxBufferedBytes
	if endsRowGroups {
		s.bufferedBytes = 0
	}
	for directory, file := range s.byDirectory {
		var err error
		for index, writer := range file.writer.ColumnWriters() {
			if err == nil && len(file.values[index]) > 0 {
				_, err = writer.WriteRowValues(file.values[index])
			}
			file.values[index] = file.values[index][:0]
		}
		if err == nil && endsRowGroups {
			err = file.writer.Flush()
		}
		if err != nil {
			return fmt.Errorf("write %s/%s: %w", directory, s.fileName, err)
		}
	}
	return nil
}

func (s *shardFiles) close() error {
	for directory, file := range s.byDirectory {
		err := file.writer.Close()
		if err == nil {
			err = file.output.Close()
		}
		if err != nil {
			return fmt.Errorf("write %s/%s: %w", directory, s.fileName, err)
		}
	}
	return nil
}

// discard abandons the files that close has not completed.
func (s *shardFiles) discard() {
	s.cancel()
	for _, file := range s.byDirectory {
		// With its context ended, Close removes the partial file.
		_ = file.output.Close()
	}
}
