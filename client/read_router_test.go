package client

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/bilmora/genpin/internal/apierror"
)

const (
	simulationStep = 100 * time.Microsecond
	normalLatency  = time.Millisecond
	simulatedLimit = 2 * time.Second
)

var errRefused = &Error{Code: codes.Unavailable, Message: "connection refused"}

// gatewayBehavior returns how long a gateway takes for a read, or never, and its error. A ping has the id 0.
// errRefused ends the stream.
type gatewayBehavior func(id uint64) (time.Duration, *Error)

func answerAfter(latency time.Duration) gatewayBehavior {
	return func(uint64) (time.Duration, *Error) { return latency, nil }
}

func failWith(err *Error) gatewayBehavior {
	return func(uint64) (time.Duration, *Error) { return normalLatency, err }
}

type simulatedResult struct {
	readResult
	gateway, streamNumber int
	isOverloaded          bool
}

// simulation is the transport of a router, on a simulated clock.
type simulation struct {
	router        *readRouter
	now           time.Duration
	behaviors     []gatewayBehavior
	streamNumbers []int
	resultsByTime map[time.Duration][]simulatedResult
	// isThrottling, if set, decides on is_overloaded for the next result of a gateway.
	isThrottling func(gateway int) bool
	// isConnectionLost makes the check of a stream end it.
	isConnectionLost bool
	// The first remoteReaderCount gateways set reads_other_sites.
	remoteReaderCount int

	startedCount int
	sentCounts   []int
	latencies    []time.Duration
	errors       []error
}

func newSimulation(gatewayCount int) *simulation {
	s := &simulation{
		behaviors:     slices.Repeat([]gatewayBehavior{answerAfter(normalLatency)}, gatewayCount),
		streamNumbers: make([]int, gatewayCount),
		resultsByTime: map[time.Duration][]simulatedResult{},
	}
	s.router = newReadRouter(make([]string, gatewayCount), s, rand.New(rand.NewPCG(1, 0)))
	s.sentCounts = make([]int, gatewayCount)
	s.run(time.Second)
	return s
}

func (s *simulation) send(gateway int, id uint64) {
	latency, err := s.behaviors[gateway](id)
	if latency != never {
		result := simulatedResult{readResult{id, []byte{1}, err}, gateway, s.streamNumbers[gateway], false}
		result.isOverloaded = s.isThrottling != nil && s.isThrottling(gateway)
		s.resultsByTime[s.now+latency] = append(s.resultsByTime[s.now+latency], result)
	}
}

func (s *simulation) sendRead(gateway int, read *pendingRead, _ time.Duration) {
	s.sentCounts[gateway]++
	s.send(gateway, read.id)
}

func (s *simulation) sendPing(gateway int) { s.send(gateway, 0) }

func (*simulation) hasMovedBytes(int) bool { return false }

func (s *simulation) checkStream(gateway int) {
	if s.isConnectionLost {
		ended := simulatedResult{readResult: readResult{err: errRefused}, gateway: gateway, streamNumber: s.streamNumbers[gateway]}
		s.resultsByTime[s.now+normalLatency] = append(s.resultsByTime[s.now+normalLatency], ended)
	}
}

func (s *simulation) closeStream(gateway int) { s.streamNumbers[gateway]++ }

func (s *simulation) completeRead(read *pendingRead, _ []byte, err error) {
	s.latencies = append(s.latencies, s.now-read.startTime)
	if err != nil {
		s.errors = append(s.errors, err)
	}
}

func (s *simulation) advance() {
	s.now += simulationStep
	for _, result := range s.resultsByTime[s.now] {
		switch {
		case result.streamNumber != s.streamNumbers[result.gateway]:
		case result.err == errRefused:
			s.router.handleStreamEnd(result.gateway, result.err, s.now)
		default:
			s.router.handleMessage(result.gateway, resultBatch{[]readResult{result.readResult}, result.isOverloaded, result.gateway < s.remoteReaderCount}, s.now)
		}
	}
	delete(s.resultsByTime, s.now)
	if s.router.getWakeTime() <= s.now {
		s.router.handleTime(s.now)
	}
}

// run starts 10,000 reads a second, and counts from zero.
func (s *simulation) run(duration time.Duration) {
	s.startedCount = 0
	s.latencies = nil
	s.errors = nil
	clear(s.sentCounts)
	for end := s.now + duration; s.now < end; s.advance() {
		s.router.startReads([]*pendingRead{{timeout: simulatedLimit}}, s.now)
		s.startedCount++
	}
}

