package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/archive"
	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/checkpoint"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/entry"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/storekit"
)

// concurrentCopyCount objects are copied at a time.
const concurrentCopyCount = 12

// copier carries out one plan. The copies belong to a new history, and say that the cluster is closed: the stores
// then keep no old versions while they replay, and nothing is published before the genesis record.
type copier struct {
	config   *cluster.Config
	source   *source
	archives *alignedArchives
	plan     *plan
	target   *backup.History
	// historyID is that of target.
	historyID uint64

	// mutex guards what the copies have shown about the restored generation.
	mutex      sync.Mutex
	schema     *genpinv1.Schema
	cut        *outboxpb.Cut
	partitions []*outboxpb.PartitionStreams
	// usedNames has the backfill names of the copied cuts.
	usedNames outboxpb.EndedNames
	// laterBackfills has the backfills that have ended after a skipped write, in any order and with repetitions.
	laterBackfills []*outboxpb.BackfillRecord
}

func (c *copier) run(ctx context.Context) (*outboxpb.RestoreManifest, error) {
	options := c.source.options
	if err := options.retryOperation(ctx, c.target.BeginRestore); err != nil {
		return nil, err
	}
	if err := c.copyObjects(ctx); err != nil {
		return nil, err
	}
	manifest, err := c.createManifest(ctx)
	if err != nil {
		return nil, err
	}
	for set := range c.config.Outbox.Sets {
		if err := c.writeSegment(ctx, newGenesisSegment(manifest, &c.config.Outbox, set)); err != nil {
			return nil, err
		}
	}
	encoded, err := archive.EncodeManifest(manifest)
	if err != nil {
		return nil, err
	}
	return manifest, options.retryOperation(ctx,
		func(ctx context.Context) error { return c.target.FinishRestore(ctx, encoded) })
}

// createManifest requires that copyObjects has succeeded.
func (c *copier) createManifest(ctx context.Context) (*outboxpb.RestoreManifest, error) {
	options := c.source.options
	manifest := newManifest(c.source, c.historyID, c.plan.oldestBackup, c.cut, c.schema, c.partitions)
	manifest.SourceArchiveEnds = c.source.archiveEnds
	manifest.MaxGeneration = options.MaxGeneration
	manifest.KeepsLaterWrites = options.KeepsLaterWrites
	if c.plan.generation > c.archives.consistentGeneration {
		undoLaterDecisions(manifest, c.archives.consistentGeneration, c.laterBackfills)
	}
	storedNames, err := c.source.readBackfillNames(ctx)
	if err != nil {
		return nil, err
	}
	manifest.Genesis.EndedNameHashes = outboxpb.MergeNames(storedNames, c.usedNames)
	manifest.Discarded, err = countDiscardedWrites(ctx, c.source.objects.archives, c.source.readSegment, manifest)
	if manifest.Discarded != nil {
		manifest.Discarded.IsKeepable = !options.KeepsLaterWrites && c.archives.hasLaterWrites(c.plan.generation)
	}
	return manifest, err
}

func (c *copier) writeSegment(ctx context.Context, segment *outboxpb.ArchiveSegment) error {
	return c.source.options.retryOperation(ctx, func(ctx context.Context) error {
		_, err := archive.WriteSegment(ctx, c.target.GetArchive(int(segment.Set)), segment)
		return err
	})
}

func (c *copier) copyObjects(ctx context.Context) error {
	c.schema = &genpinv1.Schema{}
	c.partitions = make([]*outboxpb.PartitionStreams, c.config.Outbox.PartitionCount)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentCopyCount)
	for set, chain := range c.plan.chains {
		for _, key := range chain {
			group.Go(func() error { return c.copySegment(ctx, segmentID{set, key}) })
		}
	}
	for shard, selected := range c.plan.backups {
		if selected.Generation != 0 {
			group.Go(func() error { return c.copyBackup(ctx, shard, selected) })
		}
	}
	return group.Wait()
}

func (c *copier) copySegment(ctx context.Context, id segmentID) error {
	segment, err := c.archives.readSegment(ctx, id)
	if err != nil {
		return err
	}
	segment = archive.TruncateSegment(segment, c.plan.generation)
	if id.key.Through >= c.plan.generation {
		if err := c.archives.addMissingTable(ctx, segment); err != nil {
			return err
		}
		c.recordFinalState(segment)
	}
	layout := entry.NewLayout(c.config)
	for _, generation := range segment.Generations {
		c.recordSchema(generation.Cut.Schema)
		c.recordBackfills(generation.Cut)
		if generation.Cut.Generation > c.archives.consistentGeneration {
			removeReverseEdgeChunks(generation, layout)
		}
		generation.Cut.HistoryId = c.historyID
		generation.Cut.OriginalOpenGeneration = getOriginalOpenGeneration(generation.Cut)
		generation.Cut.OpenGeneration = 0
	}
	return c.writeSegment(ctx, segment)
}

