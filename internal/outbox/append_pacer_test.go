package outbox

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestPartsAreSpacedByTheirEvents(t *testing.T) {
	const rate = 100_000
	var pacer appendPacer
	now := time.Now()
	assert.Zero(t, pacer.reserveDelay(10_000, rate, now))
	assert.Equal(t, 100*time.Millisecond, pacer.reserveDelay(5_000, rate, now))
	assert.Zero(t, pacer.reserveDelay(0, rate, now), "a commit waited")
	assert.Equal(t, 50*time.Millisecond, pacer.reserveDelay(5_000, rate, now.Add(100*time.Millisecond)))
	now = now.Add(time.Hour)
	assert.Zero(t, pacer.reserveDelay(250_000, rate, now))
	assert.Equal(t, maxPacingDelay, pacer.reserveDelay(1, rate, now), "idle time gave credit, or the delay has no bound")
}

// The archive takes a quarter of what the producer offers, and the node learns of its progress every 10 s.
func TestInitialLoadSettlesAtTheRateOfTheArchive(t *testing.T) {
	const diskBytes, requestBytes, archiveBytesPerSecond = 7 << 30, 512 << 10, 100 << 20
	const duration, listingInterval = 10 * time.Minute, 10 * time.Second
	var pacer appendPacer
	var appendedBytes, trimmedBytes int64
	start := time.Now()
	for elapsed, listedAt := time.Duration(0), time.Duration(0); elapsed < duration; {
		if elapsed >= listedAt+listingInterval {
			listedAt = elapsed
			trimmedBytes = min(int64(elapsed.Seconds()*archiveBytesPerSecond), appendedBytes)
		}
		spareBytes := diskBytes - (appendedBytes - trimmedBytes)
		if spareBytes < archiveBytesPerSecond {
			t.Fatalf("%d spare bytes after %v", spareBytes, elapsed)
		}
		elapsed += pacer.reserveDelay(requestBytes, computeLoadRate(spareBytes), start.Add(elapsed))
		elapsed += time.Second * requestBytes / (4 * archiveBytesPerSecond)
		appendedBytes += requestBytes
	}
	assert.Greater(t, float64(appendedBytes), duration.Seconds()*archiveBytesPerSecond)
}
