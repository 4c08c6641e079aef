package backup

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/backup/backuptest"
)

// K1304: the second page of a listing fails in each way that could pass for its end.
func TestFailedPageIsNotTheEndOfAListing(t *testing.T) {
	const firstPage = `<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>b</NextContinuationToken>
		<Contents><Key>b</Key><LastModified>2020-01-01T00:00:00Z</LastModified></Contents></ListBucketResult>`
	const lastPage = `<ListBucketResult><Contents><Key>a</Key><LastModified>2020-01-01T00:00:00Z</LastModified></Contents></ListBucketResult>`
	const closedConnection = "closed"
	var secondPage atomic.Pointer[string]
	t.Setenv("AWS_MAX_ATTEMPTS", "1")
	bucketURL := backuptest.StartInterceptedS3(t, func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
		body := firstPage
		if request.URL.Query().Has("continuation-token") {
			body = *secondPage.Load()
		}
		if body == closedConnection {
			panic(http.ErrAbortHandler)
		}
		_, _ = io.WriteString(writer, body)
	})
	l, err := openPrefix(t.Context(), bucketURL, "")
	require.NoError(t, err)
	for name, body := range map[string]string{
		"closed connection":     closedConnection,
		"empty body":            "",
		"only the declaration":  `<?xml version="1.0"?>  `,
		"page of a proxy":       "<html><body>down</body></html>",
		"cut body":              strings.TrimSuffix(lastPage, "</ListBucketResult>"),
		"no continuation token": "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>",
	} {
		secondPage.Store(&body)
		keys, err := l.listKeys(t.Context())
		require.Error(t, err, "%s: keys %v", name, keys)
		require.NotErrorIs(t, err, io.EOF, name)
	}
	secondPage.Store(new(lastPage))
	objects, err := ListObjects(t.Context(), l.bucket, "")
	require.NoError(t, err)
	require.Equal(t, []string{"a", "b"}, []string{objects[0].Key, objects[1].Key})
}
