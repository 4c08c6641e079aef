package mvcc

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
)

// Get implements Reader.
func (e *pebbleEngine) Get(key, subkey []byte, generation uint64, buffer []byte) ([]byte, uint64, error) {
	extended, versionGeneration := buffer, uint64(0)
	err := e.withIterator(func(iterator *pebble.Iterator) error {
		stored, err := seekVersion(iterator, appendVersionKey(make([]byte, 0, 64), key, subkey, generation))
		if err != nil {
			return err
		}
		if stored != nil && stored[0]&flagDelete == 0 {
			extended, versionGeneration = append(buffer, stored[1:]...), decodeGeneration(iterator.Key())
		}
		e.compactor.recordRead(iterator, key)
		return e.checkFloor(generation)
	})
	if err != nil {
		return buffer, 0, err
	}
	return extended, versionGeneration, nil
}

// Prefetch implements Reader. Pebble has no such operation.
func (e *pebbleEngine) Prefetch([]byte, PrefetchStage) {}

// Scan implements Reader.
func (e *pebbleEngine) Scan(key []byte, generation uint64, options ScanOptions, rows *Rows) (more bool, err error) {
	rows.Reset()
	err = e.withIterator(func(iterator *pebble.Iterator) error {
		if options.IncludesEmptySubkey {
			rows.scratch = appendVersionKey(rows.scratch[:0], key, nil, generation)
			stored, err := seekVersion(iterator, rows.scratch)
			if err != nil {
				return err
			}
			if stored != nil && stored[0]&flagDelete == 0 && rows.admitPointRead(&options, len(stored)-1) {
				rows.Append(Row{nil, stored[1:], decodeGeneration(iterator.Key())})
			}
		}
		if !options.IsPointRead && rows.RequiredBytes == 0 {
			var err error
			if more, err = scanIterator(iterator, key, generation, &options, rows); err != nil {
				return err
			}
		}
		e.compactor.recordRead(iterator, key)
		return e.checkFloor(generation)
	})
	return rows.finishScan(more, err)
}

func scanIterator(iterator *pebble.Iterator, key []byte, generation uint64, options *ScanOptions, rows *Rows) (more bool, err error) {
	iterator.SetBounds(nil, appendPrefixEnd(make([]byte, 0, 64), key, options.Prefix))
	startSubkey, startGeneration := options.getStart(generation)
	rows.scratch = appendVersionKey(rows.scratch[:0], key, startSubkey, startGeneration)
	subkey := make([]byte, 0, 64)
	for isValid := iterator.SeekPrefixGE(rows.scratch); isValid; {
		_, subkey = decodeVersionKey(subkey[:0], iterator.Key())
		var stored []byte
		hasVersion := true
		if decodeGeneration(iterator.Key()) > generation {
			rows.scratch = appendWithGeneration(rows.scratch[:0], iterator.Key(), generation)
			isValid = advanceIterator(iterator, rows.scratch, iterator.SeekPrefixGE)
			hasVersion = isValid && bytes.Equal(trimGeneration(iterator.Key()), trimGeneration(rows.scratch))
		}
		if hasVersion {
			if stored, err = iterator.ValueAndErr(); err != nil {
				return false, err
			}
		}
		if hasVersion && stored[0]&flagDelete == 0 {
			if !rows.admitMatch(options, len(subkey)+len(stored)-1) {
				return true, nil
			}
			rows.Append(Row{subkey, stored[1:], decodeGeneration(iterator.Key())})
		} else if !rows.skipSubkey(options, subkey) {
			return true, nil
		}
		if hasVersion {
			rows.scratch = appendWithGeneration(rows.scratch[:0], iterator.Key(), 0)
			isValid = advanceIterator(iterator, rows.scratch, iterator.SeekPrefixGE)
		}
	}
	return false, nil
}

// advanceIterator moves to the first key at or after target. Most subkeys have
// one version, so it tries a step before it pays for a seek.
func advanceIterator(iterator *pebble.Iterator, target []byte, seek func([]byte) bool) bool {
	return iterator.Next() && (bytes.Compare(iterator.Key(), target) >= 0 || seek(target))
}

// pebbleExporter opens a new iterator for each chunk, so that a slow export
// does not keep compacted files on disk.
type pebbleExporter struct {
	exportRange
	engine *pebbleEngine
	// position is the Pebble key at which to resume.
	position, key, subkey []byte
}

// Export implements Reader.
func (e *pebbleEngine) Export(floor, generation uint64) (Exporter, error) {
	generations, err := e.beginExport(floor, generation)
	if err != nil {
		return nil, err
	}
	return &pebbleExporter{exportRange: generations, engine: e, position: []byte{kindVersion}}, nil
}

// Next implements Exporter.
func (x *pebbleExporter) Next(buffer []byte, targetBytes int) (_ []byte, done bool, err error) {
	if err := x.checkOpen(); err != nil {
		return buffer, false, err
	}
	start := len(buffer)
	err = x.engine.withIterator(func(iterator *pebble.Iterator) error {
		// Versions are the last kind of key.
		for valid := iterator.SeekGE(x.position); valid; valid = advanceIterator(iterator, x.position, iterator.SeekGE) {
			if len(buffer)-start >= max(targetBytes, 1) {
				return nil
			}
			generation := decodeGeneration(iterator.Key())
			if generation > x.generation {
				x.position = appendWithGeneration(x.position[:0], iterator.Key(), x.generation)
				continue
			}
			stored, err := iterator.ValueAndErr()
			if err != nil {
				return err
			}
			key, subkey := decodeVersionKey(x.subkey[:0], iterator.Key())
			flags := stored[0]
			if len(buffer) > start && bytes.Equal(key, x.key) {
				flags |= flagSameKey
			}
			x.key, x.subkey = append(x.key[:0], key...), subkey
			buffer = appendChunkVersion(buffer, key, subkey, stored[1:], generation, flags)
			nextGeneration := uint64(0)
			if generation > x.floor {
				nextGeneration = generation - 1
			}
			x.position = appendWithGeneration(x.position[:0], iterator.Key(), nextGeneration)
		}
		done = true
		return nil
	})
	return buffer, done && err == nil, err
}
