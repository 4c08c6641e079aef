package restore

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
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
	"github.com/bilmora/genpin/internal/archive"
	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/backup/backuptest"
	"github.com/bilmora/genpin/internal/checkpoint"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/entry"
	"github.com/bilmora/genpin/internal/lineage"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/outbox/sequencer"
	"github.com/bilmora/genpin/internal/outboxpb"
)

const (
	lostID        = "lost"
	lostHistoryID = 7
)

// lostCluster writes the objects of a cluster in which each set has one partition, with one stream. In every
// generation, each stream has one transaction of one event.
type lostCluster struct {
	t       *testing.T
	config  *cluster.Config
	history *backup.History
	// lineage is that of the objects that are written next.
	lineage lineage.Lineage
	// span, if set, is a transaction of set 1 that these generations deliver.
	span *genpinv1.CommitSpan
	// getBackfill, if set, returns the backfill of a generation's cut.
	getBackfill func(generation uint64) *outboxpb.BackfillRecord
	logs        bytes.Buffer
}

func newLostCluster(t *testing.T, setCount int, bucketURL string) *lostCluster {
	shape := cluster.Shape{
		OutboxSetCount: setCount, PartitionCount: setCount,
		FeatureShardCount: 1, GraphShardCount: 1, DocumentShardCount: 1,
	}
	c := &lostCluster{t: t, config: nodetest.NewConfig(t, shape)}
	c.config.BackupURL = bucketURL
	var err error
	c.history, err = backup.OpenHistory(t.Context(), bucketURL, lostID, lostHistoryID)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.history.Close()) })
	require.NoError(t, c.history.WriteMarker(t.Context()))
	return c
}

func formatStreamName(set int) string { return fmt.Sprint("stream-", set) }

func (c *lostCluster) newStreamRecord(set int, generation uint64) *outboxpb.StreamRecord {
	return &outboxpb.StreamRecord{Name: formatStreamName(set), NextSequence: c.lineage.CountThrough(generation) + 1}
}

func (c *lostCluster) newCut(generation uint64) *outboxpb.Cut {
	cut := sequencer.NewGenesis(lostHistoryID, c.config.Outbox.PartitionCount+1, entry.NewLayout(c.config).Encoded,
		true)
	cut.Generation = generation
	for partition := range c.config.Outbox.PartitionCount {
		cut.Offsets[partition] = c.lineage.CountThrough(generation)
	}
	if generation >= c.span.GetFirstGeneration() && generation < c.span.GetLastGeneration() {
		cut.Span = c.span
		cut.PartialEntry = &outboxpb.PartialEntry{Partition: 1}
	}
	if c.getBackfill != nil {
		cut.Backfills = []*outboxpb.BackfillRecord{c.getBackfill(generation)}
	}
	return cut
}

// writeSegment archives the generations of set in (after, through].
func (c *lostCluster) writeSegment(set int, after, through uint64) {
	_, err := archive.WriteSegment(c.t.Context(), c.history.GetArchive(set), c.buildSegment(set, after, through))
	require.NoError(c.t, err)
}

func (c *lostCluster) buildSegment(set int, after, through uint64) *outboxpb.ArchiveSegment {
	list, err := (&genpinv1.MutationList{Mutations: []*genpinv1.Mutation{{Key: []byte("key")}}}).MarshalVT()
	require.NoError(c.t, err)
	segment := &outboxpb.ArchiveSegment{Set: uint32(set), AfterGeneration: after, Lineage: c.lineage.Truncate(through)}
	segment.Partitions = []*outboxpb.PartitionStreams{{
		Partition: uint32(set), Offset: c.lineage.CountThrough(after),
		Streams: []*outboxpb.StreamRecord{c.newStreamRecord(set, after)},
	}}
	for generation := c.lineage.FindNext(after); generation <= through; generation = c.lineage.FindNext(generation) {
		archived := &outboxpb.ArchivedGeneration{Cut: c.newCut(generation), Lists: [][]byte{list}}
		archived.StreamChanges = []*outboxpb.StreamChange{{
			Partition: uint32(set), Offset: archived.Cut.Offsets[set], Name: formatStreamName(set),
			Record: c.newStreamRecord(set, generation),
		}}
		segment.Generations = append(segment.Generations, archived)
	}
	return segment
}

