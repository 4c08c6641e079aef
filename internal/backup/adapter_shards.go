package backup

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/bilmora/genpin/internal/cluster"
)

// The object CLUSTER/outbox/HISTORY/adapters/shards-NODE has a JSON array of the packed shards that an adapter's host holds.
// The prefix keeps a node's name from looking like a record.
const adaptersName = "adapters/shards-"

// ReadAdapterShards returns what WriteAdapterShards has stored for the host nodeName. A damaged object counts as empty.
func ReadAdapterShards(ctx context.Context, config *cluster.Config, nodeName string) (shards []uint32, _ error) {
	err := visitAdapterKeys(ctx, config, nodeName, func(objects *location, key string, exists bool) error {
		if !exists {
			return nil
		}
		data, err := objects.readObject(ctx, key)
		if stored := []uint32{}; err == nil && json.Unmarshal(data, &stored) == nil {
			shards = append(shards, stored...)
		}
		return err
	})
	return shards, err
}

// WriteAdapterShards replaces the list of the host nodeName.
func WriteAdapterShards(ctx context.Context, config *cluster.Config, nodeName string, shards []uint32) error {
	data, err := json.Marshal(shards)
	if err != nil {
		return err
	}
	return visitAdapterKeys(ctx, config, nodeName, func(objects *location, key string, _ bool) error { return objects.writeBytes(ctx, key, data) })
}

// visitAdapterKeys calls visit with the host's key in each marked history, because a host with an empty directory knows none.
func visitAdapterKeys(ctx context.Context, config *cluster.Config, nodeName string, visit func(_ *location, key string, exists bool) error) error {
	objects, err := openPrefix(ctx, config.BackupURL, config.ClusterID+"/outbox/")
	if err != nil {
		return err
	}
	defer objects.Close()
	keys, err := objects.listKeys(ctx)
	if err != nil {
		return fmt.Errorf("list backup_url: %w", err)
	}
	historyIDs := parseRecords(config.ClusterID+"/", keys).MarkedHistories
	if len(historyIDs) == 0 {
		return ErrUnmarked
	}
	for _, historyID := range historyIDs {
		marked := objects.narrow(objects.prefix)
		marked.markerKey = formatRecordKey(config.ClusterID, historyID, genesisName)
		key := formatRecordKey(config.ClusterID, historyID, adaptersName+nodeName)
		if err := visit(marked, key, slices.Contains(keys, key)); err != nil {
			return err
		}
	}
	return nil
}
