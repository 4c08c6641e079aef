package faults

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster"
)

func newPostgresConfig(t *testing.T, stores ...cluster.StoreKind) *cluster.Config {
	config, err := cluster.NewLoopback(cluster.DefaultShape, t.TempDir())
	require.NoError(t, err)
	config.ReleasePorts()
	for _, store := range stores {
		config.GetStore(store).Engine = cluster.EnginePostgres
	}
	return config
}

func TestFileScenariosAvoidReplicasInPostgres(t *testing.T) {
	oneStore := newPostgresConfig(t, cluster.StoreFeature)
	allStores := newPostgresConfig(t, cluster.StoreFeature, cluster.StoreGraph, cluster.StoreDocument)
	var avoiding, skipped, skippedWithAllStores []string
	for _, member := range slices.Concat(loadSchedule(t, "random").families...) {
		if member.findIneligibleTerm(allStores) != "" {
			skippedWithAllStores = append(skippedWithAllStores, member.name)
		}
		if member.findIneligibleTerm(oneStore) != "" {
			skipped = append(skipped, member.name)
		}
		if len(matchNodes(member.listEligibleNodes(oneStore, oneStore.ListNodes()), "feature")) == 0 {
			avoiding = append(avoiding, member.name)
		}
	}
	require.Empty(t, skipped)
	require.ElementsMatch(t, []string{
		"corrupt-every-file-store", "corrupt-one-file-store", "corrupt-shard", "kill-in-checkpoint_unsynced", "kill-in-checkpoint_renamed",
	}, skippedWithAllStores)
	require.Subset(t, avoiding, skippedWithAllStores)
	require.NotContains(t, avoiding, "kill-store")
}
