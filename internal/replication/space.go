package replication

// DiskSpace is the level of the free space on a member's disk.
type DiskSpace int32

const (
	// SpaceSufficient is the initial level.
	SpaceSufficient DiskSpace = iota
	// SpaceLow impairs the member (SetImpaired), and is reported to its peers. A repair then removes the damaged log before its copy is complete.
	SpaceLow
	// SpaceExhausted is SpaceLow, and the member also takes no entries with data from its peers, except in groups with UsesReserve.
	// It still votes and trims, and catches up afterwards.
	SpaceExhausted
)

// SetDiskSpace sets the level of the free space in HostConfig.Directory.
func (h *Host) SetDiskSpace(level DiskSpace) { h.diskSpace.Store(int32(level)) }

func (h *Host) getDiskSpace() DiskSpace { return DiskSpace(h.diskSpace.Load()) }

// ListLowSpacePeers returns the connected peers whose space is low, if no majority can commit without one of them. Otherwise it returns nil.
func (h *Host) ListLowSpacePeers() []string {
	var names []string
	for _, l := range h.links {
		if l != nil && l.isPeerLowOnSpace.Load() {
			names = append(names, l.peer)
		}
	}
	if len(h.voters)-len(names) > len(h.voters)/2 {
		return nil
	}
	return names
}

// CountLogBytes returns the size on disk of the retained entries from first to last (inclusive), rounded down to whole extents.
func (g *Group) CountLogBytes(first, last uint64) (total uint64) {
	g.mutex.Lock()
	current := g.current
	g.mutex.Unlock()
	if current == nil {
		return 0
	}
	d := current.disk
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, e := range d.extents {
		if e.firstIndex >= first && e.lastIndex <= last {
			total += e.bytes
		}
	}
	return total
}
