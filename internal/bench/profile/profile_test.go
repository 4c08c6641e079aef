package profile

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster"
)

// writeVectorSet writes a set with the given documents and one query, and returns the override that names it.
func writeVectorSet(t *testing.T, documents ...[]float32) string {
	prefix := filepath.Join(t.TempDir(), "set")
	for suffix, vectors := range map[string][][]float32{"-base.fvecs": documents, "-query.fvecs": {{0, -2}}} {
		var content []byte
		for _, vector := range vectors {
			content = binary.LittleEndian.AppendUint32(content, uint32(len(vector)))
			content, _ = binary.Append(content, binary.LittleEndian, vector)
		}
		require.NoError(t, os.WriteFile(prefix+suffix, content, 0o600))
	}
	return "vector_set=" + prefix
}

func TestEmbeddedProfilesAreValid(t *testing.T) {
	require.ElementsMatch(t, []string{
		"assistant", "carrier", "full", "local", "local-disk", "local-per-shard", "local-real", "local-split", "local-wide", "peer", "sites", "smoke",
	}, ListNames())
	for _, name := range ListNames() {
		_, err := Load(name)
		if name == "local-real" || name == "carrier" {
			require.ErrorContains(t, err, "expected --set vector_set=PREFIX")
		} else {
			require.NoError(t, err)
		}
	}
}

func TestExtendedProfileKeepsTheOtherKeys(t *testing.T) {
	p, err := Load("local-split")
	require.NoError(t, err)
	require.Equal(t, []int{4_000_000, 12, 3}, []int{p.CustomerCount, p.Shape.GraphShardCount, p.Shape.GraphShardsPerHost})
}

func TestVectorSetDeterminesTheDocuments(t *testing.T) {
	p, err := Load("local-real", writeVectorSet(t, []float32{3, 4}, []float32{1, 0}))
	require.NoError(t, err)
	require.Equal(t, &VectorSet{Dimension: 2, DocumentCount: 2, QueryCount: 1, Values: []float32{0.6, 0.8, 1, 0, 0, -1}}, p.Vectors)
	require.Equal(t, []int{2, 2}, []int{p.Dimension, p.DocumentCount})
	for override, expected := range map[string]string{
		writeVectorSet(t):                     "has 0 bytes",
		writeVectorSet(t, []float32{0, 0}):    "vector 0 has norm 0",
		writeVectorSet(t, []float32{1, 2, 3}): "set-query.fvecs: vector 0 is truncated or does not have dimension 3",
	} {
		_, err := Load("smoke", override)
		require.ErrorContains(t, err, expected)
	}
}

func TestLoadAppliesOverridesToFile(t *testing.T) {
	content, err := embeddedFiles.ReadFile("profiles/smoke.yaml")
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "custom.yaml")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	p, err := Load(path, "shape.replica_count=3", "reads_per_second=[1,2]", "cluster_settings.lease_ttl=2s", "cluster_settings.stores.graph.engine=disk")
	require.NoError(t, err)
	require.Equal(t, []int{3, 12}, []int{p.Shape.ReplicaCount, p.Shape.GraphShardCount})
	require.Equal(t, []float64{1, 2}, p.ReadsPerSecond)

	config := &cluster.Config{Margin: time.Second, Stores: cluster.Stores{Graph: cluster.Store{ShardCount: 12}}}
	require.NoError(t, p.ApplyClusterSettings(config))
	require.Equal(t, &cluster.Config{
		Margin: time.Second, LeaseTTL: 2 * time.Second, Stores: cluster.Stores{Graph: cluster.Store{ShardCount: 12, Engine: cluster.EngineDisk}},
	}, config)
}

func TestLoadNamesInvalidInput(t *testing.T) {
	for override, expected := range map[string]string{
		"customer_count=0":           "customer_count is 0",
		"customers=5":                "customers",
		"read_mix.lease_share=0.95":  "read_mix.filter_share is 0.1",
		"reads_per_second=[-1]":      "reads_per_second is -1",
		"cluster_settings.unknown=1": "unknown",
		"dimension":                  "expected key=value",
	} {
		_, err := Load("smoke", override)
		require.ErrorContains(t, err, expected)
	}
	_, err := Load("absent")
	require.ErrorContains(t, err, `profile is "absent": expected a file or one of assistant, `)
}

func TestCarrierClusterFileHasTheShardsOfItsProfile(t *testing.T) {
	p, err := Load("carrier", writeVectorSet(t, []float32{3, 4}))
	require.NoError(t, err)
	config, err := cluster.Load("../../../deploy/benchmark/carrier.yaml")
	require.NoError(t, err)
	require.True(t, config.InitialLoad)
	stores := config.Stores
	require.Equal(t, []int{p.Shape.FeatureShardCount, p.Shape.GraphShardCount, p.Shape.DocumentShardCount},
		[]int{stores.Feature.ShardCount, stores.Graph.ShardCount, stores.Document.ShardCount})
}

func TestSitesClusterFileHasEveryShardAtEverySite(t *testing.T) {
	config, err := cluster.Load("../../../deploy/benchmark/sites.yaml")
	require.NoError(t, err)
	require.True(t, config.InitialLoad)
	require.Empty(t, config.EmulatedLinks)
	require.Len(t, config.ListSites(), 3)
	for _, site := range config.ListSites() {
		for _, kind := range cluster.StoreKinds {
			heldShards := map[int]bool{}
			for _, host := range config.GetStore(kind).Replicas {
				for _, shard := range host.Shards {
					if host.Site == site {
						heldShards[shard] = true
					}
				}
			}
			require.Len(t, heldShards, config.GetStore(kind).ShardCount, "%s at %s", kind, site)
		}
	}
}
