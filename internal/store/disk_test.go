package store_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/injector"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/store"
	"github.com/bilmora/genpin/internal/store/host"
	"github.com/bilmora/genpin/internal/store/storetest"
)

const segmentSuffix = ".segment"

func setEngine(config *cluster.Config, engine cluster.Engine) {
	for _, kind := range cluster.StoreKinds {
		config.GetStore(kind).Engine = engine
	}
}

func enableDiskEngine(config *cluster.Config) {
	setEngine(config, cluster.EngineDisk)
	enableFrequentCheckpoints(config)
}

// startWithFaults starts the replica on a disk that calls inject before each operation on a segment.
func (r *testReplica) startWithFaults(inject func(kind errorfs.OpKind) error) {
	disk := errorfs.Wrap(r.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if !strings.HasSuffix(operation.Path, segmentSuffix) {
			return nil
		}
		return inject(operation.Kind)
	}))
	r.Instance = nodetest.Start(r.fixture.t, r.fixture.Config, r.name, store.Run, disk)
}

// Only the segments lack space, so the report cannot come from the commit log.
func TestFullDiskInAFlushIsReported(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t, genpinv1.Store_STORE_GRAPH, enableDiskEngine)
		var isFull atomic.Bool
		isFull.Store(true)
		f.first.startWithFaults(func(kind errorfs.OpKind) error {
			if isFull.Load() && kind == errorfs.OpCreate {
				return syscall.ENOSPC
			}
			return nil
		})
		var report *genpinv1.ReplicaReport
		f.WaitUntil("a full disk is reported", func() bool {
			f.AppendRandom(1)
			report = f.first.waitForHeadOrFullDisk()
			return report.Phase == genpinv1.ReplicaPhase_REPLICA_PHASE_DISK_FULL
		})
		f.first.RequireOutcome(report.DurableGeneration, "")

		isFull.Store(false)
		f.first.waitForCheckpoint()
		f.WaitForPhase(f.first.name, genpinv1.ReplicaPhase_REPLICA_PHASE_SERVING)
		f.first.RequireCorrect(1, f.first.waitForHead())
	})
}

func TestFailedFsyncOfASegmentReloadsTheShard(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t, genpinv1.Store_STORE_GRAPH, enableDiskEngine)
		var syncCount atomic.Int64
		f.first.startWithFaults(func(kind errorfs.OpKind) error {
			if kind == errorfs.OpFileSync && syncCount.Add(1) == 3 {
				return syscall.EIO
			}
			return nil
		})
		for syncCount.Load() < 5 {
			f.AppendRandom(2)
			f.first.waitForCheckpoint()
		}
		f.first.RequireCorrect(1, f.first.waitForHead())
		require.Zero(t, f.first.getMetric("restores_total", ""))
	})
}

func TestDamagedSegmentRestoresOnlyItsShardFromAPeer(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newHostFixture(t, genpinv1.Store_STORE_FEATURE, hostShardCount, enableDiskEngine)
		f.first.startProcess()
		f.second.startProcess()
		f.appendToEveryShard()
		f.AppendLive(f.NewPut(f.findShardKey(1), "a", strings.Repeat("x", 1<<20)))
		f.first.waitForHead()
		// The flush in progress may have begun before that generation.
		for range 2 {
			previous := f.first.listFiles("shard-1", "checkpoint-")
			f.WaitUntil("shard 1 has another checkpoint", func() bool {
				f.WaitForDurable(f.first.name, f.AppendLive())
				current := f.first.listFiles("shard-1", "checkpoint-")
				return len(current) == 1 && !slices.Contains(previous, current[0])
			})
		}
		f.first.Stop()
		f.ForgetReport(f.first.name)
		// Nearly all bytes of the largest segment are that value, which a start does not read.
		for _, path := range f.first.listFiles("shard-1/segments", "") {
			if info, err := f.first.disk.Stat(path); err == nil && info.Size() > 1<<20 {
				_, err := injector.FlipBit(f.first.disk, path, rand.New(rand.NewPCG(1, 0)))
				require.NoError(t, err)
			}
		}
		f.first.startProcess()
		head := f.second.waitForHead()
		f.first.waitForShards(head, 0, 1, 2)
		require.Zero(t, f.first.getMetric("restores_total", ""))

		outcomes, err := f.first.CheckRequest(f.BuildRequest(head))
		require.NoError(t, err)
		require.Contains(t, outcomes[head], apierror.StoreUnavailable)
		f.WaitUntil("the shard is restored", func() bool { return f.first.getMetric("restores_total", "peer") == 1 })
		f.first.waitForShards(f.appendToEveryShard(), 0, 1, 2)
		f.first.RequireCorrect(1, f.first.waitForHead())
	})
}

