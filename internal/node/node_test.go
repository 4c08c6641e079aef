package node_test

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/fault/faultpb"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

const testTimeout = 30 * time.Second

// echoServer returns a read's session token, and fails a read that has a lease token.
type echoServer struct {
	genpinv1.UnimplementedReadServiceServer
	callCount atomic.Int32
}

func (s *echoServer) GetContext(_ context.Context, request *genpinv1.GetContextRequest) (*genpinv1.GetContextResponse, error) {
	s.callCount.Add(1)
	if request.LeaseToken != "" {
		return nil, apierror.New(apierror.StoreLagging, "behind").WithShard(genpinv1.Store_STORE_GRAPH, 7)
	}
	return &genpinv1.GetContextResponse{SessionToken: request.SessionToken}, nil
}

// startServices serves echoServer, and the other services with every method unimplemented.
func startServices(t *testing.T, config *cluster.Config, name string) (*nodetest.Instance, *echoServer) {
	echo := &echoServer{}
	return nodetest.StartServices(t, config, name, func(n *node.Node) {
		genpinv1.RegisterReadServiceServer(n.GRPC, echo)
		genpinv1.RegisterAppendServiceServer(n.GRPC, genpinv1.UnimplementedAppendServiceServer{})
		genpinv1.RegisterAdminServiceServer(n.GRPC, genpinv1.UnimplementedAdminServiceServer{})
		genpinv1.RegisterStoreServiceServer(n.GRPC, genpinv1.UnimplementedStoreServiceServer{})
		assert.NoError(t, genpinv1.RegisterReadServiceHandlerServer(context.Background(), n.JSON, echo))
		assert.NoError(t, genpinv1.RegisterAppendServiceHandlerServer(context.Background(), n.JSON, genpinv1.UnimplementedAppendServiceServer{}))
		assert.NoError(t, genpinv1.RegisterAdminServiceHandlerServer(context.Background(), n.JSON, genpinv1.UnimplementedAdminServiceServer{}))
	}), echo
}

func callEcho(connection *grpc.ClientConn, timeout time.Duration, options ...grpc.CallOption) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	_, err := genpinv1.NewReadServiceClient(connection).GetContext(ctx, &genpinv1.GetContextRequest{}, options...)
	return err
}

func sendHTTP(t *testing.T, tlsConfig *tls.Config, method, url, body string, headers ...string) (int, string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	require.NoError(t, err)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	transport := &http.Transport{TLSClientConfig: tlsConfig}
	defer transport.CloseIdleConnections()
	response, err := transport.RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(content)
}

func TestHTTPServesJSONHealthAndMetrics(t *testing.T) {
	instance, _ := startServices(t, nodetest.NewConfig(t, cluster.Shape{}), "gateway-0")
	baseURL := "http://" + instance.Spec.HTTPAddress
	for _, test := range []struct {
		method, path, body string
		expectedStatus     int
		expectedParts      []string
	}{
		{"POST", "/v1/context", `{"session_token": "abc"}`, 200, []string{`"session_token"`, `"abc"`}},
		{"POST", "/v1/context", `{"sesion_token": "abc"}`, 400, []string{"sesion_token", "INVALID_ARGUMENT"}},
		{"POST", "/v1/context", `{"lease_token": "abc"}`, 503, []string{"STORE_LAGGING", `"graph"`, `"7"`}},
		{"POST", "/v1/context", strings.Repeat(" ", limits.MaxGatewayHTTPBodyBytes) + "{}", 400, []string{"LIMIT_EXCEEDED"}},
		{"GET", "/v1/context", "", 405, []string{"/v1/context", "does not accept the method"}},
		{"POST", "/v1/contexts", "{}", 404, []string{"/v1/contexts", "outbox nodes serve appends"}},
		{"GET", "/healthz", "", 200, []string{"serving"}},
		{"GET", "/metrics", "", 200, []string{"go_goroutines"}},
		{"GET", "/debug/pprof/heap?debug=1", "", 200, []string{"heap profile"}},
	} {
		statusCode, body := sendHTTP(t, nil, test.method, baseURL+test.path, test.body, "Content-Type", "application/x-www-form-urlencoded")
		assert.Equal(t, test.expectedStatus, statusCode, body)
		for _, part := range test.expectedParts {
			assert.Contains(t, body, part)
		}
	}
	statusCode, _ := sendHTTP(t, nil, "POST", baseURL+"/v1/context", "{}", "Sec-Fetch-Site", "cross-site")
	assert.Equal(t, http.StatusForbidden, statusCode)
	instance.SetServing(false)
	statusCode, _ = sendHTTP(t, nil, "GET", baseURL+"/healthz", "")
	assert.Equal(t, http.StatusServiceUnavailable, statusCode)
}

