package replication

import (
	"slices"
	"strings"

	"go.etcd.io/raft/v3/raftpb"
)

// BoundaryRecognizer is the optional method of a StateMachine whose old entries must leave the disk.
//
// A boundary is the first record of a segment on every member, and is followed by a snapshot. A
// peer's snapshot begins a segment too. So once the log is trimmed through a boundary, no file has an earlier entry, and
// none has an uncommitted entry that it or an earlier one has replaced.
type BoundaryRecognizer interface {
	// IsBoundary is called for the data of every entry, from several goroutines, so it must be quick and use no state.
	IsBoundary(data []byte) bool
}

// beginsSegment reports whether r must be the first record of a segment.
func (d *disk) beginsSegment(r record) bool {
	if d.boundaries == nil {
		return false
	}
	return r.kind == recordReset || (r.kind == recordEntry && d.boundaries.IsBoundary(r.data))
}

// cutAtBoundary returns entries up to and including the first boundary, and whether there is one.
func (d *disk) cutAtBoundary(entries []*raftpb.Entry) (_ []*raftpb.Entry, endsWithBoundary bool) {
	if d.boundaries == nil {
		return entries, false
	}
	index := slices.IndexFunc(entries, func(entry *raftpb.Entry) bool { return d.boundaries.IsBoundary(getApplicationData(entry)) })
	if index < 0 {
		return entries, false
	}
	return entries[:index+1], true
}

// HasRemovedBefore reports whether the files of this member's log have no entry before the boundary at index.
func (g *Group) HasRemovedBefore(index uint64) bool {
	g.mutex.Lock()
	current := g.current
	g.mutex.Unlock()
	if current == nil {
		return false
	}
	d := current.disk
	d.mutex.Lock()
	isTrimmed := d.terms.getBase().index >= index
	retainedPosition := d.findRetainedPosition()
	d.mutex.Unlock()
	return isTrimmed && d.log.HasRemovedBefore(retainedPosition)
}

// FindDamagedLog returns the directory of a damaged log that this member has moved aside and not removed, or "".
func (g *Group) FindDamagedLog() (string, error) {
	config := &g.host.config
	names, err := config.FS.List(config.Directory)
	for _, name := range names {
		if name == g.config.Name+quarantineSuffix || strings.HasPrefix(name, g.config.Name+keptLogSuffix) {
			return config.FS.PathJoin(config.Directory, name), nil
		}
	}
	return "", err
}
