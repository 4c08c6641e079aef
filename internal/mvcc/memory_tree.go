package mvcc

import (
	"encoding/binary"
	"slices"

	"github.com/bilmora/genpin/internal/arena"
)

// treeEditor changes the B+ tree of one key. It builds replacement nodes with
// no lock held, publishes them with one store under the stripe lock, and frees
// the replaced blocks afterwards, when no reader can hold them.
//
// Invariants: no leaf is empty, an inner node has at least two entries, and the
// first entry of an inner node equals that node's bound in its parent.
type treeEditor struct {
	memory *arena.Arena
	// maxNodeBytes is the size above which a node is split. A node below a
	// quarter of it is merged with a sibling.
	maxNodeBytes int

	stripe      *stripe
	tag         uint64
	bucketIndex int
	// record has an empty root if the key is absent.
	record record
	// path leads from the root to a leaf.
	path []pathNode

	retired       []arena.Address
	node, scratch []byte
}

// pathNode is a node and an offset in it: that of the entry of the next node
// on the path or, in the leaf, of the position that was sought.
type pathNode struct {
	node   []byte
	offset int
}

// selectKey chooses the key to edit.
func (t *treeEditor) selectKey(s *stripe, tag uint64, key []byte) {
	t.stripe, t.tag = s, tag
	t.bucketIndex, t.record = s.findKey(t.memory, tag, key)
	t.record.key = key
}

// selectBucket chooses the key to edit by its bucket.
func (t *treeEditor) selectBucket(s *stripe, index int) {
	bucket := s.getBucket(index)
	t.stripe, t.tag, t.bucketIndex, t.record = s, getBucketTag(bucket), index, getBucketRecord(t.memory, bucket)
}

func (t *treeEditor) hasKey() bool { return len(t.record.root) > 0 }

// seek chooses the position to edit and returns the rest of its leaf.
func (t *treeEditor) seek(subkey []byte, generation uint64) entry {
	t.path = t.path[:0]
	node := t.record.root
	for range t.record.height {
		start, _ := findChild(node, subkey, generation)
		t.path = append(t.path, pathNode{node, start})
		node = entry(node[start:]).loadChild(t.memory)
	}
	offset, _ := searchNode(node, subkey, generation)
	t.path = append(t.path, pathNode{node, offset})
	return node[offset:]
}

// splice inserts entries at the sought position, in place of the version there
// if removeCurrent is set. The key must be selected again before another edit.
// It reports whether the key still has a version.
func (t *treeEditor) splice(removeCurrent bool, entries []byte) (keyRemains bool) {
	leaf := t.path[len(t.path)-1]
	rest := entry(leaf.node[leaf.offset:])
	if removeCurrent {
		if rest.hasReference() {
			t.retired = append(t.retired, rest.getAddress())
		}
		rest = rest[rest.getSize():]
	}
	t.node = append(append(append(t.node[:0], leaf.node[:leaf.offset]...), entries...), rest...)
	keyRemains = t.propagate()
	for _, address := range t.retired {
		t.memory.Free(address)
	}
	t.retired = t.retired[:0]
	return keyRemains
}

