//go:build !linux

package wait

func newSystemAlarm(fire func()) (Alarm, error) { return newRuntimeAlarm(fire), nil }
