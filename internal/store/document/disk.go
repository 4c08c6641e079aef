package document

import (
	"context"
	"errors"

	"github.com/bilmora/genpin/internal/mvcc"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/internal/vector"
)

// diskRows is the inner engine of a Store on disk. A vector.RecordID does not outlast its process, so it divides the
// inner value of a shared document: the record is in memory, and the whole value is in the disk engine like every other
// row. So the disk engine alone answers lookups, and RebuildIndex derives everything else from it.
type diskRows struct {
	*mvcc.DiskEngine
	// records has the same versions of the shared documents, with only the record as their value.
	records mvcc.Engine
	// isRebuilding makes Import leave the disk engine alone, which has the versions already.
	isRebuilding           bool
	diskChunk, recordChunk []byte
}

// NewDiskStore returns an empty shard whose rows are in engine, of which it takes ownership. The Index must have
// Options.KeepsBodiesInEngine.
func (x *Index) NewDiskStore(engine *mvcc.DiskEngine) *Store {
	return x.NewStore(&diskRows{DiskEngine: engine, records: mvcc.NewMemoryEngine()})
}

// GetDiskEngine returns the engine of NewDiskStore, or nil. Its values are whole.
func (s *Store) GetDiskEngine() *mvcc.DiskEngine {
	if rows, isOnDisk := s.Engine.(*diskRows); isOnDisk {
		return rows.DiskEngine
	}
	return nil
}

// RebuildIndex takes the place of Import once the disk engine has loaded a manifest of the generations from floor to
// generation. It reads the shared documents, and the own ones only to tell marks of different vectors apart.
func (s *Store) RebuildIndex(ctx context.Context, floor, generation uint64) error {
	rows := s.Engine.(*diskRows)
	rows.isRebuilding = true
	defer func() { rows.isRebuilding = false }()
	importChunk := func(chunk []byte) error { return errors.Join(s.Import(chunk), ctx.Err()) }
	markCount := rows.DiskEngine.GetStatistics().MarkCount
	hasNamedVectors := len(*s.namedVectors.Load()) > 0 || len(s.vectorEnds) > 0
	readsOwnRows := markCount > 0 && hasNamedVectors
	export := rows.ExportSharedKeys
	if readsOwnRows {
		export = rows.DiskEngine.Export
	}
	inner, err := export(floor, generation)
	if err != nil {
		return err
	}
	// The exporter leaves out the vectors that were dropped.
	whole := &exporter{store: s, inner: &recordlessExporter{Exporter: inner}, floor: floor, vectorEnds: s.vectorEnds}
	defer whole.Close()
	var importedMarkCount int64
	var previous importState
	err = mvcc.VisitChunks(whole, func(chunk []byte) error {
		if markCount > 0 {
			importedMarkCount += countNewestMarks(chunk, &previous)
		}
		return importChunk(chunk)
	})
	if !readsOwnRows {
		s.ownMarkCount.Add(markCount - importedMarkCount)
	}
	return err
}

// countNewestMarks returns the number of marks among the newest versions of chunk. previous carries over to the next chunk.
func countNewestMarks(chunk []byte, previous *importState) (count int64) {
	_ = mvcc.DecodeChunk(chunk, func(version mvcc.Version) error { // Import reports a corrupt chunk.
		if previous.advance(&version).end == noEnd && storewire.IsMark(version.Value) {
			count++
		}
		return nil
	})
	return count
}

// splitMutation returns the parts of a shared document's mutation for the disk engine and for records.
func splitMutation(inner mvcc.Mutation) (whole, record mvcc.Mutation) {
	whole = inner
	record = inner
	if !inner.Delete {
		record.Value = inner.Value[:recordIDBytes]
		whole.Value = inner.Value[recordIDBytes:]
	}
	return whole, record
}

func (r *diskRows) Apply(generation uint64, mutation mvcc.Mutation) (bool, error) {
	if !isSharedDocument(mutation.Key, mutation.Subkey) {
		return r.DiskEngine.Apply(generation, mutation)
	}
	whole, record := splitMutation(mutation)
	if applied, err := r.DiskEngine.Apply(generation, whole); !applied || err != nil {
		return applied, err
	}
	// The disk engine has decided that the mutation is not skipped.
	record.Backfill = false
	return r.records.Apply(generation, record)
}

