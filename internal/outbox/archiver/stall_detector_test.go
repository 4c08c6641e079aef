package archiver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSubstitutionBeginsAfterAStallAndEnds(t *testing.T) {
	detector, start := stallDetector{timeout: 10 * time.Second}, time.Unix(1, 0)
	for _, step := range []struct {
		seconds, end, available             uint64
		expectedBegin, expectedSubstitution bool
	}{
		{0, 5, 5, false, false}, {100, 5, 6, false, false}, {109, 6, 7, false, false}, {118, 6, 8, false, false},
		{119, 6, 8, true, true}, {148, 8, 9, false, true}, {149, 8, 9, false, false}, {159, 8, 9, true, true},
	} {
		now := start.Add(time.Duration(step.seconds) * time.Second)
		require.Equal(t, step.expectedBegin, detector.observeListing(step.end, step.available, now), "%+v", step)
		require.Equal(t, step.expectedSubstitution, detector.isSubstituting(now), "%+v", step)
	}
}

func TestSegmentLimitFollowsTheUploadRate(t *testing.T) {
	detector := stallDetector{timeout: 18 * time.Second}
	for _, upload := range []struct {
		byteCount int
		duration  time.Duration
		expected  int
	}{
		{0, 0, MinSegmentLimit}, {1000, time.Microsecond, MinSegmentLimit}, {4 << 20, time.Second, 16 << 20},
		{16 << 20, time.Second, maxSegmentLimit}, {32 << 20, 24 * time.Second, 8 << 20},
		{32 << 20, time.Minute, MinSegmentLimit},
	} {
		require.Equal(t, upload.expected, detector.computeSegmentLimit(upload.byteCount, upload.duration), "%+v",
			upload)
	}
}
