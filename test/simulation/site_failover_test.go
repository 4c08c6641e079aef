package simulation_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/test/simulation"
)

const (
	applicationInterval = 10 * time.Millisecond
	// maxAvailableStaleness is that of the benchmark, which also uses it as max_staleness.
	maxAvailableStaleness = time.Second
)

// application is a Go client with a producer, default reads and bounded reads. Unlike siteLoad, it fails over.
type application struct {
	client   *client.Client
	producer *client.Producer

	mutex sync.Mutex
	// slowest has the longest call of each kind.
	slowest map[callKind]time.Duration
	// unavailable is as the benchmark's unavailable_seconds.
	unavailable      time.Duration
	highestStaleness time.Duration
	// firstReceipt is when the first transaction that was submitted after faultTime was acknowledged, and
	// firstVisibility when a read first had it.
	firstGeneration               uint64
	firstReceipt, firstVisibility time.Duration
}

func (a *application) run(ctx context.Context, t *testing.T, faultTime time.Time) {
	var calls sync.WaitGroup
	defer calls.Wait()
	events := []*genpinv1.Event{{Change: &genpinv1.Event_PutNode{PutNode: &genpinv1.PutNode{Id: "customer", Type: "customer"}}}}
	for ; ctx.Err() == nil; time.Sleep(applicationInterval) {
		startTime := time.Now()
		calls.Add(1)
		assert.NoError(t, a.producer.Submit(t.Context(), events, nil, func(receipt *genpinv1.AppendResponse, err error) {
			defer calls.Done()
			assert.NoError(t, err)
			a.mutex.Lock()
			defer a.mutex.Unlock()
			a.slowest[appendCall] = max(a.slowest[appendCall], time.Since(startTime))
			if a.firstGeneration == 0 && startTime.After(faultTime) {
				a.firstGeneration, a.firstReceipt = receipt.GetGeneration(), time.Since(faultTime)
			}
		}))
		calls.Go(func() { a.sendRead(t, defaultRead, faultTime) })
		calls.Go(func() { a.sendRead(t, boundedRead, faultTime) })
	}
}

func (a *application) sendRead(t *testing.T, kind callKind, faultTime time.Time) {
	request := &genpinv1.GetContextRequest{Walk: &genpinv1.WalkQuery{StartNodeId: "customer"}}
	if kind == boundedRead {
		request.MaxStaleness = durationpb.New(maxAvailableStaleness)
	}
	ctx, cancel := context.WithTimeout(t.Context(), siteCallTimeout)
	defer cancel()
	startTime := time.Now()
	response, err := a.client.GetContext(ctx, request)
	assert.NoError(t, err)
	latency, staleness := time.Since(startTime), response.GetStaleness().AsDuration()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.slowest[kind] = max(a.slowest[kind], latency)
	a.highestStaleness = max(a.highestStaleness, staleness)
	if latency > maxAvailableLatency || staleness > maxAvailableStaleness {
		a.unavailable += applicationInterval / 2
	}
	if a.firstVisibility == 0 && a.firstGeneration != 0 && response.GetGeneration() >= a.firstGeneration {
		a.firstVisibility = time.Since(faultTime)
	}
}

var electionPattern = regexp.MustCompile(`time=(\S+) .*msg="elected leader" .*group=(\S+)`)

// describeElections returns how long after faultTime each group had a leader.
func describeElections(c *simulation.Cluster, faultTime time.Time) string {
	var elections []string
	for _, name := range c.ListNodes("coordinator", "outbox") {
		for _, match := range electionPattern.FindAllStringSubmatch(c.ReadLog(name), -1) {
			timeOfDay, err := time.Parse("15:04:05.000000", match[1])
			require.NoError(c.T, err)
			elapsed := timeOfDay.Sub(timeOfDay.Truncate(24*time.Hour)) - faultTime.Sub(faultTime.Truncate(24*time.Hour))
			if elapsed > 0 {
				elections = append(elections, fmt.Sprintf("%s on %s after %d ms", match[2], name, elapsed.Milliseconds()))
			}
		}
	}
	return strings.Join(elections, ", ")
}

// runApplications runs one application at each site from three seconds before injectFault until as long after it.
func runApplications(c *simulation.Cluster, injectFault func()) []*application {
	applications := make([]*application, len(allSites))
	for index, site := range allSites {
		a := &application{client: c.NewClientAt(site), slowest: map[callKind]time.Duration{}}
		defer a.client.Close()
		var err error
		a.producer, err = a.client.OpenProducer(c.T.Context(), site)
		require.NoError(c.T, err)
		defer a.producer.Close()
		applications[index] = a
	}
	// The fault falls anywhere between the ticks and probes.
	random := rand.New(rand.NewPCG(c.Platform.Seed, 0))
	faultTime := time.Now().Add(3*time.Second + time.Duration(random.Int64N(int64(time.Second))))
	ctx, cancel := context.WithDeadline(c.T.Context(), faultTime.Add(3*time.Second))
	defer cancel()
	var running sync.WaitGroup
	for _, a := range applications {
		running.Go(func() { a.run(ctx, c.T, faultTime) })
	}
	time.Sleep(time.Until(faultTime))
	injectFault()
	running.Wait()

	c.T.Logf("elected: %s", describeElections(c, faultTime))
	for index, a := range applications {
		c.T.Logf("%s: unavailable %d ms, slowest default read %d, bounded read %d, append %d, "+
			"first receipt %d, first visibility %d, highest staleness %d",
			allSites[index], a.unavailable.Milliseconds(), a.slowest[defaultRead].Milliseconds(), a.slowest[boundedRead].Milliseconds(),
			a.slowest[appendCall].Milliseconds(), a.firstReceipt.Milliseconds(), a.firstVisibility.Milliseconds(), a.highestStaleness.Milliseconds())
	}
	return applications
}

