package checker

import (
	"math"
	"time"

	"google.golang.org/grpc/codes"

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

// acceptHalt returns call, with an unknown outcome if it met the documented halt of an outbox on wrong disks. Those know
// nothing of earlier attempts, and reads do not depend on them.
func acceptHalt(call *history.Call, wrongDisks []interval) *history.Call {
	isHalt := call.Error != nil && call.Error.Reason == "HISTORY_MISMATCH" && call.Error.Code == codes.DataLoss
	if !isHalt || call.Method == history.GetContext || call.Method == history.Probe {
		return call
	}
	for _, period := range wrongDisks {
		if call.Received >= period.start && call.Sent <= period.end {
			accepted := *call
			accepted.Error = &history.Error{Code: codes.Unavailable, Message: call.Error.Message}
			return &accepted
		}
	}
	return call
}
