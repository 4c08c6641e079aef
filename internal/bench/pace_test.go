package bench

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestScheduleDoesNotDependOnOperationTime(t *testing.T) {
	listSchedule := func(operationTime time.Duration) (schedule []time.Duration) {
		var now time.Duration
		var endTime atomic.Int64
		endTime.Store(int64(10 * time.Millisecond))
		getTime := func() time.Duration { now += time.Microsecond; return now }
		pacer{getTime: getTime, random: 1, getRate: func() float64 { return 1e6 }, endTime: &endTime}.run(0, func(scheduledAt time.Duration) {
			require.GreaterOrEqual(t, now, scheduledAt)
			schedule, now = append(schedule, scheduledAt), now+operationTime
		})
		return schedule
	}
	schedule := listSchedule(0)
	require.InEpsilon(t, 10_000, len(schedule), 0.05)
	require.Equal(t, schedule, listSchedule(time.Second))
}
