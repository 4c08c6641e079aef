package wait

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestThreadTimeCountsWorkAndNotSleep(t *testing.T) {
	const sleepTime = 200 * time.Millisecond
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	start := GetThreadTime()
	time.Sleep(sleepTime)
	require.Less(t, GetThreadTime()-start, sleepTime/2)
	require.Positive(t, GetThreadTime()-start)
}
