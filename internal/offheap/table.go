package offheap

import (
	"math"
	"math/bits"
	"sync/atomic"
	"unsafe"
)

// Table is a growable array of rows that never move. A row is a fixed number of elements of T, which must not contain
// pointers. Grow, SpillTo, CountBytes and Release need the caller's mutual exclusion. GetRow may run beside Grow.
type Table[T any] struct {
	arena     Arena
	width     int
	chunkRows uint32
	chunks    atomic.Pointer[[][]T]
}

// NewTable returns an empty table that maps about chunkBytes at a time, for rows of width elements.
func NewTable[T any](width, chunkBytes int) *Table[T] {
	rowBytes := width * int(unsafe.Sizeof(*new(T)))
	t := &Table[T]{width: width, chunkRows: uint32(max(chunkBytes/rowBytes, 1))}
	t.chunks.Store(new([][]T))
	return t
}

// Grow makes every row below rowCount valid. New rows are zero.
func (t *Table[T]) Grow(rowCount int) error {
	for t.CountRows() < rowCount {
		chunk, err := Allocate[T](&t.arena, int(t.chunkRows)*t.width)
		if err != nil {
			return err
		}
		chunks := append(*t.chunks.Load(), chunk)
		t.chunks.Store(&chunks)
	}
	return nil
}

// SpillTo sets Arena.Directory for the rows that Grow adds from now on.
func (t *Table[T]) SpillTo(directory string) { t.arena.Directory = directory }

// CountRows returns the number of valid rows.
func (t *Table[T]) CountRows() int { return len(*t.chunks.Load()) * int(t.chunkRows) }

// GetRow returns the elements of a valid row.
func (t *Table[T]) GetRow(row uint32) []T {
	return (*t.chunks.Load())[row/t.chunkRows][int(row%t.chunkRows)*t.width:][:t.width]
}

// LocateRows sets addresses[i] to that of the valid row rows[i]. It is GetRow without a division for each row.
func (t *Table[T]) LocateRows(addresses []*T, rows []uint32) {
	chunks, chunkRows, width := *t.chunks.Load(), uint64(t.chunkRows), uint64(t.width)
	reciprocal := math.MaxUint64 / chunkRows
	addresses = addresses[:len(rows)]
	for i, row := range rows {
		chunk, _ := bits.Mul64(uint64(row)+1, reciprocal)
		addresses[i] = &chunks[chunk][(uint64(row)-chunk*chunkRows)*width]
	}
}

// CountBytes returns the number of bytes allocated outside files.
func (t *Table[T]) CountBytes() int { return t.arena.Size() }

// Release frees every row.
func (t *Table[T]) Release() {
	t.chunks.Store(new([][]T))
	t.arena.Release()
}
