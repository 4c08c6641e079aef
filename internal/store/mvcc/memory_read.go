package mvcc

import (
	"bytes"

	"github.com/bilmora/genpin/internal/arena"
)

// A scan or export releases its stripe lock after this many versions or copied
// bytes. The writer may be waiting for the lock, and other readers behind it.
const (
	maxVersionsPerLock = 256
	maxBytesPerLock    = 64 << 10
)

// Get implements Reader.
func (e *memoryEngine) Get(key, subkey []byte, generation uint64, buffer []byte) ([]byte, uint64, error) {
	s, tag := e.splitHash(e.hashKey(key))
	s.mutex.RLock()
	if s.slots == nil {
		s.mutex.RUnlock()
		return buffer, 0, ErrClosed
	}
	_, found := s.findKey(&e.memory, tag, key)
	versions := newCursor(&e.memory, &found)
	versions.seek(subkey, generation)
	extended, versionGeneration := buffer, uint64(0)
	if versions.isAtSubkey(subkey) && !versions.current.isTombstone() {
		extended, versionGeneration = append(buffer, versions.current.getValue(&e.memory)...), versions.current.getGeneration()
	}
	s.mutex.RUnlock()
	if err := e.checkFloor(generation); err != nil {
		return buffer, 0, err
	}
	return extended, versionGeneration, nil
}

// Scan implements Reader.
func (e *memoryEngine) Scan(key []byte, generation uint64, options ScanOptions, rows *Rows) (more bool, err error) {
	rows.Reset()
	s, tag := e.splitHash(e.hashKey(key))
	startSubkey, startGeneration := options.getStart(generation)
	for done := false; !done; startSubkey, startGeneration = rows.scratch, generation {
		s.mutex.RLock()
		if s.slots == nil {
			s.mutex.RUnlock()
			rows.Reset()
			return false, ErrClosed
		}
		_, found := s.findKey(&e.memory, tag, key)
		versions := newCursor(&e.memory, &found)
		versions.seek(startSubkey, startGeneration)
		var copies deferredCopies
		done, more = scanVersions(&versions, generation, &options, rows, &copies)
		copies.flush(rows)
		s.mutex.RUnlock()
	}
	if err := e.checkFloor(generation); err != nil {
		rows.Reset()
		return false, err
	}
	return more, nil
}

// scanVersions appends rows for the duration of one lock acquisition. Unless
// done, it leaves the subkey at which to resume in rows.scratch.
func scanVersions(versions *cursor, generation uint64, options *ScanOptions, rows *Rows, copies *deferredCopies) (done, more bool) {
	maxDataLength := len(rows.data) + maxBytesPerLock
	for versionCount := 0; versions.isValid(); versionCount++ {
		current := versions.current
		subkey := current.getSubkey()
		if !bytes.HasPrefix(subkey, options.Prefix) {
			break
		}
		if versionCount == maxVersionsPerLock || len(rows.data) >= maxDataLength {
			rows.scratch = append(rows.scratch[:0], subkey...)
			return false, false
		}
		if current.getGeneration() > generation {
			versions.advance(subkey, generation)
			continue
		}
		if !current.isTombstone() {
			if rows.isFull(options) {
				return true, true
			}
			row := Row{subkey, current.getValue(versions.memory), current.getGeneration()}
			if current.hasReference() {
				copies.appendRow(rows, row)
			} else {
				rows.Append(row)
			}
		}
		versions.advance(subkey, 0)
	}
	return true, false
}

// valuePrefetchBytes is the part of a value that is prefetched. The processor's
// own prefetcher follows a longer copy.
const valuePrefetchBytes = 256

// deferredCopies postpones copying values out of their blocks, so that the cache
// misses of a key's values overlap. It must be flushed before the lock is released.
type deferredCopies struct {
	values  [8][]byte
	offsets [8]int
	count   int
}

func (d *deferredCopies) appendRow(rows *Rows, row Row) {
	arena.Prefetch(row.Value[:min(len(row.Value), valuePrefetchBytes)])
	if d.count == len(d.values) {
		d.flush(rows)
	}
	d.values[d.count], d.offsets[d.count] = row.Value, rows.reserveRow(row)
	d.count++
}

func (d *deferredCopies) flush(rows *Rows) {
	for index, value := range d.values[:d.count] {
		copy(rows.data[d.offsets[index]:], value)
	}
	d.count = 0
}
