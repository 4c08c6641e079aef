package cluster

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const minimalFile = `cluster_id: test
outbox:
  sets:
    - nodes:
        - {name: outbox-0, address: "127.0.0.1:1", http_address: "127.0.0.1:2"}
coordinators:
  - {name: coordinator-0, address: "127.0.0.1:3", http_address: "127.0.0.1:4"}
stores:
  feature:
    history_budget: 512MiB
    replicas:
      - {name: feature-0, address: "127.0.0.1:5", http_address: "127.0.0.1:6", data_directory: disk}
  graph:
    shard_count: 2
    replicas:
      - {name: graph-0, address: "127.0.0.1:7", http_address: "127.0.0.1:8"}
      - {name: graph-1, shard: 1, address: "127.0.0.1:9", http_address: "127.0.0.1:10"}
  document:
    replicas:
      - {name: document-0, address: "127.0.0.1:11", http_address: "127.0.0.1:12"}
`

func TestParseAppliesDefaultsAndResolvesPaths(t *testing.T) {
	for name, content := range map[string]string{
		"plain":            minimalFile,
		"BOM and CRLF":     "\uFEFF" + strings.ReplaceAll(minimalFile, "\n", "\r\n"),
		"document markers": "---\n" + minimalFile + "---\n",
	} {
		t.Run(name, func(t *testing.T) {
			config, err := Parse("/etc/genpin/cluster.yaml", []byte(content))
			require.NoError(t, err)
			assert.Equal(t, 75*time.Second, config.GetRetentionWindow())
			assert.Equal(t, 4, config.Outbox.PartitionCount)
			assert.Equal(t, 512*MiB, config.Stores.Feature.HistoryBudget)
			assert.Equal(t, EngineMemory, config.Stores.Graph.Engine)
			assert.Equal(t, StoreGraph, config.FindNode("graph-1").Store)
			assert.Equal(t, "/etc/genpin/data/graph-1", config.GetNodeDirectory(config.FindNode("graph-1")))
			assert.Equal(t, "/etc/genpin/disk", config.GetNodeDirectory(config.FindNode("feature-0")))
			assert.Contains(t, config.BackupURL, "file:///etc/genpin/data/_backups?")
		})
	}
}