func newFailoverOptions() simulation.Options {
	options := simulation.Options{Shape: simulation.SitesShape}
	options.Shape.GatewayCount = 6
	return options
}

// The application of the lost site survives. journal/site-failover.md has the phases, and their limits.
func TestClientsResumeAfterTheLossOfTheLeadersSite(t *testing.T) {
	runAtSites(t, newFailoverOptions(), simulation.SiteRoundTrips, func(c *simulation.Cluster) {
		lost := findLeaderSite(c)
		for _, a := range runApplications(c, func() { c.CutPower(lost) }) {
			require.Less(c.T, a.slowest[defaultRead], 500*time.Millisecond)
			require.Less(c.T, a.slowest[appendCall], 1050*time.Millisecond)
			require.Less(c.T, a.unavailable, 300*time.Millisecond)
		}
	})
}

// The site that would take over loses the leaders first, so the other has the longer logs, and must win.
func TestClientsResumeAfterAStaggeredLoss(t *testing.T) {
	runAtSites(t, newFailoverOptions(), simulation.SiteRoundTrips, func(c *simulation.Cluster) {
		require.Equal(c.T, "site-0", findLeaderSite(c))
		for _, a := range runApplications(c, func() {
			c.Cut([]string{"site-0"}, []string{"site-1"})
			time.Sleep(time.Duration(c.Platform.Seed%8+1) * 15 * time.Millisecond)
			c.CutPower("site-0")
		}) {
			require.Less(c.T, a.slowest[defaultRead], 680*time.Millisecond)
			require.Less(c.T, a.slowest[appendCall], 1200*time.Millisecond)
		}
	})
}

func TestClientReturnsToItsSiteOnlyOnceTheHostsThereServe(t *testing.T) {
	runAtSites(t, newFailoverOptions(), simulation.SiteRoundTrips, func(c *simulation.Cluster) {
		a := &application{client: c.NewClientAt("site-0"), slowest: map[callKind]time.Duration{}}
		defer a.client.Close()
		var gateways []string
		for _, gateway := range c.Config.Gateways {
			if gateway.Site == "site-0" {
				gateways = append(gateways, gateway.Name)
			}
		}
		const readCount = 400
		// countLocalReads returns how many of readCount reads the gateways of the client's site get.
		countLocalReads := func() int {
			initialCount := countAnsweredReads(c, gateways)
			clear(a.slowest)
			var reads sync.WaitGroup
			for range readCount {
				reads.Go(func() { a.sendRead(c.T, boundedRead, time.Time{}) })
				time.Sleep(applicationInterval / 2)
			}
			reads.Wait()
			return countAnsweredReads(c, gateways) - initialCount
		}
		c.CutPower("site-0")
		time.Sleep(2 * time.Second)
		c.Start(gateways...)
		c.WaitUntilServing(gateways...)
		countLocalReads()
		require.Less(c.T, countLocalReads(), readCount/10)

		c.Start("all")
		c.WaitUntilServing("all")
		time.Sleep(settleTime)
		countLocalReads()
		require.Equal(c.T, readCount, countLocalReads())
		require.Less(c.T, a.slowest[boundedRead], 10*time.Millisecond)
	})
}

func TestClientsResumeAfterARestartWhileASiteIsLost(t *testing.T) {
	for name, group := range map[string]string{"outbox": "sequencer", "coordinator": "coordinator"} {
		t.Run(name, func(t *testing.T) {
			runAtSites(t, newFailoverOptions(), simulation.SiteRoundTrips, func(c *simulation.Cluster) {
				c.CutPower("site-0")
				time.Sleep(6 * time.Second) // A member is demoted after 5 s.
				leader := waitForGroupLeader(c, group, "", simulation.RecoveryTimeout).name
				for _, a := range runApplications(c, func() { c.Kill(leader); c.Start(leader) }) {
					require.Less(c.T, a.slowest[appendCall], 2*time.Second)
					require.Less(c.T, a.unavailable, 2*time.Second)
				}
			})
		})
	}
}

var readCountPattern = regexp.MustCompile(`(?m)^genpin_gateway_read_duration_seconds_count\S* (\d+)$`)

func countAnsweredReads(c *simulation.Cluster, gateways []string) (readCount int) {
	dial := func(ctx context.Context, _, address string) (net.Conn, error) { return c.Platform.Dial(ctx, address) }
	httpClient := &http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}}
	for _, name := range gateways {
		request, err := http.NewRequestWithContext(c.T.Context(), http.MethodGet, "http://"+c.Config.FindNode(name).HTTPAddress+"/metrics", nil)
		require.NoError(c.T, err)
		response, err := httpClient.Do(request)
		require.NoError(c.T, err)
		page, err := io.ReadAll(response.Body)
		require.NoError(c.T, errors.Join(err, response.Body.Close()))
		for _, match := range readCountPattern.FindAllSubmatch(page, -1) {
			count, err := strconv.Atoi(string(match[1]))
			require.NoError(c.T, err)
			readCount += count
		}
	}
	return readCount
}
