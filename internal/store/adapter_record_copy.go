package store

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/store/shard"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	recordCopyInterval = time.Second
	recordCopyTimeout  = 10 * time.Second
	// recordRefreshInterval separates the writes of an unchanged list, which restore it in a location that was marked anew.
	recordRefreshInterval = 10 * time.Minute
)

// externalStorage is the storage of an adapter, which cannot list its shards. It keeps a copy of the record's list in the
// backup location, so that a host which has lost its directory still deletes the shards that have moved away.
type externalStorage struct {
	adapterStorage
	// copiedShards is the list that the location had at the start. It is nil until that has been read.
	copiedShards atomic.Pointer[[]uint32]
	// isCopyMerged is set once the record has copiedShards, and so may replace the copy.
	isCopyMerged atomic.Bool
}

// DiscoverShards does not call the location itself, because the host applies no directive meanwhile.
func (s *externalStorage) DiscoverShards(context.Context) (ids []cluster.ShardID, _ error) {
	copied := s.copiedShards.Load()
	if copied == nil {
		return nil, errors.New("it has not yet read the list of its shards in backup_url")
	}
	for _, number := range *copied {
		id := cluster.UnpackShardID(number)
		if !id.IsValid(s.record.node.Config.GetStore(s.record.node.Spec.Store).ShardCount) {
			continue
		}
		if err := s.record.setHeld(number, true); err != nil {
			return nil, err
		}
		ids = append(ids, id)
	}
	s.isCopyMerged.Store(true)
	return ids, nil
}

// StartMaintenance implements host.Maintainer.
func (s *externalStorage) StartMaintenance(func() []*shard.Shard) func(context.Context) error {
	n := s.record.node
	var written []uint32
	var writeTime time.Time
	updateCopy := func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, recordCopyTimeout)
		defer cancel()
		if s.copiedShards.Load() == nil {
			copied, err := backup.ReadAdapterShards(ctx, n.Config, n.Name)
			if err == nil {
				s.copiedShards.Store(&copied)
			}
			return err
		}
		if !s.isCopyMerged.Load() {
			return nil
		}
		held := s.record.listHeld()
		if slices.Equal(held, written) && time.Since(writeTime) < recordRefreshInterval {
			return nil
		}
		err := backup.WriteAdapterShards(ctx, n.Config, n.Name, held)
		if err == nil {
			written, writeTime = held, time.Now()
		}
		return err
	}
	return func(ctx context.Context) error {
		return wait.Repeat(ctx, n.Logger, recordCopyInterval, "cannot keep the list of this host's shards in backup_url", func() error { return updateCopy(ctx) })
	}
}
