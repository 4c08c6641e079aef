package archive

import (
	"context"
	"fmt"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/outbox/outboxpb"
	"github.com/bilmora/genpin/internal/store/backup"
)

// The trim generation of a cut rests on the reports of the store hosts, and a host that lacks its mount of the backup location
// reports backups that only it has. So each outbox node trims only below the backups that it has listed itself. The archive
// in every node's location then reaches back to the backups in that location.

// ConfirmTrimGeneration lists the backups and lowers the trim generation of head to the oldest one that is retained, or to 0 if a
// shard has none. It returns an error if a listing fails, which changes nothing, or if a shard's newest backup is below that of head.
func (a *Archive) ConfirmTrimGeneration(head *outboxpb.Cut) (isListed bool, failure error) {
	confirmed := head.TrimGeneration
	for index, kind := range cluster.StoreKinds {
		for shard := 0; shard < a.config.GetStore(kind).ShardCount && head.TrimGeneration > 0; shard++ {
			identity := &genpinv1.ShardIdentity{ClusterId: a.config.ClusterID, Store: genpinv1.Store_STORE_FEATURE + genpinv1.Store(index), Shard: uint32(shard)}
			backups, err := a.listBackups(identity, head.HistoryId)
			if err != nil {
				return false, err
			}
			var newest, oldest uint64
			if len(backups) > 0 {
				newest, oldest = backups[0].Generation, backups[min(len(backups), backup.RetainedCount)-1].Generation
			}
			confirmed = min(confirmed, oldest)
			if newest < head.TrimGeneration {
				failure = fmt.Errorf("backup_url has no backup of %s store shard %d at or above generation %d, which its host reports; "+
					"check that all nodes reach one location", kind, shard, head.TrimGeneration)
			}
		}
	}
	a.confirmedTrim.Store(&confirmed)
	return true, failure
}

// GetConfirmedTrimGeneration returns the generation through which this node may discard, which is 0 until it has listed the backups.
func (a *Archive) GetConfirmedTrimGeneration() uint64 {
	if confirmed := a.confirmedTrim.Load(); confirmed != nil {
		return *confirmed
	}
	return 0
}

// GetTrimGeneration returns the generation after which this node archives and delivers. That is the confirmed one, or that of
// head until the node has listed the backups. head may be nil.
func (a *Archive) GetTrimGeneration(head *outboxpb.Cut) uint64 {
	if confirmed := a.confirmedTrim.Load(); confirmed != nil {
		return *confirmed
	}
	return head.GetTrimGeneration()
}

func (a *Archive) listBackups(shard *genpinv1.ShardIdentity, historyID uint64) (backups []backup.Backup, err error) {
	err = a.runWithIdleTimeout(a.idleTimeout, func(ctx context.Context) error {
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
