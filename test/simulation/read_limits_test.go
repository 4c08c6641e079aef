package simulation_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"runtime"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/test/simulation"
)

// maxGrowthFactor bounds the cost at fullScale by that at a tenth. It leaves room for buffers that double, and for sorting.
const maxGrowthFactor = 2 * fullScale

var readLimitShape = cluster.Shape{
	OutboxNodeCount: 1, PartitionCount: 1, CoordinatorCount: 1, GatewayCount: 1, ReplicaCount: 1, GraphShardCount: 1, DocumentShardCount: 1,
}

// readLimitTest runs a costlyRead on a simulated cluster or on processes.
type readLimitTest struct {
	costlyRead
	t       *testing.T
	options client.Options
	client  *client.Client
	// loadedScale parts are loaded, up to sessionToken.
	loadedScale  int
	sessionToken string
}

func newReadLimitTest(t *testing.T, costly costlyRead, options client.Options) *readLimitTest {
	r := &readLimitTest{costlyRead: costly, t: t, options: options}
	var err error
	r.client, err = client.New(options)
	require.NoError(t, err)
	schema := &genpinv1.Schema{
		FeatureGroups: []*genpinv1.FeatureGroupSchema{{Name: "usage"}},
		Documents:     &genpinv1.DocumentSchema{Dimension: 2, Metric: genpinv1.Metric_METRIC_COSINE}, Keywords: &genpinv1.KeywordSchema{},
	}
	proto.Merge(schema, costly.schema)
	_, err = r.client.ExtendSchema(t.Context(), schema)
	require.NoError(t, err)
	_, err = r.client.Append(t.Context(), newNodeEvent("ann", nil), newNodeEvent("phone", newListProperty("model", []string{"X2"})), newEdgeEvent("ann", "phone"))
	require.NoError(t, err)
	return r
}

// connect returns a connection of its own, which repeats no read. read does not decode the response.
func (r *readLimitTest) connect() (read func(timeout time.Duration, request *genpinv1.GetContextRequest) error) {
	options := []grpc.DialOption{grpc.WithTransportCredentials(insecure.NewCredentials())}
	if r.options.Dial != nil {
		options = append(options, grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) { return r.options.Dial(ctx, address) }))
	}
	connection, err := grpc.NewClient("passthrough:///"+r.options.Gateways[0], options...)
	require.NoError(r.t, err)
	r.t.Cleanup(func() { assert.NoError(r.t, connection.Close()) })
	return func(timeout time.Duration, request *genpinv1.GetContextRequest) error {
		ctx, cancel := context.WithTimeout(r.t.Context(), timeout)
		defer cancel()
		return connection.Invoke(ctx, genpinv1.ReadService_GetContext_FullMethodName, request, new(emptypb.Empty), grpc.MaxCallRecvMsgSize(2*limits.MaxResponseBytes))
	}
}

// measureRead loads the data of scale, and returns by how much one request raises getCost.
func (r *readLimitTest) measureRead(scale int, getCost func() float64) float64 {
	for ; r.loadedScale < scale; r.loadedScale++ {
		receipt, err := r.client.Append(r.t.Context(), r.listEvents(r.loadedScale)...)
		require.NoError(r.t, err)
		r.sessionToken = receipt.SessionToken
	}
	read := r.connect()
	require.NoError(r.t, read(limits.MaxReadTimeout, &genpinv1.GetContextRequest{Walk: newWalk(0), SessionToken: r.sessionToken}))
	// The indexes are rebuilt in the background meanwhile.
	time.Sleep(3 * time.Second)
	request := r.buildRequest(scale, r.sessionToken)
	initialCost := getCost()
	err := read(limits.MaxReadTimeout, request)
	if scale == fullScale {
		r.checkOutcome(err)
	} else {
		require.NoError(r.t, err)
	}
	return getCost() - initialCost
}

func (r *readLimitTest) checkOutcome(err error) {
	if r.expectedReason == "" {
		assert.NoError(r.t, err)
	} else {
		assert.Equal(r.t, r.expectedReason, apierror.GetReason(err), err)
	}
}

// readBesideLoad calls runLoad for each of connectionCount connections. Meanwhile an ordinary client writes a document
// and reads it with its features and its walk, and must lose no read. It returns the longest time of such a read.
func (r *readLimitTest) readBesideLoad(connectionCount int, runLoad func(read func(timeout time.Duration) error)) (maxLatency time.Duration) {
	request := r.buildRequest(fullScale, r.sessionToken)
	var load sync.WaitGroup
	for range connectionCount {
		read := r.connect()
		load.Go(func() { runLoad(func(timeout time.Duration) error { return read(timeout, request) }) })
	}
	ctx, cancel := context.WithCancel(r.t.Context())
	defer load.Wait()
	go func() {
		load.Wait()
		cancel()
	}()
	ordinary := &genpinv1.GetContextRequest{
		Features: &genpinv1.FeatureQuery{EntityId: "ann"}, Walk: &genpinv1.WalkQuery{StartNodeId: "ann", EdgeTypes: []string{"e"}},
		Documents: &genpinv1.DocumentQuery{
			Vector: []float32{1, 0}, Text: "router", Filters: []*genpinv1.LabelFilter{{Name: "model", FromWalk: &genpinv1.WalkProperty{Hop: 1, Property: "model"}}},
		},
	}
	for read := r.connect(); ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		receipt, err := r.client.Append(r.t.Context(), newDocumentEvent(&genpinv1.PutDocument{Id: "faq-1", Text: "router", Vector: []float32{1, 0}, Labels: []string{"model=X2"}}))
		require.NoError(r.t, err)
		ordinary.SessionToken = receipt.SessionToken
		start := time.Now()
		assert.NoError(r.t, read(limits.DefaultReadTimeout, ordinary), "the ordinary read")
		maxLatency = max(maxLatency, time.Since(start))
	}
	return maxLatency
}

