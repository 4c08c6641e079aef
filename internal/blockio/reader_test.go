package blockio

import (
	"bytes"
	"io"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestReadAllReturnsTheFileContents(t *testing.T) {
	t.Parallel()
	const pageCount = 64
	contents := AllocateBuffer(pageCount * Alignment)
	_, _ = rand.NewChaCha8([32]byte{}).Read(contents)
	file, err := vfs.Default.Create(filepath.Join(t.TempDir(), "file"), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()
	BypassPageCache(file)
	_, err = file.WriteAt(contents, 0)
	require.NoError(t, err)

	for _, reader := range []*Reader{NewReader(), {ringCount: maxRingCount}} {
		t.Logf("io_uring: %t", reader.UsesIOURing())
		var reading sync.WaitGroup
		for _, requestCount := range []int{1, 7, 300} {
			reading.Go(func() {
				requests := make([]Request, requestCount)
				for index := range requests {
					offset := int64(index % pageCount * Alignment)
					requests[index] = Request{File: file, Offset: offset, Buffer: AllocateBuffer(2 * Alignment)}
				}
				reader.ReadAll(requests, requestCount*Alignment)
				for _, request := range requests {
					if int(request.Offset)+len(request.Buffer) > len(contents) {
						assert.ErrorIs(t, request.Err, io.EOF)
						continue
					}
					assert.NoError(t, request.Err)
					assert.True(t, bytes.HasPrefix(contents[request.Offset:], request.Buffer), "offset %d", request.Offset)
					assert.Equal(t, reader.UsesIOURing(), request.isComplete, "whether the ring has read it")
				}
			})
		}
		reading.Wait()
		reader.Close()
	}
}
