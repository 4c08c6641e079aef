package node_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/security"
)

func newSecureConfig(t *testing.T) (config *cluster.Config, clientTLS *tls.Config) {
	config = nodetest.NewConfig(t, cluster.Shape{})
	directory := t.TempDir()
	config.Security = cluster.Security{TLSDirectory: directory, TokenFile: filepath.Join(directory, "tokens.yaml")}
	require.NoError(t, security.Generate(config, nil))
	authorities, err := security.LoadAuthorities(security.GetAuthorityPath(directory))
	require.NoError(t, err)
	return config, &tls.Config{RootCAs: authorities}
}

func dialWithTLS(t *testing.T, address string, tlsConfig *tls.Config) *grpc.ClientConn {
	connection, err := grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(credentials.NewTLS(tlsConfig)))
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return connection
}

func TestTokensReachOnlyTheirScopes(t *testing.T) {
	config, clientTLS := newSecureConfig(t)
	instance, _ := startServices(t, config, "gateway-0")
	connection := dialWithTLS(t, instance.Spec.Address, clientTLS)
	tokens, err := security.LoadTokens(config.Security.TokenFile)
	require.NoError(t, err)
	validNames := []string{"reader", "producer", "administrator"}
	producerNames := []string{"producer", "administrator"}
	administratorNames := []string{"administrator"}
	tokens = append(tokens, security.Token{Name: "missing"}, security.Token{Name: "unknown", Secret: "not-in-the-token-file"})

	for _, route := range []struct {
		grpcMethod, httpMethod, httpPath string
		admittedNames                    []string
	}{
		{"/grpc.health.v1.Health/Check", "GET", "/healthz", append([]string{"missing", "unknown"}, validNames...)},
		{"/genpin.v1.ReadService/GetEndpoints", "GET", "/v1/endpoints", validNames},
		{"/grpc.health.v1.Health/Check", "HEAD", "/healthz", append([]string{"missing", "unknown"}, validNames...)},
		{"/genpin.v1.ReadService/GetSchema", "GET", "/v1/schema", validNames},
		{"/genpin.v1.ReadService/GetContext", "POST", "/v1/context", []string{"reader", "administrator"}},
		{"/genpin.v1.AppendService/Append", "POST", "/v1/append", producerNames},
		{"/genpin.v1.AppendService/Erase", "POST", "/v1/erase", producerNames},
		{"/genpin.v1.AppendService/ExportShard", "", "", administratorNames},
		{"/genpin.v1.AdminService/ListSnapshots", "GET", "/v1/snapshots", validNames},
		{"/genpin.v1.AdminService/CreateSnapshot", "POST", "/v1/snapshots", administratorNames},
		{"/genpin.v1.AppendService/GetStream", "GET", "/v1/streams", producerNames},
		{"/genpin.v1.AppendService/OpenStream", "POST", "/v1/streams/open", producerNames},
		{"/genpin.v1.AppendService/BeginBackfill", "POST", "/v1/backfills/begin", producerNames},
		{"/genpin.v1.AppendService/StageBackfillChunk", "POST", "/v1/backfills/stage", producerNames},
		{"/genpin.v1.AppendService/EndBackfill", "POST", "/v1/backfills/end", producerNames},
		{"/genpin.v1.AdminService/ExtendSchema", "POST", "/v1/schema", administratorNames},
		{"/genpin.v1.AdminService/DropFromSchema", "POST", "/v1/schema/drop", administratorNames},
		{"/genpin.v1.AdminService/OpenCluster", "POST", "/v1/open", administratorNames},
		{"/genpin.v1.AdminService/GetStatus", "GET", "/debug/pprof/", administratorNames},
		{"/genpin.v1.StoreService/GetSchema", "", "", nil},
	} {
		for _, token := range tokens {
			isAdmitted := slices.Contains(route.admittedNames, token.Name)
			ctx, headers := t.Context(), []string{}
			if token.Secret != "" {
				headers = []string{"authorization", "Bearer " + token.Secret}
				ctx = metadata.AppendToOutgoingContext(ctx, headers...)
			}
			code := status.Code(connection.Invoke(ctx, route.grpcMethod, &emptypb.Empty{}, &emptypb.Empty{}))
			expectedCodes, expectedStatuses := []codes.Code{codes.Unauthenticated, codes.PermissionDenied}, []int{http.StatusUnauthorized, http.StatusForbidden}
			if isAdmitted {
				expectedCodes, expectedStatuses = []codes.Code{codes.OK, codes.Unimplemented}, []int{http.StatusOK, http.StatusNotImplemented}
			}
			assert.Contains(t, expectedCodes, code, "%s with token %s", route.grpcMethod, token.Name)
			if route.httpPath != "" {
				statusCode, _ := sendHTTP(t, clientTLS, route.httpMethod, "https://"+instance.Spec.HTTPAddress+route.httpPath, "{}", headers...)
				assert.Contains(t, expectedStatuses, statusCode, "%s with token %s", route.httpPath, token.Name)
			}
		}
	}
}

