package simulation_test

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/test/simulation"
)

const (
	siteLoadInterval = 37 * time.Millisecond
	siteCallTimeout  = 5 * time.Second
	// A read that takes longer counts as unavailable.
	maxAvailableLatency = 250 * time.Millisecond
	appendPayloadBytes  = 4 << 10
)

type callKind string

const (
	defaultRead callKind = "default read"
	boundedRead callKind = "bounded read"
	leasedRead  callKind = "leased read"
	appendCall  callKind = "append"
)

type callRecord struct {
	site       string
	kind       callKind
	startTime  time.Time
	endTime    time.Time
	generation uint64
	err        error
}

// siteLoad calls the first gateway and outbox node of each site at a fixed rate. It never fails over, so its record
// shows what the servers of each site do. A leased read uses the newest lease of any site.
type siteLoad struct {
	cluster      *simulation.Cluster
	dialer       *node.Dialer
	maxStaleness time.Duration
	payloadBytes int

	mutex            sync.Mutex
	leaseToken       string
	leasedGeneration uint64
	calls            []callRecord
	// publications has, by site, a record of each generation that its gateway has announced.
	publications map[string][]callRecord
}

// recordSiteLoad runs the load at sites for as long as run does, and waits for the last calls.
func recordSiteLoad(c *simulation.Cluster, maxStaleness time.Duration, sites []string, run func()) *siteLoad {
	return recordSiteLoadWithPayload(c, maxStaleness, appendPayloadBytes, sites, run)
}

func recordSiteLoadWithPayload(
	c *simulation.Cluster, maxStaleness time.Duration, payloadBytes int, sites []string, run func(),
) *siteLoad {
	dialer, err := node.NewDialerOn(c.Platform, c.Config)
	require.NoError(c.T, err)
	defer dialer.Close()
	l := &siteLoad{cluster: c, dialer: dialer, maxStaleness: maxStaleness, publications: map[string][]callRecord{}}
	l.payloadBytes = payloadBytes
	ctx, cancel := context.WithCancel(c.T.Context())
	defer cancel()
	var calls sync.WaitGroup
	for _, site := range sites {
		if outbox := l.findNode(site, cluster.RoleOutbox); outbox != nil {
			l.repeatCall(ctx, &calls, outbox, appendCall)
		}
		if gateway := l.findNode(site, cluster.RoleGateway); gateway != nil {
			go l.watchGenerations(gateway)
			for _, kind := range []callKind{defaultRead, boundedRead, leasedRead} {
				l.repeatCall(ctx, &calls, gateway, kind)
			}
		}
	}
	run()
	cancel()
	calls.Wait()
	time.Sleep(time.Second)
	return l
}

func (l *siteLoad) findNode(site string, role cluster.Role) *cluster.Node {
	for _, spec := range l.cluster.Config.ListSiteNodes(site) {
		if spec.Role == role {
			return spec
		}
	}
	return nil
}

func (l *siteLoad) repeatCall(ctx context.Context, calls *sync.WaitGroup, target *cluster.Node, kind callKind) {
	calls.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(siteLoadInterval) {
			calls.Go(func() {
				record := callRecord{site: target.Site, kind: kind, startTime: time.Now()}
				record.generation, record.err = l.makeCall(target, kind)
				record.endTime = time.Now()
				l.mutex.Lock()
				defer l.mutex.Unlock()
				l.calls = append(l.calls, record)
			})
		}
	})
}