// drain checks that no state remains once every deadline has passed.
func (s *simulation) drain(t *testing.T) {
	for end := s.now + simulatedLimit; s.now < end; {
		s.advance()
	}
	require.Empty(t, s.router.reads)
	for _, gateway := range s.router.gateways {
		require.Zero(t, gateway.attemptCount)
		require.Zero(t, gateway.overtakenCount)
	}
}

func (s *simulation) getAmplification() float64 {
	sum := 0
	for _, count := range s.sentCounts {
		sum += count
	}
	return float64(sum) / float64(s.startedCount)
}

func TestFaultyGatewayIsAvoidedUntilItRecovers(t *testing.T) {
	for name, behavior := range map[string]gatewayBehavior{
		"killed":           failWith(errRefused),
		"paused":           answerAfter(never),
		"slow link":        answerAfter(50 * time.Millisecond),
		"cut from a store": failWith(apierror.New(apierror.StoreUnavailable, "down")),
		"stale":            failWith(apierror.New(apierror.StalenessExceeded, "old")),
		"cut from the coordinators": func(id uint64) (time.Duration, *Error) {
			if id%3 == 0 { // pings and leased reads
				return normalLatency, nil
			}
			return simulatedLimit - maxResponseMargin, apierror.New(apierror.CoordinatorUnavailable, "no majority")
		},
	} {
		for _, gatewayCount := range []int{2, 3} {
			t.Run(name, func(t *testing.T) {
				s := newSimulation(gatewayCount)
				s.behaviors[0] = behavior
				s.run(100 * time.Millisecond)
				require.Empty(t, s.errors)
				require.Less(t, slices.Max(s.latencies), 15*time.Millisecond)

				s.run(5 * time.Second)
				require.Empty(t, s.errors)
				require.Equal(t, normalLatency, slices.Max(s.latencies))
				require.Less(t, s.getAmplification(), 1.02)

				s.behaviors[0] = answerAfter(normalLatency)
				s.run(simulatedLimit + 100*time.Millisecond)
				require.Empty(t, s.errors)
				s.run(time.Second)
				require.InEpsilon(t, s.startedCount/gatewayCount, s.sentCounts[0], 0.01)
				s.drain(t)
			})
		}
	}
}

func TestSomewhatSlowerGatewayGetsFewerReads(t *testing.T) {
	s := newSimulation(4)
	share := s.startedCount / 4
	s.behaviors[0] = answerAfter(normalLatency * 12 / 10)
	s.run(time.Second)
	require.Equal(t, share, s.sentCounts[0])
	s.behaviors[0] = answerAfter(5 * normalLatency)
	s.run(time.Second)
	require.InDelta(t, share/4, s.sentCounts[0], float64(share)/10)
}

func TestOverloadIsNotAmplified(t *testing.T) {
	overloaded := apierror.New(apierror.Overloaded, "full")
	for name, c := range map[string]struct {
		behavior         gatewayBehavior
		maxAmplification float64
	}{
		"half refused": {func(id uint64) (time.Duration, *Error) {
			if id%4 < 2 {
				return normalLatency, overloaded
			}
			return 40 * time.Millisecond, nil
		}, 1.01},
		"all slow": {answerAfter(200 * time.Millisecond), 1.01},
		"a third slow": {func(id uint64) (time.Duration, *Error) {
			return []time.Duration{normalLatency, normalLatency, 100 * time.Millisecond}[id%3], nil
		}, 1.061}, // 5% of hedges, and a probe every 10 ms
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(3)
			s.behaviors = slices.Repeat([]gatewayBehavior{c.behavior}, 3)
			s.run(time.Second)
			s.run(3 * time.Second)
			require.Less(t, s.getAmplification(), c.maxAmplification)
			sentCount := s.startedCount - s.countThrottledReads()
			for _, count := range s.sentCounts {
				require.InEpsilon(t, sentCount/3, count, 0.2)
			}
			s.drain(t)
		})
	}
}

func (s *simulation) countThrottledReads() (count int) {
	for _, err := range s.errors {
		if err == error(errThrottled) { //nolint:errorlint // a gateway's refusal has the same reason
			count++
		}
	}
	return count
}

