package restore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/archive"
	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/checkpoint"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/storekit"
)

// concurrentCopyCount objects are copied at a time.
const concurrentCopyCount = 12

// copier carries out one plan. The copies belong to a new history, and say that the cluster is closed: the stores
// then keep no old versions while they replay, and nothing is published before the genesis record.
type copier struct {
	config *cluster.Config
	source *source
	plan   *plan
	// archives is indexed by set, and includes the derived segments.
	archives []backup.Segments
	// derived has the segments of the plan that the source lacks.
	derived   map[segmentID]*outboxpb.ArchiveSegment
	terms     *termChecker
	historyID uint64
	logger    *slog.Logger

	// mutex guards what the copies have shown about the restored generation.
	mutex      sync.Mutex
	schema     *genpinv1.Schema
	cut        *outboxpb.Cut
	partitions []*outboxpb.PartitionStreams
	// usedNames has the backfill names of the copied cuts.
	usedNames outboxpb.EndedNames
}

func (c *copier) run(ctx context.Context) (*outboxpb.RestoreManifest, error) {
	bucketURL := c.config.BackupURL
	if err := backup.BeginRestore(ctx, bucketURL, c.config.ClusterID, c.historyID); err != nil {
		return nil, err
	}
	targets := make([]*backup.SegmentRepository, len(c.plan.chains))
	for set := range targets {
		var err error
		if targets[set], err = backup.OpenSegments(ctx, bucketURL, c.config.ClusterID, set, c.historyID); err != nil {
			return nil, err
		}
		defer targets[set].Close()
	}
	if err := c.copyObjects(ctx, targets); err != nil {
		return nil, err
	}
	manifest := newManifest(c.source.clusterID, c.historyID, c.plan.oldestBackup, c.cut, c.schema, c.partitions)
	manifest.SourceArchiveEnds = c.source.archiveEnds
	storedNames, err := archive.ReadBackfillNames(ctx, c.source.archives[0])
	if errors.Is(err, archive.ErrDamaged) {
		c.logger.Warn("the list of backfill names is damaged; the restored cluster refuses only those in the copied archive", "error", err)
	} else if err != nil {
		return nil, fmt.Errorf("read the backfill names: %w", err)
	}
	manifest.Genesis.EndedNameHashes = outboxpb.MergeNames(storedNames, c.usedNames)
	for set, target := range targets {
		if _, err := archive.WriteSegment(ctx, target, newGenesisSegment(manifest, &c.config.Outbox, set)); err != nil {
			return nil, err
		}
	}
	encoded, err := archive.EncodeManifest(manifest)
	if err != nil {
		return nil, err
	}
	return manifest, backup.FinishRestore(ctx, bucketURL, c.config.ClusterID, c.historyID, encoded)
}

func (c *copier) copyObjects(ctx context.Context, targets []*backup.SegmentRepository) error {
	c.schema = &genpinv1.Schema{}
	c.partitions = make([]*outboxpb.PartitionStreams, c.config.Outbox.PartitionCount)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentCopyCount)
	for set, chain := range c.plan.chains {
		for _, key := range chain {
			group.Go(func() error { return c.copySegment(ctx, targets[set], segmentID{set, key}) })
		}
	}
	for shard, selected := range c.plan.backups {
		if selected.Generation != 0 {
			group.Go(func() error { return c.copyBackup(ctx, shard, selected) })
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if shards := c.terms.listMismatchedBackups(); len(shards) > 0 {
		err := fmt.Errorf("the backups of %d shards have another term than the archive for their generation, as after a rollback of all disks", len(shards))
		return newBackupDamage(err, c.plan, shards...)
	}
	return nil
}

// readSegment returns a segment that the caller may modify.
func (c *copier) readSegment(ctx context.Context, id segmentID) (*outboxpb.ArchiveSegment, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if segment, isDerived := c.derived[id]; isDerived {
		return proto.CloneOf(segment), nil
	}
	return c.source.readSegment(ctx, id)
}

func (c *copier) copySegment(ctx context.Context, target *backup.SegmentRepository, id segmentID) error {
	segment, err := c.readSegment(ctx, id)
	if err != nil {
		return err
	}
	segment = archive.TruncateSegment(segment, c.plan.generation)
	if err := c.terms.checkSegment(id, segment); err != nil {
		return err
	}
	if id.key.Through >= c.plan.generation {
		if err := c.addMissingTable(ctx, segment); err != nil {
			return err
		}
		c.recordFinalState(segment)
	}
	for _, generation := range segment.Generations {
		c.recordSchema(generation.Cut.Schema)
		c.recordBackfillNames(generation.Cut)
		generation.Cut.HistoryId = c.historyID
		generation.Cut.OpenGeneration = 0
	}
	_, err = archive.WriteSegment(ctx, target, segment)
	return err
}

// addMissingTable gives a segment that ends with the restored generation a stream table that is valid for it.
func (c *copier) addMissingTable(ctx context.Context, segment *outboxpb.ArchiveSegment) error {
	if archive.HasTableAt(segment, archive.GetLastCut(segment)) {
		return nil
	}
	set := int(segment.Set)
	streams, oldestRequired, err := archive.CollectStreams(c.archives[set], c.plan.generation, func(key backup.Segment) (*outboxpb.ArchiveSegment, error) {
		return c.readSegment(ctx, segmentID{set, key})
	})
	if err != nil {
		return err
	}
	if streams == nil {
		err := fmt.Errorf("the archive of outbox set %d lacks the streams at generation %d, because it lacks generation %d", set, c.plan.generation, oldestRequired)
		return &damageError{err, func(objects *inventory) {
			objects.archives[set] = slices.DeleteFunc(objects.archives[set], func(key backup.Segment) bool { return key.After >= oldestRequired })
		}}
	}
	segment.Partitions = streams
	return nil
}

// recordFinalState takes the cut and the streams from a segment that ends with the restored generation.
func (c *copier) recordFinalState(segment *outboxpb.ArchiveSegment) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.cut = proto.CloneOf(archive.GetLastCut(segment))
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

// recordBackfillNames skips a cut that changes no store's control, because that has no new name.
func (c *copier) recordBackfillNames(cut *outboxpb.Cut) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(cut.ChangedStores) > 0 {
		c.usedNames = append(c.usedNames, outboxpb.ListUsedNames(cut)...)
	}
}

