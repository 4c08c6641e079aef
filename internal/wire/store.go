package wire

import "math"

// Fields of StoreReadRequest and StoreReadResponse.
const (
	StoreMessageID        = 1
	StoreRequestLookups   = 2
	StoreRequestSearches  = 3
	StoreResponseDurable  = 2
	StoreResponseLookups  = 3
	StoreResponseSearches = 4
)

// Lookup is genpinv1.Lookup without its generation.
type Lookup struct {
	Key     []byte
	Subkeys []string
	// ScanLimit is 0 if there is no scan.
	ScanLimit  int
	ScanPrefix []byte
	ScanAfter  []byte
}

// EmptySubkey selects the row of a node or a document.
var EmptySubkey = []string{""}

// AppendLookup appends one element of StoreReadRequest.lookups.
func AppendLookup(destination []byte, generation uint64, lookup *Lookup) []byte {
	destination, start := BeginField(destination, StoreRequestLookups)
	destination = AppendBytes(AppendVarint(destination, 1, generation), 2, lookup.Key)
	for _, subkey := range lookup.Subkeys {
		destination = AppendBytes(destination, 3, subkey)
	}
	if lookup.ScanLimit > 0 {
		destination = AppendBytes(AppendVarint(destination, 4, uint64(lookup.ScanLimit)), 5, lookup.ScanPrefix)
		if len(lookup.ScanAfter) > 0 {
			destination = AppendBytes(destination, 6, lookup.ScanAfter)
		}
	}
	return EndField(destination, start)
}

// Row is genpinv1.Row.
type Row struct {
	Subkey, Value []byte
	Generation    uint64
}

// LookupResult is genpinv1.LookupResult.
type LookupResult struct {
	Rows    []Row
	HasMore bool
	// Error is the encoded genpinv1.Error, or nil.
	Error []byte
}

// Decode replaces r with the content of encoded, and reports whether that is well-formed.
func (r *LookupResult) Decode(encoded []byte) bool {
	*r = LookupResult{Rows: r.Rows[:0]}
	result := Reader{Rest: encoded}
	for result.Next() {
		switch result.Number {
		case 1:
			var row Row
			fields := Reader{Rest: result.Bytes}
			for fields.Next() {
				switch fields.Number {
				case 1:
					row.Subkey = fields.Bytes
				case 2:
					row.Value = fields.Bytes
				case 3:
					row.Generation = fields.Integer
				}
			}
			if fields.IsMalformed {
				return false
			}
			r.Rows = append(r.Rows, row)
		case 2:
			r.HasMore = result.Integer != 0
		case 3:
			r.Error = result.Bytes
		}
	}
	return !result.IsMalformed
}

// FindSearchError returns the encoded genpinv1.Error of a SearchResult, or nil.
func FindSearchError(encoded []byte) (encodedError []byte, isWellFormed bool) {
	result := Reader{Rest: encoded}
	for result.Next() {
		if result.Number == 2 {
			return result.Bytes, true
		}
	}
	return nil, !result.IsMalformed
}

// HitReader iterates over the hits of one SearchResult.
type HitReader struct {
	// Rest is the input after the current hit.
	Rest        []byte
	ID, Value   []byte
	Score       float32
	Generation  uint64
	IsMalformed bool
}

// Next advances to the next hit and reports whether there is one.
func (h *HitReader) Next() bool {
	result := Reader{Rest: h.Rest}
	for result.Next() {
		if result.Number != 1 {
			continue
		}
		*h = HitReader{Rest: result.Rest}
		fields := Reader{Rest: result.Bytes}
		for fields.Next() {
			switch fields.Number {
			case 1:
				h.ID = fields.Bytes
			case 2:
				h.Score = math.Float32frombits(uint32(fields.Integer))
			case 3:
				h.Generation = fields.Integer
			case 4:
				h.Value = fields.Bytes
			}
		}
		h.IsMalformed = fields.IsMalformed
		return !h.IsMalformed
	}
	h.IsMalformed = result.IsMalformed
	return false
}

// SplitDocument returns the fields of a StoredDocument that precede its text, and those that precede its vector.
// It also accepts the fields of a Document that precede a StoredDocument.
func SplitDocument(encoded []byte) (beforeText, beforeVector []byte) {
	const labelsField, textField = 4, 5
	var textStart, vectorStart int
	for fields := (Reader{Rest: encoded}); fields.Next() && fields.Number <= textField; {
		vectorStart = len(encoded) - len(fields.Rest)
		if fields.Number <= labelsField {
			textStart = vectorStart
		}
	}
	return encoded[:textStart], encoded[:vectorStart]
}
