package postgres

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/bilmora/genpin/storekit"
)

const (
	readTimeout = 5 * time.Second
	// lookupsPerQuery bounds the rows that are held in memory before they are encoded.
	lookupsPerQuery = 256

	selectRange = `SELECT history_id, floor, generation` + fromState
	// selectPoints and selectScans return an empty value, and the true length, for each row that ends above the byte_limit
	// of its lookup. The function length does not read a value that is stored out of line.
	selectPoints = `
		SELECT lookup_index, target.subkey,
		       CASE WHEN sum(length(target.subkey) + length(value)) OVER preceding_rows > byte_limit THEN '' ELSE value END,
		       length(value), newest.generation, false
		FROM unnest($1::int[], $2::bytea[], $3::bytea[], $4::bigint[], $5::bigint[]) WITH ORDINALITY
		     AS target (lookup_index, key, subkey, generation, byte_limit),
		LATERAL (SELECT generation, value FROM {schema}.versions
		         WHERE key = target.key AND subkey = target.subkey AND generation <= target.generation
		         ORDER BY generation DESC LIMIT 1) AS newest
		WHERE value IS NOT NULL
		WINDOW preceding_rows AS (PARTITION BY lookup_index ORDER BY ordinality ROWS UNBOUNDED PRECEDING)
		ORDER BY lookup_index, ordinality`
	selectScans = `
		SELECT lookup_index, row_subkey,
		       CASE WHEN sum(length(row_subkey) + length(row_value)) OVER preceding_rows > byte_limit AND row_value IS NOT NULL THEN '' ELSE row_value END,
		       coalesce(length(row_value), 0), row_generation, true
		FROM unnest($1::int[], $2::bytea[], $3::bigint[], $4::bytea[], $5::bytea[], $6::bigint[], $7::bigint[], $8::bigint[])
		     AS target (lookup_index, key, generation, prefix, first_subkey, row_limit, skip_limit, byte_limit),
		LATERAL {schema}.scan_rows(key, generation, prefix, first_subkey, row_limit, skip_limit, least(byte_limit, $9))
		WINDOW preceding_rows AS (PARTITION BY lookup_index ORDER BY row_subkey ROWS UNBOUNDED PRECEDING)
		ORDER BY lookup_index, row_subkey`
)

// foundRow has a nil value if it only marks that a scan stopped before its end. Its generation is then 0 if the scan
// stopped at its version limit, after subkey.
type foundRow struct {
	subkey, value []byte
	// valueLength exceeds len(value) if the row ends above the ByteLimit of its lookup.
	valueLength int
	generation  uint64
	// isScanned is false for the row of a point read.
	isScanned bool
}

// Lookup implements storekit.Backend.
func (b *Backend) Lookup(ctx context.Context, lookups []storekit.Lookup, results *storekit.Results) error {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	for part := range slices.Chunk(lookups, lookupsPerQuery) {
		rowsByLookup, err := b.readRows(ctx, part, results.GetScanByteLimit())
		if err != nil {
			b.hasFailedRead.Store(true)
			return b.classifyError(err)
		}
		for index, rows := range rowsByLookup {
			writeResult(&part[index], rows, results)
		}
	}
	return nil
}

func writeResult(lookup *storekit.Lookup, rows []foundRow, results *storekit.Results) {
	byteLimit := results.GetByteLimit(lookup)
	byteCount := 0
	for index, row := range rows {
		byteCount += len(row.subkey) + row.valueLength
		isTooLarge := byteLimit > 0 && byteCount > byteLimit
		switch {
		case row.value == nil && row.generation == 0:
			results.SuspendResult(row.subkey)
			return
		case row.value == nil, isTooLarge && index > 0 && rows[index-1].isScanned:
			results.EndResult(true)
			return
		case isTooLarge:
			results.DeferResult(byteCount + countPointBytes(rows[index+1:]))
			return
		}
		results.AddRow(row.subkey, row.value, row.generation)
	}
	results.EndResult(false)
}

// countPointBytes returns the total length of the subkeys and values of the point reads in rows.
func countPointBytes(rows []foundRow) (byteCount int) {
	for _, row := range rows {
		if !row.isScanned {
			byteCount += len(row.subkey) + row.valueLength
		}
	}
	return byteCount
}

