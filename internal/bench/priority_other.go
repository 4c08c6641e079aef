//go:build !linux

package bench

func lowerThreadPriority() {}

func shortenTimeSlices() {}
