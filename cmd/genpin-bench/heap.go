package main

import (
	"os"
	"runtime"

	"github.com/bilmora/genpin/internal/bench/profile"
	"github.com/bilmora/genpin/internal/offheap"
)

// The heap ballast is never touched, so it takes no memory, but it counts as live heap. Its size is the garbage of
// about 10 seconds of load. A collection delays the reads of about 10 ms, so one a second would decide the p99.
const (
	ballastBytesPerRead = 25 << 10
	// callGarbageFactor is for the interfaces with one call for each read.
	callGarbageFactor = 4
	minBallastBytes   = 128 << 20
	maxBallastBytes   = 2 << 30
)

// prepareHeap returns the ballast for readsPerSecond, and makes the memory that the garbage will cycle through resident,
// in huge pages. Otherwise the first measured seconds wait for page faults.
func prepareHeap(readsPerSecond int, readInterface string) (ballast []byte) {
	size := readsPerSecond * ballastBytesPerRead
	if readInterface == profile.InterfaceUnary || readInterface == profile.InterfaceHTTP {
		size *= callGarbageFactor
	}
	ballast = make([]byte, min(max(size, minBallastBytes), maxBallastBytes))
	// The extra quarter covers the growth of the model.
	garbage := make([]byte, len(ballast)+len(ballast)/4)
	offheap.AdviseHugePages(garbage)
	for offset := 0; offset < len(garbage); offset += os.Getpagesize() {
		garbage[offset] = 1
	}
	runtime.GC()
	return ballast
}
