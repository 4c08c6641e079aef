package vector

import "context"

// PurgeExpiredRows implements Searcher.
func (x *Index) PurgeExpiredRows(ctx context.Context) error {
	if err := x.mergeSegments(ctx, purgingMerge); err != nil {
		return err
	}
	// Only a merge adds free records.
	x.mergeMutex.Lock()
	defer x.mergeMutex.Unlock()
	for first := 0; x.records.clearFreeVectors(first); first += reclaimBatchRecords {
	}
	return nil
}

// clearFreeVectors overwrites the vectors of a batch of free records, from position first. It reports whether there was one.
func (r *RecordStore) clearFreeVectors(first int) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isClosed || first >= len(r.freeRecords) {
		return false
	}
	for _, record := range r.freeRecords[first:min(first+reclaimBatchRecords, len(r.freeRecords))] {
		clear(r.getVector(record))
	}
	return true
}