func TestEngineCanBeChangedInBothDirections(t *testing.T) {
	t.Parallel()
	for _, kind := range allStores {
		t.Run(kind.String(), func(t *testing.T) {
			nodetest.Simulate(t, func(t *testing.T) {
				f := newHostFixture(t, kind, 2, enableFrequentCheckpoints)
				f.EnableMarks()
				f.EnableOwnDocuments()
				f.first.startProcess()
				for index, engine := range []cluster.Engine{cluster.EngineDisk, cluster.EngineDisk, cluster.EngineMemory} {
					f.SetBackfillOpen(index != 1)
					f.AppendRandom(10)
					f.first.waitForCheckpoint()
					f.AppendRandom(3)
					head := f.first.waitForHead()
					setEngine(f.Config, engine)
					f.first.restartAfterPowerLoss(vfs.CrashCloneCfg{})
					f.first.waitForShards(head, 0, 1)
					f.first.RequireCorrect(1, head)
					require.EqualValues(t, f.CountMarks(head), f.first.getMetric("invalid_items", ""))
				}
				f.first.waitForCheckpoint()
				require.Empty(t, f.first.listFiles("shard-0", "segments"))
			})
		})
	}
}

// stalledReplica is a restarted replica whose cache has only cachedKey, and whose disk reads wait until resume is closed.
type stalledReplica struct {
	stream genpinv1.StoreService_ReadClient
	head   uint64
	resume chan struct{}
}

const cachedKey, uncachedKey = "cached", "uncached"

func startStalledReplica(t *testing.T) *stalledReplica {
	f := newFixture(t, genpinv1.Store_STORE_FEATURE, enableDiskEngine)
	f.first.startProcess()
	f.AppendLive(f.NewPut(cachedKey, "a", "first"), f.NewPut(uncachedKey, "a", "second"))
	// This row makes the key a tree, whose leaves a start does not read.
	f.AppendLive(f.NewPut(uncachedKey, "b", strings.Repeat("x", 64<<10)))
	f.first.waitForCheckpoint()
	f.first.Stop()
	f.ForgetReport(f.first.name)
	var isStalled atomic.Bool
	r := &stalledReplica{resume: make(chan struct{})}
	f.first.startWithFaults(func(kind errorfs.OpKind) error {
		if kind == errorfs.OpFileReadAt && isStalled.Load() {
			select {
			case <-r.resume:
			case <-t.Context().Done():
			}
		}
		return nil
	})
	r.head = f.first.waitForHead()
	var err error
	r.stream, err = f.first.Client.Read(t.Context(), grpc.WaitForReady(true))
	require.NoError(t, err)
	require.NoError(t, r.stream.Send(r.buildRequest(0, cachedKey)))
	r.receiveResponse(t)
	isStalled.Store(true)
	return r
}

func (r *stalledReplica) buildRequest(id uint64, keys ...string) *genpinv1.StoreReadRequest {
	request := &genpinv1.StoreReadRequest{Id: id}
	for _, key := range keys {
		request.Lookups = append(request.Lookups, &genpinv1.Lookup{Generation: r.head, Key: []byte(key), ScanLimit: 1})
	}
	return request
}

// receiveResponse returns the id, the postponed queries, and each result's value or error reason.
func (r *stalledReplica) receiveResponse(t *testing.T) string {
	response, err := r.stream.Recv()
	require.NoError(t, err)
	var results []string
	for _, result := range response.Lookups {
		if result.Error != nil {
			results = append(results, result.Error.Reason)
		} else {
			results = append(results, string(result.Rows[0].Value))
		}
	}
	return fmt.Sprint(response.Id, response.PostponedQueries, results)
}

func TestRestartedReplicaFillsItsCache(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t, genpinv1.Store_STORE_FEATURE, enableDiskEngine)
		f.first.startProcess()
		head := f.AppendLive(f.NewPut(cachedKey, "a", "value"))
		f.first.waitForCheckpoint()
		f.first.restartAfterPowerLoss(vfs.CrashCloneCfg{})
		f.WaitUntil("the cache has a block", func() bool { return f.first.getMetric("cached_bytes", "") > 0 })
		f.first.waitForHead()
		f.first.RequireCorrect(head, head)
		require.Zero(t, f.first.getMetric("disk_reads_total", "query"))
	})
}

func TestCacheMissDelaysNoOtherRead(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		r := startStalledReplica(t)
		mixed := r.buildRequest(1, cachedKey, uncachedKey, cachedKey)
		mixed.AcceptsParts = true
		require.NoError(t, r.stream.Send(mixed))
		require.NoError(t, r.stream.Send(r.buildRequest(2, cachedKey, uncachedKey)))
		require.NoError(t, r.stream.Send(r.buildRequest(3, cachedKey)))
		require.Equal(t, "1 [1] [first first]", r.receiveResponse(t))
		require.Equal(t, "3 [] [first]", r.receiveResponse(t))
		close(r.resume)
		require.ElementsMatch(t, []string{"1 [] [second]", "2 [] [first second]"}, []string{r.receiveResponse(t), r.receiveResponse(t)})
	})
}