func TestMessagesOfEverySizeAndRawMessagesArriveIntact(t *testing.T) {
	config := nodetest.NewConfig(t, cluster.Shape{})
	startServices(t, config, "graph-0-0")
	connection := nodetest.Dial(t, config, "graph-0-0")
	for index, size := range []int{0, 1, 1023, 1024, 40_000, 33_000, 20 << 20} {
		request := &genpinv1.GetContextRequest{SessionToken: strings.Repeat(string(rune('a'+index)), size)}
		response, err := genpinv1.NewReadServiceClient(connection).GetContext(t.Context(), request)
		require.NoError(t, err)
		require.True(t, request.SessionToken == response.SessionToken, "size %d", size)

		encoded, err := request.MarshalVT()
		require.NoError(t, err)
		var raw node.RawMessage
		require.NoError(t, connection.Invoke(t.Context(), genpinv1.ReadService_GetContext_FullMethodName, node.RawMessage(encoded), &raw))
		require.Len(t, raw, response.SizeVT())
	}
}

func TestCallsForAnotherClusterOrNodeAreRefused(t *testing.T) {
	config := nodetest.NewConfig(t, cluster.Shape{})
	instance, echo := startServices(t, config, "graph-0-0")
	otherConfig := *config
	otherConfig.ClusterID = "other"
	err := callEcho(nodetest.Dial(t, &otherConfig, "graph-0-0"), testTimeout)
	assert.Equal(t, apierror.IdentityMismatch, apierror.GetReason(err))
	assert.ErrorContains(t, err, `not "other"`)

	connection, err := instance.DialNode("graph-1-0", instance.Spec.Address)
	require.NoError(t, err)
	assert.ErrorContains(t, callEcho(connection, testTimeout), `is "graph-0-0", not "graph-1-0"`)
	statusCode, body := sendHTTP(t, nil, "POST", "http://"+instance.Spec.HTTPAddress+"/v1/context", "{}", "Genpin-Cluster-Id", "other")
	assert.Equal(t, http.StatusServiceUnavailable, statusCode)
	assert.Contains(t, body, "IDENTITY_MISMATCH")
	assert.Zero(t, echo.callCount.Load())
}

func TestFaultServiceNeedsFaultInjection(t *testing.T) {
	config := nodetest.NewConfig(t, cluster.Shape{})
	startServices(t, config, "gateway-0")
	_, err := faultpb.NewFaultServiceClient(nodetest.Dial(t, config, "gateway-0")).SetFaults(t.Context(), &faultpb.SetFaultsRequest{})
	assert.Equal(t, codes.Unimplemented, status.Code(err))
}

func TestPartitionTimesCallsOutInsteadOfFailingThem(t *testing.T) {
	for _, test := range []struct {
		name             string
		isSetOnServer    bool
		partition        *faultpb.NetworkPartition
		isRequestBlocked bool
	}{
		{"caller cannot send", false, &faultpb.NetworkPartition{BlockedReceivers: []string{"graph-0-0"}}, true},
		{"caller cannot receive", false, &faultpb.NetworkPartition{BlockedSenders: []string{"graph-0-0"}}, false},
		{"server cannot receive", true, &faultpb.NetworkPartition{BlockedSenders: []string{"gateway-0"}}, true},
		{"server cannot send", true, &faultpb.NetworkPartition{BlockedReceivers: []string{"gateway-0"}}, false},
	} {
		for connectionName, isEstablished := range map[string]bool{"established": true, "new": false} {
			t.Run(test.name+"/"+connectionName, func(t *testing.T) {
				config := nodetest.NewConfig(t, cluster.Shape{})
				config.FaultInjection = true
				// A gateway without members asks a host for them, and a refused dial would delay the connection.
				server, echo := startServices(t, config, "graph-0-0")
				caller, _ := startServices(t, config, "gateway-0")
				connection, err := caller.Dial("graph-0-0")
				require.NoError(t, err)
				if isEstablished {
					require.NoError(t, callEcho(connection, testTimeout))
					echo.callCount.Store(0)
				}
				faulty := caller
				if test.isSetOnServer {
					faulty = server
				}
				faulty.SetFaults(&faultpb.SetFaultsRequest{Partition: test.partition})
				assert.Equal(t, codes.DeadlineExceeded, status.Code(callEcho(connection, 200*time.Millisecond)))
				if test.isRequestBlocked {
					assert.Zero(t, echo.callCount.Load())
				}
				assert.NoError(t, callEcho(nodetest.Dial(t, config, "graph-0-0"), testTimeout), "clients are not affected")

				faulty.SetFaults(&faultpb.SetFaultsRequest{ClearAll: true})
				assert.NoError(t, callEcho(connection, testTimeout, grpc.WaitForReady(true)))
			})
		}
	}
}