func TestParseNamesTheCauseOfAnError(t *testing.T) {
	for _, test := range []struct{ old, replacement, expected string }{
		{minimalFile, "", "cluster.yaml: the cluster file is empty"},
		{"shard_count: 2", "shards: 2", `cluster.yaml:14: unknown key "shards"`},
		{"512MiB", "plenty", `cluster.yaml:10: "plenty" is not a size`},
		{"outbox:", "lease_ttl: 60\noutbox:", `cluster.yaml:2: expected a duration such as 20ms or 60s, found "60"`},
		{"512MiB", "1,5GB", `cluster.yaml:10: "1,5GB" is not a size`},
		{"512MiB", "200.000", `cluster.yaml:10: "200.000" is not a size`},
		{"shard_count: 2", `shard_count: "2"`, `cluster.yaml:14: expected an integer without quotes, found "2"`},
		{"    - nodes:", "    nodes:", "cluster.yaml:4: expected a list, found a mapping"},
		{"coordinators:", "gateways: [gateway-0]\ncoordinators:", `cluster.yaml:6: expected a mapping, found "gateway-0"`},
		{"  sets:", "\tsets:", "cluster.yaml:3: expected YAML, found a tab"},
		{"outbox:", "backup_url: gs://backups\noutbox:", "backup_url must be an s3 or file URL"},
		{"outbox:", "backup_url: s3://backups/production?region=eu-west-1\noutbox:", `the path "/production", which an s3 URL ignores`},
		{"outbox:", "backup_url: file://./backups\noutbox:", `backup_url has the relative path "./backups"`},
		{"outbox:", "backup_url: file://mnt/backups\noutbox:", `the host "mnt", which is ignored, and the path "/backups"`},
		{"outbox:", "backup_url: file:backups\noutbox:", "backup_url must have an absolute path"},
		{"outbox:", "margin: 0s\noutbox:", "margin 0s must be positive"},
		{"outbox:", "cluster_id: again\noutbox:", `cluster.yaml:2: mapping key "cluster_id" already defined`},
		{"outbox:", "security: {token_file: tokens.yaml}\noutbox:", "must be set together"},
		{"cluster_id: test", "cluster_id: a b", `cluster_id "a b" must be`},
		{"name: graph-1", "name: graph-0", `node name "graph-0" is used twice`},
		{"name: graph-1", "name: ../x", `node name "../x" must be`},
		{"shard: 1", "shard: 2", `node "graph-1": shard 2 must be between 0 and 1`},
		{"shard: 1", "shards: [1, 2]", `node "graph-1": shard 2 must be between 0 and 1`},
		{"shard: 1", "shards: [1, 0, 1]", `node "graph-1": shards lists shard 1 twice`},
		{"shard: 1", "shard: 1, shards: [0]", `node "graph-1": set either shard or shards`},
		{"shard: 1", "shards: 1", "expected a list"},
		{"name: coordinator-0", "name: coordinator-0, shards: [0]", "apply only to store replicas"},
		{"shard: 1", "shard: 0", "stores.graph.replicas has no replica for shard 1"},
		{"shard_count: 2", "shard_count: 2\n    engine: rocks", `stores.graph.engine "rocks"`},
		{"shard_count: 2", "shard_count: 2\n    engine: postgres", `node "graph-0": postgres_url must be set`},
		{"  document:", "  document:\n    engine: postgres", "stores.document.engine must be memory or disk"},
		{"name: graph-1", "name: graph-{1}", "a value that contains braces needs quotes"},
		{"127.0.0.1:9", "127.0.0.1:7", `address "127.0.0.1:7" is already used by node "graph-0"`},
		{"127.0.0.1:9", "0.0.0.0:9", "must name a host that others can reach"},
		{"127.0.0.1:9", "graph", `address "graph" must be host:port`},
		{"127.0.0.1:9", "graph.example:9", "backup_url is required"},
		{"coordinators:", "coordinators:\n  -", "empty entry"},
		{"  sets:", "  partition_count: 0\n  sets:", "outbox.partition_count 0"},
		{"stores:", "---\nstores:", "expected one YAML document"},
	} {
		_, err := Parse("cluster.yaml", []byte(strings.Replace(minimalFile, test.old, test.replacement, 1)))
		assert.ErrorContains(t, err, test.expected)
	}
}

func TestSavedClusterCanBeMoved(t *testing.T) {
	original, moved := filepath.Join(t.TempDir(), "original"), filepath.Join(t.TempDir(), "moved")
	require.NoError(t, os.Mkdir(original, 0o700))
	config, err := NewLoopback(DefaultShape, filepath.Join(original, "data"))
	require.NoError(t, err)
	config.ReleasePorts()
	config.Checkpoint.LogSize = 1234567
	require.NoError(t, config.Save(filepath.Join(original, "cluster.yaml")))
	loaded, err := Load(filepath.Join(original, "cluster.yaml"))
	require.NoError(t, err)
	config.Path = filepath.Join(original, "cluster.yaml")
	assert.Equal(t, config, loaded)
	assert.Len(t, loaded.ListNodes(), 14)

	require.NoError(t, os.Rename(original, moved))
	loaded, err = Load(filepath.Join(moved, "cluster.yaml"))
	require.NoError(t, err)
	assert.Equal(t, filepath.Join(moved, "data"), loaded.DataDirectory)
	assert.Contains(t, loaded.BackupURL, moved)
}

