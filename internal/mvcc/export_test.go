package mvcc

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"
)

// NewStressedMemoryEngine returns a memory engine with tiny nodes and only the
// hash bits of hashMask, so that small tests build deep trees and collisions.
func NewStressedMemoryEngine(hashMask uint64) Engine { return newMemoryEngine(48, hashMask) }

// LimitOpenFiles makes the pool cache at most fileCount files, and read as many at a time.
func (p *DiskPool) LimitOpenFiles(fileCount int) {
	p.files.Resize(fileCount)
	p.filePermits = semaphore.NewWeighted(int64(fileCount))
}

// NewStressedDiskEngine returns a disk engine with tiny nodes and segments, and 64 buckets.
func NewStressedDiskEngine(pool *DiskPool, fs vfs.FS, directory string) *DiskEngine {
	e := NewDiskEngine(pool, fs, directory)
	e.bucketMask = 63
	e.leafBytes = 512
	e.segmentBytes = 32 << 10
	return e
}

// CountKeys returns the Statistics.KeyCount of a disk engine, by reading all of it.
func CountKeys(e *DiskEngine) int64 {
	exporter, err := e.Export(e.floor.Load(), maxGeneration-1)
	if err != nil {
		return -1
	}
	defer exporter.Close()
	keys := map[string]bool{}
	for isDone := false; !isDone && err == nil; {
		var chunk []byte
		chunk, isDone, err = exporter.Next(nil, 1<<20)
		_ = DecodeChunk(chunk, func(version Version) error {
			keys[string(version.Key)] = true
			return nil
		})
	}
	return int64(len(keys))
}

// NewSmallDiskEngine returns a disk engine with small nodes and segments.
func NewSmallDiskEngine(pool *DiskPool, fs vfs.FS, directory string) *DiskEngine {
	e := NewDiskEngine(pool, fs, directory)
	e.leafBytes = 4 << 10
	e.segmentBytes = 128 << 10
	return e
}
