package archive

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/outboxpb"
)

// The trim generation of a cut rests on the reports of the store hosts, and a host that lacks its mount of the backup location
// reports backups that only it has. So each outbox node trims only below the backups that it has listed itself. The archive
// in every node's location then reaches back to the backups in that location.

// ConfirmTrimGeneration lists the backups and lowers the trim generation of head to the oldest one that is retained, or to 0 if a
// shard has none. It returns an error if a listing fails, which changes nothing, or if a shard's newest backup is below that of head.
// If that of head is 0, it lists only if needsBackupGeneration is true.
func (a *Archive) ConfirmTrimGeneration(head *outboxpb.Cut, needsBackupGeneration bool) (isListed bool, failure error) {
	confirmed := head.TrimGeneration
	var backupGeneration uint64 = math.MaxUint64
	segments := a.GetSegments()
	findArchivedGeneration := sync.OnceValues(func() (archived uint64, err error) {
		err = backup.RunWithIdleTimeout(a.lifetime, a.idleTimeout, func(ctx context.Context) error {
			archived, err = backup.FindArchivedGeneration(ctx, a.config, head.HistoryId)
			return err
		})
		return archived, err
	})
	for index, kind := range cluster.StoreKinds {
		for shard := 0; shard < a.config.GetStore(kind).ShardCount && (head.TrimGeneration > 0 || needsBackupGeneration); shard++ {
			identity := &genpinv1.ShardIdentity{ClusterId: a.config.ClusterID, Store: genpinv1.Store_STORE_FEATURE + genpinv1.Store(index), Shard: uint32(shard)}
			backups, err := a.listBackups(identity, head.HistoryId)
			if err != nil {
				return false, err
			}
			required, err := findRequiredGeneration(backups, segments, findArchivedGeneration)
			if err != nil {
				return false, err
			}
			confirmed = min(confirmed, required)
			if len(backups) > 0 {
				backupGeneration = min(backupGeneration, backups[0].Generation)
			}
			if head.TrimGeneration > 0 && (len(backups) == 0 || backups[0].Generation < head.TrimGeneration) {
				failure = fmt.Errorf("backup_url has no backup of %s store shard %d at or above generation %d, which its host reports; "+
					"check that all nodes reach one location", kind, shard, head.TrimGeneration)
			}
		}
	}
	if backupGeneration != math.MaxUint64 {
		a.backupGeneration.Store(backupGeneration)
	}
	a.confirmedTrim.Store(&confirmed)
	return true, failure
}

// findRequiredGeneration returns the generation from which a restore of the shard with backups may need segments. That is the
// second-newest backup, unless concurrent writers have written two that the archives of the sets have not reached.
func findRequiredGeneration(backups []backup.Backup, segments backup.Segments, findArchivedGeneration func() (uint64, error)) (uint64, error) {
	if len(backups) == 0 {
		return 0, nil
	}
	retainedCount := min(len(backups), backup.RetainedCount)
	required := backups[retainedCount-1].Generation
	// The zero Backup stands for a replay of the whole archive.
	for _, older := range slices.Concat(backups[retainedCount:], []backup.Backup{{}}) {
		// segments is also empty before the first listing, so only findArchivedGeneration shows that there is no archive.
		if len(segments) > 0 && older.Generation < segments[0].After {
			break
		}
		if archived, err := findArchivedGeneration(); err != nil || archived >= required {
			return required, err
		}
		required = older.Generation
	}
	return required, nil
}

// GetConfirmedTrimGeneration returns the generation through which this node may discard, which is 0 until it has listed the backups.
func (a *Archive) GetConfirmedTrimGeneration() uint64 {
	if confirmed := a.confirmedTrim.Load(); confirmed != nil {
		return *confirmed
	}
	return 0
}

// GetBackupGeneration returns the oldest of the shards' newest backups that ConfirmTrimGeneration has listed, or 0.
func (a *Archive) GetBackupGeneration() uint64 { return a.backupGeneration.Load() }

// GetTrimGeneration returns the generation after which this node archives and delivers. That is the confirmed one, or that of
// head until the node has listed the backups. head may be nil.
func (a *Archive) GetTrimGeneration(head *outboxpb.Cut) uint64 {
	if confirmed := a.confirmedTrim.Load(); confirmed != nil {
		return *confirmed
	}
	return head.GetTrimGeneration()
}

func (a *Archive) listBackups(shard *genpinv1.ShardIdentity, historyID uint64) (backups []backup.Backup, err error) {
	err = backup.RunWithIdleTimeout(a.lifetime, a.idleTimeout, func(ctx context.Context) error {
		repository, err := backup.Open(ctx, a.config.BackupURL, shard, historyID)
		if err != nil {
			return err
		}
		defer repository.Close()
		backups, err = repository.ListBackups(ctx)
		return err
	})
	return backups, err
}
