package mvcc

import (
	"bytes"

	"github.com/bilmora/genpin/internal/arena"
)

// cursor iterates over the versions of one key in position order. A reader may
// use it only while it holds the key's stripe lock.
type cursor struct {
	memory *arena.Arena
	root   []byte
	height int
	// current is the rest of the leaf. It is empty after the last version.
	current entry
	// nextLeaf is the lower bound of the following leaf, or nil in the last.
	nextLeaf entry
}

func newCursor(memory *arena.Arena, r *record) cursor {
	return cursor{memory: memory, root: r.root, height: r.height}
}

func (c *cursor) isValid() bool { return len(c.current) > 0 }

func (c *cursor) isAtSubkey(subkey []byte) bool {
	return c.isValid() && bytes.Equal(c.current.getSubkey(), subkey)
}

// seek moves to the first version at or after the position.
func (c *cursor) seek(subkey []byte, generation uint64) {
	c.descend(subkey, generation)
	c.skipExhaustedLeaf()
}

// advance is seek for a position after the current version.
func (c *cursor) advance(subkey []byte, generation uint64) {
	if c.nextLeaf != nil && comparePositions(c.nextLeaf.getSubkey(), c.nextLeaf.getGeneration(), subkey, generation) <= 0 {
		c.seek(subkey, generation)
		return
	}
	rest := c.current[c.current.getSize():]
	offset, _ := searchNode(rest, subkey, generation)
	c.current = rest[offset:]
	c.skipExhaustedLeaf()
}

// next moves to the following version.
func (c *cursor) next() {
	c.current = c.current[c.current.getSize():]
	c.skipExhaustedLeaf()
}

func (c *cursor) skipExhaustedLeaf() {
	if len(c.current) == 0 && c.nextLeaf != nil {
		c.descend(c.nextLeaf.getSubkey(), c.nextLeaf.getGeneration())
	}
}

func (c *cursor) descend(subkey []byte, generation uint64) {
	node := c.root
	var nextLeaf entry
	for range c.height {
		start, end := findChild(node, subkey, generation)
		if end < len(node) {
			nextLeaf = node[end:]
		}
		node = entry(node[start:]).loadChild(c.memory)
	}
	offset, _ := searchNode(node, subkey, generation)
	c.current, c.nextLeaf = node[offset:], nextLeaf
}