// emptySnapshot is a shard without data.
type emptySnapshot struct{ generation uint64 }

func (s emptySnapshot) GetState() *genpinv1.ReplicaState {
	return &genpinv1.ReplicaState{HistoryId: lostHistoryID, Generation: s.generation, Control: &genpinv1.StoreControl{}}
}

func (emptySnapshot) AppendChunk(buffer []byte, _ int) ([]byte, bool, error) {
	return buffer, true, nil
}

func (emptySnapshot) Close() {}

// writeBackups backs up every shard at generation.
func (c *lostCluster) writeBackups(generation uint64) {
	for _, store := range sequencer.Stores {
		shard := &genpinv1.ShardIdentity{ClusterId: lostID, Store: store, ShardCount: 1}
		write := func(output io.Writer) error {
			return checkpoint.Write(c.t.Context(), output, shard, emptySnapshot{generation}, nil)
		}
		require.NoError(c.t,
			c.history.GetBackups(shard).WriteBackup(c.t.Context(), generation, backup.Backup{}, write, func() {}))
	}
}

func (c *lostCluster) runRestore(options Options) (*outboxpb.RestoreManifest, error) {
	options.SourceID = lostID
	options.Logger = slog.New(slog.NewTextHandler(&c.logs, nil))
	return Run(c.t.Context(), c.config, &options)
}

func (c *lostCluster) requireRestore(options Options) *outboxpb.RestoreManifest {
	manifest, err := c.runRestore(options)
	require.NoError(c.t, err)
	return manifest
}

// listRestoredEvents returns the generations of the events that the restore of manifest has copied for set.
func (c *lostCluster) listRestoredEvents(manifest *outboxpb.RestoreManifest, set int) (generations []uint64) {
	historyID := manifest.Genesis.HistoryId
	repository := c.history.GetRestoreTarget(c.config.ClusterID, historyID).GetArchive(set)
	keys, err := repository.ListSegments(c.t.Context())
	require.NoError(c.t, err)
	for _, key := range keys {
		segment, err := archive.ReadSegment(c.t.Context(), repository, set, historyID, key)
		require.NoError(c.t, err)
		for _, generation := range segment.Generations {
			if len(generation.Lists) > 0 {
				generations = append(generations, generation.Cut.Generation)
			}
		}
	}
	return generations
}

func TestRestoreReportsLaterWritesAndKeepsThemOnRequest(t *testing.T) {
	c := newLostCluster(t, 2, "file://"+t.TempDir())
	c.writeSegment(0, 0, 4)
	c.writeSegment(0, 4, 8)
	c.writeSegment(1, 0, 3)
	c.writeBackups(2)
	c.writeBackups(6)

	manifest := c.requireRestore(Options{})
	require.EqualValues(t, 3, manifest.SourceCut.Generation)
	require.Zero(t, manifest.ConsistentGeneration)
	expected := &outboxpb.DiscardedWrites{
		LastGeneration: 8, EventCount: 5, TransactionCounts: map[string]uint64{"stream-0": 5}, IsKeepable: true,
	}
	require.EqualExportedValues(t, expected, manifest.Discarded)

	manifest = c.requireRestore(Options{KeepsLaterWrites: true})
	require.EqualValues(t, 8, manifest.SourceCut.Generation)
	require.EqualValues(t, 3, manifest.ConsistentGeneration)
	require.Nil(t, manifest.Discarded)
	require.EqualValues(t, 2, manifest.Genesis.TrimGeneration, "the backups at 6 have parts of the lost transactions")
	require.EqualValues(t, 9, manifest.Partitions[0].Streams[0].NextSequence)
	require.EqualValues(t, 4, manifest.Partitions[1].Streams[0].NextSequence)
	require.Equal(t, []uint64{1, 2, 3}, c.listRestoredEvents(manifest, 1))
}

func TestKeptWritesExcludeAPartlyArchivedTransaction(t *testing.T) {
	c := newLostCluster(t, 2, "file://"+t.TempDir())
	c.span = &genpinv1.CommitSpan{FirstGeneration: 3, LastGeneration: 6}
	c.writeSegment(0, 0, 8)
	c.writeSegment(1, 0, 3)
	c.writeSegment(1, 3, 4)

	manifest := c.requireRestore(Options{KeepsLaterWrites: true})
	require.EqualValues(t, 8, manifest.SourceCut.Generation)
	require.Equal(t, []uint64{1, 2}, c.listRestoredEvents(manifest, 1))
	require.EqualValues(t, 3, manifest.Partitions[1].Streams[0].NextSequence)
}

