// Package restore creates a cluster from the backups and the archive of a lost one. See journal/archive-and-restore.md.
//
// It copies each shard's backup and the archive up to one generation to the new cluster's prefix of the backup location, and
// then writes a manifest. The new outbox begins with the manifest's genesis record, and the empty stores recover as they always do.
// Invariants:
//   - No object of the lost cluster is changed, and the new cluster cannot start before the manifest exists.
//   - The new cluster has another cluster_id, so it refuses the tokens and the data directories of the lost one.
//   - Its generations and stream epochs are above all of the lost cluster's.
package restore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/archive"
	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/entry"
	"github.com/bilmora/genpin/internal/outbox/sequencer"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/token"
)

// source is the lost cluster.
type source struct {
	clusterID string
	historyID uint64
	// shards is numbered across the stores.
	shards []*genpinv1.ShardIdentity
	// archives is indexed by set.
	archives []*backup.SegmentRepository
	// archiveEnds is as RestoreManifest.SourceArchiveEnds.
	archiveEnds []uint64
}

// Run restores the cluster sourceID into the one that config describes, and returns the manifest. If that was done before and
// the cluster has not started, it only returns the manifest, or an error if the source has advanced since.
func Run(ctx context.Context, config *cluster.Config, sourceID string, logger *slog.Logger) (*outboxpb.RestoreManifest, error) {
	manifest, err := restoreCluster(ctx, config, sourceID, logger)
	if err != nil {
		return nil, err
	}
	// This is no error, because the nodes may run as the caller, who may be unable to change an owner.
	if err := backup.CopyOwner(ctx, config.BackupURL, sourceID, config.ClusterID); err != nil {
		logger.Warn("cannot give the restored files the owner of the source; unless the nodes run as the current user, "+
			"change the owner of the new cluster's directory in backup_url", "cluster_id", config.ClusterID, "error", err)
	}
	return manifest, nil
}

func restoreCluster(ctx context.Context, config *cluster.Config, sourceID string, logger *slog.Logger) (*outboxpb.RestoreManifest, error) {
	if sourceID == config.ClusterID {
		return nil, fmt.Errorf("the cluster file has the cluster_id %q of the lost cluster; put a new one in it, so that the old tokens are refused", sourceID)
	}
	if manifest, err := findUnusedRestore(ctx, config, sourceID); manifest != nil || err != nil {
		return manifest, err
	}
	lost, err := findSource(ctx, config, sourceID)
	if err != nil {
		return nil, err
	}
	for set := range config.Outbox.Sets {
		repository, err := backup.OpenSegments(ctx, config.BackupURL, sourceID, set, lost.historyID)
		if err != nil {
			return nil, err
		}
		defer repository.Close()
		lost.archives = append(lost.archives, repository)
	}
	objects, err := lost.listObjects(ctx, config)
	if err != nil {
		return nil, err
	}
	for _, segments := range objects.archives {
		lost.archiveEnds = append(lost.archiveEnds, segments.GetEnd())
	}
	var damages []error
	for {
		manifest, err := lost.restoreObjects(ctx, config, objects, logger)
		damage, isDamage := errors.AsType[*damageError](err)
		if !isDamage {
			if err != nil {
				err = errors.Join(append([]error{err}, damages...)...)
			}
			return manifest, err
		}
		logger.Warn("starting again without a damaged object", "error", damage)
		damages = append(damages, damage)
		damage.exclude(objects)
	}
}

// restoreObjects makes one attempt. It returns a damageError if another may succeed with fewer objects.
func (s *source) restoreObjects(ctx context.Context, config *cluster.Config, objects *inventory, logger *slog.Logger) (*outboxpb.RestoreManifest, error) {
	objects, derived, err := extendArchives(&config.Outbox, objects, func(id segmentID) (*outboxpb.ArchiveSegment, error) { return s.readSegment(ctx, id) })
	if err != nil {
		return nil, err
	}
	selected, err := objects.createPlan()
	if err != nil {
		return nil, err
	}
	logger.Info("copying backups and archive", "generation", selected.generation, "oldest_backup", selected.oldestBackup)
	attempt := &copier{config: config, source: s, plan: selected, archives: objects.archives, derived: derived, terms: newTermChecker(selected.chains, selected.backups), historyID: token.NewHistoryID(), logger: logger}
	return attempt.run(ctx)
}

// readSegment returns a damageError if the segment is damaged or missing.
func (s *source) readSegment(ctx context.Context, id segmentID) (*outboxpb.ArchiveSegment, error) {
	segment, err := archive.ReadSegment(ctx, s.archives[id.set], id.set, s.historyID, id.key)
	if errors.Is(err, archive.ErrDamaged) {
		return nil, newSegmentDamage(err, id.set, id.key)
	}
	return segment, err
}

// damageError names an object that another plan may avoid.
type damageError struct {
	error
	exclude func(*inventory)
}

