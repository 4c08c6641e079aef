package executor

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// alarm calls a function once after a delay. On Linux an idle Go runtime rounds its timers up to a millisecond,
// which is longer than a round, so this one is a timerfd. See journal/gateway-batching.md.
type alarm struct {
	descriptor int
	file       *os.File
}

func newAlarm(fire func()) (*alarm, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create a timer: %w", err)
	}
	a := &alarm{descriptor: descriptor, file: os.NewFile(uintptr(descriptor), "timerfd")}
	go func() {
		expirationCount := make([]byte, 8)
		for {
			if _, err := a.file.Read(expirationCount); err != nil {
				return
			}
			fire()
		}
	}()
	return a, nil
}

// set replaces the pending delay with a positive one.
func (a *alarm) set(delay time.Duration) {
	// The call fails only for a closed descriptor or a negative delay.
	_ = unix.TimerfdSettime(a.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}, nil)
}

func (a *alarm) close() { a.file.Close() }
