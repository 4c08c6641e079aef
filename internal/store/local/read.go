package local

import (
	"context"
	"errors"
	"fmt"
	"sync"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/store/document"
	"github.com/bilmora/genpin/internal/store/mvcc"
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
	data := b.readable.Load()
	if data == nil {
		return errNotLoaded
	}
	scratch := scratchPool.Get().(*readScratch)
	defer scratchPool.Put(scratch)
	for index := range lookups {
		if err := scratch.readRows(data.engine, &lookups[index], results); err != nil {
			return err
		}
	}
	return nil
}

func (s *readScratch) readRows(engine mvcc.Reader, lookup *storekit.Lookup, results *storekit.Results) error {
	for _, subkey := range lookup.Subkeys {
		value, generation, err := engine.Get(lookup.Key, subkey, lookup.Generation, s.value[:0])
		if err != nil {
			return err
		}
		if s.value = value; generation != 0 {
			results.AddRow(subkey, value, generation)
		}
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

// Search implements storekit.Searcher. The engine must be a document store.
func (b *Backend) Search(_ context.Context, queries []*genpinv1.SearchQuery) []storekit.SearchResult {
	results := make([]storekit.SearchResult, len(queries))
	data := b.readable.Load()
	if data == nil {
		for index := range results {
			results[index].Err = errNotLoaded
		}
		return results
	}
	for index, result := range data.documents.Search(queries) {
		if errors.Is(result.Err, document.ErrInvalidQuery) {
			result.Err = fmt.Errorf("%w: %w", storekit.ErrInvalidQuery, result.Err)
		}
		results[index] = storekit.SearchResult{Hits: result.Hits, Err: result.Err, Release: result.Release}
	}
	return results
}
