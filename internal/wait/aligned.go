package wait

import (
	"context"
	"math"
	"sync"
	"time"
)

const minAlignedInterval = time.Millisecond

// alignedClock wakes the periodic tasks of the process with one Alarm. Its times count from startTime.
type alignedClock struct {
	startTime time.Time

	mutex             sync.Mutex
	alarm             Alarm
	alarmTime         time.Duration
	channelByDeadline map[time.Duration]chan struct{}
}

var getAlignedClock = sync.OnceValue(func() *alignedClock {
	c := &alignedClock{startTime: time.Now(), alarmTime: math.MaxInt64, channelByDeadline: map[time.Duration]chan struct{}{}}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var err error
	if c.alarm, err = newSystemAlarm(c.closeDueChannels); err != nil {
		panic(err) // the process cannot open a file descriptor
	}
	return c
})

// AfterAligned returns a channel that is closed at the next multiple of interval on the process's monotonic clock.
// Periodic tasks whose intervals divide each other then share one wake-up of the process. The least interval is 1 ms.
// The first call starts a goroutine that never ends. See journal/idle-cpu.md.
func AfterAligned(interval time.Duration) <-chan struct{} {
	if isSimulated {
		return afterAlignedSimulated(interval)
	}
	interval = max(interval, minAlignedInterval)
	c := getAlignedClock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Since(c.startTime)
	deadline := now - now%interval + interval
	if c.channelByDeadline[deadline] == nil {
		c.channelByDeadline[deadline] = make(chan struct{})
		c.advanceAlarm(deadline, now)
	}
	return c.channelByDeadline[deadline]
}

// SleepAligned is Sleep until AfterAligned(interval).
func SleepAligned(ctx context.Context, interval time.Duration) error {
	if process := findSimulatedProcess(ctx); process != nil {
		return Sleep(ctx, getAlignedDelay(process.GetStartTime(), interval))
	}
	_ = Receive(ctx, AfterAligned(interval))
	return ctx.Err()
}

func (c *alignedClock) advanceAlarm(deadline, now time.Duration) {
	if deadline < c.alarmTime {
		c.alarmTime = deadline
		c.alarm.Set(deadline - now)
	}
}

func (c *alignedClock) closeDueChannels() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now, earliest := time.Since(c.startTime), time.Duration(math.MaxInt64)
	for deadline, channel := range c.channelByDeadline {
		if deadline <= now {
			close(channel)
			delete(c.channelByDeadline, deadline)
		} else {
			earliest = min(earliest, deadline)
		}
	}
	c.alarmTime = math.MaxInt64
	c.advanceAlarm(earliest, now)
}
