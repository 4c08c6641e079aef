// Package mvcc is the multi-version map (key, subkey) -> bytes under the
// feature, graph and document stores. An engine is not durable by itself: package
// local rebuilds it from a commit log and a checkpoint, which is an export of
// the memory engine, or a manifest of the segments of a DiskEngine.
//
// Invariants:
//   - A (key, subkey) has at most one version per generation. A delete is a
//     version, called a tombstone.
//   - A read at generation G returns the newest version at or below G. Once G
//     is completely applied, that result never changes: it is returned until
//     the floor passes G, and ErrBelowFloor is returned afterwards.
//   - A tombstone written after a backfill's begin generation is retained until
//     the floor reaches that backfill's end generation, so every export taken
//     inside the backfill contains it.
package mvcc

import "errors"

// Sizes that the engines can represent. User-visible limits are lower.
const (
	MaxKeyBytes    = 4095
	MaxSubkeyBytes = 4095
	MaxValueBytes  = 32 << 20
)

var (
	// ErrBelowFloor reports a read or export at a generation below the floor
	// that was passed to Collect or FinishImport.
	ErrBelowFloor = errors.New("mvcc: generation is below the collection floor")
	// ErrClosed reports a call on a closed engine.
	ErrClosed = errors.New("mvcc: engine is closed")
	// ErrDamaged reports that an engine cannot read one of its files. Its later
	// reads and writes fail too, so it must be replaced.
	ErrDamaged = errors.New("mvcc: a file of the engine is damaged")
)

// Reader is the part of an Engine that any number of goroutines may call
// concurrently with each other and with the writer. Only the writer may read a
// generation that is not completely applied. Results are copies that the caller
// owns.
type Reader interface {
	// Get appends the value of (key, subkey) at generation to buffer. It returns
	// the extended buffer and the generation that wrote the value, which is 0
	// if the subkey is absent or deleted.
	Get(key, subkey []byte, generation uint64, buffer []byte) (extended []byte, versionGeneration uint64, err error)

	// Scan replaces the contents of rows with the subkeys of key that exist at
	// generation and match options, in ascending byte order. more reports that
	// a limit ended the scan, and that a further subkey matches or, after
	// options.VersionLimit, may match.
	Scan(key []byte, generation uint64, options ScanOptions, rows *Rows) (more bool, err error)

	// Prefetch starts loading memory that a read of key will need. Each stage
	// depends on the one before, so a caller runs it for many keys before the next.
	Prefetch(key []byte, stage PrefetchStage)

	// Export starts an export of every version needed to read the generations
	// from floor to generation inclusive, and of no version superseded at or
	// below floor. Collect does not pass floor until the Exporter is closed.
	Export(floor, generation uint64) (Exporter, error)

	// GetStatistics returns the current counters in constant time.
	GetStatistics() Statistics
}

// PrefetchStage is one of the dependent cache misses of a read.
type PrefetchStage int

// The stages, in order.
const (
	prefetchBucket PrefetchStage = iota
	prefetchRecord
	PrefetchStageCount
)

