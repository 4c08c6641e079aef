package client

import (
	"math/rand/v2"
	"time"
)

const (
	// A read is late after hedgeLatencyRatio times the latency of the fastest gateway in use, and at least minHedgeDelay.
	minHedgeDelay     = 10 * time.Millisecond
	hedgeLatencyRatio = 3
	// A read leaves the gateway whose turn it is if another one answers slowLatencyRatio times as fast.
	slowLatencyRatio = 1.5
	// latencySampleCount is the time constant of a gateway's mean latency, in samples.
	latencySampleCount = 16
	// noGateway is the index of a gateway that does not exist.
	noGateway = -1
)

// gatewayRank orders gateways by how likely they are to answer a read. All but rankInUse are avoided.
type gatewayRank int

const (
	rankInUse gatewayRank = iota
	rankSuspect
	rankOvertaken
	rankDisconnected
)

// gatewayState is what a client has observed of one gateway.
type gatewayState struct {
	address string
	// latency is a moving average of successful reads, or 0 without samples.
	latency        time.Duration
	lastAnswerTime time.Duration
	// isSuspect is set by a late or failed read, and cleared by an answer in time.
	isSuspect bool
	// overtakenCount is the number of its unanswered reads that another gateway got no earlier and has answered.
	overtakenCount int
	// isDisconnected lasts from the failure of a stream to the first message of another.
	isDisconnected bool
	attemptCount   int
	silence        silenceDetector
	throttle       throttle
}

func (g *gatewayState) getRank() gatewayRank {
	switch {
	case g.isDisconnected:
		return rankDisconnected
	case g.overtakenCount > 0:
		return rankOvertaken
	case g.isSuspect:
		return rankSuspect
	}
	return rankInUse
}

// gatewaySet chooses the gateway of each read. See journal/client-hedging.md.
type gatewaySet struct {
	gateways []gatewayState
	random   *rand.Rand
	// lastIndex is the gateway whose turn it was last.
	lastIndex int
}

func (s *gatewaySet) recordAnswer(index int, latency, now time.Duration) {
	gateway := &s.gateways[index]
	gateway.lastAnswerTime = now
	if gateway.isSuspect && latency < s.getHedgeDelay(index) {
		gateway.isSuspect = false
	}
	if gateway.latency == 0 {
		gateway.latency = latency
		return
	}
	// The cap keeps one long walk or pause from outweighing many ordinary reads.
	sample := min(latency, 4*gateway.latency)
	gateway.latency += (sample - gateway.latency) / latencySampleCount
}

// getHedgeDelay returns the age at which a read on a gateway is late. The latency of another gateway that is avoided
// does not count, because it may be outdated.
func (s *gatewaySet) getHedgeDelay(index int) time.Duration {
	lowest := s.gateways[index].latency
	for i := range s.gateways {
		other := &s.gateways[i]
		if other.latency > 0 && other.getRank() == rankInUse && (lowest == 0 || other.latency < lowest) {
			lowest = other.latency
		}
	}
	return max(minHedgeDelay, hedgeLatencyRatio*lowest)
}

// pickNext takes the gateways in use in turn. If none is eligible, it returns the eligible one with the best rank up to
// worstRank, and of those the one that answered last, or else noGateway.
func (s *gatewaySet) pickNext(worstRank gatewayRank, isEligible func(index int) bool) int {
	best := noGateway
	for offset := range s.gateways {
		index := (s.lastIndex + 1 + offset) % len(s.gateways)
		rank := s.gateways[index].getRank()
		if rank > worstRank || !isEligible(index) {
			continue
		}
		if rank == rankInUse {
			s.lastIndex = index
			return index
		}
		if best == noGateway || s.isPreferred(index, best) {
			best = index
		}
	}
	return best
}

func (s *gatewaySet) isPreferred(index, otherIndex int) bool {
	gateway := &s.gateways[index]
	other := &s.gateways[otherIndex]
	if gateway.getRank() != other.getRank() {
		return gateway.getRank() < other.getRank()
	}
	return gateway.lastAnswerTime > other.lastAnswerTime
}

// pickForNewReads compares the next gateway with a random one. That may be the same one, so a gateway that is slow
// but not late keeps a few reads that show its recovery, and none gets twice its share. See journal/scaling.md.
func (s *gatewaySet) pickForNewReads() int {
	nextIndex := s.pickNext(rankDisconnected, func(int) bool { return true })
	otherIndex := s.random.IntN(len(s.gateways))
	other := &s.gateways[otherIndex]
	isFaster := other.latency > 0 && slowLatencyRatio*float64(other.latency) < float64(s.gateways[nextIndex].latency)
	if isFaster && other.getRank() == rankInUse {
		return otherIndex
	}
	return nextIndex
}

// pickAvoided returns a random avoided gateway other than excluded, or noGateway.
func (s *gatewaySet) pickAvoided(excluded int) int {
	picked := noGateway
	candidateCount := 0
	for index := range s.gateways {
		if index == excluded || s.gateways[index].getRank() == rankInUse {
			continue
		}
		candidateCount++
		if s.random.IntN(candidateCount) == 0 {
			picked = index
		}
	}
	return picked
}
