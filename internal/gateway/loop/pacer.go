package loop

import "time"

const (
	// burstMessageCount messages may leave without delay after an idle time, which covers the rounds of a lone read.
	burstMessageCount = 32
	// maxChargedMessageCount bounds the wait after a round to many hosts, because a walk then needs several rounds.
	maxChargedMessageCount = 8
	// alarmMessageCount tokens accumulate before the loop wakes only to send, because that costs as much as a message.
	alarmMessageCount = 3
	// When the gateway or its network is saturated, the queueing delay of every store grows. The interval then becomes
	// that delay over messagesPerQueueDelay, so that batches grow however many hosts there are. See journal/scaling.md.
	messagesPerQueueDelay = 20
	maxMessageInterval    = 500 * time.Microsecond
	// With thousands of clients the backlog is in their streams, and would reach the stores one read at a time. The delay
	// there counts likewise, up to a longer interval.
	maxGateMessageInterval = 2 * time.Millisecond
)

// pacer is a token bucket for the messages to servers. A message costs many times as much as a query in it, so queries
// leave at once while messages are rare, and accumulate into batches while they are not. The tokens
// go to the round with the least slack, so a slow store gets small batches, and a read's second round goes first.
type pacer struct {
	messageInterval time.Duration
	queueDelay      time.Duration
	// gateDelay is the highest read.Header.GateDelay, which halves with each period.
	gateDelay time.Duration
	// sendAt is when the bucket next holds a token.
	sendAt time.Duration
}

func (p *pacer) observeGateDelay(delay time.Duration) { p.gateDelay = max(p.gateDelay, delay) }

func (p *pacer) endPeriod(queueDelay time.Duration) {
	p.queueDelay = queueDelay
	p.gateDelay /= 2
}

func (p *pacer) getInterval() time.Duration {
	queueInterval := min(p.queueDelay/messagesPerQueueDelay, maxMessageInterval)
	gateInterval := min(p.gateDelay/messagesPerQueueDelay, maxGateMessageInterval)
	return max(p.messageInterval, queueInterval, gateInterval)
}

func (p *pacer) getSendTime() time.Duration { return p.sendAt }

func (p *pacer) getWakeTime() time.Duration {
	return p.sendAt + (alarmMessageCount-1)*p.getInterval()
}

func (p *pacer) recordMessages(count int, now time.Duration) {
	fullAt := now - burstMessageCount*p.getInterval()
	cost := time.Duration(min(count, maxChargedMessageCount)) * p.getInterval()
	p.sendAt = max(p.sendAt, fullAt) + cost
}