func (l *siteLoad) makeCall(target *cluster.Node, kind callKind) (generation uint64, err error) {
	connection, err := l.dialer.Dial(target.Name)
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), siteCallTimeout)
	defer cancel()
	if kind == appendCall {
		properties := map[string]*structpb.Value{"text": structpb.NewStringValue(strings.Repeat("x", l.payloadBytes))}
		put := &genpinv1.PutNode{Id: target.Site, Type: "site", Properties: &structpb.Struct{Fields: properties}}
		receipt, err := genpinv1.NewAppendServiceClient(connection).Append(ctx, &genpinv1.AppendRequest{
			Transactions: []*genpinv1.Transaction{{Events: []*genpinv1.Event{{Change: &genpinv1.Event_PutNode{PutNode: put}}}}},
		})
		return receipt.GetGeneration(), err
	}
	request := &genpinv1.GetContextRequest{
		Features: &genpinv1.FeatureQuery{EntityId: "customer"}, Walk: &genpinv1.WalkQuery{StartNodeId: "customer"},
	}
	l.mutex.Lock()
	if kind == leasedRead && l.leaseToken != "" {
		request.LeaseToken = l.leaseToken
	} else if kind != defaultRead {
		request.MaxStaleness = durationpb.New(l.maxStaleness)
	}
	l.mutex.Unlock()
	response, err := genpinv1.NewReadServiceClient(connection).GetContext(ctx, request)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if response.GetGeneration() > l.leasedGeneration {
		l.leasedGeneration = response.Generation
		l.leaseToken = response.LeaseToken
	}
	return response.GetGeneration(), err
}

// watchGenerations ends when the dialer is closed.
func (l *siteLoad) watchGenerations(gateway *cluster.Node) {
	connection, err := l.dialer.DialNode(gateway.Name, gateway.Address)
	if err != nil {
		return
	}
	stream, err := genpinv1.NewReadServiceClient(connection).
		WatchGenerations(context.Background(), &genpinv1.WatchGenerationsRequest{})
	for err == nil {
		var response *genpinv1.WatchGenerationsResponse
		response, err = stream.Recv()
		l.mutex.Lock()
		record := callRecord{endTime: time.Now(), generation: response.GetGeneration()}
		l.publications[gateway.Site] = append(l.publications[gateway.Site], record)
		l.mutex.Unlock()
	}
}

// listCalls returns the calls of one site and kind that began at or after since, in that order.
func (l *siteLoad) listCalls(site string, kind callKind, since time.Time) []callRecord {
	calls := slices.DeleteFunc(slices.Clone(l.calls), func(call callRecord) bool {
		return call.site != site || call.kind != kind || call.startTime.Before(since)
	})
	slices.SortFunc(calls, func(a, b callRecord) int { return a.startTime.Compare(b.startTime) })
	require.NotEmpty(l.cluster.T, calls, "%s at %s", kind, site)
	return calls
}

func getP99(latencies []time.Duration) time.Duration {
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100]
}

// requireLatency requires that no call of one site and kind has failed since the given time, and bounds their p99.
func (l *siteLoad) requireLatency(site string, kind callKind, since time.Time, limit time.Duration) {
	l.cluster.T.Helper()
	var latencies []time.Duration
	for _, call := range l.listCalls(site, kind, since) {
		require.NoError(l.cluster.T, call.err, "%s at %s, at %v", kind, site, call.startTime)
		latencies = append(latencies, call.endTime.Sub(call.startTime))
	}
	l.cluster.T.Logf("%s at %s: p99 %v", kind, site, getP99(latencies))
	require.LessOrEqual(l.cluster.T, getP99(latencies), limit, "p99 of %s at %s", kind, site)
}

// requireReadLatencies checks the targets of local and of default reads at one site.
func (l *siteLoad) requireReadLatencies(site string, since time.Time, majorityRoundTrip time.Duration) {
	l.cluster.T.Helper()
	l.requireLatency(site, boundedRead, since, 6*time.Millisecond)
	l.requireLatency(site, leasedRead, since, 6*time.Millisecond)
	l.requireLatency(site, defaultRead, since, majorityRoundTrip+10*time.Millisecond)
}