func openAndClose(config *cluster.Config, name string, options node.Options) error {
	n, err := node.New(config, name, options)
	if err != nil {
		return err
	}
	return n.Close()
}

func TestDataDirectoryBelongsToOneNode(t *testing.T) {
	config := nodetest.NewConfig(t, cluster.Shape{GraphShardCount: 2})
	directory := config.GetNodeDirectory(config.FindNode("graph-0-0"))
	running, err := node.New(config, "graph-0-0", node.Options{})
	require.NoError(t, err)
	assert.ErrorContains(t, openAndClose(config, "graph-0-0", node.Options{}), "already running")
	require.NoError(t, running.Close())

	for name, expected := range map[string]string{
		"feature-0-0":   `store is "graph" on disk, expected "feature"`,
		"coordinator-0": `role is "store" on disk, expected "coordinator"`,
	} {
		config.FindNode(name).DataDirectory = directory
		assert.ErrorContains(t, openAndClose(config, name, node.Options{}), expected)
	}
	for expected, change := range map[string]func(*cluster.Config){
		"cluster_id":        func(c *cluster.Config) { c.ClusterID = "other" },
		"graph_shard_count": func(c *cluster.Config) { c.Stores.Graph.ShardCount++ },
		"partition_count":   func(c *cluster.Config) { c.Outbox.PartitionCount++ },
	} {
		changed := *config
		change(&changed)
		assert.ErrorContains(t, openAndClose(&changed, "graph-0-0", node.Options{}), expected)
	}
	require.NoError(t, openAndClose(config, "graph-0-0", node.Options{}))
	require.NoError(t, os.Remove(filepath.Join(directory, "identity")))
	require.NoError(t, os.Remove(filepath.Join(directory, "identity.copy")))
	assert.ErrorContains(t, openAndClose(config, "graph-0-0", node.Options{}), "no identity file")
}

func TestAnyFlippedByteOfTheIdentityIsRepaired(t *testing.T) {
	config := nodetest.NewConfig(t, cluster.Shape{})
	fileSystem := vfs.NewCrashableMem()
	require.NoError(t, openAndClose(config, "outbox-0", node.Options{FS: fileSystem}))
	fileSystem = fileSystem.CrashClone(vfs.CrashCloneCfg{})
	path := filepath.Join(config.GetNodeDirectory(config.FindNode("outbox-0")), "identity")
	content, err := fileSystem.UnsafeGetFileDataBuffer(path)
	require.NoError(t, err, "the identity must survive a power failure")
	expected := string(content)
	for offset := range expected {
		content[offset] ^= 0x01
		require.NoError(t, openAndClose(config, "outbox-0", node.Options{FS: fileSystem, LogHandler: slog.DiscardHandler}))
		content, err = fileSystem.UnsafeGetFileDataBuffer(path)
		require.NoError(t, err)
		require.Equal(t, expected, string(content))
	}
}

func TestUnsafeOptionsAreChecked(t *testing.T) {
	config := nodetest.NewConfig(t, cluster.Shape{OutboxNodeCount: 3})
	config.FindNode("gateway-0").HTTPListenAddress = ":7480"
	assert.ErrorContains(t, openAndClose(config, "gateway-0", node.Options{}), "would listen on :7480")
	assert.NoError(t, openAndClose(config, "gateway-0", node.Options{Insecure: true}))
	assert.ErrorContains(t, openAndClose(config, "outbox-0", node.Options{UnsafeSkipMembers: []string{"coordinator-0"}}), `"coordinator-0" is not another member`)
	assert.NoError(t, openAndClose(config, "outbox-0", node.Options{UnsafeSkipMembers: []string{"outbox-2"}}))
}
