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
	r.data, r.spans = r.data[:0], r.spans[:0]
}

// Append adds a copy of row.
func (r *Rows) Append(row Row) {
	valueOffset := r.reserveRow(row)
	copy(r.data[valueOffset:], row.Value)
}

// reserveRow adds row without its value's contents, and returns their offset in data.
func (r *Rows) reserveRow(row Row) (valueOffset int) {
	start := len(r.data)
	r.data = append(r.data, row.Subkey...)
	valueOffset = len(r.data)
	r.data = slices.Grow(r.data, len(row.Value))[:valueOffset+len(row.Value)]
	r.spans = append(r.spans, rowSpan{start, valueOffset, len(r.data), row.Generation})
	return valueOffset
}

func (r *Rows) isFull(options *ScanOptions) bool {
	return options.Limit > 0 && len(r.spans) >= options.Limit ||
		options.ByteLimit > 0 && len(r.data) >= options.ByteLimit
}
