package checkpoint

import (
	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/storekit"
)

// GetRelative returns the identity of another shard of the store of shard.
func GetRelative(shard *genpinv1.ShardIdentity, id cluster.ShardID) *genpinv1.ShardIdentity {
	return &genpinv1.ShardIdentity{
		ClusterId: shard.ClusterId, Store: shard.Store, Shard: id.Index, SplitCount: id.SplitCount,
		ShardCount: shard.ShardCount >> shard.SplitCount << id.SplitCount,
	}
}

// IsCommonRow reports whether a split gives a row or a mutation of store to both halves, whatever its key hashes to.
func IsCommonRow(store genpinv1.Store, key, subkey []byte) bool {
	if storewire.IsExclusionKey(key) {
		return true
	}
	switch store {
	case genpinv1.Store_STORE_DOCUMENT:
		return storewire.IsIndexKey(key)
	case genpinv1.Store_STORE_GRAPH:
		return storewire.IsErasure(subkey)
	}
	return false
}

// containsShard reports whether the data of found, which may be nil, has every key of shard.
func containsShard(found, shard *genpinv1.ShardIdentity) bool {
	id := cluster.GetShardID(found)
	return found.GetClusterId() == shard.ClusterId && found.GetStore() == shard.Store &&
		id.Contains(cluster.GetShardID(shard)) && found.GetShardCount() == GetRelative(shard, id).ShardCount
}

// appendOwnVersions appends the versions of chunk that belong to shard, in their order.
func appendOwnVersions(buffer, chunk []byte, shard *genpinv1.ShardIdentity) ([]byte, error) {
	err := storekit.VisitVersions(chunk, func(version storekit.Version) error {
		isOwn := cluster.GetKeyBytesShard(version.Key, int(shard.ShardCount)) == int(shard.Shard)
		if isOwn || IsCommonRow(shard.Store, version.Key, version.Subkey) {
			buffer = storekit.AppendVersion(buffer, version)
		}
		return nil
	})
	return buffer, err
}