func TestKeptWritesEndBeforeAReplacementThatLacksChunks(t *testing.T) {
	const switchGeneration = 7
	for _, test := range []struct{ lostSet, lastChunkGeneration, expectedGeneration int }{
		{0, 4, switchGeneration - 1}, {0, 3, 8}, {1, 4, 8},
	} {
		c := newLostCluster(t, 2, "file://"+t.TempDir())
		c.getBackfill = func(generation uint64) *outboxpb.BackfillRecord {
			backfill := &outboxpb.BackfillRecord{
				Store: genpinv1.Store_STORE_FEATURE, Name: "load", ReplacedGroup: "churn", BeginGeneration: 1,
				AdmittedEventCount: min(generation, uint64(test.lastChunkGeneration)), Phase: genpinv1.BackfillPhase_BACKFILL_PHASE_OPEN,
			}
			if generation >= switchGeneration {
				backfill.Phase = genpinv1.BackfillPhase_BACKFILL_PHASE_FINISHED
			}
			return backfill
		}
		c.writeSegment(test.lostSet, 0, 3)
		c.writeSegment(1-test.lostSet, 0, 5)
		c.writeSegment(1-test.lostSet, 5, 8)

		manifest := c.requireRestore(Options{KeepsLaterWrites: true})
		require.EqualValues(t, test.expectedGeneration, manifest.SourceCut.Generation, "%+v", test)
		require.EqualValues(t, 8-test.expectedGeneration, manifest.Discarded.GetEventCount(), "%+v", test)
	}
}

func TestRestoreStopsAtMaxGeneration(t *testing.T) {
	c := newLostCluster(t, 2, "file://"+t.TempDir())
	for set := range 2 {
		c.writeSegment(set, 0, 4)
		c.writeSegment(set, 4, 8)
	}
	c.writeBackups(2)
	c.writeBackups(7)
	for generation := uint64(1); generation < 8; generation++ {
		manifest := c.requireRestore(Options{MaxGeneration: generation})
		require.Equal(t, generation, manifest.SourceCut.Generation)
		require.Equal(t, 2*(8-generation), manifest.Discarded.EventCount)
		require.False(t, manifest.Discarded.IsKeepable)
		require.Equal(t, generation+1, manifest.Partitions[1].Streams[0].NextSequence)
	}
}

func TestMaxGenerationBeforeTheBackupsIsRefused(t *testing.T) {
	c := newLostCluster(t, 1, "file://"+t.TempDir())
	c.writeSegment(0, 2, 8)
	c.writeBackups(5)
	earlier := c.requireRestore(Options{})
	_, err := c.runRestore(Options{MaxGeneration: 4})
	require.ErrorContains(t, err, "generation 4 is below generation 5")
	require.Equal(t, earlier.Genesis.HistoryId, c.requireRestore(Options{}).Genesis.HistoryId)
}

func TestRestoreIgnoresTheGenerationsThatARollbackHasDiscarded(t *testing.T) {
	c := newLostCluster(t, 1, "file://"+t.TempDir())
	c.writeSegment(0, 0, 3)
	c.writeBackups(2)
	// These uploads end after a start on disks that have generation 4.
	c.writeSegment(0, 3, 9)
	c.writeBackups(8)
	c.lineage = c.lineage.BeginEpoch(4, 1, 100)
	first := c.lineage.FindNext(4)
	c.writeSegment(0, 3, first+1)
	require.NoError(t, c.history.CreateEpoch(t.Context(), 2, first+5))

	manifest := c.requireRestore(Options{})
	require.Equal(t, []uint64{1, 2, 3, 4, first, first + 1}, c.listRestoredEvents(manifest, 0))
	require.EqualValues(t, 2, manifest.Genesis.TrimGeneration)
	require.Nil(t, manifest.Discarded)
	require.EqualValues(t, 3, lineage.GetEpoch(manifest.Genesis.Generation), "epoch 2 may have unarchived generations")
	require.True(t, lineage.Lineage(manifest.Genesis.Lineage).HasSkipped(first+2))
}

