//go:build !linux

package wait

import "time"

// Alarm calls a function once after a delay.
type Alarm struct{ timer *time.Timer }

// NewAlarm returns an Alarm that calls fire on another goroutine, also once at the start.
func NewAlarm(fire func()) (*Alarm, error) { return &Alarm{timer: time.AfterFunc(0, fire)}, nil }

// Set replaces the pending delay with a positive one.
func (a *Alarm) Set(delay time.Duration) { a.timer.Reset(delay) }

// Close ends the calls. Set must not be called afterwards.
func (a *Alarm) Close() { a.timer.Stop() }
