package vector

import (
	"cmp"
	"slices"
	"sync/atomic"
)

// closeBatchRecords is the number of records that Shard.Close visits while it holds RecordStore.mutex.
const closeBatchRecords = 1024

// Shard is a set of rows of a RecordStore with its own floor. Different shards may be written concurrently.
type Shard struct {
	store *RecordStore
	// id is never reused within the store.
	id uint32
	// floor and isClosed are written under RecordStore.mutex, before the rows that they expire.
	floor    atomic.Uint64
	isClosed atomic.Bool

	// RecordStore.mutex guards the remaining fields.
	statistics Statistics
	// deletions describes the rows that were deleted above the floor.
	deletions          []deletion
	areDeletionsSorted bool
}

type deletion struct {
	generation   uint64
	payloadBytes uint32
	record       RecordID
}

// Row is a version of a document.
type Row struct {
	ID     []byte
	Vector []float32
	Labels [][]byte
	// Properties is an encoded google.protobuf.Struct, for Query.Predicate.
	Properties []byte
	// Payload is returned with a hit on request.
	Payload []byte
	// Created is the first generation at which the row is visible.
	Created uint64
}

// Statistics describes the contents of a Shard.
type Statistics struct {
	LiveRowCount int
	// SupersededRowCount is the number of deleted rows that are visible at or above the floor.
	SupersededRowCount int
	// LivePayloadBytes and SupersededPayloadBytes are the payload sizes of those rows.
	LivePayloadBytes, SupersededPayloadBytes int
	// AllocatedBytes is an equal share of the memory of the store and its searcher, without label postings.
	AllocatedBytes int
}

// NewShard returns an empty shard. The store must have a searcher.
func (r *RecordStore) NewShard() *Shard {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.lastShardID++
	shard := &Shard{store: r, id: r.lastShardID}
	r.shards = append(r.shards, shard)
	return shard
}

// Insert adds a live row. It retains no memory of row.
func (s *Shard) Insert(row Row) (RecordID, error) {
	r := s.store
	if err := r.space.validateVector(row.Vector); err != nil {
		return 0, err
	}
	encoded := encodedVectors.Get().(*encodedVector)
	defer encodedVectors.Put(encoded)
	r.searcher.encodeVector(row.Vector, encoded)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !s.isOpenLocked() {
		return 0, ErrClosed
	}
	record, err := r.allocate(row.ID, row.Payload)
	if err != nil {
		return 0, err
	}
	header := r.getHeader(record)
	stored := r.getVector(record)
	copy(stored, row.Vector)
	r.widened.widen(r.space.kernels, stored)
	header.shardID = s.id
	header.created = row.Created
	header.norm = r.widened.norm
	if err := r.searcher.admitRecord(); err != nil {
		header.deleted.Store(expired)
		r.freeBlocks([]RecordID{record})
		r.freeRecords = append(r.freeRecords, record)
		return 0, err
	}
	header.deleted.Store(notDeleted)
	if err := r.searcher.addRecord(record, row.Labels, row.Properties, encoded); err != nil {
		header.deleted.Store(expired)
		return 0, err
	}
	s.statistics.LiveRowCount++
	s.statistics.LivePayloadBytes += len(row.Payload)
	return record, nil
}

func (s *Shard) isOpenLocked() bool { return !s.store.isClosed && !s.isClosed.Load() }

// Delete makes the live row in record invisible from generation on. If that is
// the generation that created it, the row is never visible.
func (s *Shard) Delete(record RecordID, generation uint64) {
	r := s.store
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !s.isOpenLocked() {
		return
	}
	header := r.getHeader(record)
	payloadBytes := header.countPayloadBytes()
	s.statistics.LiveRowCount--
	s.statistics.LivePayloadBytes -= payloadBytes
	r.searcher.noteChanges(1)
	if generation <= max(header.created, s.floor.Load()) {
		header.deleted.Store(expired)
		return
	}
	header.deleted.Store(generation)
	if count := len(s.deletions); count > 0 && generation < s.deletions[count-1].generation {
		s.areDeletionsSorted = false
	}
	s.deletions = append(s.deletions, deletion{generation, uint32(payloadBytes), record})
	s.statistics.SupersededPayloadBytes += payloadBytes
}

// Collect raises the floor. Rows that are invisible at and above it are reclaimed in the background.
func (s *Shard) Collect(floor uint64) {
	r := s.store
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !s.isOpenLocked() {
		return
	}
	floor = max(floor, s.floor.Load())
	s.floor.Store(floor)
	if !s.areDeletionsSorted {
		slices.SortFunc(s.deletions, func(a, b deletion) int { return cmp.Compare(a.generation, b.generation) })
		s.areDeletionsSorted = true
	}
	expiredCount := 0
	for _, deleted := range s.deletions {
		if deleted.generation > floor {
			break
		}
		r.getHeader(deleted.record).deleted.Store(expired)
		r.expiredRecords = append(r.expiredRecords, deleted.record)
		s.statistics.SupersededPayloadBytes -= int(deleted.payloadBytes)
		expiredCount++
	}
	s.deletions = s.deletions[expiredCount:]
	r.searcher.noteChanges(expiredCount)
}

// checkReadable returns nil if no row that is visible at generation has expired so far.
func (s *Shard) checkReadable(generation uint64) error {
	if s.isClosed.Load() {
		return ErrClosed
	}
	if generation < s.floor.Load() {
		return ErrBelowFloor
	}
	return nil
}

// ReadRow calls read with the payload and vector of a row that is visible at
// generation or later. They are valid only during the call.
func (s *Shard) ReadRow(record RecordID, generation uint64, read func(payload []byte, vector []float32)) error {
	r := s.store
	readers, err := r.beginRead()
	if err != nil {
		return err
	}
	defer readers.Done()
	if err := s.checkReadable(generation); err != nil {
		return err
	}
	header := r.getHeader(record)
	read(r.getBlock(header)[header.idLength:], r.getVector(record)[:r.space.dimension])
	return nil
}

// GetStatistics returns the current counters.
func (s *Shard) GetStatistics() Statistics {
	r := s.store
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !s.isOpenLocked() {
		return Statistics{}
	}
	statistics := s.statistics
	statistics.SupersededRowCount = len(s.deletions)
	statistics.AllocatedBytes = (r.countBytes() + r.searcher.countBytes()) / len(r.shards)
	return statistics
}

// Close expires every row of the shard. It is idempotent.
func (s *Shard) Close() {
	r := s.store
	r.mutex.Lock()
	wasOpen := s.isOpenLocked()
	s.isClosed.Store(true)
	s.deletions = nil
	r.shards = slices.DeleteFunc(r.shards, func(member *Shard) bool { return member == s })
	recordCount := r.usedCount
	r.mutex.Unlock()
	for first := 0; wasOpen && first < recordCount; first += closeBatchRecords {
		s.expireRecords(RecordID(first), RecordID(min(first+closeBatchRecords, recordCount)))
	}
}

func (s *Shard) expireRecords(first, end RecordID) {
	r := s.store
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isClosed {
		return
	}
	expiredCount := 0
	for record := first; record < end; record++ {
		header := r.getHeader(record)
		if header.shardID == s.id && header.deleted.Swap(expired) != expired {
			expiredCount++
		}
	}
	r.searcher.noteChanges(expiredCount)
}
