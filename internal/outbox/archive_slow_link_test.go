package outbox

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/backup/backuptest"
)

// startSlowS3 returns a bucket whose segment uploads wait while gate is locked, and then take backup.MinStallTimeout.
func startSlowS3(t *testing.T, gate *sync.RWMutex) (bucketURL string) {
	return startObservedS3(t, func(string) {
		gate.RLock()
		defer gate.RUnlock()
		time.Sleep(backup.MinStallTimeout)
	})
}

// startObservedS3 returns a bucket that calls beforeUpload with the name of each segment that it receives.
func startObservedS3(t *testing.T, beforeUpload func(name string)) (bucketURL string) {
	bucket, err := url.Parse(backuptest.StartFakeS3(t))
	require.NoError(t, err)
	query := bucket.Query()
	endpoint, err := url.Parse(query.Get("endpoint"))
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(endpoint)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut && strings.HasSuffix(request.URL.Path, ".segment") {
			beforeUpload(path.Base(request.URL.Path))
		}
		proxy.ServeHTTP(response, request)
	}))
	t.Cleanup(server.Close)
	query.Set("endpoint", server.URL)
	bucket.RawQuery = query.Encode()
	return bucket.String()
}

// newMebibyteAppend returns a request that makes one generation of about 1 MiB.
func newMebibyteAppend() *genpinv1.AppendRequest {
	sources := slices.Repeat([]string{strings.Repeat("s", 256)}, 2048)
	return &genpinv1.AppendRequest{Transactions: []*genpinv1.Transaction{{Events: newEdges(strings.Repeat("t", 256), sources...)}}}
}

func TestReplacedWriterLeavesItsBacklogToItsSuccessor(t *testing.T) {
	const appendCount, checkpointInterval = 24, 20 * time.Second
	var isHolding atomic.Bool
	var heldCount, uploadedCount atomic.Uint64
	resume := make(chan struct{})
	bucketURL := startObservedS3(t, func(name string) {
		var after, through uint64
		_, err := fmt.Sscanf(name, "%d-%d", &after, &through)
		assert.NoError(t, err)
		uploadedCount.Add(through - after)
		if isHolding.Load() {
			heldCount.Add(1)
			select {
			case <-resume:
			case <-t.Context().Done():
			}
		}
	})
	d := startDiskTestWith(t, func(c *testCluster) {
		c.config.BackupURL, c.config.Checkpoint.Interval = bucketURL, checkpointInterval
	}, 1, 1<<30, 1<<30, 1<<30)
	waitForUploads := func(count uint64) {
		d.waitUntil("an upload is held", func() bool { return heldCount.Load() >= count })
	}
	isHolding.Store(true)
	var generation uint64
	for range appendCount {
		generation = requireCall(d.testCluster, testClient.Append, newMebibyteAppend()).Generation
	}
	// The first upload may belong to a pass that began before the backlog.
	waitForUploads(1)
	resume <- struct{}{}
	waitForUploads(2)
	// The writer is the member after the leader, which now hands over.
	leader := d.findLeader("partition-0")
	d.capacities[leader].Store(countFileBytes(vfs.Default, d.getDirectory(leader)) * 13 / 12)
	waitForUploads(3)
	time.Sleep(backup.ComputeArchiveInterval(checkpointInterval))
	close(resume)

	var segments backup.Segments
	d.waitUntil("the backlog is archived", func() bool {
		segments, _ = backup.ListArchive(d.ctx, d.config, 0, d.historyID)
		return segments.FindChain(0).GetEnd() >= generation
	})
	require.Less(t, uploadedCount.Load(), generation+appendCount/2)
}

func TestBacklogCrossesASlowLinkInSmallSegments(t *testing.T) {
	var gate sync.RWMutex
	bucketURL := startSlowS3(t, &gate)
	c := startCluster(t, singleNode, useFrequentListings, func(c *testCluster) { c.config.BackupURL = bucketURL })
	const appendCount, maxGenerationsPerSegment = 10, 6
	request := newMebibyteAppend()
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
