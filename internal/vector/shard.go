package vector

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"
)

// closeBatchRecords is the number of records that Shard.Close visits while it holds Index.mutex.
const closeBatchRecords = 1024

// Shard is a set of rows of an Index with its own floor. Different shards may be written concurrently.
type Shard struct {
	index *Index
	// id is never reused within the index.
	id uint32
	// floor and isClosed are written under Index.mutex, before the rows that they expire.
	floor    atomic.Uint64
	isClosed atomic.Bool

	// Index.mutex guards the remaining fields.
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
	// AllocatedBytes is an equal share of the memory of the index, without its label postings.
	AllocatedBytes int
}

// NewShard returns an empty shard.
func (x *Index) NewShard() *Shard {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.lastShardID++
	shard := &Shard{index: x, id: x.lastShardID}
	x.shards = append(x.shards, shard)
	return shard
}

// Insert adds a live row. It retains no memory of row.
func (s *Shard) Insert(row Row) (RecordID, error) {
	x := s.index
	if err := x.validateVector(row.Vector); err != nil {
		return 0, err
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if !s.isOpenLocked() {
		return 0, ErrClosed
	}
	if x.mergeError != nil {
		return 0, x.mergeError
	}
	record, err := x.records.allocate(row.ID, row.Payload)
	if err != nil {
		return 0, err
	}
	header := x.records.getHeader(record)
	stored := x.records.getVector(header)
	copy(stored, row.Vector)
	x.insertion.prepare(x.kernels, stored, math.MaxInt8)
	header.shardID = s.id
	header.created = row.Created
	header.norm = x.insertion.norm
	header.deleted.Store(notDeleted)

	x.obtainOpenTail().appendRow(record, row.Created, &x.insertion, x.computeRowScale(&x.insertion), row.Labels)
	s.statistics.LiveRowCount++
	s.statistics.LivePayloadBytes += len(row.Payload)
	x.recordChanges(1)
	return record, nil
}

func (s *Shard) isOpenLocked() bool { return !s.index.isClosed && !s.isClosed.Load() }

// Delete makes the live row in record invisible from generation on. If that is
// the generation that created it, the row is never visible.
func (s *Shard) Delete(record RecordID, generation uint64) {
	x := s.index
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if !s.isOpenLocked() {
		return
	}
	header := x.records.getHeader(record)
	payloadBytes := header.countPayloadBytes()
	s.statistics.LiveRowCount--
	s.statistics.LivePayloadBytes -= payloadBytes
	x.recordChanges(1)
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
	x := s.index
	x.mutex.Lock()
	defer x.mutex.Unlock()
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
		x.records.getHeader(deleted.record).deleted.Store(expired)
		x.expiredRecords = append(x.expiredRecords, deleted.record)
		s.statistics.SupersededPayloadBytes -= int(deleted.payloadBytes)
		expiredCount++
	}
	s.deletions = s.deletions[expiredCount:]
	x.recordChanges(expiredCount)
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
	x := s.index
	pinned, err := x.pinView()
	if err != nil {
		return err
	}
	defer pinned.release()
	if err := s.checkReadable(generation); err != nil {
		return err
	}
	header := x.records.getHeader(record)
	read(x.records.getBlock(header)[header.idLength:], x.records.getVector(header)[:x.dimension])
	return nil
}

// GetStatistics returns the current counters.
func (s *Shard) GetStatistics() Statistics {
	x := s.index
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if !s.isOpenLocked() {
		return Statistics{}
	}
	statistics := s.statistics
	statistics.SupersededRowCount = len(s.deletions)
	statistics.AllocatedBytes = x.countAllocatedBytes() / len(x.shards)
	return statistics
}

// Close expires every row of the shard. It is idempotent.
func (s *Shard) Close() {
	x := s.index
	x.mutex.Lock()
	wasOpen := s.isOpenLocked()
	s.isClosed.Store(true)
	s.deletions = nil
	x.shards = slices.DeleteFunc(x.shards, func(member *Shard) bool { return member == s })
	recordCount := x.records.usedCount
	x.mutex.Unlock()
	for first := 0; wasOpen && first < recordCount; first += closeBatchRecords {
		s.expireRecords(RecordID(first), RecordID(min(first+closeBatchRecords, recordCount)))
	}
}

func (s *Shard) expireRecords(first, end RecordID) {
	x := s.index
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.isClosed {
		return
	}
	expiredCount := 0
	for record := first; record < end; record++ {
		header := x.records.getHeader(record)
		if header.shardID == s.id && header.deleted.Swap(expired) != expired {
			expiredCount++
		}
	}
	x.recordChanges(expiredCount)
}