func TestExcessBatchesAreRefused(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		r := startStalledReplica(t)
		for range host.MaxConcurrentBatches + 1 {
			require.NoError(t, r.stream.Send(r.buildRequest(1, uncachedKey)))
		}
		require.Equal(t, "1 [] [OVERLOADED]", r.receiveResponse(t))
		close(r.resume)
		for range host.MaxConcurrentBatches {
			require.Equal(t, "1 [] [second]", r.receiveResponse(t))
		}
	})
}

// Adjacent blocks that a batch waits for together are one read.
func TestLookupsOfABatchWaitTogetherForTheirHistory(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		const keyCount = 20
		f := newFixture(t, genpinv1.Store_STORE_FEATURE, enableDiskEngine)
		putKeys := func(value string) (generation uint64) {
			var puts []*genpinv1.Mutation
			for index := range keyCount {
				puts = append(puts, f.NewPut(fmt.Sprint("key", index), "a", value))
			}
			return f.AppendLive(puts...)
		}
		request := &genpinv1.StoreReadRequest{AcceptsParts: true}
		generation := putKeys("old")
		putKeys("new")
		for index := range keyCount {
			request.Lookups = append(request.Lookups, &genpinv1.Lookup{Generation: generation, Key: fmt.Append(nil, "key", index), ScanLimit: 1})
		}
		// No block fits this cache.
		f.Config.GetStore(cluster.StoreFeature).CacheSize = 1
		f.first.startProcess()
		f.first.waitForHead()
		f.first.waitForCheckpoint()

		stream, err := f.first.Client.Read(t.Context(), grpc.WaitForReady(true))
		require.NoError(t, err)
		require.NoError(t, stream.Send(request))
		response, err := stream.Recv()
		require.NoError(t, err)
		require.Len(t, response.Lookups, keyCount)
		for _, result := range response.Lookups {
			require.Equal(t, "old", string(result.Rows[0].Value))
		}
		require.EqualValues(t, 2, f.first.getMetric("disk_reads_total", "query"), "one read of the roots, and one of their history")
	})
}

func TestHistoryOnDiskHasNoDefaultBudget(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t, genpinv1.Store_STORE_FEATURE, enableDiskEngine)
		f.first.startProcess()
		f.AppendGeneration(storetest.Generation{})
		report := f.WaitForDurable(f.first.name, f.GetHead())
		require.Greater(t, report.HistoryBudgetBytes, uint64(1000*cluster.GiB))
	})
}

// measureBackups waits until both backups have the head, and returns the sizes of the checkpoint objects, oldest first.
func (r *testReplica) measureBackups() (byteCounts []int64) {
	f := r.fixture
	head := r.waitForHead()
	f.SetBackupWriter(r.name)
	f.WaitForReport(r.name, "two backups of the head", func(report *genpinv1.ReplicaReport) bool { return report.BackupGeneration == head })
	paths, err := filepath.Glob(filepath.Join(f.Config.DataDirectory, "_backups", "*", "*", "*", "*.checkpoint"))
	require.NoError(f.t, err)
	for _, path := range paths {
		info, err := os.Stat(path)
		require.NoError(f.t, err)
		byteCounts = append(byteCounts, info.Size())
	}
	return byteCounts
}

func TestBackupHasOnlyTheChangesAndRestores(t *testing.T) {
	t.Parallel()
	for _, kind := range allStores {
		t.Run(kind.String(), func(t *testing.T) {
			nodetest.Simulate(t, func(t *testing.T) {
				const keyCount = 1000
				f := newFixture(t, kind, enableDiskEngine)
				archive := f.MarkBackupLocation().GetArchive(0)
				require.NoError(t, archive.WriteSegment(t.Context(), backup.Segment{Through: 1000, Complete: 1000}, nil))
				putKeys := func(count int) (puts []*genpinv1.Mutation) {
					for index := range count {
						puts = append(puts, f.NewPut(fmt.Sprint("key", index), "a", strings.Repeat("x", 200)))
					}
					return puts
				}
				f.AppendGeneration(storetest.Generation{
					Live:          putKeys(keyCount),
					ChangeControl: func(control *genpinv1.StoreControl, _ uint64) { control.FormatVersion = format.V5 },
				})
				f.first.startProcess()
				require.Len(t, f.first.measureBackups(), 2)

				f.AppendLive(append(putKeys(keyCount/100-1), f.NewDelete("key99", "a"))...)
				floor := f.first.collectHistory()
				f.first.restartAfterPowerLoss(vfs.CrashCloneCfg{})
				byteCounts := f.first.measureBackups()
				require.Len(t, byteCounts, 4)
				require.Less(t, byteCounts[2]+byteCounts[3], byteCounts[0]/20)

				f.first.Stop()
				f.TrimLog(floor)
				f.second.startProcess()
				f.second.RequireCorrect(floor, f.second.waitForHead())
				require.EqualValues(t, 1, f.second.getMetric("restores_total", "backup"))
			})
		})
	}
}
