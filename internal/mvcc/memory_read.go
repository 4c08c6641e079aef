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
	if s.buckets == nil {
		s.mutex.RUnlock()
		return buffer, 0, ErrClosed
	}
	_, found := s.findKey(&e.memory, tag, key)
	versions := newCursor(&e.memory, &found)
	versions.seek(subkey, generation)
	extended, versionGeneration := buffer, uint64(0)
	if versions.isAtSubkey(subkey) && !versions.current.isTombstone() {
		extended = e.dictionary.appendValue(buffer, versions.current.getStoredValue(&e.memory))
		versionGeneration = versions.current.getGeneration()
	}
	s.mutex.RUnlock()
	if err := e.checkFloor(generation); err != nil {
		return buffer, 0, err
	}
	return extended, versionGeneration, nil
}

// Prefetch implements Reader.
func (e *memoryEngine) Prefetch(key []byte, stage PrefetchStage) {
	s, tag := e.splitHash(e.hashKey(key))
	if !s.mutex.TryRLock() {
		return
	}
	if s.buckets != nil {
		s.prefetchKey(&e.memory, tag, stage)
	}
	s.mutex.RUnlock()
}

// Scan implements Reader.
func (e *memoryEngine) Scan(key []byte, generation uint64, options ScanOptions, rows *Rows) (more bool, err error) {
	rows.Reset()
	s, tag := e.splitHash(e.hashKey(key))
	startSubkey, startGeneration := options.getStart(generation)
	needsPointRead := options.IncludesEmptySubkey
	for done := false; !done; {
		s.mutex.RLock()
		if s.buckets == nil {
			s.mutex.RUnlock()
			return rows.finishScan(false, ErrClosed)
		}
		_, found := s.findKey(&e.memory, tag, key)
		versions := newCursor(&e.memory, &found)
		copies := valueCopier{dictionary: e.dictionary}
		if needsPointRead {
			readEmptySubkey(&versions, generation, &options, rows, &copies)
		}
		done = options.IsPointRead || rows.RequiredBytes > 0
		if !done {
			versions.seek(startSubkey, startGeneration)
			done, more = scanVersions(&versions, generation, &options, rows, &copies)
		}
		copies.flush(rows)
		s.mutex.RUnlock()
		startSubkey = rows.scratch
		startGeneration = generation
		needsPointRead = false
	}
	return rows.finishScan(more, e.checkFloor(generation))
}

func readEmptySubkey(versions *cursor, generation uint64, options *ScanOptions, rows *Rows, copies *valueCopier) {
	versions.seek(nil, generation)
	if !versions.isAtSubkey(nil) || versions.current.isTombstone() {
		return
	}
	stored := versions.current.getStoredValue(versions.memory)
	if rows.admitPointRead(options, copies.dictionary.getValueLength(stored)) {
		copies.appendVersion(rows, versions.current, stored)
	}
}

// scanVersions appends rows for the duration of one lock acquisition. Unless
// done, it leaves the subkey at which to resume in rows.scratch.
func scanVersions(versions *cursor, generation uint64, options *ScanOptions, rows *Rows, copies *valueCopier) (done, more bool) {
	maxDataLength := len(rows.data) + maxBytesPerLock
	for subkeyCount := 0; versions.isValid(); subkeyCount++ {
		subkey := versions.current.getSubkey()
		if !bytes.HasPrefix(subkey, options.Prefix) {
			break
		}
		if subkeyCount == maxVersionsPerLock || len(rows.data) >= maxDataLength {
			rows.scratch = append(rows.scratch[:0], subkey...)
			return false, false
		}
		hasVersion := true
		if versions.current.getGeneration() > generation {
			versions.advance(subkey, generation)
			hasVersion = versions.isAtSubkey(subkey)
		}
		if hasVersion && !versions.current.isTombstone() {
			stored := versions.current.getStoredValue(versions.memory)
			if !rows.admitMatch(options, len(subkey)+copies.dictionary.getValueLength(stored)) {
				return true, true
			}
			copies.appendVersion(rows, versions.current, stored)
		} else if !rows.skipSubkey(options, subkey) {
			return true, true
		}
		if hasVersion {
			versions.advance(subkey, 0)
		}
	}
	return true, false
}

// valuePrefetchBytes is the part of a value that is prefetched. The processor's
// own prefetcher follows a longer copy.
const valuePrefetchBytes = 256

// valueCopier appends rows. It postpones copying values out of their blocks, so that
// the cache misses of a key's values overlap, and must be flushed before the lock is released.
type valueCopier struct {
	dictionary *dictionary
	stored     [8][]byte
	offsets    [8]int
	count      int
}

func (c *valueCopier) appendVersion(rows *Rows, version entry, stored []byte) {
	offset := rows.reserveRow(version.getSubkey(), c.dictionary.getValueLength(stored), version.getGeneration())
	if !version.hasReference() {
		c.dictionary.appendValue(rows.data[:offset], stored)
		return
	}
	arena.Prefetch(stored[:min(len(stored), valuePrefetchBytes)])
	if c.count == len(c.stored) {
		c.flush(rows)
	}
	c.stored[c.count] = stored
	c.offsets[c.count] = offset
	c.count++
}

func (c *valueCopier) flush(rows *Rows) {
	for index, stored := range c.stored[:c.count] {
		c.dictionary.appendValue(rows.data[:c.offsets[index]], stored)
	}
	c.count = 0
}
