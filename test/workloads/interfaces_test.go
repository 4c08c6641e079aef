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
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/encoding/protojson"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/bench/source"
)

// decodedResponsePeriod keeps the JSON decoder of the benchmark from taking the cores of the servers.
const decodedResponsePeriod = 64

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
	c.runClosedLoops(b, "http/named", c.newHTTPRead())

	b.Run("cli/named", func(b *testing.B) {
		c.measureClosedLoop(b, 1, c.newRead(c.readWithCLI, requestNamedFeatures))
	})
	// GENPIN_PYTHON names an interpreter in which the genpin package is installed.
	b.Run("python/named", func(b *testing.B) {
		c.measureUsage(b, func() {
			output, err := exec.CommandContext(b.Context(), cmp.Or(os.Getenv("GENPIN_PYTHON"), "python3"), "testdata/read.py", gateway.Address, strconv.Itoa(b.N)).CombinedOutput()
			require.NoError(b, err, "%s", output)
			var medianMilliseconds, cpuMicroseconds float64
			_, err = fmt.Sscan(string(output), &medianMilliseconds, &cpuMicroseconds)
			require.NoError(b, err, "%s", output)
			b.ReportMetric(medianMilliseconds, "p50-ms")
			b.ReportMetric(cpuMicroseconds, "client-µs/op")
		})
	})
}

// warmDocumentCache makes the gateway see nearly every document once.
func (c *testCluster) warmDocumentCache(b *testing.B) {
	b.Helper()
	read, random := c.newUsualRead(func(request *genpinv1.GetContextRequest) { request.Documents.K = 100 }), source.Random(1)
	for range 5 * c.dataset.Profile.TopicCount {
		require.NoError(b, read(b.Context(), &random))
	}
}

func (c *testCluster) newHTTPRead() operation {
	httpClient := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: saturatingCallerCount}}
	return func(ctx context.Context, random *source.Random) error {
		request := c.buildUsualRequest(random)
		requestNamedFeatures(request)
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
