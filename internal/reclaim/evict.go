package reclaim

const evictionStepBytes = 1 << 20

// Evictor drops a file from the page cache while it is written or read sequentially. The kernel then reuses a few
// pages, instead of filling all free memory with data that nobody reads. The zero value starts at offset 0.
type Evictor struct{ evictedBytes int64 }

// Advance records that the file with the given descriptor is synced up to offset. An invalid descriptor is ignored.
func (e *Evictor) Advance(descriptor uintptr, offset int64) {
	// The newest step stays: evicting a page that another CPU has only just added interrupts every CPU.
	if end := offset - evictionStepBytes; end-e.evictedBytes >= evictionStepBytes {
		e.evictedBytes = end
		evictPages(descriptor, end)
	}
}
