package archive

import (
	"context"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/backup/backuptest"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/lineage"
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

func getMaxHead() (uint64, lineage.Lineage) { return math.MaxUint64, nil }

func newMarkedArchive(t *testing.T, bucketURL string) *Archive {
	a := New(t.Context(), &cluster.Config{ClusterID: "test", BackupURL: bucketURL}, 0, getMaxHead)
	require.NoError(t, a.CallHistory(testHistoryID, func(ctx context.Context, history *backup.History) error {
		return history.WriteMarker(ctx)
	}))
	return a
}

func TestArchiveShowsOnlyAncestorsOfTheHead(t *testing.T) {
	a := newMarkedArchive(t, "file://"+t.TempDir())
	addSegment := func(segment *outboxpb.ArchiveSegment) backup.Segment {
		encoded, err := EncodeSegment(segment)
		require.NoError(t, err)
		require.NoError(t, a.AddSegment(encoded))
		return encoded.Key
	}
	common := addSegment(newSegment(0, 3))
	addSegment(newSegment(3, 9))
	a.getHead = func() (uint64, lineage.Lineage) { return 5, nil }
	require.Equal(t, backup.Segments{common}, a.GetSegments())
	require.ErrorContains(t, a.CheckHeadIsCurrent(), "has generation 9")

	path := lineage.Lineage(nil).BeginEpoch(5, 1, 0)
	first := path.FindNext(5)
	a.getHead = func() (uint64, lineage.Lineage) { return first, path }
	require.NoError(t, a.CheckHeadIsCurrent())
	_, err := a.LoadSegment(t.Context(), testHistoryID, 4)
	require.ErrorContains(t, err, "no segment holds")

	continued := newSegment(3, 5)
	continued.Generations = append(continued.Generations, newSegment(first-1, first).Generations...)
	require.Equal(t, backup.Segments{common, addSegment(continued)}, a.GetSegments())
	for _, generation := range []uint64{4, 6, first} {
		loaded, err := a.LoadSegment(t.Context(), testHistoryID, generation)
		require.NoError(t, err)
		require.Equal(t, first, GetLastCut(loaded).Generation)
	}
}

func TestSlowTransfersOutlastTheRequestTimeout(t *testing.T) {
	const historyID = testHistoryID
	a := newMarkedArchive(t, startThrottledS3(t))
	a.idleTimeout = 3 * time.Second
	list := make([]byte, 4*throttledBytesPerSecond)
	_, _ = rand.NewChaCha8([32]byte{}).Read(list)
	encoded, err := EncodeSegment(&outboxpb.ArchiveSegment{
		Generations: []*outboxpb.ArchivedGeneration{{Cut: &outboxpb.Cut{Generation: 1, HistoryId: historyID},
			Lists: [][]byte{list}}},
	})
	require.NoError(t, err)

	require.NoError(t, a.AddSegment(encoded))
	loaded, err := a.LoadSegment(t.Context(), historyID, 1)
	require.NoError(t, err)
	require.Equal(t, list, loaded.Generations[0].Lists[0])
}