func TestClientWithholdsTheExcessReadsOfAnOverloadedGateway(t *testing.T) {
	// The first gateway gets 5,000 reads a second, and answers 1,000.
	const serviceTime = time.Millisecond
	const maxQueueDelay = 25 * time.Millisecond
	s := newSimulation(2)
	var busyUntil time.Duration
	answerCount := 0
	s.behaviors[0] = func(uint64) (time.Duration, *Error) {
		busyUntil = max(busyUntil, s.now)
		if busyUntil-s.now > maxQueueDelay {
			return simulationStep, apierror.New(apierror.Overloaded, "full")
		}
		busyUntil += serviceTime
		answerCount++
		return normalLatency, nil
	}
	s.isThrottling = func(gateway int) bool { return gateway == 0 && busyUntil-s.now > maxQueueDelay/2 }
	s.run(time.Second)
	answerCount = 0
	s.run(time.Second)
	require.GreaterOrEqual(t, answerCount, 990)
	require.Less(t, s.sentCounts[0], 1400)
	require.Empty(t, s.errors, "expected the other gateway to take the excess")

	s.behaviors[0] = answerAfter(normalLatency)
	s.run(10 * time.Millisecond)
	s.run(time.Second)
	require.Empty(t, s.errors)
}

// newSimulationWithLateReads returns a simulation in which hedges spend every token, and the gateways refuse the reads that isRefused selects.
func newSimulationWithLateReads(isRefused func(id uint64) bool) *simulation {
	s := newSimulation(2)
	s.behaviors = slices.Repeat([]gatewayBehavior{func(id uint64) (time.Duration, *Error) {
		if isRefused(id) {
			return normalLatency, apierror.New(apierror.Overloaded, "full")
		}
		return []time.Duration{normalLatency, normalLatency, 100 * time.Millisecond}[id%3], nil
	}}, 2)
	s.run(time.Second)
	return s
}

func TestHedgesDoNotStartTheThrottle(t *testing.T) {
	// 2% of the reads are refused, 20 in a row.
	s := newSimulationWithLateReads(func(id uint64) bool { return id%1000 >= 980 })
	s.run(time.Second)
	require.NotEmpty(t, s.errors)
	require.Zero(t, s.countThrottledReads())
}

func TestThrottleStartsSoonAfterALongPeriodWithoutRefusals(t *testing.T) {
	isOverloaded := false
	s := newSimulationWithLateReads(func(uint64) bool { return isOverloaded })
	isOverloaded = true
	s.isThrottling = func(int) bool { return true }
	s.run(100 * simulationStep)
	require.Positive(t, s.countThrottledReads())
}

func TestRareRefusalIsRetriedOnAnotherGateway(t *testing.T) {
	s := newSimulation(2)
	s.behaviors[0] = failWith(apierror.New(apierror.Overloaded, "full"))
	s.run(20 * time.Millisecond)
	require.Empty(t, s.errors)
}

func TestReadEndsByItsTimeoutWithTheLastReason(t *testing.T) {
	noMajority := apierror.New(apierror.CoordinatorUnavailable, "no majority")
	for name, c := range map[string]struct {
		behaviors []gatewayBehavior
		expected  apierror.Reason
	}{
		"silent":      {[]gatewayBehavior{answerAfter(never), answerAfter(never)}, ""},
		"no majority": {[]gatewayBehavior{failWith(noMajority), failWith(errRefused)}, apierror.CoordinatorUnavailable},
		"shard down":  {[]gatewayBehavior{failWith(apierror.New(apierror.StoreUnavailable, "down")), failWith(errRefused)}, apierror.StoreUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(2)
			s.drain(t)
			s.behaviors = c.behaviors
			s.run(time.Millisecond)
			s.drain(t)
			require.Len(t, s.errors, s.startedCount)
			require.LessOrEqual(t, slices.Max(s.latencies), simulatedLimit)
			for _, err := range s.errors {
				require.Equal(t, c.expected, apierror.GetReason(err))
			}
		})
	}
}

func TestStoreErrorIsRetriedOnFewGateways(t *testing.T) {
	s := newSimulation(10)
	s.behaviors = slices.Repeat([]gatewayBehavior{failWith(apierror.New(apierror.StoreLagging, "behind"))}, 10)
	s.run(time.Second)
	require.InDelta(t, maxRejectionCount, s.getAmplification(), 0.05)
}

func TestSilentStreamIsReplaced(t *testing.T) {
	s := newSimulation(1)
	s.isConnectionLost = true
	s.behaviors[0] = func(uint64) (time.Duration, *Error) {
		if s.streamNumbers[0] == 0 {
			return never, nil
		}
		return normalLatency, nil
	}
	s.run(time.Second)
	require.Empty(t, s.errors)
	require.Equal(t, 1, s.streamNumbers[0])
	require.Less(t, slices.Max(s.latencies), pingDelay+minPingTimeout+2*retryDelay)
}

func TestBusyGatewaysKeepTheirStreamsAndAnswerEveryRead(t *testing.T) {
	for _, gatewayCount := range []int{1, 2} {
		s := newSimulation(gatewayCount)
		s.drain(t)
		s.behaviors = slices.Repeat([]gatewayBehavior{answerAfter(1500 * time.Millisecond)}, gatewayCount)
		s.run(time.Second)
		s.drain(t)
		require.Empty(t, s.errors)
		require.Equal(t, make([]int, gatewayCount), s.streamNumbers)
	}
}

