package document

import (
	"bytes"

	"github.com/bilmora/genpin/internal/mvcc"
)

// exporter rewrites the chunks of the inner engine to hold whole values.
type exporter struct {
	store *Store
	inner mvcc.Exporter
	floor uint64
	// pending holds the decoded versions of innerChunk that no chunk has returned yet.
	pending           []mvcc.Version
	isInnerDone       bool
	innerChunk, value []byte
}

// Export implements mvcc.Reader.
func (s *Store) Export(floor, generation uint64) (mvcc.Exporter, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if floor < s.floor.Load() {
		return nil, mvcc.ErrBelowFloor
	}
	inner, err := s.Engine.Export(floor, generation)
	if err != nil {
		return nil, err
	}
	opened := &exporter{store: s, inner: inner, floor: floor}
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
	for limit := len(buffer) + max(targetBytes, 1); len(e.pending) > 0 && len(buffer) < limit; e.pending = e.pending[1:] {
		version := e.pending[0]
		if !version.Delete {
			var err error
			if e.value, err = e.store.appendWholeValue(e.value[:0], version.Value, e.floor); err != nil {
				return buffer, false, err
			}
			version.Value = e.value
		}
		buffer = mvcc.AppendChunkVersion(buffer, version)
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

// importState holds the version that was imported last. The versions of a key
// arrive newest first, so its generation ends the lifetime of the next one.
type importState struct {
	key        []byte
	generation uint64
	innerChunk []byte
	// markChanges has, for each generation, the change of the number of marks.
	markChanges map[uint64]int64
}

// Import implements mvcc.Engine.
func (s *Store) Import(chunk []byte) error {
	state := &s.importState
	state.innerChunk = state.innerChunk[:0]
	if state.markChanges == nil {
		state.markChanges = map[uint64]int64{}
	}
	err := mvcc.DecodeChunk(chunk, func(version mvcc.Version) error {
		s.paceInsert()
		record, err := s.insertRow(version.Generation, &version.Mutation)
		if err != nil {
			return err
		}
		isSuperseded := state.generation != 0 && bytes.Equal(state.key, version.Key)
		if isSuperseded {
			s.deleteRow(record, state.generation)
		}
		if countMarks(version.Value) > 0 {
			state.markChanges[version.Generation]++
			if isSuperseded {
				state.markChanges[state.generation]--
			}
		}
		state.key, state.generation = append(state.key[:0], version.Key...), version.Generation
		state.innerChunk = mvcc.AppendChunkVersion(state.innerChunk, version)
		return nil
	})
	if err != nil {
		return err
	}
	return s.Engine.Import(state.innerChunk)
}

// FinishImport implements mvcc.Engine.
func (s *Store) FinishImport(floor, backfillBegin uint64) error {
	s.marks.addChanges(s.importState.markChanges)
	s.importState = importState{}
	err := s.Engine.FinishImport(floor, backfillBegin)
	if err == nil {
		s.raiseFloor(floor)
	}
	return err
}
