package outbox

import (
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

const (
	smallDiskBytes   = 32 << 20
	transactionBytes = 256 << 10
)

// boundedFS fails a write with ENOSPC if the files in directory would then exceed capacity. It never syncs.
type boundedFS struct {
	vfs.FS
	directory string
	capacity  *atomic.Int64
}

func countFileBytes(fs vfs.FS, directory string) (total int64) {
	names, _ := fs.List(directory)
	for _, name := range names {
		path := fs.PathJoin(directory, name)
		if info, err := fs.Stat(path); err == nil && info.IsDir() {
			total += countFileBytes(fs, path)
		} else if err == nil {
			total += info.Size()
		}
	}
	return total
}

func (f boundedFS) getFreeBytes() int64 {
	return max(f.capacity.Load()-countFileBytes(f.FS, f.directory), 0)
}

func (f boundedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(f.getFreeBytes()), TotalBytes: uint64(f.capacity.Load())}, nil
}

func (f boundedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	return boundedFile{file, f}, err
}

func (f boundedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category, options...)
	return boundedFile{file, f}, err
}

type boundedFile struct {
	vfs.File
	fs boundedFS
}

func (f boundedFile) Write(data []byte) (int, error) {
	if int64(len(data)) > f.fs.getFreeBytes() {
		return 0, syscall.ENOSPC
	}
	return f.File.Write(data)
}

func (f boundedFile) WriteAt(data []byte, offset int64) (int, error) {
	info, _ := f.Stat()
	if growth := offset + int64(len(data)) - info.Size(); growth > 0 && growth > f.fs.getFreeBytes() {
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(data, offset)
}

func (f boundedFile) Preallocate(offset, length int64) error {
	_, err := f.WriteAt(make([]byte, length), offset)
	return err
}

func (boundedFile) Sync() error     { return nil }
func (boundedFile) SyncData() error { return nil }

// diskTest is a cluster on small disks. It has no fault injection, which would hide the sizes of unsynced files.
// Its files are real, because vfs.MemFS extends a file byte by byte and copies all of it at each sync.
type diskTest struct {
	*testCluster
	capacities []atomic.Int64
}

func startDiskTest(t *testing.T, partitionCount int, diskSizes ...int64) *diskTest {
	return startDiskTestWith(t, useFrequentListings, partitionCount, diskSizes...)
}

func startDiskTestWith(t *testing.T, configure func(*testCluster), partitionCount int, diskSizes ...int64) *diskTest {
	d := &diskTest{capacities: make([]atomic.Int64, len(diskSizes))}
	for index, size := range diskSizes {
		d.capacities[index].Store(size)
	}
	d.testCluster = startCluster(t, cluster.Shape{OutboxNodeCount: len(diskSizes), PartitionCount: partitionCount}, configure, func(c *testCluster) {
		c.config.FaultInjection, c.options.segmentBytes = false, 0
		c.wrapDisk = func(disk vfs.FS) vfs.FS {
			index := slices.Index(c.disks, disk.(*vfs.MemFS))
			return boundedFS{vfs.Default, c.getDirectory(index), &d.capacities[index]}
		}
	})
	return d
}

func (c *testCluster) getDirectory(index int) string {
	return c.config.GetNodeDirectory(c.config.ListOutboxNodes()[index])
}

// tryAppend adds a transaction of transactionBytes to stream, and returns false for DISK_FULL.
func (d *diskTest) tryAppend(stream *genpinv1.StreamState) bool {
	request := newPart(stream, stream.NextSequence, transactionBytes)
	request.Transactions, request.Part = []*genpinv1.Transaction{{Events: request.Part.Events}}, nil
	_, err := callAnyNode(d.testCluster, testClient.Append, request)
	if apierror.GetReason(err) == apierror.DiskFull {
		return false
	}
	require.NoError(d.t, err)
	stream.NextSequence++
	return true
}

// reportBackups does what a coordinator does after backups of the head.
func (d *diskTest) reportBackups() {
	head := d.syncHead()
	d.writeBackups(head.HistoryId, head.HeadGeneration)
	requireCall(d.testCluster, testClient.SyncHead, &genpinv1.SyncHeadRequest{
		HistoryId: head.HistoryId, Watermark: head.HeadGeneration, TrimGeneration: head.HeadGeneration,
	})
}

// appendWithBackups appends byteCount to the streams in turn, and waits out DISK_FULL.
func (d *diskTest) appendWithBackups(byteCount int, streams ...*genpinv1.StreamState) {
	for index := range byteCount / transactionBytes {
		d.waitUntil("the append is accepted", func() bool {
			d.reportBackups()
			return d.tryAppend(streams[index%len(streams)])
		})
	}
}

func (d *diskTest) waitUntilAllServe() {
	for _, instance := range d.nodes {
		instance.WaitUntilServing()
	}
}

func TestManyPartitionsDoNotFillTheDisk(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		const partitionCount = 12
		d := startDiskTest(t, partitionCount, smallDiskBytes)
		var streams []*genpinv1.StreamState
		for partition := range partitionCount {
			streams = append(streams, d.openStream(d.findStreamName(partition)))
		}
		d.appendWithBackups(smallDiskBytes*5/4, streams...)
	})
}

