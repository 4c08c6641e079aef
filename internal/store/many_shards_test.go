package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/fault/faultpb"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

// K1389. Each report lists all shards, so one for each shard would be quadratic.
func TestShardsThatChangeTheirPhasesTogetherShareReports(t *testing.T) {
	const shardCount = 128
	nodetest.Simulate(t, func(t *testing.T) {
		f := newHostFixture(t, genpinv1.Store_STORE_FEATURE, shardCount, nil)
		f.first.startProcess()
		f.first.waitForHead()
		initialCount := f.GetReportCount()
		f.first.SetFaults(&faultpb.SetFaultsRequest{DiskFull: new(true)})
		f.AppendLive(f.NewRandomMutations(1)...)
		f.WaitUntil("the last shard reports the full disk", func() bool {
			return f.GetShardReport(f.first.name, shardCount-1).Phase == genpinv1.ReplicaPhase_REPLICA_PHASE_DISK_FULL
		})
		require.Less(t, f.GetReportCount()-initialCount, shardCount/4)
	})
}
