package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/checkpoint"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/lineage"
)

// This file relates the backups of shards that contain each other (cluster.ShardID). Invariants:
//   - The empty object CLUSTER/STORE-splits/HISTORY/N exists before any backup of a shard with split count N does.
//   - A backup of a shard is also one of every shard that it contains, because checkpoint.NewReader leaves out the other keys.
//   - The backups of a shard are removed only once all its keys are in RetainedCount backups of its descendants, which
//     the archive has reached, and which are not older than the shard's own. A replica that has not divided the shard may
//     have written later ones than its halves have, and the archive is trimmed to those.

func (l *location) getSplitRecords(store genpinv1.Store) *location {
	return l.narrow(fmt.Sprintf("%s/%s-splits/%016x/", l.clusterID, apierror.GetStoreName(store), l.historyID))
}

// FindSplitCount returns the highest split count of the store's shards that may have a backup.
func (h *History) FindSplitCount(ctx context.Context, store genpinv1.Store, initialCount int) (splitCount uint32, _ error) {
	records := h.getSplitRecords(store)
	keys, err := records.listKeys(ctx)
	for _, key := range keys {
		recorded, err := strconv.ParseUint(strings.TrimPrefix(key, records.prefix), 10, 32)
		if err == nil && cluster.IsValidSplitCount(initialCount, uint32(recorded)) {
			splitCount = max(splitCount, uint32(recorded))
		}
	}
	return splitCount, err
}

// ListShards returns the shards that the store has after FindSplitCount splits, ascending.
func (h *History) ListShards(ctx context.Context, store genpinv1.Store, initialCount int) ([]*genpinv1.ShardIdentity, error) {
	splitCount, err := h.FindSplitCount(ctx, store, initialCount)
	if err != nil {
		return nil, err
	}
	var shards []*genpinv1.ShardIdentity
	shardCount := uint32(initialCount) << splitCount
	for index := range shardCount {
		shards = append(shards, &genpinv1.ShardIdentity{
			ClusterId: h.clusterID, Store: store, Shard: index, ShardCount: shardCount, SplitCount: splitCount,
		})
	}
	return shards, nil
}

// recordSplit must precede each backup.
func (r *Repository) recordSplit(ctx context.Context) error {
	if r.shard.SplitCount == 0 {
		return nil
	}
	key := fmt.Sprint(r.getSplitRecords(r.shard.Store).prefix, r.shard.SplitCount)
	if exists, err := r.hasObject(ctx, key); err != nil || exists {
		return err
	}
	return r.writeBytes(ctx, key, nil)
}

// GetHistory returns the history that r belongs to, which shares its bucket.
func (r *Repository) GetHistory() *History { return &History{r.narrow(r.clusterID + "/")} }

func (r *Repository) getRelative(id cluster.ShardID) *Repository {
	relative := r.GetHistory().GetBackups(checkpoint.GetRelative(r.shard, id))
	relative.retention = r.retention
	return relative
}

// FindStoreSplitCount is FindSplitCount of the shard's store.
func (r *Repository) FindStoreSplitCount(ctx context.Context) (uint32, error) {
	return r.GetHistory().FindSplitCount(ctx, r.shard.Store, int(r.shard.ShardCount>>r.shard.SplitCount))
}

// listRelatives returns the shard's ancestors, the shard, and those of its descendants that may have a backup.
func (r *Repository) listRelatives(ctx context.Context) (relatives []cluster.ShardID, _ error) {
	maxSplitCount, err := r.FindStoreSplitCount(ctx)
	for splitCount := range r.shard.SplitCount + 1 {
		relatives = append(relatives, cluster.GetShardID(r.shard).GetAncestor(splitCount))
	}
	for index := len(relatives) - 1; index < len(relatives) && relatives[index].SplitCount < maxSplitCount; index++ {
		halves := relatives[index].GetHalves()
		relatives = append(relatives, halves[:]...)
	}
	return relatives, err
}

// ListUsableBackups returns the verified backups of the shard and of its ancestors, newest first. They are for OpenBackup only.
func (r *Repository) ListUsableBackups(ctx context.Context) (usable []Backup, _ error) {
	// An ancestor is listed before the descendants whose backups replace its own.
	for splitCount := range r.shard.SplitCount + 1 {
		owner := r.getRelative(cluster.GetShardID(r.shard).GetAncestor(splitCount))
		backups, err := owner.ListBackups(ctx)
		if err != nil {
			return nil, err
		}
		for index := range backups {
			backups[index].ancestry = r.shard.SplitCount - splitCount
		}
		usable = append(backups, usable...)
	}
	slices.SortStableFunc(usable, func(a, b Backup) int { return cmp.Compare(b.Generation, a.Generation) })
	return usable, nil
}

// getOwner returns the repository that has backup, a result of ListBackups or ListUsableBackups.
func (r *Repository) getOwner(backup Backup) *Repository {
	return r.getRelative(cluster.GetShardID(r.shard).GetAncestor(r.shard.SplitCount - backup.ancestry))
}

// RemoveReplacedBackups removes all objects of the shard's ancestors that no restore needs any more. path is the
// caller's lineage.
func (r *Repository) RemoveReplacedBackups(ctx context.Context, outboxSetCount int, path lineage.Lineage) error {
	for splitCount := range r.shard.SplitCount {
		ancestor := r.getRelative(cluster.GetShardID(r.shard).GetAncestor(splitCount))
		keys, err := ancestor.listKeys(ctx)
		if err != nil {
			return err
		}
		if len(keys) == 0 {
			continue
		}
		archived, err := r.GetHistory().FindArchivedGeneration(ctx, outboxSetCount, path)
		if err != nil {
			return err
		}
		var newest uint64
		if backups := DropSkipped(ancestor.findBackups(keys), path); len(backups) > 0 {
			newest = backups[0].Generation
		}
		isReplaced, err := ancestor.isReplaced(ctx, r.shard.SplitCount, newest, archived, path)
		for index := 0; isReplaced && err == nil && index < len(keys); index++ {
			err = ancestor.removeObject(ctx, keys[index])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// isReplaced reports whether each key of the shard is in a descendant, of at most maxSplitCount, that has RetainedCount
// backups of which the older is not above archivedGeneration, and one from before the retention. None of those may be
// below minGeneration.
func (r *Repository) isReplaced(
	ctx context.Context, maxSplitCount uint32, minGeneration, archivedGeneration uint64, path lineage.Lineage,
) (bool, error) {
	if r.shard.SplitCount >= maxSplitCount {
		return false, nil
	}
	for _, id := range cluster.GetShardID(r.shard).GetHalves() {
		half := r.getRelative(id)
		backups, err := half.ListBackups(ctx)
		if err != nil {
			return false, err
		}
		backups = slices.DeleteFunc(DropSkipped(backups, path), func(backup Backup) bool { return backup.Generation < minGeneration })
		retentionStart, err := half.FindRetentionStart(ctx, backups)
		if err != nil {
			return false, err
		}
		hasRetention := retentionStart.Generation != 0
		if hasRetention && len(backups) >= RetainedCount && backups[RetainedCount-1].Generation <= archivedGeneration {
			continue
		}
		if isReplaced, err := half.isReplaced(ctx, maxSplitCount, minGeneration, archivedGeneration, path); err != nil || !isReplaced {
			return false, err
		}
	}
	return true, nil
}
