package vector

import (
	"bytes"
	"math/rand/v2"
	"slices"
)

// sampleBatchRecords is the number of records that SampleRows visits while it holds RecordStore.mutex.
const sampleBatchRecords = 32

// SampleRows passes up to limit live rows to visit, evenly spread over the shard from a random start. Only ID, Vector and
// Created are set, and visit may keep them. It holds no lock meanwhile, so a row that changes may be missed.
func (s *Shard) SampleRows(limit int, visit func(Row) error) error {
	r := s.store
	r.mutex.Lock()
	recordCount := uint64(r.usedCount)
	r.mutex.Unlock()
	if recordCount == 0 {
		return nil
	}
	stride := findCoprime(recordCount)
	record := rand.Uint64N(recordCount)
	records := make([]RecordID, 0, sampleBatchRecords)
	for remainingCount := recordCount; remainingCount > 0 && limit > 0; {
		for records = records[:0]; remainingCount > 0 && len(records) < sampleBatchRecords; remainingCount-- {
			records = append(records, RecordID(record))
			record = (record + stride) % recordCount
		}
		rows, err := s.copyLiveRows(records)
		if err != nil {
			return err
		}
		for _, row := range rows[:min(len(rows), limit)] {
			if err := visit(row); err != nil {
				return err
			}
		}
		limit -= len(rows)
	}
	return nil
}

// findCoprime returns a number near the golden section of count that shares no divisor with it. Its multiples modulo
// count visit every index once, and any prefix of them is evenly spread.
func findCoprime(count uint64) uint64 {
	for candidate := uint64(0.618*float64(count)) + 1; ; candidate++ {
		divisor := candidate
		for remainder := count; remainder != 0; {
			divisor, remainder = remainder, divisor%remainder
		}
		if divisor == 1 {
			return candidate
		}
	}
}

// copyLiveRows returns those of records that are live rows of the shard.
func (s *Shard) copyLiveRows(records []RecordID) (rows []Row, _ error) {
	r := s.store
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !s.isOpenLocked() {
		return nil, ErrClosed
	}
	for _, record := range records {
		if header := r.getHeader(record); header.shardID == s.id && header.deleted.Load() == notDeleted {
			rows = append(rows, Row{
				ID: bytes.Clone(r.getID(record)), Vector: slices.Clone(r.getVector(record)[:r.space.dimension]), Created: header.created,
			})
		}
	}
	return rows, nil
}
