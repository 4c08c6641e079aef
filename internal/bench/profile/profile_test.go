package profile

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster"
)

func TestEmbeddedProfilesAreValid(t *testing.T) {
	require.ElementsMatch(t, []string{"full", "local", "local-wide", "peer", "smoke"}, ListNames())
	for _, name := range ListNames() {
		_, err := Load(name)
		require.NoError(t, err)
	}
}

func TestLoadAppliesOverridesToFile(t *testing.T) {
	content, err := embeddedFiles.ReadFile("profiles/smoke.yaml")
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "custom.yaml")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	p, err := Load(path, "shape.replica_count=3", "reads_per_second=[1,2]", "cluster_settings.lease_ttl=2s", "cluster_settings.stores.graph.engine=pebble")
	require.NoError(t, err)
	require.Equal(t, []int{3, 12}, []int{p.Shape.ReplicaCount, p.Shape.GraphShardCount})
	require.Equal(t, []float64{1, 2}, p.ReadsPerSecond)

	config := &cluster.Config{Margin: time.Second, Stores: cluster.Stores{Graph: cluster.Store{ShardCount: 12}}}
	require.NoError(t, p.ApplyClusterSettings(config))
	require.Equal(t, &cluster.Config{
		Margin: time.Second, LeaseTTL: 2 * time.Second, Stores: cluster.Stores{Graph: cluster.Store{ShardCount: 12, Engine: cluster.EnginePebble}},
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
	require.ErrorContains(t, err, `profile is "absent": expected a file or one of full, `)
}