func newSegmentDamage(err error, set int, key backup.Segment) error {
	return &damageError{err, func(objects *inventory) {
		objects.archives[set] = slices.DeleteFunc(objects.archives[set], func(other backup.Segment) bool { return other == key })
	}}
}

func newBackupDamage(err error, selected *plan, shards ...int) error {
	return &damageError{err, func(objects *inventory) {
		for _, shard := range shards {
			objects.backups[shard] = slices.DeleteFunc(objects.backups[shard], func(other backup.Backup) bool { return other == selected.backups[shard] })
		}
	}}
}

// findUnusedRestore returns the manifest of a finished restore of sourceID from which the cluster has not started, or nil.
func findUnusedRestore(ctx context.Context, config *cluster.Config, sourceID string) (*outboxpb.RestoreManifest, error) {
	records, err := backup.ReadClusterRecords(ctx, config.BackupURL, config.ClusterID)
	if err != nil || records.Manifest == nil || records.HasStarted {
		return nil, err
	}
	manifest, err := archive.DecodeManifest(records.Manifest, config)
	if err != nil || manifest.SourceClusterId != sourceID {
		return nil, err
	}
	return manifest, checkSourceUnchanged(ctx, *config, manifest)
}

// checkSourceUnchanged returns an error if the source has archived generations that the restore of manifest has not seen.
func checkSourceUnchanged(ctx context.Context, config cluster.Config, manifest *outboxpb.RestoreManifest) error {
	targetID := config.ClusterID
	config.ClusterID = manifest.SourceClusterId
	for set := range config.Outbox.Sets {
		segments, err := backup.ListArchive(ctx, &config, set, manifest.SourceCut.HistoryId)
		if err != nil {
			return err
		}
		// The manifest of an earlier release has no ends.
		seenEnd := manifest.SourceCut.Generation
		if set < len(manifest.SourceArchiveEnds) {
			seenEnd = manifest.SourceArchiveEnds[set]
		}
		if end := segments.GetEnd(); end > seenEnd {
			return fmt.Errorf("cluster %q is an earlier restore of generation %d, but the archive of cluster %q now reaches generation %d; "+
				"put a new cluster_id in the cluster file, and repeat the command", targetID, manifest.SourceCut.Generation, config.ClusterID, end)
		}
	}
	return nil
}

func findSource(ctx context.Context, config *cluster.Config, clusterID string) (*source, error) {
	records, err := backup.ReadClusterRecords(ctx, config.BackupURL, clusterID)
	switch {
	case err != nil:
		return nil, err
	case records.AnyKey == "":
		return nil, fmt.Errorf("backup_url has nothing of a cluster %q", clusterID)
	case records.IsRestoreIncomplete():
		return nil, fmt.Errorf("cluster %q is itself an unfinished restore; restore from the cluster that it was copied from", clusterID)
	case len(records.ArchivedHistories) == 0:
		return nil, fmt.Errorf("cluster %q has no archive, and its backups alone are not consistent with each other; load a new cluster from the source", clusterID)
	case len(records.ArchivedHistories) > 1:
		return nil, fmt.Errorf("cluster %q has archives of the histories %016x; move all but one out of %s/outbox-0/", clusterID, records.ArchivedHistories, clusterID)
	}
	lost := &source{clusterID: clusterID, historyID: records.ArchivedHistories[0]}
	layout := entry.NewLayout(config)
	for _, store := range sequencer.Stores {
		for shard := range layout.GetShardCount(store) {
			lost.shards = append(lost.shards, &genpinv1.ShardIdentity{ClusterId: clusterID, Store: store, Shard: shard, ShardCount: layout.GetShardCount(store)})
		}
	}
	return lost, nil
}

func (s *source) listObjects(ctx context.Context, config *cluster.Config) (*inventory, error) {
	objects := &inventory{}
	for set := range config.Outbox.Sets {
		segments, err := s.listSegments(ctx, config, set)
		if err != nil {
			return nil, err
		}
		objects.archives = append(objects.archives, segments)
	}
	for _, shard := range s.shards {
		repository, err := backup.Open(ctx, config.BackupURL, shard, s.historyID)
		if err != nil {
			return nil, err
		}
		backups, err := repository.ListBackups(ctx)
		if err := errors.Join(err, repository.Close()); err != nil {
			return nil, err
		}
		objects.backups = append(objects.backups, backups)
	}
	return objects, nil
}

// listSegments also compares the cluster file with the newest intact segment, so that other counts are not mistaken for missing objects.
func (s *source) listSegments(ctx context.Context, config *cluster.Config, set int) (backup.Segments, error) {
	repository := s.archives[set]
	segments, err := repository.ListSegments(ctx)
	if err != nil {
		return nil, err
	}
	for _, key := range slices.Backward(segments) {
		segment, err := archive.ReadSegment(ctx, repository, set, s.historyID, key)
		if err == nil {
			return segments, archive.CheckLayout(archive.GetLastCut(segment), config)
		}
		if !errors.Is(err, archive.ErrDamaged) {
			return nil, err
		}
	}
	return segments, nil
}
