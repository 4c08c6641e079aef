package wait

import (
	"errors"
	"fmt"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// systemAlarm is a timerfd, because an idle Go runtime rounds its timers up to a
// millisecond and wakes three threads for each, even if it was postponed. See journal/gateway-batching.md and idle-cpu.md.
type systemAlarm struct {
	descriptor int
	file       *os.File
}

func newSystemAlarm(fire func()) (Alarm, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create a timer: %w", err)
	}
	a := &systemAlarm{descriptor: descriptor, file: os.NewFile(uintptr(descriptor), "timerfd")}
	raw, err := a.file.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, a.file.Close())
	}
	// The poller is edge-triggered and Set rearms it, so the expiration count need not be read. Neither
	// function enters a system call through the scheduler, which would wake its monitor thread.
	go raw.Read(func(uintptr) (isDone bool) { //nolint:errcheck // it ends when the file is closed
		fire()
		return false
	})
	return a, nil
}

func (a *systemAlarm) Set(delay time.Duration) {
	// The call fails only for a closed descriptor or a negative delay.
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(a.descriptor), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
}

func (a *systemAlarm) Close() { a.file.Close() }