func TestUnneededLogIsBoundedForEveryPartitionCount(t *testing.T) {
	const smallestDocumentedDisk = 2 << 30
	for groupCount := 3; groupCount <= 258; groupCount++ {
		require.LessOrEqual(t, 2*groupCount*computeSegmentBytes(smallestDocumentedDisk, groupCount), smallestDocumentedDisk/4)
	}
	require.Equal(t, maxSegmentBytes, computeSegmentBytes(0, 6))
}

func TestAppendsAreRefusedWhileBothFollowersAreNearlyFull(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		d := startDiskTest(t, 1, 1<<30, 1<<30, 1<<30)
		stream := d.openStream("orders")
		leader := d.findLeader("sequencer")
		setFollowerCapacity := func(getCapacity func(usedBytes int64) int64) {
			for index := range d.nodes {
				if index != leader {
					d.capacities[index].Store(getCapacity(countFileBytes(vfs.Default, d.getDirectory(index))))
				}
			}
		}
		// Free space is between the reserve and its half.
		setFollowerCapacity(func(usedBytes int64) int64 { return usedBytes * 109 / 100 })
		d.waitUntil("the leader names its followers", func() bool {
			_, err := d.clients[leader].Append(d.ctx, newAppend(stream, 1, 1))
			return apierror.GetReason(err) == apierror.DiskFull && strings.Contains(err.Error(), "has no majority without them")
		})
		setFollowerCapacity(func(int64) int64 { return 1 << 30 })
		d.waitUntil("appends are accepted", func() bool {
			_, err := d.clients[leader].Append(d.ctx, newAppend(stream, 1, 1))
			return err == nil
		})
	})
}

func TestFollowerWithSmallDiskCatchesUpAfterTheTrim(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		d := startDiskTest(t, 1, 1<<30, 1<<30, smallDiskBytes/2)
		stream := d.openStream("orders")
		for range smallDiskBytes * 3 / 4 / transactionBytes {
			d.waitUntil("the majority takes the append", func() bool { return d.tryAppend(stream) })
		}
		d.appendWithBackups(transactionBytes, stream)
		d.waitUntil("the follower has every entry", func() bool {
			var appliedIndexes []uint64
			for _, client := range d.clients {
				status, err := client.GetOutboxStatus(d.ctx, &genpinv1.GetOutboxStatusRequest{})
				require.NoError(t, err)
				index := slices.IndexFunc(status.Groups, func(group *genpinv1.GroupStatus) bool { return group.Name == "partition-0" })
				appliedIndexes = append(appliedIndexes, status.Groups[index].AppliedIndex)
			}
			return len(slices.Compact(appliedIndexes)) == 1
		})
		d.waitUntilAllServe()
	})
}

func TestNodeStartsAndTrimsOnAFullDisk(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		d := startDiskTest(t, 1, smallDiskBytes)
		stream := d.openStream("orders")
		for range smallDiskBytes / 2 / transactionBytes {
			require.True(t, d.tryAppend(stream))
		}
		d.nodes[0].Stop()
		d.nodes[0] = nil
		d.capacities[0].Store(countFileBytes(vfs.Default, d.getDirectory(0)))
		d.startNodesWithoutWaiting()
		d.appendWithBackups(transactionBytes, stream)
	})
}

func TestStagedTransactionThatPinsAFullDiskIsDiscarded(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		d := startDiskTest(t, 1, smallDiskBytes)
		abandoned, stream := d.openStream("abandoned"), d.openStream("orders")
		d.stageParts(abandoned, 1, 1, 100)
		d.appendWithBackups(smallDiskBytes*5/4, stream)
		requireRefusal(d.testCluster, apierror.StreamFenced, testClient.Append, newCommit(abandoned, 1))
	})
}

func TestStagedTransactionSurvivesADiskThatIsFullForAnotherReason(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		d := startDiskTest(t, 1, smallDiskBytes)
		staging, stream := d.openStream("staging"), d.openStream("orders")
		d.stageParts(staging, 1, 1, 100)
		d.appendWithBackups(4*transactionBytes, stream)
		d.waitUntil("the disk is full", func() bool { return !d.tryAppend(stream) })
		time.Sleep(3 * maintenanceInterval)
		d.capacities[0].Store(1 << 30)
		d.waitUntil("appends are accepted", func() bool { return d.tryAppend(stream) })
		requireCall(d.testCluster, testClient.Append, newCommit(staging, 1))
	})
}
