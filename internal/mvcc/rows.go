package mvcc

import "slices"

// Row is one subkey returned by Scan.
type Row struct {
	Subkey []byte
	Value  []byte
	// Generation is the generation that wrote Value.
	Generation uint64
}

// Rows is the result buffer of Scan. The zero value is ready to use, and
// reusing one across scans avoids allocation.
type Rows struct {
	// RequiredBytes, unless 0, is the ScanOptions.MaxBytes that the scan needs to
	// return its first matching row. There are no rows then.
	RequiredBytes int
	// ScannedThrough, unless empty, is the last subkey that the scan passed
	// before ScanOptions.VersionLimit ended it.
	ScannedThrough []byte
	// SkippedCount is the number of subkeys that the scan passed and did not return.
	SkippedCount int

	// matchCount is the number of rows without that of IncludesEmptySubkey.
	matchCount int

	data  []byte
	spans []rowSpan
	// scratch holds the position of a scan between two lock acquisitions.
	scratch []byte
}

// rowSpan locates a row in Rows.data: subkey [start, middle), value [middle, end).
type rowSpan struct {
	start, middle, end int
	generation         uint64
}

// Len returns the row count.
func (r *Rows) Len() int { return len(r.spans) }

// At returns the row at index. Its slices are valid until the next Scan into r.
func (r *Rows) At(index int) Row {
	span := &r.spans[index]
	return Row{
		Subkey:     r.data[span.start:span.middle:span.middle],
		Value:      r.data[span.middle:span.end:span.end],
		Generation: span.generation,
	}
}

// Reset removes all rows and keeps the capacity.
func (r *Rows) Reset() {
	r.RequiredBytes = 0
	r.ScannedThrough = r.ScannedThrough[:0]
	r.SkippedCount = 0
	r.matchCount = 0
	r.data = r.data[:0]
	r.spans = r.spans[:0]
}

// GetByteCount returns the total length of the subkeys and values.
func (r *Rows) GetByteCount() int { return len(r.data) }

// Append adds a copy of row.
func (r *Rows) Append(row Row) {
	valueOffset := r.reserveRow(row.Subkey, len(row.Value), row.Generation)
	copy(r.data[valueOffset:], row.Value)
}

// ReplaceValue gives the row at index a copy of value, which must not alias the rows.
func (r *Rows) ReplaceValue(index int, value []byte) {
	span := &r.spans[index]
	growth := len(value) - (span.end - span.middle)
	r.data = slices.Replace(r.data, span.middle, span.end, value...)
	span.end += growth
	for later := index + 1; later < len(r.spans); later++ {
		r.spans[later].start += growth
		r.spans[later].middle += growth
		r.spans[later].end += growth
	}
}

// reserveRow adds a row without its value's contents, and returns their offset in data.
func (r *Rows) reserveRow(subkey []byte, valueLength int, generation uint64) (valueOffset int) {
	start := len(r.data)
	r.data = append(r.data, subkey...)
	valueOffset = len(r.data)
	r.data = slices.Grow(r.data, valueLength)[:valueOffset+valueLength]
	r.spans = append(r.spans, rowSpan{start, valueOffset, len(r.data), generation})
	return valueOffset
}

// admitPointRead reports whether the row of IncludesEmptySubkey, which has size bytes, is within the limits.
func (r *Rows) admitPointRead(options *ScanOptions, size int) bool {
	if options.MaxBytes > 0 && size > options.MaxBytes {
		r.RequiredBytes = size
		return false
	}
	return true
}

// admitMatch reports whether a matching row of size bytes is within the limits, and counts it if so.
func (r *Rows) admitMatch(options *ScanOptions, size int) bool {
	total := len(r.data) + size
	isTooLarge := options.MaxBytes > 0 && total > options.MaxBytes
	if isTooLarge && r.matchCount == 0 {
		r.RequiredBytes = total
		return false
	}
	hasAllRows := options.Limit > 0 && r.matchCount >= options.Limit
	hasAllBytes := options.ByteLimit > 0 && r.matchCount > 0 && len(r.data) >= options.ByteLimit
	if isTooLarge || hasAllRows || hasAllBytes {
		return false
	}
	r.matchCount++
	return true
}

// skipSubkey counts a subkey that does not exist at the generation, and reports whether the scan may continue.
func (r *Rows) skipSubkey(options *ScanOptions, subkey []byte) bool {
	r.SkippedCount++
	// An empty ScannedThrough means that there is none, so the scan cannot stop at the empty subkey.
	if options.VersionLimit == 0 || r.SkippedCount < options.VersionLimit || len(subkey) == 0 {
		return true
	}
	r.ScannedThrough = append(r.ScannedThrough[:0], subkey...)
	return false
}

// finishScan removes the rows of a scan that failed or was not answered, and returns the results of Scan.
func (r *Rows) finishScan(more bool, err error) (bool, error) {
	if err != nil {
		r.Reset()
		return false, err
	}
	if r.RequiredBytes > 0 {
		r.data = r.data[:0]
		r.spans = r.spans[:0]
		return false, nil
	}
	return more, nil
}
