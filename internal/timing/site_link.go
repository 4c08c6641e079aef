package timing

import "time"

const (
	// baselineWindow is how long a sample counts towards a baseline, at least. So a link must be slow for that long
	// before its delay is taken for distance.
	baselineWindow = 30 * time.Second
	// probeMargin is the delay of a probe, beyond the baseline, at which a site no longer counts as reachable.
	probeMargin = 200 * time.Millisecond
	// StabilityPeriod exceeds the time by which two nodes differ in noticing that a site has returned.
	StabilityPeriod = 2 * time.Second
)

// SiteLink is what one node's probes show about another site. It is a pure state machine, whose times are durations
// on one monotonic clock.
type SiteLink struct {
	// ProbeInterval is the time between two probes that are answered within it.
	ProbeInterval time.Duration

	// minimum is the shortest sample since windowStart, and previousMinimum that of the window before. Each may be 0.
	minimum         time.Duration
	previousMinimum time.Duration
	windowStart     time.Duration
	// The site has been reachable from reachableSince, and is until reachableUntil without a further answer.
	reachableSince time.Duration
	reachableUntil time.Duration
}

// RecordAnswer records a probe that was sent at sendTime and is answered at now.
func (l *SiteLink) RecordAnswer(sendTime, now time.Duration) {
	sample := max(now-sendTime, 1)
	if l.minimum == 0 || now-l.windowStart > baselineWindow {
		l.previousMinimum = l.minimum
		l.minimum = sample
		l.windowStart = now
	}
	l.minimum = min(l.minimum, sample)
	if !l.IsReachable(now) {
		l.reachableSince = now
	}
	baseline := l.GetRoundTrip()
	l.reachableUntil = max(l.reachableUntil, sendTime+max(l.ProbeInterval, baseline)+baseline+probeMargin)
}

// GetRoundTrip returns the baseline: the shortest recent round trip, which load does not raise. It is 0 before the
// first answer, and stays while the site is unreachable.
func (l *SiteLink) GetRoundTrip() time.Duration {
	if l.previousMinimum == 0 {
		return l.minimum
	}
	return min(l.minimum, l.previousMinimum)
}

// IsReachable reports whether the site answers in about its baseline. A link that is much slower counts as cut.
func (l *SiteLink) IsReachable(now time.Duration) bool { return now < l.reachableUntil }

// IsNewlyLost reports whether the site is unreachable, but was reachable within StabilityPeriod.
func (l *SiteLink) IsNewlyLost(now time.Duration) bool {
	return l.reachableUntil != 0 && !l.IsReachable(now) && now-l.reachableUntil < StabilityPeriod
}

// IsStable reports whether the site has been reachable for StabilityPeriod.
func (l *SiteLink) IsStable(now time.Duration) bool {
	return l.IsReachable(now) && now-l.reachableSince >= StabilityPeriod
}
