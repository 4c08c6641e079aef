package vector

import (
	"sync/atomic"

	"github.com/bilmora/genpin/internal/arena"
	"github.com/bilmora/genpin/internal/offheap"
)

// locationChunkBytes is one huge page.
const locationChunkBytes = 2 << 20

// location is a row of a segment: the segment's serial number in the high half, and the row in the low one.
type location uint64

func (l location) getSerial() uint32 { return uint32(l >> 32) }
func (l location) getRow() uint32    { return uint32(l) }

// locationTable has the newest location of each record, and then the one before. One of the two is in any pinned view
// that has the record, because a merge ends only after the views that it replaced are released.
// It lets an approximate search, whose rows are records, use the filter matches of the segments.
type locationTable struct{ *offheap.Table[atomic.Uint64] }

func newLocationTable() locationTable {
	return locationTable{offheap.NewTable[atomic.Uint64](2, locationChunkBytes)}
}

func (t locationTable) moveRecord(target *segment, row uint32) {
	locations := t.GetRow(uint32(target.rows[row].record))
	locations[1].Store(locations[0].Load())
	locations[0].Store(uint64(target.serial)<<32 | uint64(row))
}

// numberSegment gives a new segment its serial number, and moves its records there.
func (x *Index) numberSegment(target *segment) {
	const lookahead = 16
	target.serial = x.lastSerial.Add(1)
	rows := target.rows[:target.rowCount.Load()]
	for row := range rows {
		x.locations.prefetchRecord(uint32(rows[min(row+lookahead, len(rows)-1)].record))
		x.locations.moveRecord(target, uint32(row))
	}
}

func (t locationTable) prefetchRecord(record uint32) { arena.PrefetchValue(&t.GetRow(record)[0]) }
