package vector

import (
	"context"
	"time"
)

// Searcher answers queries over the rows of one RecordStore. Index is the exact one. A result must depend only on the
// query and on the rows that are visible at its generation, never on their order of insertion or their shards.
// A Searcher is safe for concurrent use, and ends with its RecordStore.
type Searcher interface {
	// Search returns one result for each query. A query must name a generation whose Insert and Delete calls have all
	// returned in its shards. A nil parallelize uses the calling goroutine alone.
	Search(queries []Query, parallelize Parallelizer) []Result
	// GetEfficientBatchSize returns the number of queries beyond which a batch gets little cheaper per query.
	GetEfficientBatchSize() int
	// PaceBulkInsert precedes an insert that may be delayed in favor of searches. It returns the time that it slept.
	PaceBulkInsert() time.Duration
	// PrepareSearches returns once searches of the rows inserted so far have their usual cost, or ctx has ended.
	PrepareSearches(ctx context.Context)
	// PurgeExpiredRows returns once no row that had expired before the call is in a segment, and its vector is overwritten.
	PurgeExpiredRows(ctx context.Context) error
	// ExpectApproximateSearches says whether most searches are or will be approximate. It never changes a result.
	ExpectApproximateSearches(isExpected bool)
	// BuildDefinition returns an index for Query.Approximate.
	BuildDefinition(ctx context.Context, encoded []byte) (*ApproximateIndex, error)
}

// recordObserver is the side of a Searcher that its RecordStore calls. The methods other than encodeVector and close
// are called under RecordStore.mutex.
type recordObserver interface {
	// encodeVector does the work of an insert that needs no lock, for addRecord.
	encodeVector(vector []float32, encoded *encodedVector)
	// admitRecord precedes addRecord. After an error the searcher does not refer to the record.
	admitRecord() error
	// addRecord makes a complete, live record searchable. After an error the record must expire.
	addRecord(record RecordID, labels [][]byte, properties []byte, encoded *encodedVector) error
	// noteChanges reports that count rows were deleted or have expired.
	noteChanges(count int)
	// countBytes returns the memory of the searcher's own structures.
	countBytes() int
	// close returns once the searcher no longer reads any record. Its later searches fail with ErrClosed.
	close()
}
