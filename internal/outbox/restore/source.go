package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/archive"
	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/entry"
	"github.com/bilmora/genpin/internal/lineage"
	"github.com/bilmora/genpin/internal/outbox/sequencer"
	"github.com/bilmora/genpin/internal/outboxpb"
)

// source reads the objects of the lost cluster, and repeats the reads that fail.
type source struct {
	options   *Options
	historyID uint64
	history   *backup.History
	// shards is numbered across the stores. A store has those of the last split of which a backup was begun.
	shards []*genpinv1.ShardIdentity
	// lineage is that of the newest intact segment.
	lineage lineage.Lineage
	// lastEpoch is the highest epoch that the lost cluster has claimed or archived.
	lastEpoch uint64
	// objects is the listing at the beginning of the restore, without the generations that lineage has skipped.
	objects *inventory
	// archiveEnds is as RestoreManifest.SourceArchiveEnds.
	archiveEnds []uint64
}

// openSource lists the objects of the lost cluster. The caller must close its history.
func openSource(ctx context.Context, config *cluster.Config, options *Options) (*source, error) {
	clusterID := options.SourceID
	records, err := readClusterRecords(ctx, config.BackupURL, clusterID, options)
	switch {
	case err != nil:
		return nil, err
	case records.AnyKey == "":
		return nil, fmt.Errorf("backup_url has nothing of a cluster %q", clusterID)
	case records.IsRestoreIncomplete():
		return nil, fmt.Errorf("cluster %q is itself an unfinished restore; "+
			"restore from the cluster that it was copied from", clusterID)
	case len(records.ArchivedHistories) == 0:
		return nil, fmt.Errorf("cluster %q has no archive, and its backups alone are not consistent with each other; "+
			"load a new cluster from the source", clusterID)
	case len(records.ArchivedHistories) > 1:
		return nil, fmt.Errorf("cluster %q has archives of the histories %016x; move all but one out of %s/outbox-0/",
			clusterID, records.ArchivedHistories, clusterID)
	}
	lost := &source{options: options, historyID: records.ArchivedHistories[0]}
	if lost.history, err = backup.OpenHistory(ctx, config.BackupURL, clusterID, lost.historyID); err != nil {
		return nil, err
	}
	// A lost cluster can no longer be asked to mark its location. With a marker, a lost mount is not taken for damage.
	if !slices.Contains(records.MarkedHistories, lost.historyID) {
		lost.history = lost.history.IgnoreMarker()
	}
	if err := lost.listObjects(ctx, config); err != nil {
		return nil, errors.Join(err, lost.history.Close())
	}
	return lost, nil
}

func readClusterRecords(
	ctx context.Context, bucketURL, clusterID string, options *Options,
) (*backup.ClusterRecords, error) {
	return retryRead(ctx, options, func(ctx context.Context) (*backup.ClusterRecords, error) {
		return backup.ReadClusterRecords(ctx, bucketURL, clusterID)
	})
}

func (s *source) listObjects(ctx context.Context, config *cluster.Config) (err error) {
	s.objects = &inventory{}
	if s.lastEpoch, err = retryRead(ctx, s.options, s.history.FindLastEpoch); err != nil {
		return err
	}
	var newestCut *outboxpb.Cut
	for set := range config.Outbox.Sets {
		segments, err := retryRead(ctx, s.options, s.history.GetArchive(set).ListSegments)
		if err != nil {
			return err
		}
		s.objects.archives = append(s.objects.archives, segments)
		s.archiveEnds = append(s.archiveEnds, segments.GetEnd())
		s.lastEpoch = max(s.lastEpoch, lineage.GetEpoch(segments.GetEnd()))
		newest, err := s.readNewestSegment(ctx, set, segments)
		if err != nil {
			return err
		}
		if newest != nil && archive.GetLastCut(newest).Generation > newestCut.GetGeneration() {
			newestCut = archive.GetLastCut(newest)
			s.lineage = newest.Lineage
		}
	}
	// Other counts in the cluster file must not be mistaken for missing objects.
	if newestCut != nil {
		if err := archive.CheckLayout(newestCut, config); err != nil {
			return err
		}
	}
	for set, segments := range s.objects.archives {
		s.objects.archives[set] = segments.DropSkipped(s.lineage)
	}
	for _, store := range sequencer.Stores {
		shards, err := retryRead(ctx, s.options, func(ctx context.Context) ([]*genpinv1.ShardIdentity, error) {
			return s.history.ListShards(ctx, store, int(entry.NewLayout(config).GetShardCount(store)))
		})
		if err != nil {
			return err
		}
		s.shards = append(s.shards, shards...)
	}
	for _, shard := range s.shards {
		backups, err := retryRead(ctx, s.options, s.history.GetBackups(shard).ListUsableBackups)
		if err != nil {
			return err
		}
		s.objects.backups = append(s.objects.backups, backup.DropSkipped(backups, s.lineage))
	}
	return nil
}

// readNewestSegment returns the newest intact one of segments, or nil.
func (s *source) readNewestSegment(
	ctx context.Context, set int, segments backup.Segments,
) (*outboxpb.ArchiveSegment, error) {
	for _, key := range slices.Backward(segments) {
		segment, err := s.readSegment(ctx, segmentID{set, key})
		if _, isDamage := errors.AsType[*damageError](err); !isDamage {
			return segment, err
		}
	}
	return nil, nil
}

// readSegment is a segmentReader.
func (s *source) readSegment(ctx context.Context, id segmentID) (*outboxpb.ArchiveSegment, error) {
	segment, err := retryRead(ctx, s.options, func(ctx context.Context) (*outboxpb.ArchiveSegment, error) {
		return archive.ReadSegment(ctx, s.history.GetArchive(id.set), id.set, s.historyID, id.key)
	})
	if errors.Is(err, archive.ErrDamaged) {
		return nil, newSegmentDamage(err, id.set, id.key)
	}
	return segment, err
}

// readBackfillNames returns no names if their object is damaged.
func (s *source) readBackfillNames(ctx context.Context) (outboxpb.EndedNames, error) {
	names, err := retryRead(ctx, s.options, func(ctx context.Context) (outboxpb.EndedNames, error) {
		return archive.ReadBackfillNames(ctx, s.history.GetArchive(0))
	})
	if errors.Is(err, archive.ErrDamaged) {
		s.options.Logger.Warn("the list of backfill names is damaged; "+
			"the restored cluster refuses only those in the copied archive", "error", err)
		return nil, nil
	}
	if err != nil {
		return nil, fmt.Errorf("read the backfill names: %w", err)
	}
	return names, nil
}

// checkUnchanged returns an error if s has archived generations that the restore of manifest into targetID has not
// seen.
func (s *source) checkUnchanged(targetID string, manifest *outboxpb.RestoreManifest) error {
	for set, end := range s.archiveEnds {
		// The manifest of an earlier release has no ends.
		seenEnd := manifest.SourceCut.Generation
		if set < len(manifest.SourceArchiveEnds) {
			seenEnd = manifest.SourceArchiveEnds[set]
		}
		if end > seenEnd {
			return fmt.Errorf("cluster %q is an earlier restore of generation %d, "+
				"but the archive of cluster %q now reaches generation %d; "+
				"put a new cluster_id in the cluster file, and repeat the command", targetID,
				manifest.SourceCut.Generation, s.options.SourceID, end)
		}
	}
	return nil
}