// propagate replaces the leaf of path with t.node, and rewrites its ancestors
// as far as splits and merges reach.
func (t *treeEditor) propagate() (keyRemains bool) {
	for height := range t.record.height {
		parent := t.path[len(t.path)-2-height]
		child := entry(parent.node[parent.offset:])
		start, end := parent.offset, parent.offset+child.getSize()
		t.retired = append(t.retired, child.getAddress())

		merged := len(t.node) < t.maxNodeBytes/4 || height > 0 && entry(t.node).getSize() == len(t.node)
		if merged {
			start, end = t.mergeSibling(parent.node, start, end)
		}
		splitOffset := t.findSplitOffset(height)
		switch {
		case splitOffset == 0 && !merged:
			address := t.memory.Store(t.node)
			t.stripe.lockForChange()
			binary.LittleEndian.PutUint64(child.getPayload(), uint64(address))
			t.stripe.unlockAfterChange()
			return true
		case splitOffset == 0 && height == t.record.height-1 && end-start == len(parent.node):
			return t.publishRoot(height)
		}
		bound := entry(parent.node[start:])
		t.scratch = append(t.scratch[:0], parent.node[:start]...)
		t.storeChildren(bound.getSubkey(), bound.getGeneration(), splitOffset)
		t.node, t.scratch = append(t.scratch, parent.node[end:]...), t.node
	}
	height := t.record.height
	if splitOffset := t.findSplitOffset(height); splitOffset != 0 {
		t.scratch = t.scratch[:0]
		t.storeChildren(nil, maxGeneration, splitOffset)
		t.node, t.scratch = t.scratch, t.node
		height++
	}
	return t.publishRoot(height)
}

// mergeSibling joins t.node, whose entry is parent[start:end], with a sibling,
// and returns the range of both entries.
func (t *treeEditor) mergeSibling(parent []byte, start, end int) (int, int) {
	siblingOffset, insertOffset := end, len(t.node)
	if end == len(parent) {
		bound := entry(parent[start:])
		_, siblingOffset = searchNode(parent, bound.getSubkey(), bound.getGeneration())
		insertOffset = 0
	}
	sibling := entry(parent[siblingOffset:])
	t.node = slices.Insert(t.node, insertOffset, t.memory.Bytes(sibling.getAddress())...)
	t.retired = append(t.retired, sibling.getAddress())
	return min(start, siblingOffset), max(end, siblingOffset+sibling.getSize())
}

// findSplitOffset returns the offset of the middle entry of t.node, or 0 if
// the node is not to be split.
func (t *treeEditor) findSplitOffset(height int) int {
	if len(t.node) <= t.maxNodeBytes {
		return 0
	}
	entryCount := 0
	for offset := 0; offset < len(t.node); offset += entry(t.node[offset:]).getSize() {
		entryCount++
	}
	if height > 0 && entryCount < 4 {
		return 0
	}
	offset := 0
	for range entryCount / 2 {
		offset += entry(t.node[offset:]).getSize()
	}
	return offset
}

// storeChildren stores t.node, as two nodes if splitOffset is not 0, and
// appends their parent entries to t.scratch.
func (t *treeEditor) storeChildren(boundSubkey []byte, boundGeneration uint64, splitOffset int) {
	t.node = padNode(t.node)
	if splitOffset != 0 {
		t.scratch = appendReferenceEntry(t.scratch, boundSubkey, boundGeneration, 0, uint64(t.memory.Store(t.node[:splitOffset])))
		bound := entry(t.node[splitOffset:])
		boundSubkey, boundGeneration = bound.getSubkey(), bound.getGeneration()
	}
	t.scratch = appendReferenceEntry(t.scratch, boundSubkey, boundGeneration, 0, uint64(t.memory.Store(t.node[splitOffset:])))
}

// publishRoot makes t.node the key's root, or removes the key if it is empty.
func (t *treeEditor) publishRoot(height int) (keyRemains bool) {
	s := t.stripe
	var address arena.Address
	if len(t.node) > 0 {
		address = storeRecord(t.memory, record{t.record.key, t.node, height})
	}
	if t.hasKey() {
		t.retired = append(t.retired, arena.Address(s.getBucket(t.bucketIndex)&addressMask))
	}
	s.lockForChange()
	switch {
	case !t.hasKey():
		s.insertBucket(t.bucketIndex, t.tag, address)
	case address == 0:
		s.removeBucket(t.bucketIndex)
	default:
		s.setBucket(t.bucketIndex, t.tag, address)
	}
	s.unlockAfterChange()
	if !t.hasKey() {
		s.resize(t.memory)
	}
	return address != 0
}
