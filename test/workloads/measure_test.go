package workloads

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/bench/source"
	"github.com/bilmora/genpin/internal/bench/stats"
	"github.com/bilmora/genpin/internal/cluster"
)

const (
	// saturatingCallerCount callers in a closed loop keep the cluster busy.
	saturatingCallerCount    = 64
	backgroundReadsPerSecond = 2000
)

// operation is one timed call, with its check.
type operation func(ctx context.Context, random *source.Random) error

// latencyRecorder is a histogram that is safe for concurrent use.
type latencyRecorder struct {
	mutex     sync.Mutex
	histogram stats.Histogram
	failure   error
}

func (r *latencyRecorder) recordOutcome(startTime time.Time, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.histogram.Add(time.Since(startTime))
	r.failure = cmp.Or(r.failure, err)
}

// reportQuantiles fails the benchmark if a call has failed.
func (r *latencyRecorder) reportQuantiles(b *testing.B, prefix string) {
	b.Helper()
	require.NoError(b, r.failure)
	for name, quantile := range map[string]float64{"p50": 0.5, "p99": 0.99, "max": 1} {
		b.ReportMetric(stats.ToMilliseconds(r.histogram.GetQuantile(quantile)), prefix+name+"-ms")
	}
}

// getMetric returns a counter or gauge without labels.
func getMetric(b *testing.B, spec *cluster.Node, name string) float64 {
	b.Helper()
	request, err := http.NewRequestWithContext(b.Context(), http.MethodGet, "http://"+spec.HTTPAddress+"/metrics", nil)
	require.NoError(b, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(b, err)
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	require.NoError(b, err)
	require.Contains(b, families, name)
	metric := families[name].Metric[0]
	return metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
}

func getCPUSeconds(b *testing.B, nodes []*cluster.Node) (sum float64) {
	b.Helper()
	for _, spec := range nodes {
		sum += getMetric(b, spec, "process_cpu_seconds_total")
	}
	return sum
}

// measureUsage times run, which performs b.N operations, and reports their rate and the servers' CPU time.
func (c *testCluster) measureUsage(b *testing.B, run func()) {
	b.Helper()
	serverSeconds, gatewaySeconds := getCPUSeconds(b, c.Config.ListNodes()), getCPUSeconds(b, c.Config.Gateways)
	b.ResetTimer()
	run()
	b.StopTimer()
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "ops/s")
	b.ReportMetric((getCPUSeconds(b, c.Config.Gateways)-gatewaySeconds)*1e6/float64(b.N), "gateway-µs/op")
	b.ReportMetric((getCPUSeconds(b, c.Config.ListNodes())-serverSeconds)*1e6/float64(b.N), "servers-µs/op")
}

// measureClosedLoop runs b.N operations on callerCount goroutines.
func (c *testCluster) measureClosedLoop(b *testing.B, callerCount int, call operation) {
	b.Helper()
	var recorder latencyRecorder
	var startedCount atomic.Int64
	c.measureUsage(b, func() {
		var group errgroup.Group
		for range callerCount {
			group.Go(func() (err error) {
				for random := source.Random(rand.Uint64()); err == nil && startedCount.Add(1) <= int64(b.N); {
					startTime := time.Now()
					err = call(b.Context(), &random)
					recorder.recordOutcome(startTime, nil)
				}
				return err
			})
		}
		require.NoError(b, group.Wait())
	})
	recorder.reportQuantiles(b, "")
}

// runClosedLoops times call with one caller, for its latency, and with many, for its throughput.
func (c *testCluster) runClosedLoops(b *testing.B, name string, call operation) {
	b.Helper()
	for _, callerCount := range []int{1, saturatingCallerCount} {
		b.Run(fmt.Sprintf("%s/callers=%d", name, callerCount), func(b *testing.B) { c.measureClosedLoop(b, callerCount, call) })
	}
}

// measureWithOtherReads runs b.N operations in turn, while another client sends usual reads in an open loop.
func (c *testCluster) measureWithOtherReads(b *testing.B, call operation) {
	b.Helper()
	var recorder latencyRecorder
	var pending sync.WaitGroup
	other := c.newClient(b)
	ctx, cancel := context.WithCancel(b.Context())
	pending.Go(func() {
		random := source.Random(rand.Uint64())
		for scheduledAt := time.Now(); ctx.Err() == nil; {
			scheduledAt = scheduledAt.Add(time.Duration(rand.ExpFloat64() / backgroundReadsPerSecond * float64(time.Second)))
			time.Sleep(time.Until(scheduledAt))
			c.startUsualRead(other, &random, scheduledAt, &recorder, &pending)
		}
	})
	defer func() {
		cancel()
		pending.Wait()
		recorder.reportQuantiles(b, "others-")
	}()
	c.measureClosedLoop(b, 1, call)
}

func (c *testCluster) startUsualRead(reader *client.Client, random *source.Random, scheduledAt time.Time, recorder *latencyRecorder, pending *sync.WaitGroup) {
	request := c.buildUsualRequest(random)
	pending.Add(1)
	reader.GetContextAsync(request, time.Minute, func(response *genpinv1.GetContextResponse, err error) {
		defer pending.Done()
		recorder.recordOutcome(scheduledAt, c.checkUsualResponse(request, response, err))
	})
}

// buildUsualRequest returns the read of the profiles: packed features, a walk and 20 documents.
func (c *testCluster) buildUsualRequest(random *source.Random) *genpinv1.GetContextRequest {
	return c.dataset.BuildRequest(c.dataset.DrawQuery(random))
}

// checkUsualResponse checks that a response is complete. genpin-bench checks the content of such reads.
func (c *testCluster) checkUsualResponse(request *genpinv1.GetContextRequest, response *genpinv1.GetContextResponse, err error) error {
	if err != nil {
		return err
	}
	p := c.dataset.Profile
	if len(response.Features) != p.FeatureGroupCount || response.Walk.GetStart().GetId() != request.Walk.StartNodeId ||
		len(response.Walk.Steps) < 2 || len(response.Documents) != int(cmp.Or(request.Documents.K, source.K)) ||
		!request.Features.Packed && len(response.Features[0].Values.GetFields()) != p.FeaturesPerGroup {
		return fmt.Errorf("the response for %s is incomplete: %v", request.Walk.StartNodeId, response)
	}
	return nil
}

// newUsualRead returns the usual read through the Go client, after change has edited its request.
func (c *testCluster) newUsualRead(change func(*genpinv1.GetContextRequest)) operation {
	return c.newRead(c.client.GetContext, change)
}

type readFunc func(context.Context, *genpinv1.GetContextRequest) (*genpinv1.GetContextResponse, error)

func (c *testCluster) newRead(read readFunc, change func(*genpinv1.GetContextRequest)) operation {
	return func(ctx context.Context, random *source.Random) error {
		request := c.buildUsualRequest(random)
		if change != nil {
			change(request)
		}
		response, err := read(ctx, request)
		return c.checkUsualResponse(request, response, err)
	}
}
