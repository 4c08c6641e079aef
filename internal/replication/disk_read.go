package replication

import (
	"errors"
	"slices"
	"sort"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/bilmora/genpin/internal/wal"
)

var (
	// errStale reports that an entry or snapshot was trimmed or replaced after it was selected.
	errStale   = errors.New("the log changed during the read")
	errEndScan = errors.New("end of scan")
)

// findExtent returns the offset in d.extents of the first extent that ends at or above index.
func (d *disk) findExtent(index uint64) int {
	return sort.Search(len(d.extents), func(i int) bool { return d.extents[i].lastIndex >= index })
}

func (d *disk) findChunkEnd(first, maxBytes uint64) uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	last, totalBytes := first, uint64(0)
	for _, e := range d.extents[d.findExtent(first):] {
		last, totalBytes = e.lastIndex, totalBytes+e.bytes
		if totalBytes >= maxBytes {
			break
		}
	}
	return last
}

// FindExtentEnd returns the last index of the extent that holds index, or index if that is unknown. A read from the disk
// fetches whole extents, so a caller that needs several entries of one should ask ReadEntries for them together.
func (g *Group) FindExtentEnd(index uint64) uint64 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	m := g.getServingMember()
	if m == nil {
		return index
	}
	return m.log.findChunkEnd(index, 1)
}

func (d *disk) getLogBytes() (total uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, e := range d.extents {
		total += e.bytes
	}
	return total
}

// loadEntries returns entries with the leading placeholders replaced by the stored entries.
func (d *disk) loadEntries(entries []*raftpb.Entry) ([]*raftpb.Entry, error) {
	count := 0
	for count < len(entries) && entries[count].GetType() == placeholderType {
		count++
	}
	if count == 0 {
		return entries, nil
	}
	first, last := entries[0].GetIndex(), getEntryID(entries[count-1])
	d.mutex.Lock()
	if first <= d.terms.getBase().index || !d.terms.contains(last) {
		d.mutex.Unlock()
		return nil, errStale
	}
	extents := slices.Clone(d.extents[d.findExtent(first) : d.findExtent(last.index)+1])
	d.mutex.Unlock()

	loaded := make([]*raftpb.Entry, 0, len(entries))
	for _, e := range extents {
		err := d.log.Scan(e.firstPosition, e.lastPosition+1, func(_ wal.Position, encoded []byte) error {
			r, _ := decodeRecord(encoded)
			if r.kind != recordEntry || r.id.index < first {
				return nil
			}
			placeholder := entries[len(loaded)]
			if r.id != getEntryID(placeholder) {
				return d.newCorruptionError("found entry %v, expected %v", r.id, getEntryID(placeholder))
			}
			loaded = append(loaded, &raftpb.Entry{Term: placeholder.Term, Index: placeholder.Index, Data: r.data})
			if r.id.index == min(e.lastIndex, last.index) {
				return errEndScan
			}
			return nil
		})
		if err == nil {
			err = d.newCorruptionError("entries %d to %d are incomplete", e.firstIndex, e.lastIndex)
		}
		if !errors.Is(err, errEndScan) {
			return nil, convertReadError(err)
		}
	}
	return append(loaded, entries[count:]...), nil
}

func (d *disk) loadSnapshot(index uint64) (snapshot, error) {
	d.mutex.Lock()
	i := slices.IndexFunc(d.snapshots, func(s storedSnapshot) bool { return s.index == index })
	if i < 0 {
		d.mutex.Unlock()
		return snapshot{}, errStale
	}
	position := d.snapshots[i].position
	d.mutex.Unlock()
	encoded, err := d.log.Read(position)
	if err != nil {
		return snapshot{}, convertReadError(err)
	}
	r, _ := decodeRecord(encoded)
	if r.kind != recordSnapshot && r.kind != recordReset || r.id.index != index {
		return snapshot{}, d.newCorruptionError("found a record of kind %d with index %d, expected snapshot %d", r.kind, r.id.index, index)
	}
	return snapshot{r.id, r.data}, nil
}

func convertReadError(err error) error {
	if errors.Is(err, wal.ErrRemoved) {
		return errStale
	}
	return err
}
