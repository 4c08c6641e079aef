package stats

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQuantileOfMergedHistogramsIsCloseUpperBound(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var parts [2]Histogram
	durations := make([]time.Duration, 10_000)
	for i := range durations {
		durations[i] = time.Duration(math.Pow(10, 3+8*random.Float64()))
		parts[i%2].Add(durations[i])
	}
	parts[0].Merge(&parts[1])
	slices.Sort(durations)
	for _, rank := range []int{1, 100, 5000, 9900, 10_000} {
		expected, actual := durations[rank-1], parts[0].GetQuantile((float64(rank)-0.5)/10_000)
		require.GreaterOrEqual(t, actual, expected)
		require.LessOrEqual(t, actual, expected+expected/64+time.Microsecond)
	}
}

func TestErrorsCountAsInfiniteLatency(t *testing.T) {
	var h Histogram
	for range 98 {
		h.Add(time.Millisecond)
	}
	h.Add(Infinite)
	h.Add(Infinite)
	require.Equal(t, time.Millisecond, h.GetQuantile(0.5))
	require.Equal(t, Infinite, h.GetQuantile(0.99))
	require.Equal(t, 98, h.GetFiniteCount())
}

func TestTimelineSeparatesWarmUpAndSeconds(t *testing.T) {
	var first, second Timeline
	first.GetInterval(-time.Millisecond).EventCount = 1
	first.GetInterval(0).EventCount = 2
	second.GetInterval(999 * time.Millisecond).EventCount = 4
	second.GetInterval(2 * time.Second).EventCount = 8
	first.Merge(&second)
	require.Equal(t, 14, first.Summarize(0, time.Hour).EventCount)
	require.Equal(t, 6, first.Summarize(time.Millisecond, 2*time.Second).EventCount)
}
