package simdisk

import (
	"maps"
	"math/rand/v2"
	"slices"
)

// sectorBytes is the unit that a power loss keeps or loses whole.
const sectorBytes = 512

// inode is a file or a directory. It holds the current state, and how to undo the changes that are not durable.
type inode struct {
	data []byte
	// syncedSize is the durable size. overwrites has the durable contents of the sectors below it that have changed.
	syncedSize int
	overwrites map[int][]byte

	// entries is nil for a file.
	entries map[string]*inode
	// entryUndoLog has the previous entries of each change that is not durable, oldest first. A nil value is no entry.
	entryUndoLog []map[string]*inode
}

func newDirectory() *inode { return &inode{entries: map[string]*inode{}} }

func (n *inode) isDirectory() bool { return n.entries != nil }

// changeEntries applies change, in which a nil value removes its name, as one atomic operation.
func (n *inode) changeEntries(change map[string]*inode) {
	previous := map[string]*inode{}
	for name := range change {
		previous[name] = n.entries[name]
	}
	n.entryUndoLog = append(n.entryUndoLog, previous)
	n.setEntries(change)
}

func (n *inode) setEntries(change map[string]*inode) {
	for name, child := range change {
		if child == nil {
			delete(n.entries, name)
		} else {
			n.entries[name] = child
		}
	}
}

func (n *inode) writeAt(data []byte, offset int) {
	end := offset + len(data)
	for start := offset / sectorBytes * sectorBytes; start < min(end, n.syncedSize); start += sectorBytes {
		if n.overwrites == nil {
			n.overwrites = map[int][]byte{}
		}
		if n.overwrites[start] == nil {
			n.overwrites[start] = slices.Clone(n.data[start:min(start+sectorBytes, n.syncedSize)])
		}
	}
	if end > len(n.data) {
		n.data = append(n.data, make([]byte, end-len(n.data))...)
	}
	copy(n.data[offset:], data)
}

func (n *inode) sync() {
	n.syncedSize = len(n.data)
	n.overwrites = nil
	n.entryUndoLog = nil
}

func (n *inode) syncTree() {
	n.sync()
	for _, child := range n.entries {
		child.syncTree()
	}
}

// clone copies the tree of n. clones maps the inodes that were copied before, so that links stay links.
func (n *inode) clone(clones map[*inode]*inode) *inode {
	if n == nil || clones[n] != nil {
		return clones[n]
	}
	cloneEntries := func(entries map[string]*inode) map[string]*inode {
		result := maps.Clone(entries)
		for name, child := range entries {
			result[name] = child.clone(clones)
		}
		return result
	}
	result := &inode{data: slices.Clone(n.data), syncedSize: n.syncedSize, overwrites: maps.Clone(n.overwrites)}
	clones[n] = result
	result.entries = cloneEntries(n.entries)
	for _, previous := range n.entryUndoLog {
		result.entryUndoLog = append(result.entryUndoLog, cloneEntries(previous))
	}
	return result
}

// discardUnsynced is Disk.LosePower for the tree of n.
func (n *inode) discardUnsynced(random *rand.Rand) {
	// drawKeptCount returns how many of count changes survive.
	drawKeptCount := func(count int) int {
		if random == nil || count == 0 {
			return 0
		}
		return random.IntN(count + 1)
	}
	for _, previous := range slices.Backward(n.entryUndoLog[drawKeptCount(len(n.entryUndoLog)):]) {
		n.setEntries(previous)
	}
	n.data = n.data[:n.syncedSize+drawKeptCount(len(n.data)-n.syncedSize)]
	changedSectors := slices.Sorted(maps.Keys(n.overwrites))
	firstNewSector := (n.syncedSize + sectorBytes - 1) / sectorBytes * sectorBytes
	for start := firstNewSector; start < len(n.data); start += sectorBytes {
		changedSectors = append(changedSectors, start)
	}
	for _, start := range changedSectors {
		if drawKeptCount(1) == 0 {
			sector := n.data[start:min(start+sectorBytes, len(n.data))]
			clear(sector[copy(sector, n.overwrites[start]):])
		}
	}
	n.sync()
	for _, name := range slices.Sorted(maps.Keys(n.entries)) {
		n.entries[name].discardUnsynced(random)
	}
}
