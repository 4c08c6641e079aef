//go:build !linux

package direct

func setUserTimeout(uintptr) {}

func setWakeThreshold(uintptr, int) {}
