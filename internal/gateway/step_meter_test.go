package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWaitingForACPUDoesNotCountAsLoad(t *testing.T) {
	var threadTime time.Duration
	meter := stepMeter{getThreadTime: func() time.Duration { return threadTime }}
	runStep := func(cpuTime, elapsed time.Duration) time.Duration {
		meter.beginStep()
		threadTime += cpuTime
		return meter.endStep(elapsed)
	}
	require.Equal(t, 20*time.Microsecond, runStep(20*time.Microsecond, 20*time.Microsecond))
	require.Equal(t, maxUntimedStepTime, runStep(20*time.Microsecond, time.Second))
	require.Equal(t, 3*time.Millisecond, runStep(3*time.Millisecond, time.Second))
	require.Equal(t, time.Millisecond, runStep(time.Hour, time.Millisecond), "expected another thread's clock to count no more than the step")
}