func TestShapeDividesShardsAmongHosts(t *testing.T) {
	directory := t.TempDir()
	config, err := NewLoopback(Shape{GraphShardCount: 7, GraphShardsPerHost: 3, ReplicaCount: 2}, filepath.Join(directory, "data"))
	require.NoError(t, err)
	config.ReleasePorts()
	assert.Equal(t, ShardList{0, 1}, config.FindNode("graph-0-1").Shards)
	assert.Equal(t, ShardList{2, 3}, config.FindNode("graph-1-0").Shards)
	assert.Equal(t, ShardList{4, 5, 6}, config.FindNode("graph-2-0").Shards)

	config.FindNode("graph-2-1").Shards = ShardList{}
	require.NoError(t, config.Save(filepath.Join(directory, "cluster.yaml")))
	loaded, err := Load(filepath.Join(directory, "cluster.yaml"))
	require.NoError(t, err)
	config.Path = filepath.Join(directory, "cluster.yaml")
	assert.Equal(t, config, loaded)
}

func TestConcurrentClustersGetDistinctPorts(t *testing.T) {
	var (
		addresses sync.Map
		group     sync.WaitGroup
	)
	for range 20 {
		group.Go(func() {
			config, err := NewLoopback(DefaultShape, "data")
			if !assert.NoError(t, err) {
				return
			}
			t.Cleanup(config.ReleasePorts)
			for _, node := range config.ListNodes() {
				for _, address := range []string{node.Address, node.HTTPAddress} {
					_, isDuplicate := addresses.LoadOrStore(address, true)
					assert.False(t, isDuplicate, address)
				}
			}
		})
	}
	group.Wait()
}

// Stored data depends on these values: the xxhash64 of "" is 0xef46..., and that of "a" is 0xd24e....
func TestPlacementIsStable(t *testing.T) {
	assert.Equal(t, 0xef4, GetKeyShard("", SlotCount))
	assert.Equal(t, 0xd24, GetKeyBytesShard([]byte("a"), SlotCount))
	assert.Equal(t, 9, GetKeyShard("a", 12))
	assert.Equal(t, 3, GetStreamPartition("a", 4))
}

func TestKeysSpreadEvenly(t *testing.T) {
	keyCounts := make([]int, 12)
	for index := range 120_000 {
		keyCounts[GetKeyShard(fmt.Sprint("customer-", index), len(keyCounts))]++
	}
	for _, keyCount := range keyCounts {
		assert.InDelta(t, 10_000, keyCount, 400)
	}
}

func TestSetsOwnContiguousPartitions(t *testing.T) {
	for partitionCount := 1; partitionCount <= 20; partitionCount++ {
		for setCount := 1; setCount <= partitionCount; setCount++ {
			outbox := Outbox{PartitionCount: partitionCount, Sets: make([]OutboxSet, setCount)}
			nextPartition := 0
			for set := range setCount {
				first, end := outbox.GetSetPartitions(set)
				require.Equal(t, nextPartition, first)
				require.Greater(t, end, first)
				for ; nextPartition < end; nextPartition++ {
					require.Equal(t, set, outbox.GetPartitionSet(nextPartition))
				}
			}
			require.Equal(t, partitionCount, nextPartition)
			require.Zero(t, outbox.GetPartitionSet(outbox.GetBulkPartition()))
		}
	}
}

func TestDocumentedExampleIsValid(t *testing.T) {
	config, err := Load("../../deploy/three-sites.yaml")
	require.NoError(t, err)
	require.Len(t, config.ListSites(), 3)
	for _, kind := range StoreKinds {
		for shard := range config.GetStore(kind).ShardCount {
			var sites []string
			for _, replica := range config.ListReplicas(kind, shard) {
				sites = append(sites, replica.Site)
			}
			assert.ElementsMatch(t, config.ListSites(), sites, "%s shard %d", kind, shard)
		}
	}
}

func TestHostWithoutShardsMayHoldMovedOnes(t *testing.T) {
	_, err := Parse("cluster.yaml", []byte(strings.Replace(minimalFile, "shard: 1", "shards: []", 1)))
	require.NoError(t, err)
}
