package client

import (
	"cmp"
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/durationpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/wait"
)

const millisecond = time.Millisecond

func TestDistancesAreThoseOfSites(t *testing.T) {
	west := &location{"west", 2 * millisecond}
	require.Equal(t, []time.Duration{0, 0, 30 * millisecond, 0, unknownDistance, 0}, computeDistances([]*location{
		west, {"west", 90 * millisecond}, {"east", 32 * millisecond}, {"annex", 2500 * time.Microsecond}, nil, {"", time.Second},
	}))
	require.Equal(t, []time.Duration{0, 0, 0}, computeDistances([]*location{{"", millisecond}, {"", time.Second}, nil}))
}

// newSitesSimulation has three sites with gatewaysPerSite each. The first is the client's.
func newSitesSimulation(gatewaysPerSite int) *simulation {
	s := newSimulation(3 * gatewaysPerSite)
	for index := range s.behaviors {
		distance := []time.Duration{0, 30 * millisecond, 66 * millisecond}[index/gatewaysPerSite]
		s.router.gateways[index].distance = distance
		s.behaviors[index] = answerAfter(normalLatency + distance)
	}
	return s
}

func sumCounts(counts []int) (sum int) {
	for _, count := range counts {
		sum += count
	}
	return sum
}

func TestReadsLeaveAFailedSiteForTheNextAndReturn(t *testing.T) {
	for name, behavior := range map[string]gatewayBehavior{
		"killed": failWith(errRefused),
		"silent": answerAfter(never),
		"stale":  failWith(apierror.New(apierror.StalenessExceeded, "old")),
	} {
		t.Run(name, func(t *testing.T) {
			s := newSitesSimulation(3)
			s.run(time.Second)
			require.Zero(t, sumCounts(s.sentCounts[3:]))

			copy(s.behaviors, slices.Repeat([]gatewayBehavior{behavior}, 3))
			s.run(time.Second)
			require.Empty(t, s.errors)
			s.run(3 * time.Second)
			require.Empty(t, s.errors)
			require.Less(t, slices.Max(s.latencies), 35*millisecond)
			require.InEpsilon(t, s.startedCount/3, s.sentCounts[3], 0.1)
			require.Zero(t, sumCounts(s.sentCounts[6:]))

			copy(s.behaviors, slices.Repeat([]gatewayBehavior{answerAfter(normalLatency)}, 3))
			s.run(simulatedLimit + time.Second)
			s.run(time.Second)
			require.Empty(t, s.errors)
			require.Zero(t, sumCounts(s.sentCounts[3:]))
			s.drain(t)
		})
	}
}

func TestReadsLeaveASilentSiteBeforeThePingTimeoutWithoutTokens(t *testing.T) {
	s := newSitesSimulation(3)
	s.run(time.Second)
	s.router.tokens = 0
	copy(s.behaviors, slices.Repeat([]gatewayBehavior{answerAfter(never)}, 3))
	s.run(time.Second)
	require.Empty(t, s.errors)
	require.Less(t, slices.Max(s.latencies), 2*pingDelay)
	require.Less(t, s.getAmplification(), 1.25)
}

func TestReadsReturnToARestartedSiteOnlyOnceItReadsLocally(t *testing.T) {
	s := newSitesSimulation(3)
	copy(s.behaviors, slices.Repeat([]gatewayBehavior{failWith(errRefused)}, 3))
	s.run(time.Second)
	// With few reads, such a gateway is as fast as one at the next site.
	copy(s.behaviors, slices.Repeat([]gatewayBehavior{answerAfter(normalLatency + 30*millisecond)}, 3))
	s.remoteReaderCount = 3
	s.run(3 * time.Second)
	require.Less(t, sumCounts(s.sentCounts[:3]), s.startedCount/50)
	require.Zero(t, sumCounts(s.sentCounts[6:]))

	copy(s.behaviors, slices.Repeat([]gatewayBehavior{answerAfter(normalLatency)}, 3))
	s.remoteReaderCount = 0
	s.run(time.Second)
	s.run(time.Second)
	require.Empty(t, s.errors)
	require.Zero(t, sumCounts(s.sentCounts[3:]))
}

func TestGatewaysThatAllReadOtherSitesShareTheReads(t *testing.T) {
	s := newSimulation(3)
	s.remoteReaderCount = 3
	s.run(time.Second)
	s.run(time.Second)
	for _, sentCount := range s.sentCounts {
		require.InEpsilon(t, s.startedCount/3, sentCount, 0.01)
	}
}

func TestPauseShorterThanTheDistanceSendsNothingToAnotherSite(t *testing.T) {
	s := newSitesSimulation(2)
	s.run(time.Second)
	resumeTime := s.now + 25*millisecond
	s.behaviors[0] = func(uint64) (time.Duration, *Error) { return max(resumeTime-s.now, normalLatency), nil }
	s.behaviors[1] = s.behaviors[0]
	s.run(time.Second)
	require.Zero(t, sumCounts(s.sentCounts[2:]))
}

