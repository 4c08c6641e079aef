package store

import (
	"fmt"
	"math"

	"github.com/KimMachineGun/automemlimit/memlimit"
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
	if freeBytes := readAvailableMemory(memlimit.FromCgroup); freeBytes < requiredBytes {
		return fmt.Errorf(message, humanize.IBytes(requiredBytes), "memory", humanize.IBytes(freeBytes))
	}
	return nil
}

// readAvailableMemory returns what both the machine and the container's limit leave, or math.MaxUint64 without /proc.
// Of the container's usage it counts only this process, because the rest is mostly page cache.
func readAvailableMemory(readLimit memlimit.Provider) (byteCount uint64) {
	byteCount = math.MaxUint64
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return byteCount
	}
	if memory, err := files.Meminfo(); err == nil && memory.MemAvailableBytes != nil {
		byteCount = *memory.MemAvailableBytes
	}
	limitBytes, limitErr := readLimit()
	process, err := files.Self()
	if limitErr != nil || err != nil {
		return byteCount
	}
	status, _ := process.NewStatus() // After an error only the limit counts.
	return min(byteCount, limitBytes-min(status.VmRSS, limitBytes))
}
