package outbox

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/backup/backuptest"
)

// startSlowS3 returns a bucket whose segment uploads wait while gate is locked, and then take backup.MinStallTimeout.
func startSlowS3(t *testing.T, gate *sync.RWMutex) (bucketURL string) {
	bucket, err := url.Parse(backuptest.StartFakeS3(t))
	require.NoError(t, err)
	query := bucket.Query()
	endpoint, err := url.Parse(query.Get("endpoint"))
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(endpoint)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut && strings.HasSuffix(request.URL.Path, ".segment") {
			gate.RLock()
			defer gate.RUnlock()
			time.Sleep(backup.MinStallTimeout)
		}
		proxy.ServeHTTP(response, request)
	}))
	t.Cleanup(server.Close)
	query.Set("endpoint", server.URL)
	bucket.RawQuery = query.Encode()
	return bucket.String()
}

func TestBacklogCrossesASlowLinkInSmallSegments(t *testing.T) {
	var gate sync.RWMutex
	bucketURL := startSlowS3(t, &gate)
	c := startCluster(t, singleNode, useFrequentListings, func(c *testCluster) { c.config.BackupURL = bucketURL })
	// Each append is one generation of about 1 MiB.
	const appendCount, maxGenerationsPerSegment = 10, 6
	var sources []string
	for range 2048 {
		sources = append(sources, strings.Repeat("s", 256))
	}
	request := &genpinv1.AppendRequest{Transactions: []*genpinv1.Transaction{{Events: newEdges(strings.Repeat("t", 256), sources...)}}}
	gate.Lock()
	openGate := sync.OnceFunc(gate.Unlock)
	defer openGate()
	var generation uint64
	for range appendCount {
		generation = requireCall(c, testClient.Append, request).Generation
	}
	openGate()

	var segments backup.Segments
	c.waitUntil("the backlog is archived", func() bool {
		segments, _ = backup.ListArchive(c.ctx, c.config, 0, c.historyID)
		return segments.FindChain(0).GetEnd() >= generation
	})
	for _, segment := range segments {
		require.LessOrEqual(t, segment.Through-segment.After, uint64(maxGenerationsPerSegment), "%v", segment)
	}
}
