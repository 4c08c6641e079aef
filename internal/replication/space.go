package replication

import "github.com/bilmora/genpin/internal/membership"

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
	var lowSpacePeers memberSet
	for id := range h.links {
		if l := h.links[id].Load(); l != nil && l.isPeerLowOnSpace.Load() {
			lowSpacePeers = lowSpacePeers.addMember(uint64(id))
		}
	}
	if lowSpacePeers == 0 || selectMembers(h.getView(), membership.StateActive, membership.StateLeaving).hasQuorum(^lowSpacePeers) {
		return nil
	}
	return h.listNames(lowSpacePeers.listIDs())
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
