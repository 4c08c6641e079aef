package store_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/store"
	"github.com/bilmora/genpin/internal/store/storetest"
)

// Only Pebble's tables lack space, so the report cannot come from the commit log.
func TestFullDiskInAPebbleFlushIsReported(t *testing.T) {
	f := newFixture(t, genpinv1.Store_STORE_GRAPH, func(config *cluster.Config) { config.Stores.Graph.Engine = cluster.EnginePebble })
	var isFull, hasFailedFlush atomic.Bool
	isFull.Store(true)
	disk := errorfs.Wrap(f.first.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if !isFull.Load() || operation.Kind != errorfs.OpCreate || !strings.HasSuffix(operation.Path, ".sst") {
			return nil
		}
		hasFailedFlush.Store(true)
		return syscall.ENOSPC
	}))
	f.first.Instance = nodetest.Start(t, f.Config, f.first.name, store.Run, disk)
	f.first.waitForHead()

	var report *genpinv1.ReplicaReport
	for index := 0; report.GetPhase() != genpinv1.ReplicaPhase_REPLICA_PHASE_DISK_FULL; index++ {
		put := f.NewPut("key", "a", strings.Repeat("x", 1<<20))
		f.AppendGeneration(storetest.Generation{Live: []*genpinv1.Mutation{put}})
		head := f.GetHead()
		report = f.WaitForReport(f.first.name, "the head or a full disk", func(report *genpinv1.ReplicaReport) bool {
			return report.DurableGeneration == head || report.Phase == genpinv1.ReplicaPhase_REPLICA_PHASE_DISK_FULL
		})
		require.Less(t, index, 256, "no full disk is reported after that many MiB")
	}
	require.True(t, hasFailedFlush.Load())
	f.first.RequireOutcome(report.DurableGeneration, "")

	isFull.Store(false)
	head := f.first.waitForHead()
	f.WaitForPhase(f.first.name, genpinv1.ReplicaPhase_REPLICA_PHASE_SERVING)
	f.first.RequireOutcome(head, "")
}

func TestDamagedPebbleTableReloadsOnlyItsShard(t *testing.T) {
	f := newHostFixture(t, genpinv1.Store_STORE_FEATURE, hostShardCount, func(config *cluster.Config) { config.Stores.Feature.Engine = cluster.EnginePebble })
	// A new shard opens one engine to load, and one to restore its empty state.
	const initialCount = 2
	var openCounts [hostShardCount]atomic.Int64
	disk := errorfs.Wrap(f.first.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		for index := range openCounts {
			if operation.Kind == errorfs.OpLock && strings.Contains(operation.Path, fmt.Sprintf("shard-%d/engine", index)) {
				openCounts[index].Add(1)
			}
		}
		isTableRead := operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".sst")
		if isTableRead && strings.Contains(operation.Path, "shard-1/") && openCounts[1].Load() == initialCount {
			return pebble.ErrCorruption
		}
		return nil
	}))
	f.first.Instance = nodetest.Start(t, f.Config, f.first.name, store.Run, disk)
	f.appendToEveryShard()
	f.first.waitForHead()

	for index := 0; openCounts[1].Load() == initialCount; index++ {
		require.Less(t, index, 256, "no table is read after that many MiB")
		f.AppendLive(f.NewPut(f.findShardKey(0), "", fmt.Sprint(index)), f.NewPut(f.findShardKey(1), "", strings.Repeat("x", 1<<20)))
		f.first.waitForHead()
	}
	head := f.appendToEveryShard()
	f.first.waitForShards(head, 0, 1, 2)
	f.first.RequireOutcome(head, "")
	for index, expected := range []int64{initialCount, initialCount + 1, initialCount} {
		require.Equal(t, expected, openCounts[index].Load(), "engines of shard %d", index)
	}
}
