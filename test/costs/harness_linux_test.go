// Package costs_test runs the costliest request within each limit of appends and of the schema, beside an ordinary client.
// With -full the requests are at their limits, and with -v it prints what they cost.
package costs_test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/clustertest"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/wait"
)

var isFull = flag.Bool("full", false, "send requests at their limits, instead of a fifth of that")

const (
	ordinaryCallInterval = 50 * time.Millisecond
	clockTick            = 10 * time.Millisecond
)

var peakMemoryPattern = regexp.MustCompile(`VmHWM:\s+(\d+) kB`)

func TestMain(m *testing.M) { clustertest.Main(m) }

// testCluster has one process for each role and store.
type testCluster struct {
	*supervisor.Supervisor
	t      *testing.T
	client *client.Client
	outbox genpinv1.AppendServiceClient
	// share is the fraction of each limit that the workload uses.
	share float64
}

// cost is that of one workload.
type cost struct {
	// cpuTime is the sum of all processes, and peakBytes the resident memory of peakNode, which has the most.
	cpuTime   time.Duration
	peakBytes int
	peakNode  string
	// The longest waits of the ordinary client: for a read, and from an append until a read sees it.
	readLatency, visibilityDelay time.Duration
}

func (c cost) String() string {
	return fmt.Sprintf("%5.1f s of CPU, %4d MiB (%s), read %4d ms, visibility %5d ms",
		c.cpuTime.Seconds(), c.peakBytes>>20, c.peakNode, c.readLatency.Milliseconds(), c.visibilityDelay.Milliseconds())
}

func startCluster(t *testing.T, share float64) *testCluster {
	config := nodetest.NewConfig(t, clusterShape)
	c := &testCluster{Supervisor: clustertest.Start(t, config, supervisor.Options{}), t: t, share: share}
	var err error
	c.client, err = client.New(client.Options{Gateways: cluster.ListAddresses(config.Gateways)})
	require.NoError(t, err)
	connection, err := grpc.NewClient(config.Outbox.Sets[0].Nodes[0].Address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	t.Cleanup(func() {
		assert.NoError(t, c.client.Close())
		assert.NoError(t, connection.Close())
	})
	c.outbox = genpinv1.NewAppendServiceClient(connection)
	return c
}

// scaleCount returns the workload's share of limit.
func (c *testCluster) scaleCount(limit int) int { return max(int(c.share*float64(limit)), 1) }

func (c *testCluster) extendSchema(addition *genpinv1.Schema) {
	ctx, cancel := context.WithTimeout(c.t.Context(), 10*time.Minute)
	defer cancel()
	_, err := c.client.ExtendSchema(ctx, addition)
	require.NoError(c.t, err)
}

// buildEvents returns the workload's share of as many events as fit one request, and maxCount at most.
func (c *testCluster) buildEvents(maxCount int, newEvent func(index int) *genpinv1.Event) (events []*genpinv1.Event) {
	for size := 0; len(events) < c.scaleCount(maxCount); {
		event := newEvent(len(events))
		if size += event.SizeVT() + 4; size > c.scaleCount(limits.MaxTransactionBytes) && len(events) > 0 {
			break
		}
		events = append(events, event)
	}
	return events
}

func (c *testCluster) sendEvents(events []*genpinv1.Event) error {
	_, err := c.outbox.Append(c.t.Context(), &genpinv1.AppendRequest{Transactions: []*genpinv1.Transaction{{Events: events}}})
	return err
}

func (c *testCluster) appendEvents(maxCount int, newEvent func(index int) *genpinv1.Event) {
	require.NoError(c.t, c.sendEvents(c.buildEvents(maxCount, newEvent)))
}

func (c *testCluster) sendRead(ctx context.Context, sessionToken string) error {
	ctx, cancel := context.WithTimeout(ctx, limits.MaxReadTimeout)
	defer cancel()
	_, err := c.client.GetContext(ctx, &genpinv1.GetContextRequest{
		SessionToken: sessionToken,
		Features:     &genpinv1.FeatureQuery{EntityId: "ordinary"},
		Walk:         &genpinv1.WalkQuery{StartNodeId: "ordinary"},
		Documents:    &genpinv1.DocumentQuery{Ids: []string{"ordinary"}},
	})
	return err
}

// waitForPublication returns once a read has seen a new write.
func (c *testCluster) waitForPublication(ctx context.Context) error {
	request := &genpinv1.AppendRequest{Transactions: []*genpinv1.Transaction{{Events: []*genpinv1.Event{newNode("ordinary", nil)}}}}
	response, err := c.outbox.Append(ctx, request)
	for apierror.GetReason(err) == apierror.Overloaded && wait.Sleep(ctx, ordinaryCallInterval) == nil {
		response, err = c.outbox.Append(ctx, request)
	}
	if err != nil {
		return err
	}
	return c.sendRead(ctx, response.SessionToken)
}

func (c *testCluster) readProcessFile(node *cluster.Node, name string) string {
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/%s", c.GetPID(node.Name), name))
	require.NoError(c.t, err, "%s has exited", node.Name)
	return string(content)
}

func (c *testCluster) parseInteger(text string) int {
	number, err := strconv.Atoi(text)
	require.NoError(c.t, err)
	return number
}

func (c *testCluster) measureCPUTime() (total time.Duration) {
	for _, node := range c.ListNodes() {
		_, text, _ := strings.Cut(c.readProcessFile(node, "stat"), ") ")
		// The kernel's time depends on the state of the machine's memory.
		const userTimeField = 11
		total += time.Duration(c.parseInteger(strings.Fields(text)[userTimeField])) * clockTick
	}
	return total
}

// measureCost runs send until its writes are published. No call of the ordinary client may fail meanwhile.
func (c *testCluster) measureCost(send func(*testCluster)) (result cost) {
	require.NoError(c.t, c.waitForPublication(c.t.Context()))
	initialTime := c.measureCPUTime()
	ctx, cancel := context.WithCancel(c.t.Context())
	var calls sync.WaitGroup
	repeatCall := func(maxLatency *time.Duration, call func() error) {
		for ; ctx.Err() == nil; _ = wait.Sleep(ctx, ordinaryCallInterval) {
			startTime := time.Now()
			assert.NoError(c.t, call())
			*maxLatency = max(*maxLatency, time.Since(startTime))
		}
	}
	calls.Go(func() { repeatCall(&result.readLatency, func() error { return c.sendRead(c.t.Context(), "") }) })
	calls.Go(func() {
		repeatCall(&result.visibilityDelay, func() error { return c.waitForPublication(c.t.Context()) })
	})
	func() {
		defer calls.Wait()
		defer cancel()
		send(c)
		require.NoError(c.t, c.waitForPublication(c.t.Context()))
	}()
	result.cpuTime = c.measureCPUTime() - initialTime
	for _, node := range c.ListNodes() {
		// A gateway maps its heap in advance, and gets no append.
		if node.Role == cluster.RoleGateway {
			continue
		}
		if byteCount := c.parseInteger(peakMemoryPattern.FindStringSubmatch(c.readProcessFile(node, "status"))[1]) << 10; byteCount > result.peakBytes {
			result.peakBytes = byteCount
			result.peakNode = node.Name
		}
	}
	return result
}
