package client

import (
	"math"
	"time"
)

const (
	// A stream that owes a result and has been silent for pingDelay gets a ping, which a gateway answers at once.
	pingDelay = 100 * time.Millisecond
	// The ping's timeout doubles with each stream that is replaced in a row, so that a slow link is not taken for a dead one.
	minPingTimeout = 500 * time.Millisecond
	maxPingTimeout = 8 * time.Second
	// never is a time after all others.
	never time.Duration = math.MaxInt64
)

// silenceDetector tells when a stream must be pinged or replaced. A paused gateway or a lost connection causes no error by itself.
type silenceDetector struct {
	isWaiting bool
	isPinged  bool
	// startTime is when the silence began, or when the ping was sent.
	startTime   time.Duration
	pingTimeout time.Duration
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

// recordMessage shortens the timeout again if the message arrived without a ping.
func (d *silenceDetector) recordMessage(now time.Duration, owesResults bool) {
	if !d.isPinged {
		d.pingTimeout = 0
	}
	d.isWaiting = owesResults
	d.isPinged = false
	d.startTime = now
}

func (d *silenceDetector) recordEnd() {
	if d.isPinged {
		d.pingTimeout = min(2*d.getPingTimeout(), maxPingTimeout)
	}
	d.isWaiting = false
	d.isPinged = false
}

func (d *silenceDetector) getPingTimeout() time.Duration { return max(d.pingTimeout, minPingTimeout) }

// getDeadline returns when to ping the stream or, if isPinged, to replace it.
func (d *silenceDetector) getDeadline() time.Duration {
	switch {
	case d.isPinged:
		return d.startTime + d.getPingTimeout()
	case d.isWaiting:
		return d.startTime + pingDelay
	}
	return never
}
