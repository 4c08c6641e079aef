// Package storekit defines what a database must implement to hold a shard of a genpin store. Package server runs
// the store protocol over a Backend, and package conformance tests the result. docs/store-protocol.md is the guide.
//
// Invariants of a Backend:
//   - Data and ReplicaState change together: after a crash, Load returns a state and exactly that state's data.
//   - A read at generation G returns, for each (key, subkey), the newest version at or below G.
//   - A backfill mutation is skipped if the newest version of its (key, subkey), put or delete, is not from a
//     backfill and is newer than the control's backfill_generation. Such a delete is retained for that purpose.
package storekit

import (
	"context"
	"errors"
	"syscall"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// Errors that the runtime recovers from when a Backend wraps them. Any other error of a writer method ends the
// process, and any other error of a read fails that read.
var (
	// ErrCorrupt from Load makes the runtime replace the data by calling Restore.
	ErrCorrupt = errors.New("data is corrupt")
	// ErrUnavailable from a writer method makes the runtime stop answering and call Load until it succeeds.
	ErrUnavailable = errors.New("backend is unavailable")
	// ErrDiskFull from Commit makes the runtime repeat the call with the same batch. Reads continue.
	ErrDiskFull error = syscall.ENOSPC
	// ErrInvalidQuery marks a search that no replica can answer, such as one with the wrong dimension.
	ErrInvalidQuery = errors.New("invalid query")
)

// IsDiskFull reports whether err wraps ErrDiskFull or reports an exceeded disk quota.
func IsDiskFull(err error) bool {
	return errors.Is(err, ErrDiskFull) || errors.Is(err, syscall.EDQUOT)
}

// Backend is the durable multi-version map (key, subkey) -> bytes of one replica.
//
// The runtime calls at most one writer method at a time, and the other methods concurrently with anything. It reads
// only committed generations, and discards a result if the floor passed its generation or Load or Restore began
// meanwhile, so a Backend need not synchronize reads with Collect or Restore.
type Backend interface {
	// Load is the first writer method to be called. It returns the committed state, which is empty for new data.
	Load(ctx context.Context) (*genpinv1.ReplicaState, error)

	// Commit is the writer method that applies a batch and stores AdvanceState(previous state, batch), atomically.
	// The batch is durable and readable once Commit returns nil.
	Commit(ctx context.Context, batch *genpinv1.CommitBatch) error

	// Collect is the writer method that removes about versionLimit of the versions that no generation at or above
	// the committed floor can see. more reports that another call has work to do. It is called after every Commit
	// and ten times a second while idle, so it must be cheap when there is no work.
	Collect(ctx context.Context, versionLimit int) (more bool, err error)

	// Restore is the writer method that replaces all data by state and the chunks that readChunk returns before
	// io.EOF. A chunk is valid until the next call. After a failure the data is either the previous data or empty.
	Restore(ctx context.Context, state *genpinv1.ReplicaState, readChunk func() ([]byte, error)) error

	// Lookup writes one result for each lookup, in order.
	Lookup(ctx context.Context, lookups []Lookup, results *Results) error

	// OpenSnapshot returns a consistent view of the committed state and its data.
	OpenSnapshot(ctx context.Context) (Snapshot, error)

	// GetStatistics returns the current sizes without blocking.
	GetStatistics() Statistics

	// Close is the last method to be called.
	Close() error
}

// Searcher is the additional method of a Backend of the document store.
type Searcher interface {
	// Search returns one result for each query, in order. ctx ends once nobody waits for them.
	Search(ctx context.Context, queries []*genpinv1.SearchQuery) []SearchResult
}

// SearchResult is the outcome of one search.
type SearchResult struct {
	Hits []*genpinv1.SearchHit
	// InvalidDocumentCount is the number of the shard's documents that are marks at the query's generation.
	InvalidDocumentCount uint64
	// MissingVectorCount is the number of its other shared documents that have no usable vector of the query's name.
	MissingVectorCount uint64
	// KeywordWeights is nil, except in the built-in engines' results for a query with a text.
	KeywordWeights *genpinv1.KeywordWeights
	// IsDeclined may be set only for a query with is_declinable.
	IsDeclined bool
	Err        error
	// Release is optional. The replica calls it at most once, after its last use of Hits, so that their memory can be reused.
	Release func()
}

// Snapshot produces every version that the generations from its state's floor to its state's generation can see,
// and the deletes that an open backfill needs. The versions of one key are consecutive, ordered by ascending subkey
// and then by descending generation.
type Snapshot interface {
	GetState() *genpinv1.ReplicaState
	// AppendChunk appends versions to buffer, as AppendVersion encodes them, until it has added about targetBytes.
	AppendChunk(buffer []byte, targetBytes int) (extended []byte, isLast bool, err error)
	Close()
}

// Statistics describes a shard. Its sizes are the total lengths of keys, subkeys and values.
type Statistics struct {
	// LiveBytes counts the newest version of each (key, subkey).
	LiveBytes uint64
	// HistoryBytes counts superseded versions. It must reach 0 once the floor equals the committed generation and
	// Collect has finished, or a replica at its history budget would never resume.
	HistoryBytes uint64
	// InvalidItemCount is the number of newest versions that are marks. It needs the capability InvalidItems.
	InvalidItemCount uint64
}

// AdvanceState returns the state that follows from committing batch in state.
func AdvanceState(state *genpinv1.ReplicaState, batch *genpinv1.CommitBatch) *genpinv1.ReplicaState {
	next := &genpinv1.ReplicaState{
		HistoryId:  batch.HistoryId,
		Generation: batch.ThroughGeneration,
		Floor:      batch.Floor,
		Control:    state.Control,
	}
	for _, slice := range batch.Slices {
		if slice.Control != nil {
			next.Control = slice.Control
		}
	}
	return next
}
