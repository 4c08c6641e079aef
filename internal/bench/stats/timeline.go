package stats

import "time"

// Interval holds the operations that were scheduled in one span of time.
type Interval struct {
	// Reads, Appends and Visibility count a failed operation as Infinite.
	Reads, Appends, Visibility Histogram
	// LocalReads has the leased and max_staleness reads of each site, in a cluster with several.
	LocalReads []Histogram
	// ScheduleLag is how late the generator sent each read. It is part of the read's latency.
	ScheduleLag Histogram
	// EventCount counts acknowledged events.
	EventCount int
	// ErrorCount counts failed reads, pages and transactions.
	ErrorCount, UnexpectedErrorCount int
	// LongestReadGap is the longest time between two successful answers of one worker that ended in the interval.
	LongestReadGap time.Duration
}

// GetLocalReads returns the element of LocalReads for the site with this index, which it adds if necessary.
func (i *Interval) GetLocalReads(site int) *Histogram {
	for len(i.LocalReads) <= site {
		i.LocalReads = append(i.LocalReads, Histogram{})
	}
	return &i.LocalReads[site]
}

// Merge adds the operations of other.
func (i *Interval) Merge(other *Interval) {
	i.Reads.Merge(&other.Reads)
	for site := range other.LocalReads {
		i.GetLocalReads(site).Merge(&other.LocalReads[site])
	}
	i.Appends.Merge(&other.Appends)
	i.Visibility.Merge(&other.Visibility)
	i.ScheduleLag.Merge(&other.ScheduleLag)
	i.EventCount += other.EventCount
	i.ErrorCount += other.ErrorCount
	i.UnexpectedErrorCount += other.UnexpectedErrorCount
	i.LongestReadGap = max(i.LongestReadGap, other.LongestReadGap)
}

// Timeline has one Interval per second of a measurement. It is not safe for concurrent use.
type Timeline struct {
	WarmUp  Interval
	Seconds []*Interval
}

// GetInterval returns the interval that contains offset. A negative offset is in the warm-up.
func (t *Timeline) GetInterval(offset time.Duration) *Interval {
	if offset < 0 {
		return &t.WarmUp
	}
	for len(t.Seconds) <= int(offset/time.Second) {
		t.Seconds = append(t.Seconds, &Interval{})
	}
	return t.Seconds[offset/time.Second]
}

// Merge adds the operations of other, second by second.
func (t *Timeline) Merge(other *Timeline) {
	t.WarmUp.Merge(&other.WarmUp)
	for second, interval := range other.Seconds {
		t.GetInterval(time.Duration(second) * time.Second).Merge(interval)
	}
}

// Summarize merges the seconds that overlap [from, to).
func (t *Timeline) Summarize(from, to time.Duration) *Interval {
	sum := &Interval{}
	for second, interval := range t.Seconds {
		if start := time.Duration(second) * time.Second; start+time.Second > from && start < to {
			sum.Merge(interval)
		}
	}
	return sum
}
