package checker

import (
	"math"
	"slices"
	"time"

	"github.com/bilmora/genpin/test/audit/history"
)

// interval is a time in the recording.
type interval struct{ start, end time.Duration }

// listWrongDiskIntervals returns the times in which an outbox set had only wrong disks.
func listWrongDiskIntervals(faults []*history.Fault) (intervals []interval) {
	for _, fault := range faults {
		if fault.Kind == history.WrongOutboxDisks {
			intervals = append(intervals, interval{fault.Time, math.MaxInt64})
		} else if fault.Kind == history.RightOutboxDisks && len(intervals) > 0 {
			intervals[len(intervals)-1].end = fault.Time
		}
	}
	return intervals
}

// mayMeetHalt reports whether call needs the outbox, and overlaps a time in which that had wrong disks.
func (c *checker) mayMeetHalt(call *history.Call) bool {
	isRead := call.Method == history.GetContext || call.Method == history.Probe
	return !isRead && slices.ContainsFunc(c.wrongDisks, func(period interval) bool {
		return call.Received >= period.start && call.Sent <= period.end
	})
}
