package local

import (
	"cmp"
	"context"
	"math"
	"sync"

	"github.com/bilmora/genpin/internal/mvcc"
	"github.com/bilmora/genpin/storekit"
)

// readScratch receives rows from the engine before they are encoded.
type readScratch struct {
	value []byte
	rows  mvcc.Rows
}

var scratchPool = sync.Pool{New: func() any { return new(readScratch) }}

// Lookup implements storekit.Backend.
func (b *Backend) Lookup(_ context.Context, lookups []storekit.Lookup, results *storekit.Results) error {
	return b.LookupWith(b.GetEngine(), lookups, results)
}

// LookupWith is Lookup through engine, a result of GetReader.
func (*Backend) LookupWith(engine mvcc.Reader, lookups []storekit.Lookup, results *storekit.Results) error {
	if engine == nil {
		return errNotLoaded
	}
	scratch := scratchPool.Get().(*readScratch)
	defer scratchPool.Put(scratch)
	for index := range lookups {
		if err := scratch.readRows(engine, &lookups[index], results); err != nil {
			return err
		}
	}
	return nil
}

func (s *readScratch) readRows(engine mvcc.Reader, lookup *storekit.Lookup, results *storekit.Results) error {
	if isBoundedLookup(lookup) {
		return readBoundedLookup(engine, lookup, &s.rows, results)
	}
	byteLimit := cmp.Or(results.GetByteLimit(lookup), math.MaxInt)
	byteCount := 0
	for _, subkey := range lookup.Subkeys {
		value, generation, err := engine.Get(lookup.Key, subkey, lookup.Generation, s.value[:0])
		if err != nil {
			return err
		}
		if s.value = value; generation == 0 {
			continue
		}
		if byteCount += len(subkey) + len(value); byteCount <= byteLimit {
			results.AddRow(subkey, value, generation)
		}
	}
	if byteCount > byteLimit {
		results.DeferResult(byteCount)
		return nil
	}
	if lookup.ScanLimit == 0 {
		results.EndResult(false)
		return nil
	}
	hasMore, err := engine.Scan(lookup.Key, lookup.Generation, mvcc.ScanOptions{
		Prefix: lookup.ScanPrefix, After: lookup.ScanAfter, HasAfter: len(lookup.ScanAfter) > 0,
		Limit: lookup.ScanLimit, ByteLimit: results.GetScanByteLimit(),
	}, &s.rows)
	if err != nil {
		return err
	}
	for index := range s.rows.Len() {
		row := s.rows.At(index)
		results.AddRow(row.Subkey, row.Value, row.Generation)
	}
	results.EndResult(hasMore)
	return nil
}