// Engine is a multi-version map. The methods outside Reader are the writer's:
// at most one of them may run at a time. No method retains its arguments.
type Engine interface {
	Reader

	// Apply writes one mutation at generation, which must be at least 1 and not
	// below that of an earlier call. The last write of a generation wins.
	// applied is false only for a skipped backfill mutation: one whose
	// (key, subkey) has a newest version, put or tombstone, that is not from a
	// backfill and is newer than the open backfill's begin generation.
	// After an error that wraps syscall.ENOSPC nothing was written, and the
	// mutations of generation can be applied again from the first.
	Apply(generation uint64, mutation Mutation) (applied bool, err error)

	// BeginBackfill opens a backfill with the given begin generation. Call it
	// before applying any later generation. At most one backfill is open.
	BeginBackfill(generation uint64) error

	// EndBackfill closes the open backfill. Call it after applying the
	// backfill mutations of generation.
	EndBackfill(generation uint64) error

	// Collect raises the floor and removes about versionLimit versions at most
	// that no read at or above the floor needs. more reports that another call
	// with the same floor has work to do. Its cost is proportional to the
	// versions removed. A floor below an earlier one means the earlier one.
	Collect(floor uint64, versionLimit int) (more bool, err error)

	// GetCollectedGeneration returns a generation such that no later export has a
	// version that was superseded or deleted at or below it. A DiskEngine returns 0,
	// and has GetErasedGeneration instead. It is safe for concurrent use.
	GetCollectedGeneration() uint64

	// Import adds one chunk of an export, from any kind of engine, to a new
	// engine. Chunks must arrive whole and in order, followed by FinishImport,
	// before any other call. After an error the engine can only be closed.
	Import(chunk []byte) error

	// FinishImport ends an import. floor is the export's floor. backfillBegin
	// is the begin generation of the backfill that was open after the export's
	// last generation, or 0 if none was.
	FinishImport(floor, backfillBegin uint64) error

	// Close releases all memory and files. Concurrent and later reads either
	// complete or return ErrClosed.
	Close() error
}

// Exporter produces the chunks of one export. One goroutine at a time may use
// it, concurrently with the engine's writer and readers.
type Exporter interface {
	// Next appends the next chunk to buffer and returns the extended buffer.
	// The chunk exceeds targetBytes by one version at most, and may be empty.
	// done reports that this chunk is the last. DecodeChunk reads a chunk.
	Next(buffer []byte, targetBytes int) (extended []byte, done bool, err error)

	// Close lets collection pass the export's floor. It is idempotent.
	Close()
}

// Mutation is a put or a delete of one (key, subkey).
type Mutation struct {
	Key    []byte
	Subkey []byte
	// Value may be empty. It is ignored if Delete is set.
	Value  []byte
	Delete bool
	// Backfill marks a mutation of the open backfill.
	Backfill bool
}

// Version is a mutation together with the generation that applied it.
type Version struct {
	Mutation
	Generation uint64
}

// ScanOptions selects subkeys of one key. The zero value selects all.
type ScanOptions struct {
	// Prefix keeps only the subkeys that start with it.
	Prefix []byte
	// After is the exclusive start of the scan if HasAfter is set.
	After    []byte
	HasAfter bool
	// Limit is the maximum row count; 0 means unlimited.
	Limit int
	// ByteLimit ends the scan once the subkeys and values returned total at
	// least this many bytes; 0 means unlimited.
	ByteLimit int
	// MaxBytes ends the scan before the row that would bring that total above
	// it; 0 means unlimited. If no matching row fits, see Rows.RequiredBytes.
	MaxBytes int
	// VersionLimit ends the scan once it has passed this many subkeys that do
	// not exist at the generation; 0 means unlimited. See Rows.ScannedThrough.
	VersionLimit int
	// IncludesEmptySubkey returns the row of the empty subkey first, whatever
	// Prefix and After are. It counts toward the byte limits only.
	IncludesEmptySubkey bool
	// IsPointRead selects no other row.
	IsPointRead bool
}

// Statistics describes an engine's contents. The size of a version is the
// total length of its key, subkey and value.
type Statistics struct {
	// KeyCount is the number of distinct keys that have a version. Only the memory engine counts them.
	KeyCount int64
	// VersionCount is the number of versions, tombstones included.
	VersionCount int64
	// LiveBytes is the size of the newest versions that are not tombstones.
	LiveBytes int64
	// SupersededBytes is the size of the superseded versions. It falls to 0 when
	// collection reaches the last applied generation, also during a backfill.
	SupersededBytes int64
	// TombstoneBytes is the size of the newest versions that are tombstones.
	TombstoneBytes int64
	// MarkCount is the number of newest versions whose value is the mark of an invalid item.
	MarkCount int64
	// AllocatedBytes is the memory held by the engine, free space included.
	AllocatedBytes int64
	// FileBytes is the size of the engine's files.
	FileBytes int64
	// ReservedDiskBytes estimates the free disk space that the engine's next flush and compaction need.
	ReservedDiskBytes int64
}