func TestReadsLeaveASilentGatewayWithoutTokens(t *testing.T) {
	s := newSimulation(2)
	s.drain(t)
	s.router.tokens = 0
	s.router.urgentTokens = 0
	s.behaviors[0] = answerAfter(never)
	s.run(2 * simulationStep)
	s.drain(t)
	require.Empty(t, s.errors)
	require.Greater(t, slices.Max(s.latencies), minPingTimeout)
}

func TestOverloadedGatewayGetsNoCopies(t *testing.T) {
	s := newSimulation(2)
	s.behaviors = slices.Repeat([]gatewayBehavior{answerAfter(100 * time.Millisecond)}, 2)
	s.isThrottling = func(int) bool { return true }
	s.run(time.Second)
	s.run(time.Second)
	require.Equal(t, s.startedCount-s.countThrottledReads(), s.sentCounts[0]+s.sentCounts[1])

	s.isThrottling = nil
	s.run(overloadMemory + 100*time.Millisecond)
	s.run(100 * time.Millisecond)
	require.Empty(t, s.errors)
}

func TestOverloadedGatewayThatFallsSilentGetsFewReads(t *testing.T) {
	s := newSimulation(1)
	s.isThrottling = func(int) bool { return true }
	s.run(10 * time.Millisecond)
	s.behaviors[0] = answerAfter(never)
	s.run(simulatedLimit - 100*time.Millisecond)
	require.Less(t, s.sentCounts[0], 20)
}

func TestOverloadedGatewayIsPingedLater(t *testing.T) {
	s := newSimulation(1)
	s.isThrottling = func(int) bool { return true }
	s.run(10 * time.Millisecond)
	pingCount := 0
	s.behaviors[0] = func(id uint64) (time.Duration, *Error) {
		if id == 0 {
			pingCount++
		}
		return never, nil
	}
	s.run(overloadMemory - 20*time.Millisecond)
	require.Zero(t, pingCount)
	s.run(pingDelay)
	require.Equal(t, 1, pingCount)
}

func TestStreamThatAnswersPingsIsKept(t *testing.T) {
	s := newSimulation(1)
	s.behaviors[0] = func(id uint64) (time.Duration, *Error) {
		if id == 0 {
			return normalLatency, nil
		}
		return 1500 * time.Millisecond, nil
	}
	s.run(time.Millisecond)
	s.drain(t)
	require.Empty(t, s.errors)
	require.Zero(t, s.streamNumbers[0])
}

func TestEveryReadEndsOnceUnderRandomFaults(t *testing.T) {
	errs := []*Error{nil, nil, nil, errRefused}
	for _, reason := range []apierror.Reason{apierror.Overloaded, apierror.StoreLagging, apierror.CoordinatorUnavailable, apierror.LeaseExpired} {
		errs = append(errs, apierror.New(reason, "injected"))
	}
	latencies := []time.Duration{normalLatency, normalLatency, 15 * time.Millisecond, 700 * time.Millisecond, never}
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := newSimulation(1 + int(seed%4))
		s.drain(t)
		s.isConnectionLost = seed%3 == 0
		s.isThrottling = func(int) bool { return random.IntN(10) == 0 }
		for i := range s.behaviors {
			s.behaviors[i] = func(uint64) (time.Duration, *Error) {
				return latencies[random.IntN(len(latencies))], errs[random.IntN(len(errs))]
			}
		}
		s.run(100 * time.Millisecond)
		s.drain(t)
		require.Len(t, s.latencies, s.startedCount, "seed %d", seed)
		require.LessOrEqual(t, slices.Max(s.latencies), simulatedLimit, "seed %d", seed)
	}
}

// A client with few reads sends no probe and earns no token while they wait.
func TestLastReadLeavesAGatewayThatOnlyAnswersPings(t *testing.T) {
	for name, prepare := range map[string]func(*readRouter){
		"without tokens":                   func(r *readRouter) { r.tokens = 0 },
		"after the other one disconnected": func(r *readRouter) { r.gateways[1].isDisconnected = true },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(2)
			s.drain(t)
			s.behaviors[0] = func(id uint64) (time.Duration, *Error) {
				if id == 0 {
					return normalLatency, nil
				}
				return never, nil
			}
			prepare(s.router)
			s.router.readCountSinceProbe = 0
			s.run(2 * simulationStep)
			s.drain(t)
			require.Positive(t, s.sentCounts[0])
			require.Empty(t, s.errors)
		})
	}
}
