package storewire

import (
	"math"

	"github.com/bilmora/genpin/internal/wire"
)

// Lookup is genpinv1.Lookup without its generation.
type Lookup struct {
	Key     []byte
	Subkeys []string
	// ScanLimit is 0 if there is no scan.
	ScanLimit  int
	ScanPrefix []byte
	ScanAfter  []byte
	// VersionLimit and ByteLimit are 0 if the caller cannot handle ScannedThrough and RequiredBytes, respectively.
	VersionLimit int
	ByteLimit    int
}

// EmptySubkey selects the row of a node or a document.
var EmptySubkey = []string{""}

// AppendLookup appends one element of StoreReadRequest.lookups.
func AppendLookup(destination []byte, generation uint64, lookup *Lookup) []byte {
	destination, start := wire.BeginField(destination, RequestLookups)
	destination = wire.AppendVarint(destination, LookupGeneration, generation)
	destination = wire.AppendBytes(destination, LookupKey, lookup.Key)
	for _, subkey := range lookup.Subkeys {
		destination = wire.AppendBytes(destination, LookupSubkeys, subkey)
	}
	if lookup.ScanLimit > 0 {
		destination = wire.AppendVarint(destination, LookupScanLimit, uint64(lookup.ScanLimit))
		destination = wire.AppendBytes(destination, LookupScanPrefix, lookup.ScanPrefix)
		if len(lookup.ScanAfter) > 0 {
			destination = wire.AppendBytes(destination, LookupScanAfter, lookup.ScanAfter)
		}
		destination = wire.AppendVarint(destination, LookupVersionLimit, uint64(lookup.VersionLimit))
	}
	destination = wire.AppendVarint(destination, LookupByteLimit, uint64(lookup.ByteLimit))
	return wire.EndField(destination, start)
}

// Row is genpinv1.Row.
type Row struct {
	Subkey     []byte
	Value      []byte
	Generation uint64
}

// LookupResult is genpinv1.LookupResult.
type LookupResult struct {
	Rows    []Row
	HasMore bool
	// Error is the encoded genpinv1.Error, or nil.
	Error          []byte
	ScannedThrough []byte
	RequiredBytes  int
}

// Decode replaces r with the content of encoded, and reports whether that is well-formed.
func (r *LookupResult) Decode(encoded []byte) bool {
	*r = LookupResult{Rows: r.Rows[:0]}
	fields := wire.Reader{Rest: encoded}
	for fields.Next() {
		switch fields.Number {
		case ResultRows:
			row, isWellFormed := decodeRow(fields.Bytes)
			if !isWellFormed {
				return false
			}
			r.Rows = append(r.Rows, row)
		case ResultHasMore:
			r.HasMore = fields.Integer != 0
		case ResultError:
			r.Error = fields.Bytes
		case ResultScannedThrough:
			r.ScannedThrough = fields.Bytes
		case ResultRequiredBytes:
			r.RequiredBytes = ConvertCount(fields.Integer)
		}
	}
	return !fields.IsMalformed
}

func decodeRow(encoded []byte) (row Row, isWellFormed bool) {
	fields := wire.Reader{Rest: encoded}
	for fields.Next() {
		switch fields.Number {
		case RowSubkey:
			row.Subkey = fields.Bytes
		case RowValue:
			row.Value = fields.Bytes
		case RowGeneration:
			row.Generation = fields.Integer
		}
	}
	return row, !fields.IsMalformed
}

// ConvertCount converts a decoded count or size to an int that is not negative.
func ConvertCount(value uint64) int {
	return int(min(value, math.MaxInt32))
}

// FindResultError returns the encoded genpinv1.Error of a LookupResult or a HostWalkResult, or nil.
func FindResultError(encoded []byte) (encodedError []byte, isWellFormed bool) {
	return findBytes(encoded, ResultError)
}

// GetWalkGeneration returns the generation of an encoded HostWalk, or 0 if it has none.
func GetWalkGeneration(encoded []byte) uint64 { return findInteger(encoded, WalkGeneration) }

// HasIgnoredFilters reports whether an encoded HostWalkResult has neither has_applied_filters nor an error.
func HasIgnoredFilters(encoded []byte) bool {
	encodedError, _ := FindResultError(encoded)
	return encodedError == nil && findInteger(encoded, WalkResultHasAppliedFilters) == 0
}

func findInteger(encoded []byte, number int) uint64 {
	for fields := (wire.Reader{Rest: encoded}); fields.Next(); {
		if int(fields.Number) == number {
			return fields.Integer
		}
	}
	return 0
}

func findBytes(encoded []byte, number int) (value []byte, isWellFormed bool) {
	fields := wire.Reader{Rest: encoded}
	for fields.Next() {
		if int(fields.Number) == number {
			return fields.Bytes, true
		}
	}
	return nil, !fields.IsMalformed
}
