package executor

import (
	"time"

	"github.com/bilmora/genpin/internal/wait"
)

// From minPolledInterval on, the loop runs pollsPerRound times a round and collects what has arrived, instead of being
// woken by every request and response. See journal/gateway-polling.md.
const (
	minPolledInterval = 250 * time.Microsecond
	pollsPerRound     = 3
)

func (e *Executor) setPolling(isPolling bool) {
	if wasPolling := e.isPolling.Swap(isPolling); isPolling || !wasPolling {
		return
	}
	for _, link := range e.coordinators {
		link.StopPolling()
	}
	for _, s := range e.shards {
		for _, r := range s.replicas {
			r.link.StopPolling()
		}
	}
	wait.Notify(e.wake) // for what was posted since the inbox was taken
}

// pollLinks moves the responses that have arrived to the inbox.
func (e *Executor) pollLinks() {
	if !e.isPolling.Load() {
		return
	}
	for _, link := range e.coordinators {
		link.Poll()
	}
	for _, s := range e.shards {
		for _, r := range s.replicas {
			if r.unansweredCount > 0 {
				r.link.Poll()
			}
		}
	}
}

// getPollTime returns when the loop must next poll.
func (e *Executor) getPollTime() time.Duration {
	if !e.isPolling.Load() {
		return notDue
	}
	return e.now + e.interval/pollsPerRound
}
