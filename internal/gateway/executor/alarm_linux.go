package executor

import (
	"errors"
	"fmt"
	"os"
	"time"
	"unsafe"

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
	raw, err := a.file.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, a.file.Close())
	}
	// The poller is edge-triggered and set rearms it, so the expiration count need not be read. Neither
	// function enters a system call through the scheduler, which would wake its monitor thread.
	go raw.Read(func(uintptr) (isDone bool) { //nolint:errcheck // it ends when the file is closed
		fire()
		return false
	})
	return a, nil
}

// set replaces the pending delay with a positive one.
func (a *alarm) set(delay time.Duration) {
	// The call fails only for a closed descriptor or a negative delay.
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(a.descriptor), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
}

func (a *alarm) close() { a.file.Close() }