func (r *diskRows) Get(key, subkey []byte, generation uint64, buffer []byte) ([]byte, uint64, error) {
	if !isSharedDocument(key, subkey) {
		return r.DiskEngine.Get(key, subkey, generation, buffer)
	}
	extended, versionGeneration, err := r.records.Get(key, subkey, generation, buffer)
	if err == nil && versionGeneration != 0 {
		extended, versionGeneration, err = r.DiskEngine.Get(key, subkey, generation, extended)
	}
	if err != nil {
		return buffer, 0, err
	}
	return extended, versionGeneration, nil
}

// Scan gives a shared document no record, which only the writer needs.
func (r *diskRows) Scan(key []byte, generation uint64, options mvcc.ScanOptions, rows *mvcc.Rows) (bool, error) {
	more, err := r.DiskEngine.Scan(key, generation, options, rows)
	if rows.Len() > 0 && isSharedDocument(key, rows.At(0).Subkey) {
		rows.ReplaceValue(0, appendInnerValue(nil, noRecord, rows.At(0).Value))
	}
	return more, err
}

func (r *diskRows) Export(floor, generation uint64) (mvcc.Exporter, error) {
	inner, err := r.DiskEngine.Export(floor, generation)
	if err != nil {
		return nil, err
	}
	return &recordlessExporter{Exporter: inner}, nil
}

// recordlessExporter turns the whole values of shared documents into inner values without a record.
type recordlessExporter struct {
	mvcc.Exporter
	chunk, value []byte
}

func (e *recordlessExporter) Next(buffer []byte, targetBytes int) (_ []byte, isDone bool, err error) {
	if e.chunk, isDone, err = e.Exporter.Next(e.chunk[:0], targetBytes); err != nil {
		return buffer, false, err
	}
	err = mvcc.DecodeChunk(e.chunk, func(version mvcc.Version) error {
		if !version.Delete && isSharedDocument(version.Key, version.Subkey) {
			e.value = appendInnerValue(e.value[:0], noRecord, version.Value)
			version.Value = e.value
		}
		buffer = mvcc.AppendChunkVersion(buffer, version)
		return nil
	})
	return buffer, isDone, err
}

func (r *diskRows) Collect(floor uint64, versionLimit int) (bool, error) {
	hasMoreRows, err := r.DiskEngine.Collect(floor, versionLimit)
	if err != nil {
		return false, err
	}
	hasMoreRecords, err := r.records.Collect(floor, versionLimit)
	return hasMoreRows || hasMoreRecords, err
}

func (r *diskRows) Import(chunk []byte) error {
	r.diskChunk = r.diskChunk[:0]
	r.recordChunk = r.recordChunk[:0]
	err := mvcc.DecodeChunk(chunk, func(version mvcc.Version) error {
		if isSharedDocument(version.Key, version.Subkey) {
			record := version
			version.Mutation, record.Mutation = splitMutation(version.Mutation)
			r.recordChunk = mvcc.AppendChunkVersion(r.recordChunk, record)
		}
		if !r.isRebuilding {
			r.diskChunk = mvcc.AppendChunkVersion(r.diskChunk, version)
		}
		return nil
	})
	if err == nil && !r.isRebuilding {
		err = r.DiskEngine.Import(r.diskChunk)
	}
	if err != nil {
		return err
	}
	return r.records.Import(r.recordChunk)
}

func (r *diskRows) FinishImport(floor, backfillBegin uint64) error {
	return errors.Join(r.DiskEngine.FinishImport(floor, backfillBegin), r.records.FinishImport(floor, 0))
}

func (r *diskRows) Close() error { return errors.Join(r.DiskEngine.Close(), r.records.Close()) }

// removeVector returns a whole value, which may be a mark, without its default vector.
func removeVector(value []byte) []byte {
	if storewire.IsMark(value) {
		return value
	}
	_, body := storewire.SplitDocument(value)
	return body
}

// readBody is getBody, through session if the store is on disk.
func (s *Store) readBody(session *mvcc.DiskSession, id []byte, generation uint64, buffer []byte) ([]byte, uint64, error) {
	engine := s.GetDiskEngine()
	if engine == nil {
		return s.getBody(id, generation, buffer)
	}
	extended, versionGeneration, err := session.Bind(engine).Get(id, nil, generation, buffer)
	return extended[:len(buffer)+len(removeVector(extended[len(buffer):]))], versionGeneration, err
}

// prefetchBodies lets the first body that is missing from the cache be read together with the others.
func (p *pendingSearch) prefetchBodies(hits []vector.Hit) {
	for _, hit := range hits {
		if engine := p.stores[hit.ShardIndex].GetDiskEngine(); engine != nil {
			p.session.Bind(engine).Prefetch(hit.ID, mvcc.PrefetchStageCount-1)
		}
	}
}