// readRows takes one round trip. Its statements form one transaction, and so share one snapshot.
func (b *Backend) readRows(ctx context.Context, lookups []storekit.Lookup, scanByteLimit int) ([][]foundRow, error) {
	var points, scans struct {
		indexes                 []int32
		keys, subkeys, prefixes [][]byte
		generations, limits     []int64
		skipLimits, byteLimits  []int64
	}
	oldest, newest := uint64(math.MaxUint64), uint64(0)
	for index, lookup := range lookups {
		oldest, newest = min(oldest, lookup.Generation), max(newest, lookup.Generation)
		byteLimit := int64(cmp.Or(lookup.ByteLimit, math.MaxInt))
		for _, subkey := range lookup.Subkeys {
			points.byteLimits = append(points.byteLimits, byteLimit)
			points.indexes, points.generations = append(points.indexes, int32(index)), append(points.generations, int64(lookup.Generation))
			points.keys, points.subkeys = append(points.keys, avoidNull(lookup.Key)), append(points.subkeys, avoidNull(subkey))
		}
		if lookup.ScanLimit > 0 {
			scans.indexes, scans.generations = append(scans.indexes, int32(index)), append(scans.generations, int64(lookup.Generation))
			scans.keys, scans.subkeys = append(scans.keys, avoidNull(lookup.Key)), append(scans.subkeys, getFirstSubkey(lookup))
			scans.prefixes, scans.limits = append(scans.prefixes, avoidNull(lookup.ScanPrefix)), append(scans.limits, int64(lookup.ScanLimit))
			scans.skipLimits = append(scans.skipLimits, int64(cmp.Or(lookup.VersionLimit, math.MaxInt)))
			scans.byteLimits = append(scans.byteLimits, byteLimit)
		}
	}
	rowsByLookup := make([][]foundRow, len(lookups))
	collectRows := func(rows pgx.Rows) error {
		var index int
		var row foundRow
		_, err := pgx.ForEachRow(rows, []any{&index, &row.subkey, &row.value, &row.valueLength, &row.generation, &row.isScanned}, func() error {
			rowsByLookup[index] = append(rowsByLookup[index], row)
			return nil
		})
		return err
	}
	statements := &pgx.Batch{}
	statements.Queue(b.qualify(selectRange)).QueryRow(func(row pgx.Row) error { return b.checkRange(row, oldest, newest) })
	if len(points.indexes) > 0 {
		statements.Queue(b.qualify(selectPoints), points.indexes, points.keys, points.subkeys, points.generations, points.byteLimits).Query(collectRows)
	}
	if len(scans.indexes) > 0 {
		statements.Queue(b.qualify(selectScans), scans.indexes, scans.keys, scans.generations, scans.prefixes, scans.subkeys, scans.limits, scans.skipLimits,
			scans.byteLimits, scanByteLimit).Query(collectRows)
	}
	connection, err := b.acquireConnection(ctx, b.database.readers)
	if err != nil {
		return nil, err
	}
	defer connection.Release()
	return rowsByLookup, connection.SendBatch(ctx, statements).Close()
}

// getFirstSubkey returns the smallest subkey that the scan of lookup can return.
func getFirstSubkey(lookup storekit.Lookup) []byte {
	if len(lookup.ScanAfter) > 0 && bytes.Compare(lookup.ScanAfter, lookup.ScanPrefix) >= 0 {
		return append(slices.Clip(lookup.ScanAfter), 0)
	}
	return avoidNull(lookup.ScanPrefix)
}

func (b *Backend) checkRange(row pgx.Row, oldest, newest uint64) error {
	var historyID int64
	var floor, generation uint64
	if err := row.Scan(&historyID, &floor, &generation); err != nil {
		return err
	}
	isOutdated := uint64(historyID) != b.historyID.Load() || newest > generation
	if isOutdated {
		// The readers may be connected to a former primary, which the writer has left.
		b.database.readers.Reset()
	}
	if isOutdated || oldest < floor {
		return fmt.Errorf("the database has generations %d to %d of history %016x, expected %d to %d of history %016x",
			floor, generation, uint64(historyID), oldest, newest, b.historyID.Load())
	}
	return nil
}
