package bench

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestHTTPPoolReusesAndReplacesConnections(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		if len(body) == 0 {
			http.Error(writer, `{"code": 8, "message": "overloaded"}`, http.StatusTooManyRequests)
			return
		}
		_, _ = io.WriteString(writer, request.URL.Path+" "+request.Header.Get("Authorization")+" "+string(body))
	}))
	var connectionCount atomic.Int32
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connectionCount.Add(1)
		}
	}
	server.StartTLS()
	defer server.Close()
	pool := newHTTPPool(server.Listener.Addr().String(), "/echo", "secret", server.Client().Transport.(*http.Transport).TLSClientConfig)
	defer pool.closeIdle()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	requireEcho := func() {
		var received string
		require.NoError(t, pool.postJSON(ctx, []byte("{}"), func(content []byte) error {
			received = string(content)
			return nil
		}))
		require.Equal(t, "/echo Bearer secret {}", received)
	}

	requireEcho()
	require.Equal(t, codes.ResourceExhausted, status.Code(pool.postJSON(ctx, nil, nil)))
	requireEcho()
	require.EqualValues(t, 1, connectionCount.Load())

	server.CloseClientConnections()
	requireEcho()
	require.EqualValues(t, 2, connectionCount.Load())
}
