package outbox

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

func TestListingOfALargeClusterOutlastsTheTimeout(t *testing.T) {
	const pageCount = 20
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		time.Sleep(backupLocationTimeout / (pageCount - 1))
		page := requestCount.Add(1)
		continuation := ""
		if page < pageCount {
			continuation = fmt.Sprintf("<IsTruncated>true</IsTruncated><NextContinuationToken>%d</NextContinuationToken>", page)
		}
		_, _ = fmt.Fprintf(response, "<ListBucketResult>%s<Contents><Key>test/%d</Key><Size>1</Size>"+
			"<LastModified>2020-01-01T00:00:00Z</LastModified></Contents></ListBucketResult>", continuation, page)
	}))
	t.Cleanup(server.Close)
	bucket, err := url.Parse(backuptest.StartFakeS3(t))
	require.NoError(t, err)
	query := bucket.Query()
	query.Set("endpoint", server.URL)
	bucket.RawQuery = query.Encode()

	records, err := readClusterRecords(t.Context(), &cluster.Config{ClusterID: "test", BackupURL: bucket.String()})
	require.NoError(t, err)
	require.NotEmpty(t, records.AnyKey)
}
