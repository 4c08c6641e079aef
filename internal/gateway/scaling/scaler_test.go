package scaling

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// listLoopCounts returns the number of loops after each period of a demand, which is in loops.
func listLoopCounts(scaler *Scaler, demand float64, periodCount int) (counts []int) {
	const period = 100 * time.Millisecond
	for range periodCount {
		load := min(demand, float64(scaler.GetCount()))
		scaler.ObservePeriod(time.Duration(load*float64(period)), period)
		counts = append(counts, scaler.GetCount())
	}
	return counts
}

func TestLoopsDoubleUnderASurgeAndReturnToOne(t *testing.T) {
	scaler := &Scaler{MaxCount: 6}
	require.Equal(t, []int{1, 1}, listLoopCounts(scaler, 0.6, 2))
	require.Equal(t, []int{2, 4, 4}, listLoopCounts(scaler, 2.5, 3))
	require.Equal(t, []int{6, 6}, listLoopCounts(scaler, 100, 2))
	require.Equal(t, []int{6, 6, 6, 6, 6, 6, 6, 6, 6, 5, 4, 3, 2, 1, 1}, listLoopCounts(scaler, 0.45, 15))
}

func TestSteadyLoadKeepsItsLoops(t *testing.T) {
	for demand := 0.05; demand < 8; demand += 0.1 {
		scaler := &Scaler{MaxCount: 16}
		listLoopCounts(scaler, demand, 30)
		counts := listLoopCounts(scaler, demand, 30)
		require.Equal(t, counts[0], counts[len(counts)-1], "demand %v", demand)
		require.LessOrEqual(t, demand/float64(counts[0]), maxUtilization)
	}
}
