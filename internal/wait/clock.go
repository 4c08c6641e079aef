package wait

import "time"

// StartClock returns a function that returns the time since this call. Unlike time.Since, it counts the time for which
// the machine was suspended, so it can bound how old something is.
func StartClock() func() time.Duration {
	start := readUptime()
	return func() time.Duration { return readUptime() - start }
}

func readUptime() time.Duration {
	if isSimulated {
		return time.Since(time.Unix(0, 0))
	}
	return readSystemUptime()
}
