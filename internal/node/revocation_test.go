package node_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/direct"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/security"
)

const (
	teamSecret      = "the-secret-of-the-churn-team"
	teamEntryFormat = "- {name: team, token: " + teamSecret + ", %s}\n"
	allScopes       = "scopes: [read, append, admin]"
)

// blockingNode serves every public method, and one HTTP route, by a handler that waits for the end of its context.
type blockingNode struct {
	t         *testing.T
	instance  *nodetest.Instance
	clientTLS *tls.Config
	tokenPath string
	// calls has a function for each method and transport, which returns the call's end.
	calls map[string]func() error
	// startedCallers gets the token's name from each handler that begins, and ended counts the handlers that run.
	startedCallers chan string
	ended          sync.WaitGroup
}

func (b *blockingNode) blockCall(ctx context.Context) error {
	b.ended.Add(1)
	defer b.ended.Done()
	b.startedCallers <- security.GetGrant(ctx).GetName()
	<-ctx.Done()
	return ctx.Err()
}

func (b *blockingNode) writeToken(rights string) {
	content := "[]"
	if rights != "" {
		content = fmt.Sprintf(teamEntryFormat, rights)
	}
	require.NoError(b.t, os.WriteFile(b.tokenPath, []byte(content), 0o600))
}

func startBlockingNode(t *testing.T) *blockingNode {
	config, clientTLS := newSecureConfig(t)
	b := &blockingNode{
		t: t, clientTLS: clientTLS, tokenPath: config.Security.TokenFile, calls: map[string]func() error{}, startedCallers: make(chan string, 1000),
	}
	b.writeToken(allScopes)
	b.instance = nodetest.StartServices(t, config, "gateway-0", func(n *node.Node) {
		for _, service := range []grpc.ServiceDesc{genpinv1.ReadService_ServiceDesc, genpinv1.AppendService_ServiceDesc, genpinv1.AdminService_ServiceDesc} {
			n.GRPC.RegisterService(b.addService(service), nil)
		}
		n.HTTP.HandleFunc("GET /blocking", func(_ http.ResponseWriter, request *http.Request) { _ = b.blockCall(request.Context()) })
	})
	b.calls["HTTP"] = b.callHTTP
	return b
}

func (b *blockingNode) addService(service grpc.ServiceDesc) *grpc.ServiceDesc {
	blocking := &grpc.ServiceDesc{ServiceName: service.ServiceName}
	addCalls := func(name string, directRequest any) {
		method := "/" + service.ServiceName + "/" + name
		b.calls["gRPC "+method] = func() error { return b.callMethod(method, &emptypb.Empty{}, nil) }
		b.calls["direct "+method] = func() error {
			return b.callMethod(method, directRequest, map[string]string{"authorization": "Bearer " + teamSecret})
		}
	}
	for _, method := range service.Methods {
		method.Handler = func(_ any, ctx context.Context, _ func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			return nil, b.blockCall(ctx)
		}
		blocking.Methods = append(blocking.Methods, method)
		addCalls(method.MethodName, &genpinv1.CallBatch{Calls: []*genpinv1.Call{{Request: []byte{0}}}})
	}
	for _, method := range service.Streams {
		method.Handler = func(_ any, stream grpc.ServerStream) error { return b.blockCall(stream.Context()) }
		blocking.Streams = append(blocking.Streams, method)
		addCalls(method.StreamName, &emptypb.Empty{})
	}
	return blocking
}

// callMethod uses a direct stream unless directHeaders is nil. It returns the error of the first response.
func (b *blockingNode) callMethod(method string, request any, directHeaders map[string]string) error {
	address := b.instance.Spec.Address
	directTLS := &tls.Config{RootCAs: b.clientTLS.RootCAs, ServerName: "127.0.0.1", NextProtos: []string{"h2"}}
	directClient := &direct.Client{
		Encoding: direct.Encoding{Codec: encoding.GetCodecV2(proto.Name), MaxMessageBytes: 1 << 20},
		Dial:     func(ctx context.Context) (net.Conn, error) { return new(net.Dialer).DialContext(ctx, "tcp", address) },
		TLS:      directTLS, Headers: directHeaders, IsDirect: func(string) bool { return directHeaders != nil },
	}
	defer directClient.Close()
	connection, err := grpc.NewClient("passthrough:///"+address,
		grpc.WithTransportCredentials(credentials.NewTLS(b.clientTLS)), grpc.WithStreamInterceptor(directClient.InterceptStream))
	if err != nil {
		return err
	}
	defer connection.Close()
	ctx := b.t.Context()
	if directHeaders == nil {
		ctx = metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+teamSecret)
	}
	stream, err := connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method, grpc.WaitForReady(true))
	if err != nil {
		return err
	}
	_ = stream.SendMsg(request) // RecvMsg has the cause.
	if directHeaders == nil {
		_ = stream.CloseSend()
	}
	return stream.RecvMsg(&emptypb.Empty{})
}

func (b *blockingNode) callHTTP() error {
	request, err := http.NewRequestWithContext(b.t.Context(), http.MethodGet, "https://"+b.instance.Spec.HTTPAddress+"/blocking", nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+teamSecret)
	transport := &http.Transport{TLSClientConfig: b.clientTLS}
	defer transport.CloseIdleConnections()
	response, err := transport.RoundTrip(request)
	if err != nil {
		return status.Error(codes.Unavailable, err.Error())
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusUnauthorized {
		return status.Error(codes.Unauthenticated, response.Status)
	}
	return nil
}

// K1312, K1313: a call in progress ends like a lost connection, because it may have taken effect.
func TestEveryCallOnEveryTransportEndsWhenItsTokenLosesARight(t *testing.T) {
	t.Parallel()
	b := startBlockingNode(t)
	for _, rights := range []string{allScopes + ", streams: [a, b]", allScopes + ", streams: [a]", allScopes + ", streams: [a], feature_groups: [a]", ""} {
		var callers sync.WaitGroup
		for name, call := range b.calls {
			callers.Go(func() {
				err := call()
				assert.Equal(t, codes.Unavailable, status.Code(err), "%s after the change to %q: %v", name, rights, err)
			})
			require.Equal(t, "team", <-b.startedCallers, name)
		}
		b.writeToken(rights)
		callers.Wait()
		b.ended.Wait()
	}
	for name, call := range b.calls {
		assert.Equal(t, codes.Unauthenticated, status.Code(call()), name)
	}
	require.Empty(t, b.startedCallers)
}

// K1311
func TestSecondAuthorizationHeaderLiftsNoLimit(t *testing.T) {
	t.Parallel()
	b := startBlockingNode(t)
	headers := map[string]string{"Authorization": "Bearer " + teamSecret, "authorization": "none"}
	for range 20 {
		ended := make(chan error, 1)
		go func() {
			ended <- b.callMethod(genpinv1.ReadService_StreamContexts_FullMethodName, &emptypb.Empty{}, headers)
		}()
		select {
		case name := <-b.startedCallers:
			require.Equal(t, "team", name)
		case err := <-ended:
			require.True(t, strings.Contains(err.Error(), "is required"), err)
		}
	}
}
