package replication

import (
	"cmp"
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
		err := d.scanExtent(e, first, last.index, func(r record) error {
			placeholder := entries[len(loaded)]
			if r.id != getEntryID(placeholder) {
				return d.newCorruptionError("found entry %v, expected %v", r.id, getEntryID(placeholder))
			}
			entry := &raftpb.Entry{Term: placeholder.Term, Index: placeholder.Index, Data: r.data}
			if r.kind == recordConfigurationEntry {
				entry.Type = configurationType.Enum()
			}
			loaded = append(loaded, entry)
			return nil
		})
		if err != nil {
			return nil, convertReadError(err)
		}
	}
	return append(loaded, entries[count:]...), nil
}

// scanExtent calls visit for the entries of e from index first to last. It reads between the nearest seek points. If none
// follows last, it reads to the end of e and adds the missing ones, unless all of e was asked for.
func (d *disk) scanExtent(e extent, first, last uint64, visit func(record) error) error {
	points := slices.Clip(e.seekPoints)
	countPointsThrough := func(index uint64) int {
		return sort.Search(len(points), func(i int) bool { return points[i].index > index })
	}
	from, to, endIndex := e.firstPosition, e.lastPosition+1, e.lastIndex
	if count := countPointsThrough(first); count > 0 {
		from = points[count-1].position
	}
	if count := countPointsThrough(last); count < len(points) {
		to, endIndex = points[count].position, min(last, e.lastIndex)
	}
	isPartial := first > e.firstIndex || last < e.lastIndex
	lastPointPosition := e.firstPosition
	if len(points) > 0 {
		lastPointPosition = points[len(points)-1].position
	}
	err := d.log.Scan(from, to, func(position wal.Position, encoded []byte) error {
		r, _ := decodeRecord(encoded)
		if !r.isEntry() {
			return nil
		}
		// A large entry gets its own point, so that the reads of its predecessors end before it.
		if isPartial && position > lastPointPosition && position+wal.Position(len(encoded)) > lastPointPosition+seekPointBytes {
			points = append(points, seekPoint{r.id.index, position})
			lastPointPosition = position
		}
		if first <= r.id.index && r.id.index <= last {
			if err := visit(r); err != nil {
				return err
			}
		}
		if r.id.index == endIndex {
			return errEndScan
		}
		return nil
	})
	if !errors.Is(err, errEndScan) {
		return cmp.Or(err, d.newCorruptionError("entries %d to %d are incomplete", e.firstIndex, e.lastIndex))
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	// The extent may have been trimmed or replaced meanwhile.
	if i := d.findExtent(e.firstIndex); i < len(d.extents) && d.extents[i].firstPosition == e.firstPosition && len(points) > len(d.extents[i].seekPoints) {
		d.extents[i].seekPoints = points
	}
	return nil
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