// routeThroughProxy makes the restore reach the S3 bucket through intercept, which may call next.
func (c *lostCluster) routeThroughProxy(
	intercept func(writer http.ResponseWriter, request *http.Request, next http.Handler),
) {
	prefix, escapedEndpoint, _ := strings.Cut(c.config.BackupURL, "endpoint=")
	endpoint, err := url.QueryUnescape(escapedEndpoint)
	require.NoError(c.t, err)
	target, err := url.Parse(endpoint)
	require.NoError(c.t, err)
	next := httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		intercept(writer, request, next)
	}))
	c.t.Cleanup(server.Close)
	c.config.BackupURL = prefix + "endpoint=" + server.URL
}

func writeS3Error(writer http.ResponseWriter, status int, code string) {
	writer.WriteHeader(status)
	fmt.Fprintf(writer, "<Error><Code>%s</Code></Error>", code)
}

func newLostS3Cluster(t *testing.T) *lostCluster {
	c := newLostCluster(t, 1, backuptest.StartFakeS3(t))
	c.writeSegment(0, 2, 4)
	c.writeSegment(0, 4, 6)
	c.writeBackups(3)
	return c
}

func TestRestoreSurvivesOneFailureOfEveryKindOfRequest(t *testing.T) {
	c := newLostS3Cluster(t)
	var failedRequests sync.Map
	c.routeThroughProxy(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		// Each attempt gives the copy of a backup a new suffix.
		name, _, _ := strings.Cut(request.URL.Path, "00003-")
		_, hasFailed := failedRequests.LoadOrStore(request.Method+name+request.URL.RawQuery, true)
		if hasFailed {
			next.ServeHTTP(writer, request)
			return
		}
		response := httptest.NewRecorder()
		next.ServeHTTP(response, request)
		if response.Code != http.StatusOK || response.Body.Len() == 0 {
			// The request has taken effect, and the SDK does not repeat it for this error.
			writeS3Error(writer, http.StatusBadRequest, "ExpiredToken")
			return
		}
		writer.Header().Set("Content-Length", fmt.Sprint(response.Body.Len()))
		_, _ = writer.Write(response.Body.Bytes()[:response.Body.Len()/2])
	})
	manifest := c.requireRestore(Options{RetryTimeout: time.Minute})
	require.EqualValues(t, 6, manifest.SourceCut.Generation)
	require.Contains(t, c.logs.String(), "retrying")
	require.NotContains(t, c.logs.String(), "damaged")
}

func TestRestoreEndsWithALastingFailure(t *testing.T) {
	retryTimeouts := map[string]time.Duration{"AccessDenied": time.Hour, "ExpiredToken": 2 * minRetryDelay}
	for code, retryTimeout := range retryTimeouts {
		c := newLostS3Cluster(t)
		c.routeThroughProxy(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
			if strings.HasSuffix(request.URL.Path, ".checkpoint") {
				writeS3Error(writer, http.StatusForbidden, code)
			} else {
				next.ServeHTTP(writer, request)
			}
		})
		_, err := c.runRestore(Options{RetryTimeout: retryTimeout})
		require.ErrorContains(t, err, code)
		require.NotContains(t, c.logs.String(), "damaged")
	}
}

// skewedWriter sends the Date of a clock that is ahead.
type skewedWriter struct {
	http.ResponseWriter
	now time.Time
}

func (w skewedWriter) WriteHeader(status int) {
	w.Header().Set("Date", w.now.UTC().Format(http.TimeFormat))
	w.ResponseWriter.WriteHeader(status)
}

func TestRestoreWorksWithASkewedClock(t *testing.T) {
	c := newLostS3Cluster(t)
	c.routeThroughProxy(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		skewed := skewedWriter{writer, time.Now().Add(20 * time.Minute)}
		signingTime, err := time.Parse("20060102T150405Z", request.Header.Get("X-Amz-Date"))
		if err != nil || skewed.now.Sub(signingTime) > 15*time.Minute {
			writeS3Error(skewed, http.StatusForbidden, "RequestTimeTooSkewed")
			return
		}
		// The fake bucket checks the time against its own clock.
		request.Header.Del("X-Amz-Date")
		next.ServeHTTP(skewed, request)
	})
	require.EqualValues(t, 6, c.requireRestore(Options{}).SourceCut.Generation)
}
