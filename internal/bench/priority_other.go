//go:build !linux

package bench

func shortenTimeSlices() {}

func preparePacerThread() {}

func prepareCheckerThread() {}
