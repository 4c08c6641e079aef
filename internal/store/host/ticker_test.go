package host

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDirectivesCauseTheTicksUntilTheyStop(t *testing.T) {
	for phase := time.Millisecond; phase < tickInterval; phase += 7 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			var tickCount atomic.Int32
			ticker := &ticker{handleTick: func() { tickCount.Add(1) }}
			timer := time.AfterFunc(tickInterval, ticker.handleAlarm)
			ticker.attachAlarm(func(delay time.Duration) { timer.Reset(delay) })
			defer timer.Stop()
			time.Sleep(phase)
			ticker.handleDirective()
			tickCount.Store(0)
			for index := range 10 {
				time.Sleep(tickInterval)
				require.EqualValues(t, index, tickCount.Load(), "the alarm ticked between directives of phase %v", phase)
				// The second call stands for directives that were queued while the process was paused.
				ticker.handleDirective()
				ticker.handleDirective()
			}
			time.Sleep(5*tickInterval + maxTickShift + time.Millisecond)
			require.EqualValues(t, 15, tickCount.Load())
		})
	}
}
