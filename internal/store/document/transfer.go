package document

import (
	"bytes"
	"math"
	"slices"

	"github.com/bilmora/genpin/internal/mvcc"
	"github.com/bilmora/genpin/internal/storewire"
)

// exporter rewrites the chunks of the inner engine to hold whole values. It leaves out the vectors that were dropped at
// or below its floor, so a replica that loads the export no longer holds them.
type exporter struct {
	store *Store
	inner mvcc.Exporter
	floor uint64
	// vectorEnds is that of store. Every replica knows the drops at or below floor, so all give the same export.
	vectorEnds map[string]uint64
	// pending holds the decoded versions of innerChunk that no chunk has returned yet.
	pending           []mvcc.Version
	isInnerDone       bool
	innerChunk, value []byte
}

// Export implements mvcc.Reader.
func (s *Store) Export(floor, generation uint64) (mvcc.Exporter, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.exportLocked(floor, generation)
}

func (s *Store) exportLocked(floor, generation uint64) (mvcc.Exporter, error) {
	if floor < s.floor.Load() {
		return nil, mvcc.ErrBelowFloor
	}
	inner, err := s.Engine.Export(floor, generation)
	if err != nil {
		return nil, err
	}
	opened := &exporter{store: s, inner: inner, floor: floor, vectorEnds: s.vectorEnds}
	s.exporters[opened] = struct{}{}
	return opened, nil
}

// Next implements mvcc.Exporter.
func (e *exporter) Next(buffer []byte, targetBytes int) ([]byte, bool, error) {
	if len(e.pending) == 0 && !e.isInnerDone {
		var err error
		if e.innerChunk, e.isInnerDone, err = e.inner.Next(e.innerChunk[:0], targetBytes); err != nil {
			return buffer, false, err
		}
		if err := mvcc.DecodeChunk(e.innerChunk, func(version mvcc.Version) error {
			e.pending = append(e.pending, version)
			return nil
		}); err != nil {
			return buffer, false, err
		}
	}
	dropped := droppedVectors{e.vectorEnds, e.floor}
	for limit := len(buffer) + max(targetBytes, 1); len(e.pending) > 0 && len(buffer) < limit; e.pending = e.pending[1:] {
		version := e.pending[0]
		if !version.Delete && isSharedDocument(version.Key, version.Subkey) {
			var err error
			if e.value, err = e.store.appendWholeValue(e.value[:0], version.Value, e.floor); err != nil {
				return buffer, false, err
			}
			version.Value = e.value
		}
		var isKept bool
		if version.Value, isKept = dropped.filterValue(version.Key, version.Subkey, version.Value); isKept {
			buffer = mvcc.AppendChunkVersion(buffer, version)
		}
	}
	return buffer, len(e.pending) == 0 && e.isInnerDone, nil
}

// Close implements mvcc.Exporter.
func (e *exporter) Close() {
	e.inner.Close()
	e.store.mutex.Lock()
	defer e.store.mutex.Unlock()
	delete(e.store.exporters, e)
}

// noEnd is the end of the lifetime of a newest version.
const noEnd = math.MaxUint64

// lifetime is the generations [first, end) at which a version is visible.
type lifetime struct{ first, end uint64 }

// importState holds the version that was imported last. The versions of a row
// arrive newest first, so its generation ends the lifetime of the next one.
type importState struct {
	key, subkey []byte
	generation  uint64
	innerChunk  []byte
	// documents has the valid versions of the shared document of key, which precede its named vectors. It is empty if the
	// schema has no named vector.
	documents []importedDocument
	// manifests has the versions of the index manifest, newest first.
	manifests []*manifestVersion
}

type importedDocument struct {
	lifetime
	// body is the value without its default vector.
	body []byte
}

// advance records version, and returns its lifetime.
func (state *importState) advance(version *mvcc.Version) lifetime {
	visible := lifetime{version.Generation, noEnd}
	if !bytes.Equal(state.key, version.Key) {
		state.documents = nil
	} else if state.generation != 0 && bytes.Equal(state.subkey, version.Subkey) {
		visible.end = state.generation
	}
	state.key = append(state.key[:0], version.Key...)
	state.subkey = append(state.subkey[:0], version.Subkey...)
	state.generation = version.Generation
	return visible
}

// Import implements mvcc.Engine.
func (s *Store) Import(chunk []byte) error {
	state := &s.importState
	state.innerChunk = state.innerChunk[:0]
	err := mvcc.DecodeChunk(chunk, func(version mvcc.Version) (err error) {
		s.paceInsert(&version.Mutation)
		visible := state.advance(&version)
		if isSharedDocument(version.Key, version.Subkey) {
			s.lastDocumentGeneration = max(s.lastDocumentGeneration, version.Generation)
		}
		if !storewire.IsIndexKey(version.Key) && !storewire.IsOwnerKey(version.Key) {
			s.noteImportedWrite(version.Generation)
		}
		switch {
		case version.Delete:
		case storewire.IsIndexKey(version.Key):
			err = s.importIndexRow(&version)
		case isSharedDocument(version.Key, version.Subkey):
			err = s.importSharedDocument(&version.Mutation, visible)
		default:
			err = s.importOtherRow(&version.Mutation, visible)
		}
		state.innerChunk = mvcc.AppendChunkVersion(state.innerChunk, version)
		return err
	})
	if err != nil {
		return err
	}
	return s.Engine.Import(state.innerChunk)
}

func (s *Store) noteImportedWrite(generation uint64) {
	s.lastWriteGeneration.Store(max(s.lastWriteGeneration.Load(), generation))
}

// importSharedDocument indexes and counts put, and replaces its value by the inner one.
func (s *Store) importSharedDocument(put *mvcc.Mutation, visible lifetime) error {
	if len(*s.namedVectors.Load()) > 0 && !storewire.IsMark(put.Value) {
		_, body := storewire.SplitDocument(put.Value)
		s.importState.documents = append(s.importState.documents, importedDocument{visible, bytes.Clone(body)})
	}
	if k := s.keywords.Load(); k != nil {
		if err := k.insertVersion(put, visible); err != nil {
			return err
		}
	}
	record, err := s.insertRow(visible.first, put)
	if err != nil {
		return err
	}
	if visible.end != noEnd {
		s.deleteRow(record, visible.end)
	}
	s.documentCounts[classifyDocument(put.Value)].importVersion(visible)
	return nil
}

// importOtherRow indexes and counts the put of a named vector or an own document.
func (s *Store) importOtherRow(put *mvcc.Mutation, visible lifetime) error {
	if visible.end == noEnd && storewire.IsMark(put.Value) {
		s.addMarkCount(put.Subkey, 1)
	}
	named := s.findNamedVector(put.Subkey)
	if named == nil {
		return nil
	}
	// An owner's key has no shared document.
	for _, document := range s.importState.documents {
		if err := s.importNamedRow(named, put, visible, document); err != nil {
			return err
		}
	}
	return nil
}

// FinishImport implements mvcc.Engine.
func (s *Store) FinishImport(floor, backfillBegin uint64) error {
	for kind := range s.documentCounts {
		s.documentCounts[kind].finishImport()
	}
	for _, named := range *s.namedVectors.Load() {
		named.rowCounts.finishImport()
	}
	manifests := s.importState.manifests
	s.importState = importState{}
	err := s.Engine.FinishImport(floor, backfillBegin)
	if err != nil {
		return err
	}
	// A delete at or below the floor has left no version.
	s.noteImportedWrite(floor)
	s.raiseFloor(floor)
	for _, version := range slices.Backward(manifests) {
		s.addManifestVersion(version)
	}
	return nil
}
