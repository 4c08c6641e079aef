package outbox

import (
	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/outbox/sequencer"
)

// shardLayout numbers the shards of all stores consecutively, as entries do.
type shardLayout struct {
	// firstIndex and shardCount are indexed by store.
	firstIndex, shardCount [genpinv1.Store_STORE_DOCUMENT + 1]int
	totalCount             int
	// encoded is Cut.layout.
	encoded []uint32
}

func newShardLayout(config *cluster.Config) shardLayout {
	layout := shardLayout{encoded: []uint32{uint32(len(config.Outbox.Sets))}}
	for i, store := range sequencer.Stores {
		count := config.GetStore(cluster.StoreKinds[i]).ShardCount
		layout.firstIndex[store], layout.shardCount[store] = layout.totalCount, count
		layout.totalCount += count
		layout.encoded = append(layout.encoded, uint32(count))
	}
	return layout
}

func (l *shardLayout) getKeyIndex(store genpinv1.Store, key []byte) int {
	return l.firstIndex[store] + cluster.GetKeyBytesShard(key, l.shardCount[store])
}

func checkStore(store genpinv1.Store) error {
	if store < genpinv1.Store_STORE_FEATURE || store > genpinv1.Store_STORE_DOCUMENT {
		return apierror.NewInvalidField("store", store, "expected STORE_FEATURE, STORE_GRAPH or STORE_DOCUMENT")
	}
	return nil
}
