package indexer

import (
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/definition"
)

func TestRowsAreCountedOnceInEveryShard(t *testing.T) {
	buildCount := func(shard, splitCount uint32, rowCount uint64) *genpinv1.ShardRowCount {
		return &genpinv1.ShardRowCount{
			Kind: definition.KeywordsKey.Kind, Shard: shard, SplitCount: splitCount, RowCount: rowCount, LastWriteGeneration: rowCount,
		}
	}
	buildHost := func(shards []uint32, counts ...*genpinv1.ShardRowCount) *peerHost {
		return &peerHost{shards: shards, state: &genpinv1.IndexHostState{RowCounts: counts}}
	}
	second := buildHost([]uint32{1}, buildCount(1, 1, 5), &genpinv1.ShardRowCount{Name: "other", Shard: 1, SplitCount: 1, RowCount: 99})
	undivided := buildHost([]uint32{2, 3}, buildCount(1, 0, 7))
	for name, test := range map[string]struct {
		hosts                         []*peerHost
		rowCount, lastWriteGeneration uint64
		isEstimated                   bool
	}{
		"all report":               {[]*peerHost{second, undivided}, 12, 7, false},
		"replicas":                 {[]*peerHost{second, second, buildHost([]uint32{2, 3}, buildCount(2, 1, 3), buildCount(3, 1, 4)), undivided}, 12, 5, false},
		"a replica is not in sync": {[]*peerHost{buildHost(nil, buildCount(1, 1, 99)), second, undivided}, 12, 7, false},
		"a host is silent":         {[]*peerHost{second, {shards: []uint32{2, 3}}}, 10, 5, true},
	} {
		index := definition.IndexObservation{Requirement: definition.Requirement{Key: definition.KeywordsKey}}
		(&topology{shardCount: 4, splitCount: 1, hosts: test.hosts}).countRows(&index, []*genpinv1.ShardRowCount{buildCount(0, 1, 0)})
		require.Equal(t, test.rowCount, index.RowCount, name)
		require.Equal(t, test.lastWriteGeneration, index.LastWriteGeneration, name)
		require.Equal(t, test.isEstimated, index.IsRowCountEstimated, name)
	}
}
