package record

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/sr"
)

func TestReferencesAreResolvedAndAnUnusableSchemaIsNoInvalidRecord(t *testing.T) {
	bodyByPath := map[string]string{
		"/schemas/ids/1": `{"schema": "[\"null\", \"Color\"]", "references": [{"subject": "color", "version": 2}]}`,
		"/schemas/ids/2": `{"schema": "\"Color\""}`,

		"/subjects/color/versions/2": `{"schema": "{\"type\": \"enum\", \"name\": \"Color\", \"symbols\": [\"RED\"]}"}`,
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.WriteString(writer, bodyByPath[request.URL.Path]) // The client reports a failure.
	}))
	defer server.Close()
	client, err := sr.NewClient(sr.URLs(server.URL))
	require.NoError(t, err)
	decoder := Decoder{Registry: NewRegistry(client)}

	key, err := decoder.DecodeKey(t.Context(), []byte{0, 0, 0, 0, 1, 2, 0}, "color")
	require.NoError(t, err)
	require.Equal(t, `"RED"`, string(FindField(key.Fields, "color")))

	_, err = decoder.DecodeKey(t.Context(), []byte{0, 0, 0, 0, 2, 0}, "color")
	require.ErrorContains(t, err, "schema 2")
	require.NotErrorAs(t, err, new(*InvalidError))
}
