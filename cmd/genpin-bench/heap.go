package main

import (
	"os"
	"runtime"

	"github.com/bilmora/genpin/internal/offheap"
)

// The heap ballast is never touched, so it takes no memory, but it counts as live heap. Its size is the
// garbage of about 2.5 seconds of reads. A collection delays the reads of about 10 ms, so one a second would decide the p99.
const (
	ballastBytesPerRead = 100 << 10
	minBallastBytes     = 128 << 20
	maxBallastBytes     = 3 << 30
)

// prepareHeap returns the ballast for readsPerSecond, and makes the memory that the garbage will cycle through resident,
// in huge pages. Otherwise the first measured seconds wait for page faults.
func prepareHeap(readsPerSecond int) (ballast []byte) {
	ballast = make([]byte, min(max(readsPerSecond*ballastBytesPerRead, minBallastBytes), maxBallastBytes))
	// The extra quarter covers the growth of the model.
	garbage := make([]byte, len(ballast)+len(ballast)/4)
	offheap.AdviseHugePages(garbage)
	for offset := 0; offset < len(garbage); offset += os.Getpagesize() {
		garbage[offset] = 1
	}
	runtime.GC()
	return ballast
}