func getOriginalOpenGeneration(cut *outboxpb.Cut) uint64 {
	return cmp.Or(cut.OpenGeneration, cut.OriginalOpenGeneration)
}

// recordFinalState takes the cut and the streams from a segment that ends with the restored generation.
func (c *copier) recordFinalState(segment *outboxpb.ArchiveSegment) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.cut = proto.CloneOf(archive.GetLastCut(segment))
	c.cut.OpenGeneration = getOriginalOpenGeneration(c.cut)
	for _, streams := range archive.ComputeFinalStreams(segment) {
		c.partitions[streams.Partition] = streams
	}
}

// recordSchema keeps the newest schema. schema may be nil.
func (c *copier) recordSchema(schema *genpinv1.Schema) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if schema.GetVersion() > c.schema.Version {
		c.schema = schema
	}
}

// recordBackfills skips a cut that changes no store's control, because no backfill begins or ends there.
func (c *copier) recordBackfills(cut *outboxpb.Cut) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(cut.ChangedStores) == 0 {
		return
	}
	c.usedNames = append(c.usedNames, outboxpb.ListUsedNames(cut)...)
	for _, backfill := range cut.Backfills {
		if backfill.EndGeneration == cut.Generation && cut.Generation > c.archives.consistentGeneration {
			c.laterBackfills = append(c.laterBackfills, proto.CloneOf(backfill))
		}
	}
}

func (c *copier) copyBackup(ctx context.Context, shard int, selected backup.Backup) error {
	identity := c.source.shards[shard]
	storeName := apierror.GetStoreName(identity.Store)
	err := c.source.options.retryOperation(ctx, func(ctx context.Context) error {
		sourceErr, err := c.rewriteBackup(ctx, shard, selected)
		if err == nil {
			return nil
		}
		err = fmt.Errorf("copy the backup of %s shard %d at generation %d: %w", storeName, identity.Shard,
			selected.Generation, err)
		if errors.Is(sourceErr, storekit.ErrCorrupt) || backup.IsNotFound(sourceErr) {
			return newBackupDamage(err, shard, selected)
		}
		return err
	})
	if err == nil {
		c.source.options.Logger.Info("copied backup", "store", storeName, "shard", identity.Shard, "generation",
			selected.Generation)
	}
	return err
}

// rewriteBackup also returns its error as sourceErr if that came from reading selected. A copy that is damaged or
// missing when it is verified says nothing about the source.
func (c *copier) rewriteBackup(ctx context.Context, shard int, selected backup.Backup) (sourceErr, err error) {
	identity := c.source.shards[shard]
	input, err := c.source.history.GetBackups(identity).OpenBackup(ctx, selected)
	if err != nil {
		return err, err
	}
	defer input.Close()
	reader, err := checkpoint.NewReader(input, identity)
	if err != nil {
		return err, err
	}
	state := reader.State
	if state.HistoryId != c.source.historyID || state.Generation != selected.Generation || state.Control == nil {
		err := fmt.Errorf("%w: it holds generation %d of history %016x", storekit.ErrCorrupt, state.Generation,
			state.HistoryId)
		return err, err
	}
	c.recordSchema(state.Control.Schema)
	state.HistoryId = c.historyID
	state.Control.OpenGeneration = 0

	targetIdentity := proto.CloneOf(identity)
	targetIdentity.ClusterId = c.config.ClusterID
	snapshot := &checkpointSnapshot{reader: reader}
	writeCopy := func(output io.Writer) error { return checkpoint.Write(ctx, output, targetIdentity, snapshot, nil) }
	err = c.target.GetBackups(targetIdentity).WriteBackup(ctx, selected.Generation, backup.Backup{}, writeCopy,
		func() {})
	return snapshot.readErr, err
}

// checkpointSnapshot presents a checkpoint as a storekit.Snapshot.
type checkpointSnapshot struct {
	reader *checkpoint.Reader
	// readErr is the error that AppendChunk has returned.
	readErr error
}

func (s *checkpointSnapshot) GetState() *genpinv1.ReplicaState { return s.reader.State }

func (s *checkpointSnapshot) AppendChunk(buffer []byte, _ int) ([]byte, bool, error) {
	chunk, err := s.reader.ReadChunk()
	if errors.Is(err, io.EOF) {
		return buffer, true, nil
	}
	s.readErr = err
	return append(buffer, chunk...), false, err
}

func (*checkpointSnapshot) Close() {}
