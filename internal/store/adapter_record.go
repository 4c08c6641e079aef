package store

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/wal"
)

const adapterRecordFileName = "adapter-shards"

// adapterRecord is what a host remembers about backends that keep their data outside its directory.
type adapterRecord struct {
	node *node.Node
	// mutex lets listHeld run beside setHeld.
	mutex sync.Mutex
	// HeldShards are packed (cluster.ShardID). They include those that a move brought, and that the placement no longer names.
	HeldShards []uint32 `json:"held_shards"`
	// OnlyShard is the shard that the node was first set up for, if that was a single one.
	OnlyShard *int `json:"only_shard,omitempty"`
}

// loadAdapterRecord takes the record from the cluster file if the directory has none, or a damaged one.
func loadAdapterRecord(n *node.Node) (*adapterRecord, error) {
	record := &adapterRecord{node: n}
	data, err := wal.ReadFile(n.FS, record.getPath())
	if err == nil {
		return record, json.Unmarshal(data, record)
	}
	if !errors.Is(err, fs.ErrNotExist) {
		n.Logger.Warn("replacing the unreadable list of this host's shards", "error", err)
	}
	if record.OnlyShard = n.Format1Shard; record.OnlyShard == nil && len(n.Spec.Shards) == 1 {
		record.OnlyShard = &n.Spec.Shards[0]
	}
	return record, record.saveFile()
}

// checkNoAdapterData returns an error if the directory of n, which has a built-in engine, has the record of an earlier one
// with shards. The host cannot reach that data.
func checkNoAdapterData(n *node.Node) error {
	record := &adapterRecord{node: n}
	data, err := wal.ReadFile(n.FS, record.getPath())
	if errors.Is(err, fs.ErrNotExist) || err == nil && json.Unmarshal(data, record) == nil && len(record.HeldShards) == 0 {
		return nil
	}
	return fmt.Errorf("it has had the postgres engine or an adapter; delete its shards in that database, and then the file %s", record.getPath())
}

func (r *adapterRecord) getPath() string {
	return r.node.FS.PathJoin(r.node.Directory, adapterRecordFileName)
}

func (r *adapterRecord) saveFile() error {
	data, err := json.Marshal(r)
	if err == nil {
		err = wal.WriteFile(r.node.FS, r.getPath(), data)
	}
	if err != nil {
		return fmt.Errorf("save the list of this host's shards: %w", err)
	}
	return nil
}

func (r *adapterRecord) listHeld() []uint32 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.HeldShards)
}

func (r *adapterRecord) setHeld(shard uint32, isHeld bool) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	index, exists := slices.BinarySearch(r.HeldShards, shard)
	switch {
	case exists == isHeld:
		return nil
	case isHeld:
		r.HeldShards = slices.Insert(r.HeldShards, index, shard)
	default:
		r.HeldShards = slices.Delete(r.HeldShards, index, index+1)
	}
	return r.saveFile()
}
