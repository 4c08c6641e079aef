package client

import (
	"cmp"
	"math/rand/v2"
	"slices"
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
	// distance is by how much the round trip to its site exceeds that to the nearest site.
	distance time.Duration
	// latencies has a moving average of each kind of successful read, less distance, or 0 without samples.
	latencies      [readKindCount]time.Duration
	lastAnswerTime time.Duration
	// answeredSendTime is the latest time at which a read was sent that it has answered.
	answeredSendTime time.Duration
	// isSuspect is set by a late or failed read, and cleared by an answer in time.
	isSuspect bool
	// overtakenCount is the number of its unanswered reads that another gateway got no earlier and has answered.
	overtakenCount int
	// isDisconnected lasts from the failure of a stream to the first message of another.
	isDisconnected bool
	// readsOtherSites is that of its latest response. It is presumed after a disconnect, because the hosts of its site may have
	// restarted too.
	readsOtherSites bool
	// isRemoved is set while the cluster does not list the gateway. Once that is disconnected too, it gets no probe.
	isRemoved    bool
	attemptCount int
	silence      silenceDetector
	throttle     throttle
}

func (g *gatewayState) recordDisconnect() {
	g.isDisconnected, g.isSuspect, g.readsOtherSites = true, true, true
}

// compareRoute orders gateways by the way to the data: first those that read at their own site, and then the nearer ones.
func (g *gatewayState) compareRoute(other *gatewayState) int {
	switch {
	case g.readsOtherSites == other.readsOtherSites:
		return cmp.Compare(g.distance, other.distance)
	case g.readsOtherSites:
		return 1
	}
	return -1
}

func (g *gatewayState) getRank() gatewayRank {
	switch {
	case g.isDisconnected:
		return rankDisconnected
	case g.overtakenCount > 0 || g.silence.isPinged:
		return rankOvertaken
	case g.isSuspect:
		return rankSuspect
	}
	return rankInUse
}

// isResponsive reports whether the gateway may at most be late. That is no reason to go to another site.
func (g *gatewayState) isResponsive() bool { return g.getRank() <= rankSuspect }

// gatewaySet chooses the gateway of each read. See journal/client-hedging.md and journal/client-sites.md.
type gatewaySet struct {
	gateways []gatewayState
	random   *rand.Rand
	// lastIndex is the gateway whose turn it was last.
	lastIndex int
}

func (s *gatewaySet) recordAnswer(index int, kind readKind, latency, now time.Duration) {
	gateway := &s.gateways[index]
	gateway.lastAnswerTime = now
	gateway.answeredSendTime = max(gateway.answeredSendTime, now-latency)
	if gateway.isSuspect && latency < s.getHedgeDelay(index, kind) {
		gateway.isSuspect = false
	}
	sample := max(latency-gateway.distance, 1)
	mean := &gateway.latencies[kind]
	if *mean == 0 {
		*mean = sample
		return
	}
	// The cap keeps one long walk or pause from outweighing many ordinary reads.
	*mean += (min(sample, 4**mean) - *mean) / latencySampleCount
}

// getHedgeDelay returns the age at which a read on a gateway is late. The latency of another gateway that is avoided
// does not count, because it may be outdated.
func (s *gatewaySet) getHedgeDelay(index int, kind readKind) time.Duration {
	lowest := s.gateways[index].latencies[kind]
	for i := range s.gateways {
		latency := s.gateways[i].latencies[kind]
		isLower := lowest == 0 || latency < lowest
		if latency > 0 && isLower && s.gateways[i].getRank() == rankInUse {
			lowest = latency
		}
	}
	return s.gateways[index].distance + max(minHedgeDelay, hedgeLatencyRatio*lowest)
}

// pickNext returns the eligible gateway up to worstRank that isPreferred to the others, or noGateway. Equally near gateways
// in use take turns.
func (s *gatewaySet) pickNext(worstRank gatewayRank, isEligible func(index int) bool) int {
	best := noGateway
	for offset := range s.gateways {
		index := (s.lastIndex + 1 + offset) % len(s.gateways)
		rank := s.gateways[index].getRank()
		if rank > worstRank || !isEligible(index) {
			continue
		}
		if best == noGateway || s.isPreferred(index, best) {
			best = index
		}
		if rank == rankInUse && s.gateways[index].distance == 0 && !s.gateways[index].readsOtherSites {
			break
		}
	}
	if best != noGateway && s.gateways[best].getRank() == rankInUse {
		s.lastIndex = best
	}
	return best
}

// isPreferred orders responsive gateways by route, all by rank, and avoided ones by their last answer.
func (s *gatewaySet) isPreferred(index, otherIndex int) bool {
	gateway := &s.gateways[index]
	other := &s.gateways[otherIndex]
	if order := gateway.compareRoute(other); order != 0 && gateway.isResponsive() && other.isResponsive() {
		return order < 0
	}
	if gateway.getRank() != other.getRank() {
		return gateway.getRank() < other.getRank()
	}
	return gateway.getRank() != rankInUse && gateway.lastAnswerTime > other.lastAnswerTime
}

// pickForNewReads compares the next gateway with a random one. That may be the same one, so a gateway that is slow
// but not late keeps a few reads that show its recovery, and none gets twice its share. See journal/scaling.md.
func (s *gatewaySet) pickForNewReads(kind readKind) int {
	nextIndex := s.pickNext(rankDisconnected, func(int) bool { return true })
	otherIndex := s.random.IntN(len(s.gateways))
	other := &s.gateways[otherIndex]
	next := &s.gateways[nextIndex]
	isFaster := other.latencies[kind] > 0 && slowLatencyRatio*float64(other.latencies[kind]) < float64(next.latencies[kind])
	if isFaster && other.compareRoute(next) == 0 && other.getRank() == rankInUse {
		return otherIndex
	}
	return nextIndex
}

// hasSiteRejected reports whether so many of failedGateways are at the distance of a gateway that the last permitted
// attempt should go to another site, and whether there is one.
func (s *gatewaySet) hasSiteRejected(index int, failedGateways []int) bool {
	distance := s.gateways[index].distance
	rejectionCount := 0
	for _, failed := range failedGateways {
		if s.gateways[failed].distance == distance {
			rejectionCount++
		}
	}
	if rejectionCount < maxRejectionCount-1 {
		return false
	}
	for otherIndex := range s.gateways {
		other := &s.gateways[otherIndex]
		if other.distance != distance && other.isResponsive() && !slices.Contains(failedGateways, otherIndex) {
			return true
		}
	}
	return false
}

// pickAvoided returns a random avoided gateway other than excluded, or noGateway. One that reads other sites is avoided
// too, unless excluded does. It skips a responsive one that is farther than excluded, whose recovery would change no choice.
func (s *gatewaySet) pickAvoided(excluded int) int {
	picked := noGateway
	candidateCount := 0
	for index := range s.gateways {
		gateway := &s.gateways[index]
		used := &s.gateways[excluded]
		isStandby := gateway.isResponsive() && gateway.distance > used.distance && !used.readsOtherSites
		isInUse := gateway.getRank() == rankInUse && (!gateway.readsOtherSites || used.readsOtherSites)
		isGone := gateway.isRemoved && gateway.isDisconnected
		if index == excluded || isInUse || isStandby || isGone {
			continue
		}
		candidateCount++
		if s.random.IntN(candidateCount) == 0 {
			picked = index
		}
	}
	return picked
}
