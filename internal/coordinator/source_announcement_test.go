package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/membership"
)

const testGrantWindow = 10 * time.Second

// newAnnouncementCheck returns the check of a source that is declared at one minute.
func newAnnouncementCheck(leadershipTime time.Duration) *announcementCheck {
	return &announcementCheck{window: testGrantWindow, leadershipTime: leadershipTime, declarationTime: time.Minute, lastIDs: map[*confirmStream]uint64{}}
}

func TestAnnouncementWaitsForALaterConfirmationOfEachLoop(t *testing.T) {
	var gateways gatewayRegistry
	check := newAnnouncementCheck(0)
	streams := []*confirmStream{gateways.addStream("gateway", 0), gateways.addStream("gateway", 0)}
	require.False(t, check.isComplete(&gateways, nil, time.Minute))
	for _, stream := range streams {
		for _, id := range []uint64{10, 11} {
			gateways.recordRequest(stream, &genpinv1.ConfirmRequest{Id: id, ConfirmedId: id - 1})
			require.False(t, check.isComplete(&gateways, nil, time.Minute), "the answer to request 10 may be older than the call")
		}
		gateways.recordRequest(stream, &genpinv1.ConfirmRequest{Id: 12, ConfirmedId: 11})
	}
	require.True(t, check.isComplete(&gateways, nil, time.Minute))
	gateways.removeStream(streams[0], time.Minute)
	require.False(t, check.isComplete(&gateways, nil, time.Minute))
}

func TestAnnouncementOutlastsTheGrantWindowOfASilentGateway(t *testing.T) {
	const contactTime = 55 * time.Second
	// One percent allows for the rates of the clocks.
	const expectedWindow = testGrantWindow * 101 / 100
	requireExpiry := func(check *announcementCheck, gateways *gatewayRegistry, startTime time.Duration) {
		configured := []membership.Member{{Name: "gateway"}}
		require.False(t, check.isComplete(gateways, configured, startTime+expectedWindow))
		require.True(t, check.isComplete(gateways, configured, startTime+expectedWindow+1))
	}
	var gateways gatewayRegistry
	requireExpiry(newAnnouncementCheck(contactTime), &gateways, contactTime)
	stream := gateways.addStream("unlisted", 0)
	requireExpiry(newAnnouncementCheck(0), &gateways, time.Minute)
	gateways.removeStream(stream, contactTime)
	requireExpiry(newAnnouncementCheck(0), &gateways, contactTime)
}

func TestAnnouncementWaitsForALoopWhoseCallHasEnded(t *testing.T) {
	var gateways gatewayRegistry
	check := newAnnouncementCheck(0)
	confirmLoop := func(loopBit uint64) (isComplete bool) {
		stream := gateways.addStream("gateway", 0)
		for id := uint64(10); id <= 12; id++ {
			gateways.recordRequest(stream, &genpinv1.ConfirmRequest{Id: id, ConfirmedId: id - 1, LoopBit: loopBit, LoopMask: 0b111})
			isComplete = check.isComplete(&gateways, nil, time.Minute)
		}
		return isComplete
	}
	gateways.removeStream(gateways.addStream("gateway", 0), time.Minute)
	require.False(t, confirmLoop(0b001))
	require.False(t, confirmLoop(0b010))
	require.False(t, confirmLoop(0b010))
	require.True(t, confirmLoop(0b100))
}

// K1930
func TestAnnouncementWaitsForAnIDAboveThoseOfAnEndedCall(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		var gateways gatewayRegistry
		incarnation := uint64(1)
		fastCall := gateways.addStream("gateway", incarnation)
		gateways.recordRequest(fastCall, &genpinv1.ConfirmRequest{Id: 100})
		gateways.removeStream(fastCall, time.Minute)
		if isRestarted {
			incarnation++
		}
		slowCalls := []*confirmStream{gateways.addStream("gateway", incarnation), gateways.addStream("gateway", incarnation)}
		check := newAnnouncementCheck(0)
		confirm := func(id uint64) (isComplete bool) {
			for _, stream := range slowCalls {
				gateways.recordRequest(stream, &genpinv1.ConfirmRequest{Id: id + 1, ConfirmedId: id})
			}
			return check.isComplete(&gateways, nil, time.Minute)
		}
		require.False(t, confirm(50))
		require.Equal(t, isRestarted, confirm(100))
		require.True(t, confirm(101))
	}
}

func TestAnnouncementOutlastsTheGrantsOfEarlierLeaders(t *testing.T) {
	var gateways gatewayRegistry
	check := newAnnouncementCheck(time.Minute)
	require.False(t, check.isComplete(&gateways, nil, time.Minute+minGrantWindow))
	require.True(t, check.isComplete(&gateways, nil, time.Minute+2*minGrantWindow))
	check.grants = map[string]time.Duration{"unlisted": time.Hour}
	require.False(t, check.isComplete(&gateways, nil, time.Minute+time.Hour))
	require.True(t, check.isComplete(&gateways, nil, 2*time.Hour))
}

// K1980
func TestAnnouncementIgnoresTheConfirmationsOfAnEarlierLeader(t *testing.T) {
	var gateways gatewayRegistry
	check := newAnnouncementCheck(0)
	check.term = 8
	streams := []*confirmStream{gateways.addStream("gateway", 1), gateways.addStream("gateway", 1)}
	confirm := func(id, term uint64) (isComplete bool) {
		for _, stream := range streams {
			gateways.recordRequest(stream, &genpinv1.ConfirmRequest{Id: id + 1, ConfirmedId: id, ConfirmedTerm: term})
		}
		return check.isComplete(&gateways, nil, time.Minute)
	}
	require.False(t, confirm(50, 7))
	require.False(t, confirm(100, 7))
	require.True(t, confirm(101, 8))
}
