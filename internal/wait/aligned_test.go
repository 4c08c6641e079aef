package wait

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestAlignedSleepsEndAtDistinctMultiplesOfTheirIntervals(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	distant := AfterAligned(time.Hour)
	var sleepers sync.WaitGroup
	for _, interval := range []time.Duration{time.Millisecond, 3 * time.Millisecond, 3 * time.Millisecond, 10 * time.Millisecond} {
		sleepers.Go(func() {
			for range 20 {
				before := time.Since(getAlignedClock().startTime)
				assert.NoError(t, SleepAligned(ctx, interval))
				assert.Greater(t, time.Since(getAlignedClock().startTime)/interval, before/interval)
			}
		})
	}
	sleepers.Wait()
	select {
	case <-distant:
		t.Error("the channel of a one-hour interval is closed")
	default:
	}
}
