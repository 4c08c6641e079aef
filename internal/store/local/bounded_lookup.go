package local

import (
	"github.com/bilmora/genpin/internal/mvcc"
	"github.com/bilmora/genpin/storekit"
)

// isBoundedLookup reports whether lookup has the form that a walk sends: limits, and no point read but the node's.
func isBoundedLookup(lookup *storekit.Lookup) bool {
	readsOnlyNode := len(lookup.Subkeys) == 0 || len(lookup.Subkeys) == 1 && len(lookup.Subkeys[0]) == 0
	return lookup.ByteLimit > 0 && readsOnlyNode
}

// readBoundedLookup answers a lookup that isBoundedLookup accepts, with one search for its key.
func readBoundedLookup(engine mvcc.Reader, lookup *storekit.Lookup, rows *mvcc.Rows, results *storekit.Results) error {
	options := mvcc.ScanOptions{
		IncludesEmptySubkey: len(lookup.Subkeys) > 0,
		IsPointRead:         lookup.ScanLimit == 0,
		Prefix:              lookup.ScanPrefix,
		After:               lookup.ScanAfter,
		HasAfter:            len(lookup.ScanAfter) > 0,
		Limit:               lookup.ScanLimit,
		MaxBytes:            results.GetByteLimit(lookup),
		VersionLimit:        lookup.VersionLimit,
	}
	hasMore, err := engine.Scan(lookup.Key, lookup.Generation, options, rows)
	if err != nil {
		return err
	}
	for index := range rows.Len() {
		row := rows.At(index)
		results.AddRow(row.Subkey, row.Value, row.Generation)
	}
	switch {
	case rows.RequiredBytes > 0:
		results.DeferResult(rows.RequiredBytes)
	case len(rows.ScannedThrough) > 0:
		results.SuspendResult(rows.ScannedThrough)
	default:
		results.EndResult(hasMore)
	}
	return nil
}
