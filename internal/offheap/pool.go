package offheap

import (
	"slices"
	"time"
)

// maxSpareBytes is the size of the largest mapping that a Pool keeps. Larger ones are replaced too rarely to repay their memory.
const maxSpareBytes = 64 << 20

// Pool keeps released mappings for reuse. A hypervisor may take back the pages that a guest frees, and then the
// first write to a new mapping is up to 50 times slower than clearing an old one. The zero value is ready to use.
// A Pool and its arenas are not safe for concurrent use.
type Pool struct {
	spares []spareMapping
}

type spareMapping struct {
	mapping     []byte
	releaseTime time.Time
}

// takeMapping removes the smallest mapping that has size bytes and not much more. It returns nil if there is none.
func (p *Pool) takeMapping(size int) []byte {
	index, _ := p.findSpare(size)
	if index == len(p.spares) || len(p.spares[index].mapping) > 2*size {
		return nil
	}
	mapping := p.spares[index].mapping
	p.spares = slices.Delete(p.spares, index, index+1)
	return mapping
}

func (p *Pool) findSpare(size int) (int, bool) {
	return slices.BinarySearchFunc(p.spares, size, func(spare spareMapping, size int) int { return len(spare.mapping) - size })
}

func (p *Pool) addMapping(mapping []byte) {
	if len(mapping) > maxSpareBytes {
		unmap(mapping)
		return
	}
	Poison(mapping)
	index, _ := p.findSpare(len(mapping))
	p.spares = slices.Insert(p.spares, index, spareMapping{mapping, time.Now()})
}

// Trim frees the mappings that were released at least maxAge ago.
func (p *Pool) Trim(maxAge time.Duration) {
	p.spares = slices.DeleteFunc(p.spares, func(spare spareMapping) bool {
		isExpired := time.Since(spare.releaseTime) >= maxAge
		if isExpired {
			unmap(spare.mapping)
		}
		return isExpired
	})
}
