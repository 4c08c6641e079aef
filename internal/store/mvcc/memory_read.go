package mvcc

import "bytes"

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
		done, more = scanVersions(&versions, generation, &options, rows)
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
func scanVersions(versions *cursor, generation uint64, options *ScanOptions, rows *Rows) (done, more bool) {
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
			rows.Append(Row{subkey, current.getValue(versions.memory), current.getGeneration()})
		}
		versions.advance(subkey, 0)
	}
	return true, false
}
