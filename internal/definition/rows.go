package definition

import (
	"encoding/binary"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/storewire"
)

// StreamName is the outbox stream of the controller.
const StreamName = "genpin.indexes"

const (
	// The chunks of one append, over all shards, have about targetAppendBytes, which delays no generation noticeably.
	targetAppendBytes = 512 << 10
	minChunkBytes     = 4 << 10

	// ManifestSubkey is the subkey of the manifest.
	ManifestSubkey    = "m"
	chunkSubkeyPrefix = 'c'
)

// ListKeys returns, for each document shard, the key of its copy of the rows.
func ListKeys(shardCount int) [][]byte {
	keys := make([][]byte, shardCount)
	for number, missingCount := uint32(0), shardCount; missingCount > 0; number++ {
		key := binary.BigEndian.AppendUint32([]byte{storewire.IndexKeyPrefix}, number)
		if shard := cluster.GetKeyBytesShard(key, shardCount); keys[shard] == nil {
			keys[shard] = key
			missingCount--
		}
	}
	return keys
}

// BuildChunkSubkey returns the subkey of one chunk of a definition.
func BuildChunkSubkey(definitionID uint64, number uint32) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64([]byte{chunkSubkeyPrefix}, definitionID), number)
}

// GetChunkBytes returns the size into which a definition is divided.
func GetChunkBytes(shardCount int) int { return max(targetAppendBytes/shardCount, minChunkBytes) }
