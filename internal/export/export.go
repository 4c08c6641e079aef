// Package export writes the three stores at one generation to Parquet files.
//
// Each shard is read in one stream, and gives one file in the directory of each table for which it has rows. A named
// snapshot keeps the generation readable until the last shard has begun.
package export

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"strings"
	"sync"
	"time"

	"gocloud.dev/blob"
	"golang.org/x/sync/errgroup"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/wait"
)

// ManifestName is the file that is written last. Readers of Parquet directories skip names that begin with "_".
const ManifestName = "_manifest.json"

const (
	// shardsPerStore shards of each store are read at a time. A host spends at most half a core on each.
	shardsPerStore = 4
	// An export's own snapshot is short and is renewed, so that one which dies retains little.
	maxOwnSnapshotTTL = time.Minute
	minOwnSnapshotTTL = time.Second
	renewalsPerTTL    = 6
)

// Options describes one export.
type Options struct {
	Client      *client.Client
	CallTimeout time.Duration
	// Location is a directory or an s3:// URL without any file.
	Location string
	// Snapshot is nil for the newest generation.
	Snapshot *genpinv1.NamedSnapshot
	// ReportBytes gets the size of the rows that have been read. It must be safe for concurrent use.
	ReportBytes func(byteCount int)
}

// Manifest describes a complete export. The generation is a JSON string, as everywhere in the API.
type Manifest struct {
	Generation uint64 `json:"generation,string"`
	// RowCounts has each table that has rows, by its directory.
	RowCounts map[string]int64 `json:"row_counts"`
}

type exporter struct {
	Options
	bucket *blob.Bucket

	mutex    sync.Mutex
	manifest Manifest
}

// Run writes the export, and its manifest last.
func Run(ctx context.Context, options Options) (Manifest, error) {
	e := &exporter{Options: options}
	output, err := openEmptyDestination(ctx, options.Location)
	if err != nil {
		return Manifest{}, fmt.Errorf("%s: %w", options.Location, err)
	}
	e.bucket = output.bucket
	if e.Snapshot == nil {
		release, err := e.holdNewestGeneration(ctx)
		if err != nil {
			return Manifest{}, err
		}
		defer release()
	}
	if err := output.claim(ctx); err != nil {
		return Manifest{}, fmt.Errorf("%s: %w", options.Location, err)
	}
	e.manifest = Manifest{Generation: e.Snapshot.Generation, RowCounts: map[string]int64{}}
	stores, storeContext := errgroup.WithContext(ctx)
	for _, store := range []genpinv1.Store{genpinv1.Store_STORE_FEATURE, genpinv1.Store_STORE_GRAPH, genpinv1.Store_STORE_DOCUMENT} {
		stores.Go(func() error { return e.exportStore(storeContext, store) })
	}
	if err := stores.Wait(); err != nil {
		return Manifest{}, fmt.Errorf("%w\n%s is incomplete; empty it before you repeat the export", e.explainError(ctx, err), e.Location)
	}
	encoded, err := json.MarshalIndent(e.manifest, "", "  ")
	if err != nil {
		return Manifest{}, err
	}
	return e.manifest, e.bucket.WriteAll(ctx, ManifestName, append(encoded, '\n'), nil)
}

// holdNewestGeneration sets Snapshot to one that lasts until release is called.
func (e *exporter) holdNewestGeneration(ctx context.Context) (release func(), err error) {
	name := "export-" + strings.ToLower(rand.Text()[:12])
	ttl := maxOwnSnapshotTTL
	createSnapshot := func(leaseToken string) (*genpinv1.NamedSnapshot, error) {
		callContext, cancel := context.WithTimeout(ctx, e.CallTimeout)
		defer cancel()
		return e.Client.CreateSnapshot(callContext, name, leaseToken, ttl)
	}
	e.Snapshot, err = createSnapshot("")
	// A short erasure_deadline limits the ttl.
	for err != nil && apierror.FromError(err).Metadata[apierror.KeyField] == "ttl" && ttl > minOwnSnapshotTTL {
		ttl /= 2
		e.Snapshot, err = createSnapshot("")
	}
	if err != nil {
		return nil, fmt.Errorf("pin the newest generation: %w", err)
	}
	renewalContext, stopRenewals := context.WithCancel(ctx)
	var renewer sync.WaitGroup
	renewer.Go(func() {
		for wait.Sleep(renewalContext, ttl/renewalsPerTTL) == nil {
			// If renewals keep failing, the next shard gets LEASE_EXPIRED.
			_, _ = createSnapshot(e.Snapshot.LeaseToken)
		}
	})
	return func() {
		stopRenewals()
		renewer.Wait()
		callContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), e.CallTimeout)
		defer cancel()
		// If this fails, the snapshot expires.
		_ = e.Client.DeleteSnapshot(callContext, name)
	}, nil
}

// explainError returns the cause of the snapshot's end instead of a LEASE_EXPIRED, if that is known.
func (e *exporter) explainError(ctx context.Context, err error) error {
	if apierror.GetReason(err) != apierror.LeaseExpired {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, e.CallTimeout)
	defer cancel()
	if _, cause := e.Client.FindSnapshot(ctx, e.Snapshot.Name); apierror.GetReason(cause) == apierror.LeaseExpired {
		return cause
	}
	return err
}

// exportStore learns the number of shards from the first.
func (e *exporter) exportStore(ctx context.Context, store genpinv1.Store) error {
	shards, ctx := errgroup.WithContext(ctx)
	shards.SetLimit(shardsPerStore)
	shardCounts := make(chan uint32, 1)
	shards.Go(func() error { return e.exportShard(ctx, store, 0, shardCounts) })
	select {
	case shardCount := <-shardCounts:
		for shard := uint32(1); shard < shardCount; shard++ {
			shards.Go(func() error { return e.exportShard(ctx, store, shard, nil) })
		}
	case <-ctx.Done():
	}
	return shards.Wait()
}

// exportShard offers the number of shards to shardCounts, which may be nil.
func (e *exporter) exportShard(ctx context.Context, store genpinv1.Store, shard uint32, shardCounts chan<- uint32) error {
	// files is that of the current attempt.
	var files *shardFiles
	discardFiles := func() {
		if files != nil {
			files.discard()
			files = nil
		}
	}
	defer discardFiles()
	var decoder *rowDecoder
	visit := func(response *genpinv1.ExportShardResponse) error {
		if files != nil {
			e.ReportBytes(len(response.Rows))
			return decoder.addChunk(response.Rows)
		}
		select {
		case shardCounts <- response.ShardCount:
		default:
		}
		decoder = newRowDecoder(ctx, e.bucket, store, shard, response.Schema)
		files = decoder.files
		return nil
	}
	request := &genpinv1.ExportShardRequest{LeaseToken: e.Snapshot.LeaseToken, Store: store, Shard: shard}
	err := e.Client.ExportShard(ctx, request, func() func(*genpinv1.ExportShardResponse) error {
		discardFiles()
		return visit
	})
	if err != nil {
		return err
	}
	if err := files.close(); err != nil {
		return err
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for directory, file := range files.byDirectory {
		e.manifest.RowCounts[directory] += file.rowCount
	}
	return nil
}
