// Package row encodes the values of one feature group compactly, by column index.
//
// A packed row is:
//
//	header   uvarint: column_count<<1 | has_bitmaps
//	bitmaps  if has_bitmaps: "missing", then "null"; each has ceil(column_count/8) bytes, lowest bit first
//	values   one per column that is neither missing nor null, in schema order
//
// float32, float64 and int64 are little-endian; a bool is one byte, 0 or 1; a string is a uvarint
// length and UTF-8. Columns from column_count on are missing, so a row stays valid when its group grows.
package row

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"unicode/utf8"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// ErrUnknownColumns means that a row has more columns than the schema, which is therefore outdated.
var ErrUnknownColumns = errors.New("the row has more columns than the schema")

// State says whether a column has a value.
type State uint8

// The states of a column.
const (
	Missing State = iota
	Null
	Present
)

// Cell is one column of a row. If State is Present, the field for the column's type holds the value.
type Cell struct {
	State  State
	Bool   bool
	Float  float64 // float32 and float64 columns
	Int    int64
	String string
}

// Append appends the packed row of cells, which belong to the first len(cells) columns.
func Append(destination []byte, columns []*genpinv1.Column, cells []Cell) []byte {
	for len(cells) > 0 && cells[len(cells)-1].State == Missing {
		cells = cells[:len(cells)-1]
	}
	header := uint64(len(cells)) << 1
	for i := range cells {
		if cells[i].State != Present {
			header |= 1
		}
	}
	destination = binary.AppendUvarint(destination, header)
	bitmapStart, bitmapBytes := len(destination), (len(cells)+7)/8
	if header&1 != 0 {
		destination = append(destination, make([]byte, 2*bitmapBytes)...)
	}
	for i := range cells {
		cell := &cells[i]
		if cell.State != Present {
			destination[bitmapStart+int(cell.State)*bitmapBytes+i/8] |= 1 << (i % 8)
			continue
		}
		switch columns[i].Type {
		case genpinv1.ColumnType_COLUMN_TYPE_FLOAT32:
			destination = binary.LittleEndian.AppendUint32(destination, math.Float32bits(float32(cell.Float)))
		case genpinv1.ColumnType_COLUMN_TYPE_FLOAT64:
			destination = binary.LittleEndian.AppendUint64(destination, math.Float64bits(cell.Float))
		case genpinv1.ColumnType_COLUMN_TYPE_INT64:
			destination = binary.LittleEndian.AppendUint64(destination, uint64(cell.Int))
		case genpinv1.ColumnType_COLUMN_TYPE_BOOL:
			destination = append(destination, 0)
			if cell.Bool {
				destination[len(destination)-1] = 1
			}
		default:
			destination = append(binary.AppendUvarint(destination, uint64(len(cell.String))), cell.String...)
		}
	}
	return destination
}

// AppendFloat32s appends the packed row of a group whose first len(values) columns are float32.
func AppendFloat32s(destination []byte, values []float32) []byte {
	destination = binary.AppendUvarint(destination, uint64(len(values))<<1)
	for _, value := range values {
		destination = binary.LittleEndian.AppendUint32(destination, math.Float32bits(value))
	}
	return destination
}

// Decode returns one cell per column, reusing the memory of cells. It refuses a row that is
// malformed or holds a float that is not finite.
func Decode(cells []Cell, columns []*genpinv1.Column, packed []byte) ([]Cell, error) {
	cells = append(cells[:0], make([]Cell, len(columns))...)
	if err := readCells(cells, columns, packed); err != nil {
		return nil, err
	}
	return cells, nil
}

// GetColumnCount returns the column_count of the header of packed, or 0 if that is invalid.
func GetColumnCount(packed []byte) uint64 {
	header, _ := binary.Uvarint(packed)
	return header >> 1
}

// CountValues returns the number of the columns of packed that are not missing. For a malformed row it is at most 8 times
// its length.
func CountValues(packed []byte) int {
	header, headerBytes := binary.Uvarint(packed)
	count := int(min(header>>1, uint64(8*len(packed))))
	if header&1 != 0 {
		for _, missingBits := range packed[headerBytes:min(headerBytes+(count+7)/8, len(packed))] {
			count -= bits.OnesCount8(missingBits)
		}
	}
	return max(count, 0)
}