func TestInternalServicesNeedACertificateOfTheCluster(t *testing.T) {
	config, clientTLS := newSecureConfig(t)
	server, _ := startServices(t, config, "graph-0-0")
	caller, _ := startServices(t, config, "gateway-0")
	callInternal := func(connection *grpc.ClientConn) codes.Code {
		return status.Code(connection.Invoke(t.Context(), "/genpin.v1.StoreService/GetSchema", &emptypb.Empty{}, &emptypb.Empty{}))
	}

	tokenFile, err := os.ReadFile(config.Security.TokenFile)
	require.NoError(t, err)
	require.NoError(t, security.Generate(config, []string{"genpin.example"}), "renew while the nodes run")
	renewedTokenFile, err := os.ReadFile(config.Security.TokenFile)
	require.NoError(t, err)
	assert.Equal(t, tokenFile, renewedTokenFile)
	renewedTLS := &tls.Config{RootCAs: clientTLS.RootCAs, ServerName: "genpin.example"}
	assert.Equal(t, codes.PermissionDenied, callInternal(dialWithTLS(t, server.Spec.Address, renewedTLS)))

	connection, err := caller.Dial("graph-0-0")
	require.NoError(t, err)
	assert.Equal(t, codes.Unimplemented, callInternal(connection))

	otherConfig, _ := newSecureConfig(t)
	otherCredentials, err := security.LoadNodeCredentials(otherConfig.Security.TLSDirectory, "gateway-0", time.Now)
	require.NoError(t, err)
	otherTLS := otherCredentials.NewClientConfig()
	otherTLS.RootCAs = clientTLS.RootCAs
	assert.Equal(t, codes.Unavailable, callInternal(dialWithTLS(t, server.Spec.Address, otherTLS)))

	plainConfig := *config
	plainConfig.Security = cluster.Security{}
	assert.Equal(t, codes.Unavailable, callInternal(nodetest.Dial(t, &plainConfig, "graph-0-0")))
}

// tokenNameServer returns the name of the caller's token as the session token.
type tokenNameServer struct {
	genpinv1.UnimplementedReadServiceServer
}

func (s tokenNameServer) GetContext(ctx context.Context, _ *genpinv1.GetContextRequest) (*genpinv1.GetContextResponse, error) {
	return &genpinv1.GetContextResponse{SessionToken: security.GetGrant(ctx).GetName()}, nil
}

func TestHTTPCallHasTheLimitsOfTheTokenThatAuthorizedIt(t *testing.T) {
	config, clientTLS := newSecureConfig(t)
	instance := nodetest.StartServices(t, config, "gateway-0", func(n *node.Node) {
		assert.NoError(t, genpinv1.RegisterReadServiceHandlerServer(t.Context(), n.JSON, tokenNameServer{}))
	})
	tokens, err := security.LoadTokens(config.Security.TokenFile)
	require.NoError(t, err)
	reader := tokens[0]
	// A pasted token can have a tab or a no-break space, which gRPC metadata cannot.
	for _, format := range []string{"Bearer %s", "Bearer \t%s", "Bearer %s\u00a0"} {
		url := "https://" + instance.Spec.HTTPAddress + "/v1/context"
		_, body := sendHTTP(t, clientTLS, "POST", url, "{}", "Authorization", fmt.Sprintf(format, reader.Secret))
		assert.Contains(t, body, strconv.Quote(reader.Name), "%q", format)
	}
}
