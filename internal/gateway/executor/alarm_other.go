//go:build !linux

package executor

import "time"

// alarm calls a function once after a delay.
type alarm struct{ timer *time.Timer }

func newAlarm(fire func()) (*alarm, error) { return &alarm{timer: time.AfterFunc(0, fire)}, nil }

// set replaces the pending delay with a positive one.
func (a *alarm) set(delay time.Duration) { a.timer.Reset(delay) }

func (a *alarm) close() { a.timer.Stop() }