// requireVisibility bounds the p99 of the time from submitting an append to its publication at every site.
func (l *siteLoad) requireVisibility(since time.Time, limit time.Duration) {
	l.cluster.T.Helper()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var latencies []time.Duration
	for _, call := range l.calls {
		if call.kind != appendCall || call.startTime.Before(since) {
			continue
		}
		require.NoError(l.cluster.T, call.err)
		var slowest time.Duration
		for _, publications := range l.publications {
			latency := time.Duration(math.MaxInt64)
			index := slices.IndexFunc(publications, func(p callRecord) bool { return p.generation >= call.generation })
			if index >= 0 {
				latency = publications[index].endTime.Sub(call.startTime)
			}
			slowest = max(slowest, latency)
		}
		latencies = append(latencies, slowest)
	}
	l.cluster.T.Logf("from submitting to readable at every site: p99 %v", getP99(latencies))
	require.LessOrEqual(l.cluster.T, getP99(latencies), limit)
}

// requireAvailability checks the targets of a fault at one site: no failed read, at most 2 unavailable seconds for
// each kind of read, and no pause of appends above 2 s.
func (l *siteLoad) requireAvailability(site string) {
	t := l.cluster.T
	t.Helper()
	summary := site
	for _, kind := range []callKind{defaultRead, boundedRead, leasedRead} {
		var unavailable time.Duration
		for _, call := range l.listCalls(site, kind, time.Time{}) {
			require.NoError(t, call.err, "%s at %s, at %v", kind, site, call.startTime)
			if call.endTime.Sub(call.startTime) > maxAvailableLatency {
				unavailable += siteLoadInterval
			}
		}
		summary += fmt.Sprintf(", %ss unavailable for %v", kind, unavailable)
		require.LessOrEqual(t, unavailable, 2*time.Second, summary)
	}
	appends := l.listCalls(site, appendCall, time.Time{})
	require.NoError(t, appends[len(appends)-1].err)
	previousTime := appends[0].startTime
	slices.SortFunc(appends, func(a, b callRecord) int { return a.endTime.Compare(b.endTime) })
	var longestPause, longestCall time.Duration
	for _, call := range appends {
		longestCall = max(longestCall, call.endTime.Sub(call.startTime))
		if call.err == nil {
			longestPause = max(longestPause, call.endTime.Sub(previousTime))
			previousTime = call.endTime
		}
	}
	t.Logf("%s, appends paused for %v, and the longest took %v", summary, longestPause, longestCall)
	require.LessOrEqual(t, max(longestPause, longestCall), 2*time.Second, "appends at %s", site)
}

// requireLinearizableReads requires that no default read is older than any read that had ended before it began.
func (l *siteLoad) requireLinearizableReads() {
	reads := slices.DeleteFunc(slices.Clone(l.calls), func(call callRecord) bool { return call.kind == appendCall })
	slices.SortFunc(reads, func(a, b callRecord) int { return cmp.Compare(b.generation, a.generation) })
	var earliest callRecord
	for _, read := range reads {
		if read.kind == defaultRead && read.err == nil && earliest.generation > read.generation {
			require.False(l.cluster.T, earliest.endTime.Before(read.startTime), "%+v follows %+v", read, earliest)
		}
		if earliest.endTime.IsZero() || read.endTime.Before(earliest.endTime) {
			earliest = read
		}
	}
}

// readAtGateway makes one read with maxStaleness, or a default read for 0.
func readAtGateway(c *simulation.Cluster, gateway *cluster.Node, maxStaleness time.Duration) (*genpinv1.GetContextResponse, error) {
	dialer, err := node.NewDialerOn(c.Platform, c.Config)
	require.NoError(c.T, err)
	defer dialer.Close()
	connection, err := dialer.DialNode(gateway.Name, gateway.Address)
	require.NoError(c.T, err)
	ctx, cancel := context.WithTimeout(c.T.Context(), time.Second)
	defer cancel()
	request := &genpinv1.GetContextRequest{Walk: &genpinv1.WalkQuery{StartNodeId: "customer"}}
	if maxStaleness > 0 {
		request.MaxStaleness = durationpb.New(maxStaleness)
	}
	return genpinv1.NewReadServiceClient(connection).GetContext(ctx, request)
}
