package store_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/store"
	"github.com/bilmora/genpin/internal/store/local"
)

// sizedFS reports the usage of a disk of totalBytes. It refuses no write.
type sizedFS struct {
	vfs.FS
	totalBytes atomic.Uint64
}

// sumFileSizes skips a file that is removed concurrently.
func (f *sizedFS) sumFileSizes(path string) (byteCount uint64) {
	if info, err := f.Stat(path); err == nil && !info.IsDir() {
		return uint64(info.Size())
	}
	names, _ := f.List(path)
	for _, name := range names {
		byteCount += f.sumFileSizes(f.PathJoin(path, name))
	}
	return byteCount
}

func (f *sizedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	totalBytes := f.totalBytes.Load()
	return vfs.DiskUsage{TotalBytes: totalBytes, AvailBytes: totalBytes - min(totalBytes, f.sumFileSizes("/"))}, nil
}

func (r *testReplica) startOnSizedDisk(totalBytes uint64) *sizedFS {
	disk := &sizedFS{FS: r.disk}
	disk.totalBytes.Store(totalBytes)
	r.Instance = nodetest.Start(r.fixture.t, r.fixture.Config, r.name, store.Run, disk)
	r.waitForHead()
	return disk
}

func (r *testReplica) waitForHeadOrFullDisk() *genpinv1.ReplicaReport {
	head := r.fixture.GetHead()
	return r.fixture.WaitForReport(r.name, "the head or a full disk", func(report *genpinv1.ReplicaReport) bool {
		return report.DurableGeneration == head || report.Phase == genpinv1.ReplicaPhase_REPLICA_PHASE_DISK_FULL
	})
}

func TestCommitsLeaveTheSpaceOfCheckpoints(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		const keyCount, valueBytes, overwriteCount = 64, 64 << 10, 2 * 64
		const dataBytes, diskBytes = keyCount * valueBytes, 3 * keyCount * valueBytes
		f := newFixture(t, genpinv1.Store_STORE_GRAPH, nil)
		disk := f.first.startOnSizedDisk(diskBytes)
		f.first.setPaused(local.FailpointCheckpointUnsynced, true)
		f.SetFloor(f.GetHead() + keyCount + overwriteCount)
		for index := range keyCount + overwriteCount {
			f.AppendLive(f.NewPut(fmt.Sprint("key", index%keyCount), "a", strings.Repeat("x", valueBytes)))
		}
		report := f.first.waitForHeadOrFullDisk()
		require.Less(t, report.DurableGeneration, f.GetHead(), "the log has taken the space of the checkpoint")
		f.first.waitUntilPaused(local.FailpointCheckpointUnsynced)
		require.LessOrEqual(t, disk.sumFileSizes("/"), uint64(diskBytes))
		require.Greater(t, disk.sumFileSizes("/"), uint64(dataBytes))

		f.first.setPaused(local.FailpointCheckpointUnsynced, false)
		head := f.first.waitForHead()
		f.WaitForPhase(f.first.name, genpinv1.ReplicaPhase_REPLICA_PHASE_SERVING)
		f.first.RequireOutcome(head, "")
	})
}

func TestHistoryIsCollectedWhileCommitsWaitForSpace(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		const valueBytes, versionCount = 64 << 10, 16
		f := newFixture(t, genpinv1.Store_STORE_GRAPH, nil)
		disk := f.first.startOnSizedDisk(64 << 20)
		overwriteKey := func() { f.AppendLive(f.NewPut("key", "a", strings.Repeat("x", valueBytes))) }
		for range versionCount {
			overwriteKey()
		}
		durable := f.first.waitForHead()
		// A checkpoint fits only without the history.
		disk.totalBytes.Store(disk.sumFileSizes("/") + versionCount/2*valueBytes)
		overwriteKey()
		require.Equal(t, durable, f.first.waitForHeadOrFullDisk().DurableGeneration)
		f.first.RequireOutcome(durable, "")

		f.SetFloor(durable)
		f.first.RequireOutcome(f.first.waitForHead(), "")
	})
}
