package vector

import (
	"encoding/binary"
	"unsafe"

	"github.com/bilmora/genpin/internal/vector/kernel"
)

// columnWriter fills a row-major table column by column. It buffers enough columns to write a cache line of each row.
type columnWriter struct {
	table              []byte
	rowCount, rowBytes int
	// columns holds the columns from firstColumn on. Their spacing is odd in cache lines, so that they do not share a cache set.
	columns                  [][maxAnchorCount + 64]byte
	firstColumn, columnCount int
}

// newColumnWriter returns a writer of the columns from firstColumn on. It writes no other byte of table.
func newColumnWriter(table []int8, rowCount, rowBytes, firstColumn int) *columnWriter {
	return &columnWriter{
		table: castBytes[byte](table), rowCount: rowCount, rowBytes: rowBytes,
		columns: make([][maxAnchorCount + 64]byte, 64), firstColumn: firstColumn,
	}
}

// addColumn returns the next column, padded like anchorSet.lengths. It is valid until the next call.
func (w *columnWriter) addColumn() []int8 {
	if w.columnCount == len(w.columns) {
		w.flush()
	}
	w.columnCount++
	return castBytes[int8](w.columns[w.columnCount-1][:kernel.RoundUp(w.rowCount, kernel.DirectionPadding)])
}

func castBytes[To, From int8 | byte](values []From) []To {
	return unsafe.Slice((*To)(unsafe.Pointer(unsafe.SliceData(values))), len(values))
}

func (w *columnWriter) flush() {
	for row := 0; row < w.rowCount; row += 8 {
		target, column := w.table[row*w.rowBytes+w.firstColumn:], 0
		for ; row+8 <= w.rowCount && column+8 <= w.columnCount; column += 8 {
			transposeTile((*[8][maxAnchorCount + 64]byte)(w.columns[column:]), row, target[column:], w.rowBytes)
		}
		for ; column < w.columnCount; column++ {
			for i, value := range w.columns[column][row:min(row+8, w.rowCount)] {
				target[i*w.rowBytes+column] = value
			}
		}
	}
	w.firstColumn, w.columnCount = w.firstColumn+w.columnCount, 0
}

// transposeTile copies eight rows of eight columns to target, by exchanging blocks of 1, 2 and 4 bytes.
func transposeTile(columns *[8][maxAnchorCount + 64]byte, row int, target []byte, rowBytes int) {
	load := func(column int) uint64 { return binary.LittleEndian.Uint64(columns[column][row:]) }
	exchange := func(a, b uint64, shift uint, mask uint64) (uint64, uint64) {
		difference := (a>>shift ^ b) & mask
		return a ^ difference<<shift, b ^ difference
	}
	const ones, twos, fours = 0x00ff00ff00ff00ff, 0x0000ffff0000ffff, 0x00000000ffffffff
	var words [8]uint64
	for first := 0; first < 8; first += 4 {
		a, b := exchange(load(first), load(first+1), 8, ones)
		c, d := exchange(load(first+2), load(first+3), 8, ones)
		words[first], words[first+2] = exchange(a, c, 16, twos)
		words[first+1], words[first+3] = exchange(b, d, 16, twos)
	}
	for i := range 4 {
		low, high := exchange(words[i], words[i+4], 32, fours)
		binary.LittleEndian.PutUint64(target[i*rowBytes:], low)
		binary.LittleEndian.PutUint64(target[(i+4)*rowBytes:], high)
	}
}
