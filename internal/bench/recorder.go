package bench

import (
	"cmp"
	"sync"
	"time"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/bench/stats"
)

// ErrorSummary counts the errors of one reason, or of one status code if they have no reason.
type ErrorSummary struct {
	Count   int    `json:"count"`
	Example string `json:"example"`
}

// recorder collects one worker's measurements of one step. An operation belongs to the second in which
// it was scheduled. It is safe for concurrent use.
type recorder struct {
	// startTime is the end of the warm-up on the run's clock.
	startTime time.Duration

	mutex          sync.Mutex
	timeline       stats.Timeline
	siteReads      []stats.SiteReads
	errors         map[string]ErrorSummary
	lastAnswerTime time.Duration
}

func newRecorder(startTime time.Duration, siteCount int) *recorder {
	return &recorder{
		startTime: startTime, lastAnswerTime: startTime, errors: map[string]ErrorSummary{},
		siteReads: make([]stats.SiteReads, siteCount),
	}
}

// measuredRead is a read of the load that has ended. Its times are on the run's clock.
type measuredRead struct {
	read                         *Read
	site                         *Site
	scheduledAt, sentAt, endedAt time.Duration
	// isStale is set for an answer without a lease whose staleness is unknown or above stats.MaxAvailableStaleness.
	isStale bool
}

func (r *recorder) recordRead(measured measuredRead, err error, isExpected bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	offset := measured.scheduledAt - r.startTime
	interval := r.timeline.GetInterval(offset)
	interval.ScheduleLag.Add(measured.sentAt - measured.scheduledAt)
	latency := measured.endedAt - measured.scheduledAt
	if err == nil {
		r.endGapLocked(measured.endedAt)
	} else {
		latency = stats.Infinite
		r.addErrorLocked(interval, err, isExpected)
	}
	interval.Reads.Add(latency)
	isLocal := measured.read.Lease.Generation != 0 || measured.read.MaxStaleness > 0
	if isLocal && len(r.siteReads) > 1 {
		interval.GetLocalReads(measured.site.nameIndex).Add(latency)
	}
	r.siteReads[measured.site.nameIndex].Add(offset, latency, isLocal, measured.isStale)
}

func (r *recorder) endGapLocked(now time.Duration) {
	if now > r.lastAnswerTime {
		interval := r.timeline.GetInterval(now - r.startTime)
		interval.LongestReadGap, r.lastAnswerTime = max(interval.LongestReadGap, now-r.lastAnswerTime), now
	}
}

// recordEnd ends the gap that is open when the load stops.
func (r *recorder) recordEnd(endTime time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.endGapLocked(endTime)
}

func (r *recorder) recordPageError(now time.Duration, err error, isExpected bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.addErrorLocked(r.timeline.GetInterval(now-r.startTime), err, isExpected)
}

func (r *recorder) recordTransaction(scheduledAt, latency time.Duration, eventCount int, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if interval := r.timeline.GetInterval(scheduledAt - r.startTime); err == nil {
		interval.EventCount += eventCount
		interval.Appends.Add(latency)
	} else {
		interval.Appends.Add(stats.Infinite)
		interval.Visibility.Add(stats.Infinite)
		r.addErrorLocked(interval, err, false)
	}
}

func (r *recorder) recordVisibility(scheduledAt, latency time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.timeline.GetInterval(scheduledAt - r.startTime).Visibility.Add(latency)
}

func (r *recorder) addErrorLocked(interval *stats.Interval, err error, isExpected bool) {
	interval.ErrorCount++
	if !isExpected {
		interval.UnexpectedErrorCount++
	}
	converted := apierror.FromError(err)
	kind := cmp.Or(string(converted.Reason), converted.Code.String())
	r.errors[kind] = ErrorSummary{r.errors[kind].Count + 1, cmp.Or(r.errors[kind].Example, converted.Message)}
}
