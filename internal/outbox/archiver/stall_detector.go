package archiver

import (
	"time"
)

// stallDetector decides when a node writes the archive in place of a selected writer that serves but archives nothing,
// for example because its mount of the backup location hangs or is missing. It is a pure state machine.
type stallDetector struct {
	// timeout is how long the archive may stay behind without growing.
	timeout time.Duration

	end uint64
	// stallTime is when the archive was first seen behind at end, or zero.
	stallTime time.Time
	// substitutionEnd is when the selected writer gets another chance.
	substitutionEnd time.Time
}

// substitutionTimeoutFactor makes a lasting fault count a failure in every window of the alert GenpinArchiveFailing.
const substitutionTimeoutFactor = 3

// observeListing reports whether a substitution begins.
func (d *stallDetector) observeListing(end, available uint64, now time.Time) bool {
	if end != d.end || end >= available || d.isSubstituting(now) {
		d.end = end
		d.stallTime = time.Time{}
	}
	switch {
	case end >= available || d.isSubstituting(now):
	case d.stallTime.IsZero():
		d.stallTime = now
	case now.Sub(d.stallTime) >= d.timeout:
		d.substitutionEnd = now.Add(substitutionTimeoutFactor * d.timeout)
		return true
	}
	return false
}

func (d *stallDetector) isSubstituting(now time.Time) bool { return now.Before(d.substitutionEnd) }

const (
	// MinSegmentLimit and maxSegmentLimit bound the size limit of a segment, which only a single generation may exceed.
	MinSegmentLimit = 4 << 20
	maxSegmentLimit = 32 << 20
	// maxSegmentGrowth bounds the ratio of the limit to the previous segment, because buffers hide the rate of a small
	// upload.
	maxSegmentGrowth = 4
)

// computeSegmentLimit returns the size of a segment that takes a third of the timeout at the rate of the previous
// upload. The other nodes would take a longer upload for a stall, and their copies would slow a shared link further.
func (d *stallDetector) computeSegmentLimit(previousBytes int, previousDuration time.Duration) int {
	growth := min(d.timeout.Seconds()/3/previousDuration.Seconds(), maxSegmentGrowth)
	return min(max(int(float64(previousBytes)*growth), MinSegmentLimit), maxSegmentLimit)
}