// Check returns the error that Decode would, in a fraction of its time.
func Check(columns []*genpinv1.Column, packed []byte) error { return readCells(nil, columns, packed) }

// readCells sets the cells, which are zero, of the columns that are not missing. If cells is nil, it only checks the row.
func readCells(cells []Cell, columns []*genpinv1.Column, packed []byte) error {
	header, headerBytes := binary.Uvarint(packed)
	if headerBytes <= 0 {
		return errors.New("the row has no valid header")
	}
	if header>>1 > uint64(len(columns)) {
		return fmt.Errorf("%w: %d, expected at most %d", ErrUnknownColumns, header>>1, len(columns))
	}
	columnCount, packed := int(header>>1), packed[headerBytes:]
	var missingBitmap, nullBitmap []byte
	if header&1 != 0 {
		size := (columnCount + 7) / 8
		if len(packed) < 2*size {
			return errors.New("the row ends inside its bitmaps")
		}
		missingBitmap, nullBitmap, packed = packed[:size], packed[size:2*size], packed[2*size:]
	}
	var unusedCell Cell
	for i, column := range columns[:columnCount] {
		cell := &unusedCell
		if cells != nil {
			cell = &cells[i]
		}
		if header&1 != 0 {
			if missingBitmap[i/8]>>(i%8)&1 != 0 {
				continue
			}
			if nullBitmap[i/8]>>(i%8)&1 != 0 {
				cell.State = Null
				continue
			}
		}
		// Most values are finite float32s, for which a call would be most of the cost.
		if column.Type == genpinv1.ColumnType_COLUMN_TYPE_FLOAT32 && len(packed) >= 4 {
			if bits := binary.LittleEndian.Uint32(packed); bits&float32ExponentMask != float32ExponentMask {
				cell.State = Present
				cell.Float = float64(math.Float32frombits(bits))
				packed = packed[4:]
				continue
			}
		}
		size, err := decodeCell(cell, column.Type, packed)
		if err != nil {
			return fmt.Errorf("column %q: %w", column.Name, err)
		}
		packed = packed[size:]
	}
	if len(packed) != 0 {
		return fmt.Errorf("the row has %d bytes after its last column", len(packed))
	}
	return nil
}

// float32ExponentMask has the bits that are all set exactly in NaN and infinity.
const float32ExponentMask = 0x7f800000

var errTruncated = errors.New("the row ends inside the value")

// decodeCell reads the value at the start of data and returns its size.
func decodeCell(cell *Cell, columnType genpinv1.ColumnType, data []byte) (size int, err error) {
	cell.State = Present
	switch {
	case columnType == genpinv1.ColumnType_COLUMN_TYPE_FLOAT32 && len(data) >= 4:
		cell.Float = float64(math.Float32frombits(binary.LittleEndian.Uint32(data)))
		return 4, checkFinite(cell.Float)
	case columnType == genpinv1.ColumnType_COLUMN_TYPE_FLOAT64 && len(data) >= 8:
		cell.Float = math.Float64frombits(binary.LittleEndian.Uint64(data))
		return 8, checkFinite(cell.Float)
	case columnType == genpinv1.ColumnType_COLUMN_TYPE_INT64 && len(data) >= 8:
		cell.Int = int64(binary.LittleEndian.Uint64(data))
		return 8, nil
	case columnType == genpinv1.ColumnType_COLUMN_TYPE_BOOL && len(data) >= 1:
		if data[0] > 1 {
			return 0, fmt.Errorf("expected 0 or 1, got %d", data[0])
		}
		cell.Bool = data[0] == 1
		return 1, nil
	case columnType == genpinv1.ColumnType_COLUMN_TYPE_STRING:
		length, start := binary.Uvarint(data)
		if start <= 0 || length > uint64(len(data)-start) {
			return 0, errTruncated
		}
		cell.String = string(data[start : start+int(length)])
		if !utf8.ValidString(cell.String) {
			return 0, errors.New("the string is not UTF-8")
		}
		return start + int(length), nil
	}
	return 0, errTruncated
}

func checkFinite(value float64) error {
	if math.Abs(value) <= math.MaxFloat64 {
		return nil
	}
	return fmt.Errorf("expected a finite number, got %v", value)
}
