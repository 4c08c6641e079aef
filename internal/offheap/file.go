package offheap

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// mapFile returns size zero bytes in a nameless file of directory, which ends with the mapping or the process.
func mapFile(directory string, size int) (mapping []byte, err error) {
	file, err := os.CreateTemp(directory, "spill-")
	if err != nil {
		return nil, err
	}
	defer file.Close() //nolint:errcheck // The mapping keeps the file, and nothing in it has to be durable.
	err = os.Remove(file.Name())
	// A full disk fails a write, whereas it would kill the process at a store to a hole of the mapping.
	zeros := make([]byte, min(size, hugePageBytes/8))
	for offset := 0; offset < size && err == nil; offset += len(zeros) {
		_, err = file.Write(zeros)
	}
	if err == nil {
		mapping, err = unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	}
	if err != nil {
		return nil, fmt.Errorf("map %d bytes of a file in %s: %w", size, directory, err)
	}
	return mapping, nil
}
