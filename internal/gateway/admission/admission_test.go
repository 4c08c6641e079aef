package admission

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// namedQueue holds values of one letter each.
type namedQueue struct {
	Queue[string]
	positions map[string]Position
}

func (q *namedQueue) pushAll(flow *Flow, letters string) {
	if q.positions == nil {
		q.positions = map[string]Position{}
	}
	for letter := range strings.SplitSeq(letters, "") {
		q.positions[letter] = q.Push(flow, letter)
	}
}

// takeAll removes values in turn until only those in skipped are left at the front of their flows.
func (q *namedQueue) takeAll(skipped string) (letters string) {
	for {
		letter, exists := q.TakeTurn(func(letter string) bool { return !strings.Contains(skipped, letter) })
		if !exists {
			return letters
		}
		q.Remove(q.positions[letter])
		letters += letter
	}
}

func TestFlowsTakeTurns(t *testing.T) {
	var queue namedQueue
	var long, short, empty Flow
	require.True(t, queue.CanBypass(&empty))
	queue.pushAll(&long, "abcde")
	queue.pushAll(&short, "xy")
	queue.Remove(queue.positions["b"])
	require.False(t, queue.CanBypass(&empty))
	require.Equal(t, 6, queue.GetRunnableCount())
	require.Equal(t, 2, queue.GetTurnsUntilServed(&empty))
	require.Equal(t, 6, queue.GetTurnsUntilServed(&short))
	require.Equal(t, "axcyde", queue.takeAll(""))
	require.True(t, queue.CanBypass(&long))
}

func TestSkippedFlowStaysRunnable(t *testing.T) {
	var queue namedQueue
	queue.pushAll(new(Flow), "ab")
	queue.pushAll(new(Flow), "xy")
	require.Equal(t, "xy", queue.takeAll("a"))
	require.Equal(t, 2, queue.GetRunnableCount())
	require.Equal(t, "ab", queue.takeAll(""))
}

func TestBlockedFlowIsParkedUntilItResumes(t *testing.T) {
	var queue namedQueue
	isBlocked := true
	blocked := &Flow{IsBlocked: func() bool { return isBlocked }}
	require.False(t, queue.CanBypass(blocked))
	queue.pushAll(blocked, "ab")
	queue.pushAll(new(Flow), "x")
	require.Equal(t, "x", queue.takeAll(""))
	queue.pushAll(blocked, "c")
	queue.Remove(queue.positions["a"])
	queue.ResumeFlows()
	require.Zero(t, queue.GetRunnableCount())
	require.True(t, queue.CanBypass(new(Flow)))

	isBlocked = false
	require.False(t, queue.CanBypass(blocked))
	queue.ResumeFlows()
	require.Equal(t, 2, queue.GetRunnableCount())
	require.Equal(t, "bc", queue.takeAll(""))
}

func TestQuotaAdmitsOnlySmallSharesAboveItsLimit(t *testing.T) {
	quota := Quota{Limit: 100}
	shares := make([]Share, 6)
	var sizes []int
	for index := range shares {
		size := 0
		for ; quota.HasRoom(&shares[index]); size++ {
			quota.Acquire(&shares[index], 1)
		}
		sizes = append(sizes, size)
	}
	require.Equal(t, []int{100, 50, 34, 16, 0, 0}, sizes)
	require.True(t, quota.IsExhausted())
	for index, size := range sizes[:4] {
		quota.Release(&shares[index], size)
	}
	require.Equal(t, Quota{Limit: 100}, quota)
}

// queueOutcome describes five seconds of a queue that has one flow.
type queueOutcome struct {
	servedCount    int
	refusedCount   int
	lastLength     int
	firstRefusalAt time.Duration
}

// simulateQueue takes rates in reads a millisecond.
func simulateQueue(detector *OverloadDetector, burstSize, arrivalRate, serviceRate int) (outcome queueOutcome) {
	const period = 100 * time.Millisecond
	length := burstSize
	for now := time.Millisecond; now <= 5*time.Second; now += time.Millisecond {
		for range arrivalRate {
			if !detector.IsOverloaded() || !detector.ShouldRefuse(length+1) {
				length++
				continue
			}
			if outcome.refusedCount == 0 {
				outcome.firstRefusalAt = now
			}
			outcome.refusedCount++
		}
		for range min(serviceRate, length) {
			detector.ObserveStart()
			length--
			outcome.servedCount++
		}
		detector.ObserveLength(length)
		if now%period == 0 {
			detector.EndPeriod(length, period)
		}
	}
	outcome.lastLength = length
	return outcome
}

func TestDrainingBurstIsNotRefused(t *testing.T) {
	require.Equal(t, queueOutcome{servedCount: 120_000}, simulateQueue(new(OverloadDetector), 20_000, 20, 30))
}

func TestGrowingQueueIsRefusedAndKeptShort(t *testing.T) {
	var detector OverloadDetector
	outcome := simulateQueue(&detector, 0, 90, 30)
	require.Equal(t, 150_000, outcome.servedCount)
	require.Greater(t, outcome.refusedCount, 290_000)
	require.LessOrEqual(t, outcome.lastLength, 30*int(maxQueueDelay/time.Millisecond))

	require.Zero(t, simulateQueue(&detector, 0, 20, 30).refusedCount)
	require.False(t, detector.IsOverloaded())
}

func TestBriefStallIsNotOverload(t *testing.T) {
	const period = 100 * time.Millisecond
	const arrivalCount = 1000
	var detector OverloadDetector
	length := 0
	for _, startedCount := range []int{arrivalCount, 100, 100, 100, 100, 1500, 1500} {
		for range startedCount {
			detector.ObserveStart()
		}
		length += arrivalCount - startedCount
		detector.EndPeriod(length, period)
		require.False(t, detector.IsOverloaded())
	}
}

func TestQueueOfAColdGatewayMayGrowForLonger(t *testing.T) {
	const period = 100 * time.Millisecond
	const startedCount = 1000
	var detector OverloadDetector
	periodCount := 0
	for !detector.IsOverloaded() {
		for range startedCount {
			detector.ObserveStart()
		}
		detector.ObserveCacheMisses(2 * startedCount)
		periodCount++
		detector.EndPeriod(periodCount*startedCount, period)
	}
	require.Equal(t, int(maxWarmUpQueueDelay/period)+1, periodCount)
}

func TestGrowingQueueIsRefusedOnceItHoldsHalfASecond(t *testing.T) {
	require.Equal(t, 301*time.Millisecond, simulateQueue(new(OverloadDetector), 0, 90, 30).firstRefusalAt)
	require.Equal(t, 601*time.Millisecond, simulateQueue(new(OverloadDetector), 0, 60, 30).firstRefusalAt)
	require.Equal(t, 301*time.Millisecond, simulateQueue(new(OverloadDetector), 0, 1, 0).firstRefusalAt)
}