func (c *copier) copyBackup(ctx context.Context, shard int, selected backup.Backup) error {
	identity := c.source.shards[shard]
	err := c.rewriteBackup(ctx, shard, selected)
	if err == nil {
		c.logger.Info("copied backup", "store", apierror.GetStoreName(identity.Store), "shard", identity.Shard, "generation", selected.Generation)
		return nil
	}
	err = fmt.Errorf("copy the backup of %s shard %d at generation %d: %w", apierror.GetStoreName(identity.Store), identity.Shard, selected.Generation, err)
	if errors.Is(err, storekit.ErrCorrupt) || backup.IsNotFound(err) {
		return newBackupDamage(err, c.plan, shard)
	}
	return err
}

func (c *copier) rewriteBackup(ctx context.Context, shard int, selected backup.Backup) error {
	identity := c.source.shards[shard]
	sourceRepository, err := backup.Open(ctx, c.config.BackupURL, identity, c.source.historyID)
	if err != nil {
		return err
	}
	defer sourceRepository.Close()
	input, err := sourceRepository.OpenBackup(ctx, selected)
	if err != nil {
		return err
	}
	defer input.Close()
	reader, err := checkpoint.NewReader(input, identity)
	if err != nil {
		return err
	}
	state := reader.State
	if state.HistoryId != c.source.historyID || state.Generation != selected.Generation || state.Control == nil {
		return fmt.Errorf("%w: it holds generation %d of history %016x", storekit.ErrCorrupt, state.Generation, state.HistoryId)
	}
	c.terms.recordBackup(shard, state.LastCut)
	c.recordSchema(state.Control.Schema)
	state.HistoryId = c.historyID
	state.Control.OpenGeneration = 0

	targetIdentity := proto.CloneOf(identity)
	targetIdentity.ClusterId = c.config.ClusterID
	targetRepository, err := backup.Open(ctx, c.config.BackupURL, targetIdentity, c.historyID)
	if err != nil {
		return err
	}
	defer targetRepository.Close()
	writeCopy := func(output io.Writer) error {
		return checkpoint.Write(ctx, output, targetIdentity, checkpointSnapshot{reader}, nil)
	}
	return targetRepository.WriteBackup(ctx, selected.Generation, backup.Backup{}, writeCopy, func() {})
}

// checkpointSnapshot presents a checkpoint as a storekit.Snapshot.
type checkpointSnapshot struct{ reader *checkpoint.Reader }

func (s checkpointSnapshot) GetState() *genpinv1.ReplicaState { return s.reader.State }

func (s checkpointSnapshot) AppendChunk(buffer []byte, _ int) ([]byte, bool, error) {
	chunk, err := s.reader.ReadChunk()
	if errors.Is(err, io.EOF) {
		return buffer, true, nil
	}
	return append(buffer, chunk...), false, err
}

func (checkpointSnapshot) Close() {}
