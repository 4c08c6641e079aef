package store

import (
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/procfs"
)

// splitSpaceFactor is the space that the halves of a shard need for each byte of its keys and values, in memory and on the
// disk, until the shard is deleted. It covers an engine's overhead, and leaves some for the writes meanwhile.
const splitSpaceFactor = 2

// CheckSplitSpace implements host.Splitter. It passes what the operating system does not report.
func (s *builtinStorage) CheckSplitSpace(byteCount uint64) error {
	const message = "dividing a shard needs %s of %s, and %s is free"
	requiredBytes := splitSpaceFactor * byteCount
	if freeBytes := s.disk.GetSpareBytes(); freeBytes < requiredBytes {
		return fmt.Errorf(message, humanize.IBytes(requiredBytes), "disk space", humanize.IBytes(freeBytes))
	}
	if needsMemory := s.pool == nil || s.index != nil; !needsMemory {
		return nil
	}
	if freeBytes, isKnown := readAvailableMemory(); isKnown && freeBytes < requiredBytes {
		return fmt.Errorf(message, humanize.IBytes(requiredBytes), "memory", humanize.IBytes(freeBytes))
	}
	return nil
}

func readAvailableMemory() (byteCount uint64, isKnown bool) {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, false
	}
	memory, err := files.Meminfo()
	if err != nil || memory.MemAvailableBytes == nil {
		return 0, false
	}
	return *memory.MemAvailableBytes, true
}
