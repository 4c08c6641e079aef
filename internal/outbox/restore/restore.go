// Package restore creates a cluster from the backups and the archive of a lost one. See journal/archive-and-restore.md.
//
// It copies each shard's backup and the archive up to one generation to the new cluster's prefix of the backup
// location, and then writes a manifest. The new outbox begins with the manifest's genesis record, and the empty stores
// recover as they always do. Invariants:
//   - No object of the lost cluster is changed, and the new cluster cannot start before the manifest exists.
//   - The new cluster has another cluster_id, so it refuses the tokens and the data directories of the lost one.
//   - Its generations and stream epochs are above all of the lost cluster's.
//   - The manifest reports every archived transaction that the restored cluster lacks.
package restore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/bilmora/genpin/internal/archive"
	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/token"
)

// DefaultRetryTimeout is the default of Options.RetryTimeout.
const DefaultRetryTimeout = 5 * time.Minute

// Options say what to restore.
type Options struct {
	// SourceID is the cluster_id of the lost cluster.
	SourceID string
	// MaxGeneration bounds the restored generation, unless it is 0.
	MaxGeneration uint64
	// Time, unless it is zero, sets MaxGeneration to the newest generation that the outbox had proposed by then.
	Time time.Time
	// IsExact refuses to restore an earlier generation than MaxGeneration.
	IsExact bool
	// KeepsLaterWrites continues past the writes that an outbox set has not archived. The result then has transactions
	// without those that were acknowledged before them.
	KeepsLaterWrites bool
	// RetryTimeout bounds the sum of the delays between the attempts of one operation on the backup location.
	RetryTimeout time.Duration
	Logger       *slog.Logger
}

// Run restores a lost cluster into the one that config describes, and returns the manifest. If that was done before
// with the same options and the cluster has not started, it only returns the manifest, or an error if the source has
// advanced since.
func Run(ctx context.Context, config *cluster.Config, options *Options) (*outboxpb.RestoreManifest, error) {
	manifest, err := restoreCluster(ctx, config, options)
	if err != nil {
		return nil, err
	}
	// This is no error, because the nodes may run as the caller, who may be unable to change an owner.
	if err := backup.CopyOwner(ctx, config.BackupURL, options.SourceID, config.ClusterID); err != nil {
		options.Logger.Warn("cannot give the restored files the owner of the source; "+
			"unless the nodes run as the current user, "+
			"change the owner of the new cluster's directory in backup_url", "cluster_id", config.ClusterID, "error",
			err)
	}
	return manifest, nil
}

func restoreCluster(ctx context.Context, config *cluster.Config, options *Options) (*outboxpb.RestoreManifest, error) {
	if options.SourceID == config.ClusterID {
		return nil, fmt.Errorf("the cluster file has the cluster_id %q of the lost cluster; "+
			"put a new one in it, so that the old tokens are refused", options.SourceID)
	}
	previous, err := findUnusedRestore(ctx, config, options)
	if err != nil {
		return nil, err
	}
	lost, err := openSource(ctx, config, options)
	if err != nil {
		return nil, err
	}
	defer lost.history.Close()
	if !options.Time.IsZero() {
		if options.MaxGeneration, err = lost.findGenerationAt(ctx, options.Time); err != nil {
			return nil, err
		}
	}
	isRepetition := previous != nil && previous.MaxGeneration == options.MaxGeneration &&
		previous.KeepsLaterWrites == options.KeepsLaterWrites
	if isRepetition {
		return previous, lost.checkUnchanged(config.ClusterID, previous)
	}
	objects := lost.objects.clone()
	historyID := token.NewHistoryID()
	var damages []error
	for {
		manifest, err := restoreObjects(ctx, config, lost, objects, historyID)
		damage, isDamage := errors.AsType[*damageError](err)
		if !isDamage {
			if err != nil {
				err = errors.Join(append([]error{err}, damages...)...)
			}
			return manifest, err
		}
		options.Logger.Warn("starting again without a damaged object", "error", damage)
		damages = append(damages, damage)
		damage.exclude(objects)
	}
}

// restoreObjects makes one attempt. It returns a damageError if another may succeed with fewer objects.
func restoreObjects(ctx context.Context, config *cluster.Config, lost *source, objects *inventory, historyID uint64,
) (*outboxpb.RestoreManifest, error) {
	aligned := newAlignedArchives(&config.Outbox, objects, lost.readSegment)
	if err := aligned.align(ctx, lost.options); err != nil {
		return nil, err
	}
	selected, err := aligned.createPlan()
	if err != nil {
		limit := lost.options.MaxGeneration
		if oldest := objects.findOldestCommonGeneration(); limit != 0 && limit < oldest {
			err = fmt.Errorf("generation %d is below generation %d, the oldest that the backups reach",
				limit, oldest)
		}
		return nil, err
	}
	if lost.options.IsExact && selected.generation != lost.options.MaxGeneration {
		return nil, fmt.Errorf("generation %d cannot be restored; the newest before it that can is %d",
			lost.options.MaxGeneration, selected.generation)
	}
	lost.options.Logger.Info("copying backups and archive", "generation", selected.generation, "oldest_backup",
		selected.oldestBackup)
	attempt := &copier{
		config: config, source: lost, archives: aligned, plan: selected, historyID: historyID,
		target: lost.history.GetRestoreTarget(config.ClusterID, historyID),
	}
	return attempt.run(ctx)
}

// damageError names an object that another plan may avoid.
type damageError struct {
	error
	exclude func(*inventory)
}

func newSegmentDamage(err error, set int, key backup.Segment) error {
	return &damageError{err, func(objects *inventory) {
		objects.archives[set] = slices.DeleteFunc(objects.archives[set],
			func(other backup.Segment) bool { return other == key })
	}}
}

func newBackupDamage(err error, shard int, damaged backup.Backup) error {
	return &damageError{err, func(objects *inventory) {
		objects.backups[shard] = slices.DeleteFunc(objects.backups[shard],
			func(other backup.Backup) bool { return other == damaged })
	}}
}

// findUnusedRestore returns the manifest of a finished restore from which the cluster has not started, or nil.
// It refuses the restore of another source.
func findUnusedRestore(
	ctx context.Context, config *cluster.Config, options *Options,
) (*outboxpb.RestoreManifest, error) {
	records, err := readClusterRecords(ctx, config.BackupURL, config.ClusterID, options)
	if err != nil || records.Manifest == nil || records.HasStarted {
		return nil, err
	}
	manifest, err := archive.DecodeManifest(records.Manifest, config)
	if err != nil {
		return nil, err
	}
	if manifest.SourceClusterId != options.SourceID {
		return nil, fmt.Errorf("cluster %q is a restore of cluster %q; put a new cluster_id in the cluster file",
			config.ClusterID, manifest.SourceClusterId)
	}
	return manifest, nil
}
