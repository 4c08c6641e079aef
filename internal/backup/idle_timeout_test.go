package backup

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/test/bufconn"
)

// K1412
func TestFileLocationRepeatsAStalledRequest(t *testing.T) {
	const content, step = "abcd", fileIdleTimeout * 2 / 3
	stall := func(_ http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		<-request.Context().Done()
	}
	sendSlowly := func(writer http.ResponseWriter, _ *http.Request) {
		for _, letter := range content {
			_, _ = io.WriteString(writer, string(letter))
			_ = http.NewResponseController(writer).Flush()
			time.Sleep(step)
		}
	}
	stallInBody := func(writer http.ResponseWriter, request *http.Request) {
		_ = http.NewResponseController(writer).Flush()
		stall(writer, request)
	}
	for name, testCase := range map[string]struct {
		handlers      []http.HandlerFunc
		expectedError string
	}{
		"slow response":  {handlers: []http.HandlerFunc{sendSlowly}},
		"one stall":      {handlers: []http.HandlerFunc{stall, sendSlowly}},
		"always stalled": {handlers: []http.HandlerFunc{stall, stall, stall}, expectedError: "no progress for 30s"},
		"stalled body":   {handlers: []http.HandlerFunc{stallInBody}, expectedError: "no progress for 30s"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Setenv("AWS_CONFIG_FILE", t.TempDir()+"/absent")
			t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
			synctest.Test(t, func(t *testing.T) {
				remaining := make(chan http.HandlerFunc, len(testCase.handlers))
				for _, handler := range testCase.handlers {
					remaining <- handler
				}
				location := openInMemoryLocation(t, func(writer http.ResponseWriter, request *http.Request) { (<-remaining)(writer, request) })
				reader, err := location.Bucket.NewReader(t.Context(), "input", nil)
				var received strings.Builder
				if err == nil {
					defer reader.Close()
					// A pause of the caller is no stall.
					time.Sleep(2 * fileIdleTimeout)
					_, err = io.Copy(&received, reader)
				}
				require.Empty(t, remaining)
				if testCase.expectedError != "" {
					require.ErrorContains(t, err, testCase.expectedError)
					return
				}
				require.NoError(t, err)
				require.Equal(t, content, received.String())
			})
		})
	}
}

// openInMemoryLocation returns a location whose requests reach handler without a socket.
func openInMemoryLocation(t *testing.T, handler http.HandlerFunc) FileLocation {
	listener := bufconn.Listen(1 << 10)
	server := &http.Server{Handler: handler, ReadHeaderTimeout: time.Hour}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { require.NoError(t, server.Close()) })
	location, err := OpenFileLocation(t.Context(), "s3://files?region=us-east-1&anonymous=true&use_path_style=true&endpoint=http://files.invalid")
	require.NoError(t, err)
	var client *s3.Client
	require.True(t, location.Bucket.As(&client))
	*client = *s3.New(client.Options(), func(options *s3.Options) {
		transport := &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) { return listener.DialContext(ctx) }}
		configured, hasIdleTimeout := options.HTTPClient.(idleTimeoutClient)
		require.True(t, hasIdleTimeout)
		configured.HTTPClient = &http.Client{Transport: transport}
		options.HTTPClient = configured
	})
	return location
}
