package sequencer

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// pacingScenario is a graph store of 12 shards on a simulated clock, with an endless backfill.
type pacingScenario struct {
	// Rates are events per second over all shards.
	applyRate, liveRate float64
	chunkEvents         int
	// feedbackDelay is the time from a cut to its watermark when nothing is queued.
	feedbackDelay time.Duration
}

// simulate returns the p99 time from a cut to its watermark, and the used fraction of the spare apply rate.
func (s pacingScenario) simulate() (p99 time.Duration, utilization float64) {
	const shardCount, cutInterval, duration = 12, 5 * time.Millisecond, 20 * time.Second
	random := rand.New(rand.NewPCG(1, 2))
	eventTime := time.Duration(float64(shardCount*time.Second) / s.applyRate)
	var (
		pacer          Pacer
		busyUntil      [shardCount]time.Duration
		watermarkTimes []time.Duration // indexed by generation - 1
		delays         []time.Duration
		watermark      uint64
		admittedCount  int
	)
	for elapsed := time.Duration(0); elapsed < duration; elapsed += cutInterval {
		now := time.Unix(0, 0).Add(elapsed)
		for int(watermark) < len(watermarkTimes) && watermarkTimes[watermark] <= elapsed {
			watermark++
		}
		pacer.RecordWatermark(watermark, now)
		eventCount := int(s.liveRate * cutInterval.Seconds())
		for pacer.TryAdmit(uint64(len(watermarkTimes)+1), uint64(s.chunkEvents), now) == 0 {
			eventCount, admittedCount = eventCount+s.chunkEvents, admittedCount+s.chunkEvents
		}
		for range eventCount {
			shard := random.IntN(shardCount)
			busyUntil[shard] = max(busyUntil[shard], elapsed) + eventTime
		}
		watermarkTime := max(slices.Max(busyUntil[:]), elapsed) + s.feedbackDelay
		watermarkTimes, delays = append(watermarkTimes, watermarkTime), append(delays, watermarkTime-elapsed)
	}
	slices.Sort(delays)
	return delays[len(delays)*99/100], float64(admittedCount) / duration.Seconds() / (s.applyRate - s.liveRate)
}

func TestPacerUsesSpareRateAndBoundsDelay(t *testing.T) {
	for _, scenario := range []pacingScenario{
		{55_000, 9000, 1000, 10 * time.Millisecond},
		{55_000, 9000, 1000, 30 * time.Millisecond},
		{55_000, 9000, 1000, 60 * time.Millisecond},
		{55_000, 9000, 100, 10 * time.Millisecond},
		{55_000, 9000, 5000, 10 * time.Millisecond},
		{20_000, 9000, 1000, 10 * time.Millisecond},
		{20_000, 9000, 1000, 30 * time.Millisecond},
		{8000, 200, 1000, 10 * time.Millisecond},
		{1_000_000, 9000, 1000, 20 * time.Millisecond},
	} {
		t.Run(fmt.Sprintf("%+v", scenario), func(t *testing.T) {
			p99, utilization := scenario.simulate()
			t.Logf("p99 %v, utilization %.2f", p99.Round(time.Millisecond), utilization)
			require.Less(t, p99, 200*time.Millisecond)
			require.Greater(t, utilization, 0.75)
		})
	}
}

func TestPacerAdmitsGuaranteedShareWithoutWatermark(t *testing.T) {
	var pacer Pacer
	now := time.Unix(0, 0)
	for generation := uint64(1); generation <= 2*maxTrackedAdmissions; generation++ {
		require.Zero(t, pacer.TryAdmit(generation, 1000, now))
		delay := pacer.TryAdmit(generation, 1000, now)
		require.Equal(t, 1000*time.Second/guaranteedEventsPerSecond, delay)
		require.Zero(t, pacer.TryAdmit(generation, 0, now), "an end record is not paced")
		now = now.Add(delay)
	}
	require.Len(t, pacer.outstanding, maxTrackedAdmissions)
	require.True(t, pacer.RecordWatermark(2*maxTrackedAdmissions, now))
	require.Zero(t, pacer.outstandingCount)
}

func TestPacerKeepsToMaxEventsPerSecond(t *testing.T) {
	const rate, chunkEvents, duration = 200_000, 1000, 20 * time.Second
	pacer, admittedCount, generation := Pacer{MaxEventsPerSecond: rate}, 0, uint64(0)
	for elapsed := time.Duration(0); elapsed < duration; elapsed += 10 * time.Millisecond {
		now := time.Unix(0, 0).Add(elapsed)
		pacer.RecordWatermark(generation, now)
		for generation++; pacer.TryAdmit(generation, chunkEvents, now) == 0; {
			admittedCount += chunkEvents
		}
	}
	require.InEpsilon(t, rate, float64(admittedCount)/duration.Seconds(), 0.01)
}
