package workloads

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/encoding/protojson"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/bench/source"
)

// decodedResponsePeriod keeps the JSON decoder of the benchmark from taking the cores of the servers.
const decodedResponsePeriod = 64

const pythonProcessCount = 4

func requestNamedFeatures(request *genpinv1.GetContextRequest) { request.Features.Packed = false }

// BenchmarkInterfaces sends the usual read through each public interface.
func BenchmarkInterfaces(b *testing.B) {
	c := startLoadedCluster(b)
	gateway := c.Config.Gateways[0]
	c.warmDocumentCache(b)
	c.runClosedLoops(b, "stream/packed", c.newUsualRead(nil))
	c.runClosedLoops(b, "stream/named", c.newUsualRead(requestNamedFeatures))

	connection, err := grpc.NewClient(gateway.Address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(b, err)
	defer connection.Close()
	readUnary := func(ctx context.Context, request *genpinv1.GetContextRequest) (*genpinv1.GetContextResponse, error) {
		return genpinv1.NewReadServiceClient(connection).GetContext(ctx, request)
	}
	c.runClosedLoops(b, "unary/packed", c.newRead(readUnary, nil))
	c.runClosedLoops(b, "unary/named", c.newRead(readUnary, requestNamedFeatures))
	c.runClosedLoops(b, "http/packed", c.newHTTPRead(true))
	c.runClosedLoops(b, "http/named", c.newHTTPRead(false))

	b.Run("cli/named", func(b *testing.B) {
		c.measureClosedLoop(b, 1, c.newRead(c.readWithCLI, requestNamedFeatures))
	})
	for _, mode := range []string{"threads", "pinned-threads", "asyncio"} {
		for _, callerCount := range []int{1, 8, saturatingCallerCount} {
			b.Run(fmt.Sprintf("python/%s/callers=%d", mode, callerCount), func(b *testing.B) { c.measurePython(b, mode, 1, callerCount) })
		}
	}
	// The gateway's CPU time for a read falls with the rate, and one process reaches only a third of the Go client's.
	for _, mode := range []string{"threads", "asyncio"} {
		name := fmt.Sprintf("python/%s-%d-processes/callers=%d", mode, pythonProcessCount, saturatingCallerCount)
		b.Run(name, func(b *testing.B) { c.measurePython(b, mode, pythonProcessCount, saturatingCallerCount) })
	}
}

// measurePython divides the callers and reads among processes of the Python client, and reports the mean of their
// figures. GENPIN_PYTHON names an interpreter in which the client is installed.
func (c *testCluster) measurePython(b *testing.B, mode string, processCount, callerCount int) {
	readCount := max(b.N/processCount, 1)
	arguments := []string{"testdata/read.py", c.Config.Gateways[0].Address, mode, strconv.Itoa(callerCount / processCount), strconv.Itoa(readCount)}
	outputs := make([][]byte, processCount)
	c.measureUsage(b, func() {
		var processes errgroup.Group
		for i := range outputs {
			processes.Go(func() (err error) {
				outputs[i], err = exec.CommandContext(b.Context(), cmp.Or(os.Getenv("GENPIN_PYTHON"), "python3"), arguments...).CombinedOutput()
				return err
			})
		}
		err := processes.Wait()
		require.NoError(b, err, "%s", outputs)
	})
	for column, unit := range []string{"p50-ms", "client-µs/op", "process-reads/s"} {
		var sum float64
		for _, output := range outputs {
			value, err := strconv.ParseFloat(strings.Fields(string(output))[column], 64)
			require.NoError(b, err, "%s", output)
			sum += value
		}
		b.ReportMetric(sum/float64(processCount), unit)
	}
}

// warmDocumentCache makes the gateway see nearly every document once.
func (c *testCluster) warmDocumentCache(b *testing.B) {
	b.Helper()
	read, random := c.newUsualRead(func(request *genpinv1.GetContextRequest) { request.Documents.K = 100 }), source.Random(1)
	for range 5 * c.dataset.Profile.TopicCount {
		require.NoError(b, read(b.Context(), &random))
	}
}

func (c *testCluster) newHTTPRead(isPacked bool) operation {
	httpClient := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: saturatingCallerCount}}
	return func(ctx context.Context, random *source.Random) error {
		request := c.buildUsualRequest(random)
		request.Features.Packed = isPacked
		post, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+c.Config.Gateways[0].HTTPAddress+"/v1/context", bytes.NewBufferString(protojson.Format(request)))
		if err != nil {
			return err
		}
		answer, err := httpClient.Do(post)
		if err != nil {
			return err
		}
		defer answer.Body.Close()
		if answer.StatusCode == http.StatusOK && random.IntN(decodedResponsePeriod) != 0 {
			_, err := io.Copy(io.Discard, answer.Body)
			return err
		}
		body, err := io.ReadAll(answer.Body)
		response := &genpinv1.GetContextResponse{}
		if cmp.Or(err, protojson.Unmarshal(body, response)) != nil {
			return fmt.Errorf("POST /v1/context: %s: %s", answer.Status, body)
		}
		return c.checkUsualResponse(request, response, nil)
	}
}

func (c *testCluster) readWithCLI(ctx context.Context, request *genpinv1.GetContextRequest) (*genpinv1.GetContextResponse, error) {
	command := exec.CommandContext(ctx, c.binary, "read", "--json", "--request", "-", "--gateway", c.Config.Gateways[0].Address)
	command.Stdin = bytes.NewBufferString(protojson.Format(request))
	output, err := command.Output()
	response := &genpinv1.GetContextResponse{}
	return response, cmp.Or(err, protojson.Unmarshal(output, response))
}
