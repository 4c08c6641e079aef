package node_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/security"
)

// K1854
func TestConnectionsWithoutCredentialsAreBoundedAndDisplaceNoOthers(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		config, clientTLS := newSecureConfig(t)
		instance, _ := startServices(t, config, "gateway-0")
		tokens, err := security.LoadTokens(config.Security.TokenFile)
		require.NoError(t, err)
		authorization := "Bearer " + tokens[0].Secret
		var dialCount atomic.Int64
		dial := func(ctx context.Context, address string) (net.Conn, error) {
			dialCount.Add(1)
			return nodetest.GetNetwork().Dial(ctx, address)
		}
		// The result reads over both protocols, on connections of its own.
		connectReader := func() (read func()) {
			connection, err := grpc.NewClient("passthrough:///"+instance.Spec.Address, grpc.WithContextDialer(dial), grpc.WithTransportCredentials(credentials.NewTLS(clientTLS)))
			require.NoError(t, err)
			t.Cleanup(func() { connection.Close() })
			transport := &http.Transport{TLSClientConfig: clientTLS, DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return dial(ctx, address) }}
			t.Cleanup(transport.CloseIdleConnections)
			return func() {
				ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", authorization)
				_, err := genpinv1.NewReadServiceClient(connection).GetContext(ctx, &genpinv1.GetContextRequest{})
				require.NoError(t, err)
				request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+instance.Spec.HTTPAddress+"/v1/context", http.NoBody)
				require.NoError(t, err)
				request.Header.Set("Authorization", authorization)
				response, err := transport.RoundTrip(request)
				require.NoError(t, err)
				defer response.Body.Close()
				_, err = io.Copy(io.Discard, response.Body)
				require.NoError(t, err)
				require.Equal(t, http.StatusOK, response.StatusCode)
			}
		}
		readEarly := connectReader()
		readEarly()

		var oldest []net.Conn
		for _, address := range []string{instance.Spec.Address, instance.Spec.HTTPAddress} {
			connect := func() net.Conn {
				connection, err := nodetest.GetNetwork().Dial(t.Context(), address)
				if assert.NoError(t, err) {
					t.Cleanup(func() { connection.Close() })
				}
				return connection
			}
			oldest = append(oldest, connect())
			var dials sync.WaitGroup
			for range node.GetMaxAnonymousConnections() - 1 {
				dials.Go(func() { connect() })
			}
			dials.Wait()
		}
		// The timeouts of the handshakes have not passed by then.
		deadline := time.Now().Add(4 * time.Second)
		time.Sleep(time.Second)
		connectReader()()
		for _, connection := range oldest {
			require.NoError(t, connection.SetReadDeadline(deadline))
			_, err := connection.Read(make([]byte, 1))
			require.ErrorIs(t, err, io.EOF)
		}
		readEarly()
		require.EqualValues(t, 4, dialCount.Load())
	})
}
