package client

import (
	"math"
	"time"
)

const (
	// A stream that owes a result and has been silent for pingDelay gets a ping, which a gateway answers at once.
	pingDelay = 100 * time.Millisecond
	// The timeout doubles while the silence lasts, and each one begins a check of the stream.
	minPingTimeout = 500 * time.Millisecond
	maxPingTimeout = 8 * time.Second
	// never is a time after all others.
	never time.Duration = math.MaxInt64
)

// silenceDetector tells when a stream must be pinged or checked. A paused gateway or a lost connection causes no error by itself.
type silenceDetector struct {
	isWaiting bool
	isPinged  bool
	// isOvertaken is set once another gateway has answered a read that was sent after the ping.
	isOvertaken bool
	// startTime is when the silence began, or when the current timeout did.
	startTime time.Duration
	// pingTimeout is 0 until the first timeout of this silence.
	pingTimeout time.Duration
	// quietUntil postpones the ping of an overloaded gateway, for which it is as much work as a read.
	quietUntil time.Duration
}

func (d *silenceDetector) recordRequest(now time.Duration) {
	if !d.isWaiting {
		d.isWaiting = true
		d.startTime = now
	}
}

func (d *silenceDetector) recordPing(now time.Duration) {
	d.isPinged = true
	d.startTime = now
}

func (d *silenceDetector) recordTimeout(now time.Duration) {
	d.pingTimeout = min(2*d.getPingTimeout(), maxPingTimeout)
	d.startTime = now
}

func (d *silenceDetector) recordMessage(now time.Duration, owesResults bool) {
	*d = silenceDetector{isWaiting: owesResults, startTime: now, quietUntil: d.quietUntil}
}

func (d *silenceDetector) recordEnd() { *d = silenceDetector{} }

func (d *silenceDetector) isSilent(now time.Duration) bool {
	return d.isPinged || (d.isWaiting && now > d.startTime+pingDelay)
}

func (d *silenceDetector) hasTimedOut() bool { return d.pingTimeout > 0 }

// isAbandoned reports whether the stream's reads no longer wait for it alone.
func (d *silenceDetector) isAbandoned() bool { return d.isOvertaken || d.hasTimedOut() }

func (d *silenceDetector) getPingTimeout() time.Duration { return max(d.pingTimeout, minPingTimeout) }

// getDeadline returns when to ping the stream or, if isPinged, to check it.
func (d *silenceDetector) getDeadline() time.Duration {
	switch {
	case d.isPinged:
		return d.startTime + d.getPingTimeout()
	case d.isWaiting:
		return max(d.startTime+pingDelay, d.quietUntil)
	}
	return never
}