// Computation takes no simulated time, so the allocated memory stands for the cost. TestCostlyReadsOnProcesses measures the time.
func TestCostlyReads(t *testing.T) {
	if testing.Short() {
		t.Skip("the race detector changes the allocations")
	}
	t.Parallel()
	getAllocatedMiB := func() float64 {
		var statistics runtime.MemStats
		runtime.ReadMemStats(&statistics)
		return float64(statistics.TotalAlloc) / (1 << 20)
	}
	for name, buildCase := range costlyReads {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			configure := func(config *cluster.Config) { config.Checkpoint.Interval = time.Hour }
			simulation.Run(t, simulation.Options{Shape: readLimitShape, Configure: configure}, func(c *simulation.Cluster) {
				// fixedMiB covers what the cluster allocates by itself, and pools that a collection has emptied.
				const fixedMiB = 16
				r := newReadLimitTest(c.T, buildCase(), c.ClientOptions)
				tenthMiB := r.measureRead(1, getAllocatedMiB)
				fullMiB := r.measureRead(fullScale, getAllocatedMiB)
				c.T.Logf("allocated %.0f MiB at a tenth, and %.0f MiB at the limit", tenthMiB, fullMiB)
				assert.Less(c.T, fullMiB, maxGrowthFactor*(tenthMiB+fixedMiB))
				assert.Less(c.T, fullMiB, float64(r.maxAllocatedMiB))
				r.readBesideLoad(2, func(read func(time.Duration) error) { r.checkOutcome(read(limits.MaxReadTimeout)) })
			})
		})
	}
}

// TestCostlyReadsOnProcesses needs GENPIN_BINARY, and a machine with some idle cores. It logs the figures of journal/read-limits.md.
func TestCostlyReadsOnProcesses(t *testing.T) {
	const connectionCount, loadDuration, maxResidentMiB = 32, 6 * time.Second, 3 << 10
	binary := os.Getenv("GENPIN_BINARY")
	if binary == "" {
		t.Skip("GENPIN_BINARY names no executable")
	}
	for name, buildCase := range costlyReads {
		t.Run(name, func(t *testing.T) {
			shape := readLimitShape
			shape.ReplicaCount = 2
			config := nodetest.NewConfig(t, shape)
			processes, err := supervisor.New(config, supervisor.Options{Binary: binary, Directory: t.TempDir()})
			require.NoError(t, err)
			t.Cleanup(func() { assert.NoError(t, processes.Close()) })
			require.NoError(t, processes.StartAll())
			require.NoError(t, processes.WaitUntilServing(t.Context()))
			measureProcesses := func() (cpuSeconds float64, peakMiB map[cluster.Role]uint64) {
				peakMiB = map[cluster.Role]uint64{}
				for _, spec := range config.ListNodes() {
					process, err := procfs.NewProc(processes.GetPID(spec.Name))
					require.NoError(t, err)
					stat, err := process.Stat()
					require.NoError(t, err)
					status, err := process.NewStatus()
					require.NoError(t, err)
					cpuSeconds += stat.CPUTime()
					peakMiB[spec.Role] = max(peakMiB[spec.Role], status.VmHWM>>20)
				}
				return cpuSeconds, peakMiB
			}
			getCPUSeconds := func() float64 {
				cpuSeconds, _ := measureProcesses()
				return cpuSeconds
			}

			r := newReadLimitTest(t, buildCase(), client.Options{Gateways: cluster.ListAddresses(config.Gateways)})
			defer r.client.Close()
			tenthSeconds := r.measureRead(1, getCPUSeconds)
			fullSeconds := r.measureRead(fullScale, getCPUSeconds)
			var mutex sync.Mutex
			outcomes := map[string]int{}
			end := time.Now().Add(loadDuration)
			maxLatency := r.readBesideLoad(connectionCount, func(read func(time.Duration) error) {
				for time.Now().Before(end) {
					outcome := "answered"
					if err := read(limits.DefaultReadTimeout); err != nil {
						outcome = fmt.Sprint(apierror.GetReason(err), "/", apierror.FromError(err).Code)
					}
					mutex.Lock()
					outcomes[outcome]++
					mutex.Unlock()
				}
			})
			_, peakMiB := measureProcesses()
			t.Logf("| %s | %.2f | %.2f | %d | %d | %s | %v |", name, tenthSeconds, fullSeconds,
				peakMiB[cluster.RoleGateway], peakMiB[cluster.RoleStore], strconv.FormatInt(maxLatency.Milliseconds(), 10), outcomes)
			// The kernel counts CPU time in ticks.
			assert.Less(t, fullSeconds, maxGrowthFactor*(tenthSeconds+0.03))
			assert.Less(t, max(peakMiB[cluster.RoleGateway], peakMiB[cluster.RoleStore]), uint64(maxResidentMiB))
		})
	}
}