func TestConfirmedReadsAreNotLateBesideLocalOnes(t *testing.T) {
	const confirmedInterval = 10
	s := newSitesSimulation(2)
	s.behaviors[0] = func(id uint64) (time.Duration, *Error) {
		if id != 0 && s.router.reads[id].kind == readConfirmed {
			return 40 * millisecond, nil
		}
		return normalLatency, nil
	}
	s.behaviors[1] = s.behaviors[0]
	for range 2 {
		clear(s.sentCounts)
		for s.startedCount = 0; s.startedCount < 10_000; s.advance() {
			read := &pendingRead{timeout: simulatedLimit}
			if s.startedCount++; s.startedCount%confirmedInterval == 0 {
				read.kind = readConfirmed
			}
			s.router.startReads([]*pendingRead{read}, s.now)
		}
	}
	require.Equal(t, s.startedCount, sumCounts(s.sentCounts))
}

// siteServer is a gateway and an outbox node. Only its answers to GetEndpoints take a round trip.
type siteServer struct {
	*fakeCluster
	site        string
	roundTrip   time.Duration
	address     string
	isCut       atomic.Bool
	listed      atomic.Pointer[[]string]
	stop        func()
	checkCount  atomic.Int64
	appendCount atomic.Int64
}

func (s *siteServer) GetEndpoints(ctx context.Context, _ *genpinv1.GetEndpointsRequest) (*genpinv1.Endpoints, error) {
	listed := *cmp.Or(s.listed.Load(), new([]string))
	return &genpinv1.Endpoints{ClusterId: "test", Site: s.site, GatewayAddresses: listed}, wait.Sleep(ctx, s.roundTrip)
}

func (s *siteServer) GetSchema(ctx context.Context, _ *genpinv1.GetSchemaRequest) (*genpinv1.Schema, error) {
	s.checkCount.Add(1)
	if s.isCut.Load() {
		return nil, blockUntilCanceled(ctx)
	}
	return &genpinv1.Schema{}, nil
}

func (s *siteServer) Append(context.Context, *genpinv1.AppendRequest) (*genpinv1.AppendResponse, error) {
	s.appendCount.Add(1)
	return &genpinv1.AppendResponse{Generation: 1}, nil
}

func startSiteServer(t *testing.T, site string, roundTrip time.Duration) *siteServer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	s := &siteServer{fakeCluster: &fakeCluster{}, site: site, roundTrip: roundTrip, address: listener.Addr().String(), stop: server.Stop}
	genpinv1.RegisterReadServiceServer(server, s)
	genpinv1.RegisterAppendServiceServer(server, s)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return s
}

// startSites returns a client of a near and a far server, once it has located both.
func startSites(t *testing.T, maxStaleness time.Duration) (c *Client, near, far *siteServer) {
	near = startSiteServer(t, "near", 0)
	far = startSiteServer(t, "far", 500*millisecond)
	addresses := []string{far.address, near.address}
	c, err := New(Options{Gateways: addresses, Outbox: addresses, MaxStaleness: maxStaleness})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.Close()) })
	c.gateways.startSurvey()
	require.Eventually(t, func() bool {
		return listDistances(c.gateways.listEndpoints())[0] > 2*unknownDistance
	}, discoveryTestTimeout, millisecond)
	c.reads.updateDistances()
	return c, near, far
}

func TestClientStatesItsMaxStalenessToTheNearestSite(t *testing.T) {
	t.Parallel()
	c, near, _ := startSites(t, time.Second)
	plain := &genpinv1.GetContextRequest{}
	for _, request := range []*genpinv1.GetContextRequest{
		plain,
		{MaxStaleness: durationpb.New(time.Minute)},
		{MaxStaleness: durationpb.New(0)},
		{LeaseToken: "lease"},
		{Walk: &genpinv1.WalkQuery{PageToken: "page"}},
	} {
		_, err := c.NewSession().GetContext(t.Context(), request)
		require.NoError(t, err)
	}
	require.Nil(t, plain.MaxStaleness, "the caller's request is unchanged")
	near.mutex.Lock()
	defer near.mutex.Unlock()
	var bounds []*durationpb.Duration
	for _, request := range near.readRequests {
		bounds = append(bounds, request.MaxStaleness)
	}
	require.Len(t, bounds, 5)
	require.Equal(t, []time.Duration{time.Second, time.Minute}, []time.Duration{bounds[0].AsDuration(), bounds[1].AsDuration()})
	require.Equal(t, make([]*durationpb.Duration, 3), bounds[2:])

	_, err := New(Options{Gateways: []string{near.address}, MaxStaleness: -1})
	require.ErrorContains(t, err, "Options.MaxStaleness is -1ns")
}

func TestAppendsPreferTheNearestNodeAndAvoidOneThatIsCutFromItsLeader(t *testing.T) {
	t.Parallel()
	const appendCount = 6
	c, near, far := startSites(t, 0)
	appendAll := func() {
		for range appendCount {
			_, err := c.Append(t.Context())
			require.NoError(t, err)
		}
	}
	appendAll()
	require.EqualValues(t, appendCount, near.appendCount.Load())

	near.isCut.Store(true)
	near.checkCount.Store(0)
	appendAll()
	require.EqualValues(t, appendCount, far.appendCount.Load())
	require.EqualValues(t, 1, near.checkCount.Load())
}
