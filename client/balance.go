package client

import (
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// A read leaves the gateway whose turn it is if another one answers slowLatencyRatio times as fast.
const (
	slowLatencyRatio = 1.5
	// latencySampleCount is the time constant of a latencyAverage, in samples.
	latencySampleCount = 16
)

// latencyAverage is a moving average of successful reads. It has one writer at a time, and is 0 without samples.
type latencyAverage struct{ nanoseconds atomic.Int64 }

func (a *latencyAverage) addSample(latency time.Duration) {
	previous := a.nanoseconds.Load()
	if previous == 0 {
		a.nanoseconds.Store(int64(latency))
		return
	}
	// The cap keeps one long walk or pause from outweighing many ordinary reads.
	a.nanoseconds.Store(previous + (min(int64(latency), 4*previous)-previous)/latencySampleCount)
}

// pickReadStream takes the gateways in turn, and compares each with a random one. That may be the same one, so a
// slow gateway keeps a few reads that show its recovery, and no gateway gets twice its share. See journal/scaling.md.
func (c *Client) pickReadStream() *readStream {
	next := c.readStreams[c.gateways.pickEndpoint(nil)]
	other := c.readStreams[c.gateways.endpoints[rand.IntN(len(c.gateways.endpoints))]]
	latency := other.latency.nanoseconds.Load()
	if latency > 0 && !other.gateway.isAvoided.Load() && slowLatencyRatio*float64(latency) < float64(next.latency.nanoseconds.Load()) {
		return other
	}
	return next
}
