package embedding

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const testKey = "secret-key"

func startEndpoint(t *testing.T, handler http.HandlerFunc) *Client {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	client, err := NewClient(server.URL+"/v1/?version=2", "small", testKey)
	require.NoError(t, err)
	return client
}

func TestRequestHasTheOpenAIForm(t *testing.T) {
	client := startEndpoint(t, func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		assert.Equal(t, "POST /v1/embeddings?version=2", request.Method+" "+request.RequestURI)
		assert.Equal(t, "Bearer "+testKey, request.Header.Get("Authorization"))
		assert.JSONEq(t, `{"model": "small", "input": "a \"b\"", "encoding_format": "float"}`, string(body))
		_, _ = io.WriteString(writer, `{"object": "list", "data": [{"index": 0, "embedding": [0.5, -1e0]}]}`)
	})
	vector, err := client.EmbedText(t.Context(), `a "b"`)
	require.NoError(t, err)
	assert.Equal(t, []float32{0.5, -1}, vector)
}

func TestBadResponseNamesItsCause(t *testing.T) {
	for _, test := range []struct {
		status   int
		body     string
		expected string
	}{
		{http.StatusUnauthorized, "wrong key " + testKey, `status 401: "wrong key [API key]"`},
		{http.StatusTemporaryRedirect, "", "status 307"},
		{http.StatusOK, "<html>", `expected one vector in data[0].embedding, but got "<html>"`},
		{http.StatusOK, `{"data": []}`, "expected one vector"},
		{http.StatusOK, `{"data": [{"embedding": []}]}`, "expected one vector"},
		{http.StatusOK, `{"data": [{"embedding": [1, 1e99]}]}`, "expected one vector"},
	} {
		client := startEndpoint(t, func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Location", "/elsewhere")
			writer.WriteHeader(test.status)
			_, _ = io.WriteString(writer, test.body)
		})
		_, err := client.EmbedText(t.Context(), "text")
		assert.ErrorContains(t, err, test.expected)
	}
}

func TestSilentEndpointTimesOut(t *testing.T) {
	client := startEndpoint(t, func(http.ResponseWriter, *http.Request) { <-t.Context().Done() })
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	_, err := client.EmbedText(ctx, "text")
	assert.ErrorIs(t, err, context.DeadlineExceeded)
}

// NewClient opens no connection.
func TestNewClientChecksTheURL(t *testing.T) {
	for baseURL, expected := range map[string]string{
		"localhost:8000/v1":           "must have the form",
		"https:///v1":                 "must have the form",
		"http://embedding.invalid/v1": "only over https or to loopback",
	} {
		_, err := NewClient(baseURL, "small", testKey)
		assert.ErrorContains(t, err, expected, baseURL)
	}
	for _, baseURL := range []string{"https://embedding.invalid/v1", "http://localhost/v1", "http://[::1]:8000"} {
		_, err := NewClient(baseURL, "small", testKey)
		assert.NoError(t, err, baseURL)
	}
}
