package archive

import (
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/backup/backuptest"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/outboxpb"
)

const throttledBytesPerSecond = 1 << 20

type throttledBody struct{ io.ReadCloser }

func (b throttledBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	time.Sleep(time.Duration(count) * time.Second / throttledBytesPerSecond)
	return count, err
}

func startThrottledS3(t *testing.T) (bucketURL string) {
	bucket, err := url.Parse(backuptest.StartFakeS3(t))
	require.NoError(t, err)
	query := bucket.Query()
	endpoint, err := url.Parse(query.Get("endpoint"))
	require.NoError(t, err)
	server := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			request.SetURL(endpoint)
			if request.Out.Body != nil {
				request.Out.Body = throttledBody{request.Out.Body}
			}
		},
		ModifyResponse: func(response *http.Response) error {
			response.Body = throttledBody{response.Body}
			return nil
		},
	})
	t.Cleanup(server.Close)
	query.Set("endpoint", server.URL)
	bucket.RawQuery = query.Encode()
	return bucket.String()
}

func TestSlowTransfersOutlastTheRequestTimeout(t *testing.T) {
	const historyID = 1
	a := New(t.Context(), &cluster.Config{ClusterID: "test", BackupURL: startThrottledS3(t)}, 0)
	a.idleTimeout = 3 * time.Second
	list := make([]byte, 4*throttledBytesPerSecond)
	_, _ = rand.NewChaCha8([32]byte{}).Read(list)
	encoded, err := EncodeSegment(&outboxpb.ArchiveSegment{
		Generations: []*outboxpb.ArchivedGeneration{{Cut: &outboxpb.Cut{Generation: 1, HistoryId: historyID}, Lists: [][]byte{list}}},
	})
	require.NoError(t, err)

	require.NoError(t, a.AddSegment(encoded))
	loaded, err := a.LoadSegment(t.Context(), historyID, 1)
	require.NoError(t, err)
	require.Equal(t, list, loaded.Generations[0].Lists[0])
}
