package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"gocloud.dev/blob"

	"github.com/bilmora/genpin/internal/checkpoint"
	"github.com/bilmora/genpin/internal/reclaim"
	"github.com/bilmora/genpin/storekit"
)

// verifyBackup reads backup, merged with its ancestors, as a restore does, and returns its digest.
func (r *Repository) verifyBackup(ctx context.Context, backup Backup, onProgress func()) (digest checkpoint.Digest, _ error) {
	input, err := r.openBackupWith(ctx, backup, r.openUncached)
	if err != nil {
		return digest, err
	}
	defer input.Close()
	reader, err := checkpoint.NewReader(input, r.shard)
	if err != nil {
		return digest, err
	}
	if reader.State.Generation != backup.Generation {
		return digest, fmt.Errorf("the generation is %d, expected %d", reader.State.Generation, backup.Generation)
	}
	digester := checkpoint.NewDigester(r.shard, reader.State)
	for pacer := new(checkpoint.Pacer); ctx.Err() == nil; {
		pacer.Pause()
		chunk, err := reader.ReadChunk()
		if errors.Is(err, io.EOF) {
			return digester.GetDigest(), nil
		}
		if err == nil {
			err = digester.AddChunk(chunk)
		}
		if err != nil {
			return digest, err
		}
		onProgress()
	}
	return digest, ctx.Err()
}

// checkDigest returns an error that wraps storekit.ErrCorrupt unless a chain has the digest of its shard.
func checkDigest(chain, shard checkpoint.Digest) error {
	if chain == shard {
		return nil
	}
	return fmt.Errorf("%w: the increment and its ancestors have %d rows with hash sum %016x, but the shard has %d with %016x",
		storekit.ErrCorrupt, chain.RowCount, chain.HashSum, shard.RowCount, shard.HashSum)
}

// openUncached returns a reader of the object that leaves little of a local file in the page cache.
func (r *Repository) openUncached(ctx context.Context, key string) (io.ReadCloser, error) {
	reader := &evictingReader{ctx: ctx}
	input, err := r.bucket.NewReader(ctx, key, &blob.ReaderOptions{BeforeRead: func(convert func(any) bool) error {
		convert(&reader.file)
		return nil
	}})
	if err != nil {
		return nil, err
	}
	reader.ReadCloser = input
	return reader, nil
}

type evictingReader struct {
	io.ReadCloser
	ctx context.Context
	// file is nil unless the location is a directory.
	file    *os.File
	evictor reclaim.Evictor
	offset  int64
}

func (r *evictingReader) Read(buffer []byte) (int, error) {
	count, err := r.ReadCloser.Read(buffer)
	if r.offset += int64(count); r.file != nil {
		r.evictor.Advance(r.file.Fd(), r.offset)
	}
	reportProgress(r.ctx)
	return count, err
}
