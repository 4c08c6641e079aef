package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

func TestSourceIsFreshAsOfTheLastReadBeforeItsMarker(t *testing.T) {
	var f sourceFreshness
	readHead := func(head uint64, sendTime time.Duration, marker uint64) {
		f.recordHead(head, head, &genpinv1.SourceProgress{Stream: "orders", Marker: marker, Status: "copying"}, sendTime)
	}
	readHead(10, 1*time.Second, 10)
	f.advance(10)
	require.False(t, f.isKnown, "the marker is older than this process")
	require.Equal(t, "orders", f.blocker.GetStream())

	readHead(10, 2*time.Second, 10)
	readHead(12, 2100*time.Millisecond, 11)
	f.advance(11)
	require.False(t, f.isKnown, "the report is not published")
	f.advance(12)
	require.Equal(t, 2*time.Second, f.freshTime)
	require.Nil(t, f.blocker)

	readHead(50, 30*time.Second, 11)
	f.advance(50)
	require.Equal(t, 2*time.Second, f.freshTime)
	require.Equal(t, `stream "orders" lags behind its source and reports "copying"`, f.blocker.GetCause())

	f.recordHead(51, 51, nil, 31*time.Second)
	f.advance(51)
	require.Equal(t, 31*time.Second, f.freshTime)
	require.Nil(t, f.blocker)
}

func TestTimelineIsBoundedAndStaysPrecise(t *testing.T) {
	var f sourceFreshness
	const lastGeneration = 1_000_000
	getTime := func(generation uint64) time.Duration { return time.Duration(generation) * activeHeadInterval }
	for generation := uint64(1); generation <= lastGeneration; generation++ {
		f.extendTimeline(generation, getTime(generation))
	}
	require.LessOrEqual(t, len(f.timeline), maxTimelineLength)
	for age := uint64(1); age < lastGeneration; age *= 3 {
		marker := lastGeneration - age
		found, isKnown := f.findTimeBefore(marker)
		require.True(t, isKnown)
		require.Less(t, found, getTime(marker))
		require.LessOrEqual(t, getTime(marker-1)-found, getTime(age)/(timelinePrecision/2))
	}
}

func TestFirstMarkerInvalidatesTheSamplesBeforeAMissedDeclaration(t *testing.T) {
	var f sourceFreshness
	f.recordHead(3, 3, nil, time.Second)
	f.advance(3)
	f.recordHead(5, 5, nil, 2*time.Second)
	source := &genpinv1.SourceProgress{Marker: 4, UnreportedGeneration: 7}
	f.recordHead(8, 8, source, 3*time.Second)
	f.advance(7)
	require.False(t, f.isKnown)

	f.recordHead(9, 9, source, 4*time.Second)
	f.advance(8)
	require.True(t, f.isKnown)
	require.Equal(t, time.Second, f.freshTime)
}
