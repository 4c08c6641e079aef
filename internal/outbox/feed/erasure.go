package feed

import "slices"

// DropCachedGenerations removes the generations through generation from memory.
func (f *Feed) DropCachedGenerations(generation uint64) {
	c := f.cache
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.loadOrder = slices.DeleteFunc(c.loadOrder, func(cached *generationSlices) bool {
		if cached.cut.Generation > generation {
			return false
		}
		delete(c.generations, cached.cut.Generation)
		c.byteCount -= cached.byteCount
		return true
	})
}
