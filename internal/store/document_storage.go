package store

import (
	"context"

	"github.com/bilmora/genpin/internal/store/indexer"
	"github.com/bilmora/genpin/internal/store/shard"
	"github.com/bilmora/genpin/storekit"
)

// documentStorage is the builtinStorage of a document host, which also maintains the index definitions.
type documentStorage struct{ *builtinStorage }

// StartMaintenance implements host.Maintainer.
func (s documentStorage) StartMaintenance(listShards func() []*shard.Shard) func(context.Context) error {
	return indexer.New(s.node, s.index, func() (loaded []indexer.Shard) {
		for _, held := range listShards() {
			view := held.GetView()
			store := listDocumentStores([]storekit.Backend{held.Backend})[0]
			// A view that has not been replaced since belongs to store.
			if store != nil && held.CheckReadable(view) == nil && view.Lifetime.Err() == nil {
				loaded = append(loaded, indexer.Shard{
					ID: held.ID, State: view.ReplicaState, Store: store,
					IsBackupWriter: held.GetDirective(view.HistoryId).GetIsBackupWriter(),
				})
			}
		}
		return loaded
	}).Run
}
