package outbox

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestPartsAreSpacedByTheirEvents(t *testing.T) {
	pacer := partPacer{eventsPerSecond: 100_000}
	now := time.Now()
	assert.Zero(t, pacer.reserveDelay(10_000, now))
	assert.Equal(t, 100*time.Millisecond, pacer.reserveDelay(5_000, now))
	assert.Zero(t, pacer.reserveDelay(0, now), "a commit waited")
	assert.Equal(t, 50*time.Millisecond, pacer.reserveDelay(5_000, now.Add(100*time.Millisecond)))
	now = now.Add(time.Hour)
	assert.Zero(t, pacer.reserveDelay(250_000, now))
	assert.Equal(t, maxStagingDelay, pacer.reserveDelay(1, now), "idle time gave credit, or the delay has no bound")
}
