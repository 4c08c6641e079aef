package node_test

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

func TestClientsThatTakeNoResponseLoseIt(t *testing.T) {
	t.Parallel()
	const stalledCount = 4
	response := make([]byte, limits.MaxUnsentHTTPBytes/stalledCount)
	started := make(chan struct{}, 2*stalledCount)
	writeErrors := make(chan error, 2*stalledCount)
	instance := nodetest.StartServices(t, nodetest.NewConfig(t, cluster.Shape{}), "gateway-0", func(n *node.Node) {
		n.HTTP.HandleFunc("GET /large", func(writer http.ResponseWriter, request *http.Request) {
			if err := node.ReserveResponse(writer, len(response)); err != nil {
				n.WriteHTTPError(writer, request, err)
				return
			}
			defer node.ReleaseResponse(writer)
			started <- struct{}{}
			if _, err := writer.Write(response); err != nil {
				writeErrors <- err
			}
		})
	})
	for range stalledCount {
		connection, err := net.Dial("tcp", instance.Spec.HTTPAddress)
		require.NoError(t, err)
		defer connection.Close()
		_, err = io.WriteString(connection, "GET /large HTTP/1.1\r\nHost: localhost\r\n\r\n")
		require.NoError(t, err)
		<-started
	}

	// The limit is reached, so this response is refused until it can displace a stalled one.
	for {
		statusCode, body := sendHTTP(t, nil, http.MethodGet, "http://"+instance.Spec.HTTPAddress+"/large", "")
		if statusCode == http.StatusOK {
			require.Equal(t, len(response), len(body))
			break
		}
		require.Contains(t, body, "OVERLOADED")
		require.Empty(t, writeErrors, "a stalled client has timed out before one was displaced")
		time.Sleep(10 * time.Millisecond)
	}
	for range stalledCount {
		select {
		case err := <-writeErrors:
			require.ErrorContains(t, err, "timeout")
		case <-time.After(testTimeout):
			require.Fail(t, "a stalled client still holds its response")
		}
	}
}

func TestStalledUploadsMakeRoomForOthers(t *testing.T) {
	t.Parallel()
	const bodyBytes = limits.MaxGatewayHTTPBodyBytes
	const stalledCount = limits.MaxUploadedHTTPBytes / bodyBytes
	body := strings.Repeat("x", bodyBytes)
	readErrors := make(chan error, stalledCount)
	instance := nodetest.StartServices(t, nodetest.NewConfig(t, cluster.Shape{}), "gateway-0", func(n *node.Node) {
		n.HTTP.HandleFunc("POST /stalled", func(_ http.ResponseWriter, request *http.Request) {
			_, err := io.Copy(io.Discard, request.Body)
			readErrors <- err
		})
		n.HTTP.HandleFunc("POST /upload", func(writer http.ResponseWriter, request *http.Request) {
			if err := node.ReadBody(new(bytes.Buffer), request.Body); err != nil {
				n.WriteHTTPError(writer, request, err)
			}
		})
	})
	for range stalledCount {
		connection, err := net.Dial("tcp", instance.Spec.HTTPAddress)
		require.NoError(t, err)
		defer connection.Close()
		_, err = fmt.Fprintf(connection, "POST /stalled HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n", bodyBytes)
		require.NoError(t, err)
		_, err = io.WriteString(connection, body[1:])
		require.NoError(t, err)
	}
	time.Sleep(time.Second)
	require.Empty(t, readErrors, "an upload was aborted below the limit")

	statusCode, response := sendHTTP(t, nil, http.MethodPost, "http://"+instance.Spec.HTTPAddress+"/upload", body)
	require.Equal(t, http.StatusOK, statusCode, response)
	select {
	case err := <-readErrors:
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	case <-time.After(testTimeout):
		require.Fail(t, "the uploads exceed the limit")
	}
}
