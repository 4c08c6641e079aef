package archive

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/backup/backuptest"
	"github.com/bilmora/genpin/internal/cluster"
)

func TestListingTimesOutOnlyWithoutProgress(t *testing.T) {
	const pageCount, pageDelay = 80, 50 * time.Millisecond
	var requestCount atomic.Int64
	// The server sends pages for longer than idleTimeout, and then never answers.
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if isMarkerRequest := !request.URL.Query().Has("list-type"); isMarkerRequest {
			return
		}
		page := requestCount.Add(1)
		if page > pageCount {
			<-request.Context().Done()
			return
		}
		time.Sleep(pageDelay)
		_, _ = fmt.Fprintf(response, "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>%d</NextContinuationToken>"+
			"<Contents><Key>%[1]d</Key><Size>1</Size><LastModified>2020-01-01T00:00:00Z</LastModified></Contents></ListBucketResult>", page)
	}))
	t.Cleanup(server.Close)
	bucket, err := url.Parse(backuptest.StartFakeS3(t))
	require.NoError(t, err)
	query := bucket.Query()
	query.Set("endpoint", server.URL)
	bucket.RawQuery = query.Encode()
	a := New(t.Context(), &cluster.Config{ClusterID: "test", BackupURL: bucket.String()}, 0, getMaxHead)
	a.idleTimeout = 3 * time.Second

	err = a.RefreshSegments(1)
	require.ErrorContains(t, err, "no progress")
	require.Greater(t, requestCount.Load(), int64(pageCount))
}
