package admission

import "time"

// SendClock maps the monotonic clock of one client to the gateway's. The zero value has no samples.
//
// A sample is the arrival time of a request minus its send time: the offset of the two clocks plus that request's delay.
// The lowest recent sample stands for the offset, so the delay of the fastest request does not count, and the clocks need
// not be synchronized. Samples are kept for the current and the previous epoch. So drift, a longer network path, or a
// client whose clock has stopped for a while can overstate a delay for at most two epochs.
type SendClock struct {
	hasSample bool
	epoch     uint64
	// epochOffset is the lowest sample of epoch, and offset that of epoch and the one before it.
	epochOffset time.Duration
	offset      time.Duration
}

// ObserveRequest returns how long a request with the client's sendTime has waited until now. epoch must not decrease.
func (c *SendClock) ObserveRequest(sendTime, now time.Duration, epoch uint64) (delay time.Duration) {
	sample := now - sendTime
	switch {
	case !c.hasSample || epoch > c.epoch+1:
		c.offset = sample
		c.epochOffset = sample
	case epoch == c.epoch+1:
		c.offset = c.epochOffset
		c.epochOffset = sample
	}
	c.hasSample = true
	c.epoch = epoch
	c.epochOffset = min(c.epochOffset, sample)
	c.offset = min(c.offset, sample)
	// The difference overflows only for send times that are centuries apart.
	return max(sample-c.offset, 0)
}
