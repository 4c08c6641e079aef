package store

import (
	"context"
	"errors"
	"fmt"
	"maps"

	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/checkpoint"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/store/host"
	"github.com/bilmora/genpin/internal/store/postgres"
)

// postgresStorage is the adapterStorage of the postgres engine, whose schemas are named after the split count too.
type postgresStorage struct {
	adapterStorage
	database *postgres.Database
}

// getPostgresName returns what a shard's schema is named after: the node if it was set up for that shard alone, and
// otherwise the node and the shard.
func getPostgresName(record *adapterRecord, shard cluster.ShardID) string {
	if record.OnlyShard != nil && shard == (cluster.ShardID{Index: uint32(*record.OnlyShard)}) {
		return record.node.Name
	}
	return getShardName(record.node.Name, shard)
}

func getShardName(nodeName string, shard cluster.ShardID) string {
	return fmt.Sprintf("%s_shard_%s", nodeName, shard)
}

// CheckSplitSpace implements host.Splitter. PostgreSQL does not report its free space.
func (postgresStorage) CheckSplitSpace(uint64) error { return nil }

// findShards returns the shards of the host's store that have data in a schema of the host, by the name of that. The record
// lacks them after the loss of the data directory.
func (s postgresStorage) findShards(ctx context.Context) (map[string]*genpinv1.ShardIdentity, error) {
	n := s.record.node
	initial := host.GetShardIdentity(n, 0)
	names := []string{n.Name}
	for splitCount := uint32(0); cluster.IsValidSplitCount(int(initial.ShardCount), splitCount); splitCount++ {
		for index := range initial.ShardCount << splitCount {
			names = append(names, getShardName(n.Name, cluster.ShardID{Index: index, SplitCount: splitCount}))
		}
	}
	shards, err := s.database.FindShards(ctx, names)
	if err != nil {
		return nil, fmt.Errorf("it cannot list its schemas: %w", err)
	}
	maps.DeleteFunc(shards, func(_ string, shard *genpinv1.ShardIdentity) bool {
		return !proto.Equal(shard, checkpoint.GetRelative(initial, cluster.GetShardID(shard)))
	})
	return shards, nil
}

func (s postgresStorage) DiscoverShards(ctx context.Context) (ids []cluster.ShardID, _ error) {
	shards, err := s.findShards(ctx)
	for name, shard := range shards {
		if id := cluster.GetShardID(shard); name == getPostgresName(s.record, id) {
			ids = append(ids, id)
		}
	}
	return ids, err
}

// RemoveStrayData also empties a schema that no shard can use, because OnlyShard has changed with a new data directory.
func (s postgresStorage) RemoveStrayData(ctx context.Context) error {
	shards, err := s.findShards(ctx)
	for name, shard := range shards {
		if name != getPostgresName(s.record, cluster.GetShardID(shard)) {
			err = errors.Join(err, emptyBackend(ctx, s.database.NewBackend(name, shard)))
		}
	}
	return errors.Join(err, s.adapterStorage.RemoveStrayData(ctx))
}
