package entry

import (
	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
)

// Layout numbers the shards of all stores consecutively, as entries do.
type Layout struct {
	// firstIndex and shardCount are indexed by store.
	firstIndex [genpinv1.Store_STORE_DOCUMENT + 1]int
	shardCount [genpinv1.Store_STORE_DOCUMENT + 1]int
	// TotalCount is the number of shards of all stores.
	TotalCount int
	// Encoded is Cut.layout.
	Encoded []uint32
}

// NewLayout returns the layout of a cluster.
func NewLayout(config *cluster.Config) *Layout {
	layout := &Layout{Encoded: []uint32{uint32(len(config.Outbox.Sets))}}
	for i, kind := range cluster.StoreKinds {
		store := genpinv1.Store_STORE_FEATURE + genpinv1.Store(i)
		count := config.GetStore(kind).ShardCount
		layout.firstIndex[store] = layout.TotalCount
		layout.shardCount[store] = count
		layout.TotalCount += count
		layout.Encoded = append(layout.Encoded, uint32(count))
	}
	return layout
}

// GetShardCount returns the number of store's shards.
func (l *Layout) GetShardCount(store genpinv1.Store) uint32 { return uint32(l.shardCount[store]) }

// GetShardIndex returns the number of a shard that CheckShard accepts.
func (l *Layout) GetShardIndex(store genpinv1.Store, shard uint32) int {
	return l.firstIndex[store] + int(shard)
}

// GetKeyIndex returns the number of the shard that holds key.
func (l *Layout) GetKeyIndex(store genpinv1.Store, key []byte) int {
	return l.firstIndex[store] + cluster.GetKeyBytesShard(key, l.shardCount[store])
}

// CheckShard refuses a shard that the cluster does not have.
func (l *Layout) CheckShard(store genpinv1.Store, shard uint32) error {
	if err := CheckStore(store); err != nil {
		return err
	}
	if shardCount := l.GetShardCount(store); shard >= shardCount {
		return apierror.NewInvalidField("shard", shard, "the %s store has %d shards", apierror.GetStoreName(store), shardCount)
	}
	return nil
}

// CheckStore refuses a value that names no store.
func CheckStore(store genpinv1.Store) error {
	if store < genpinv1.Store_STORE_FEATURE || store > genpinv1.Store_STORE_DOCUMENT {
		return apierror.NewInvalidField("store", store, "expected STORE_FEATURE, STORE_GRAPH or STORE_DOCUMENT")
	}
	return nil
}
