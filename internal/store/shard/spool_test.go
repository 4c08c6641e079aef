package shard

import (
	"context"
	"log/slog"
	"math"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/cockroachdb/pebble/v2/vfs/vfstest"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/store/local"
	"github.com/bilmora/genpin/storekit"
)

const (
	testHistoryBudget = 100
	snapshotContent   = "abcdef"
)

// stringSnapshot returns each byte of unread as a chunk.
type stringSnapshot struct {
	emptySnapshot
	unread string
}

func (*stringSnapshot) GetState() *genpinv1.ReplicaState {
	return &genpinv1.ReplicaState{Generation: 1}
}

func (s *stringSnapshot) AppendChunk(buffer []byte, _ int) ([]byte, bool, error) {
	buffer, s.unread = append(buffer, s.unread[0]), s.unread[1:]
	return buffer, s.unread == "", nil
}

type snapshotBackend struct {
	storekit.Backend
	addedLiveBytes, historyBytes atomic.Uint64
}

func (*snapshotBackend) OpenSnapshot(context.Context) (storekit.Snapshot, error) {
	return &stringSnapshot{unread: snapshotContent}, nil
}

func (b *snapshotBackend) GetStatistics() storekit.Statistics {
	return storekit.Statistics{LiveBytes: uint64(len(snapshotContent)) + b.addedLiveBytes.Load(), HistoryBytes: b.historyBytes.Load()}
}

type fullFS struct{ vfs.FS }

func (fullFS) GetDiskUsage(string) (vfs.DiskUsage, error) { return vfs.DiskUsage{}, nil }

func newSpoolTestShard(fs vfs.FS, engine cluster.Engine) (*Shard, *snapshotBackend) {
	config := new(cluster.Config)
	config.Stores.Feature.HistoryBudget = testHistoryBudget
	config.Stores.Feature.Engine = engine
	backend := new(snapshotBackend)
	host := &node.Node{Config: config, Spec: &cluster.Node{Store: cluster.StoreFeature}, FS: fs, Directory: "/", Logger: slog.New(slog.DiscardHandler)}
	s := New(&Environment{Node: host, HandleChange: func() {}}, &genpinv1.ShardIdentity{ShardCount: 1}, backend)
	return s, backend
}

func startSlowBackup(t *testing.T, fs vfs.FS) *spoolingSnapshot {
	return startSlowConsumer(t, fs, expireOnSpoolFailure)
}

// startSlowConsumer reads one chunk, and then raises the history to half of the budget.
func startSlowConsumer(t *testing.T, fs vfs.FS, policy spoolFailurePolicy) *spoolingSnapshot {
	s, backend := newSpoolTestShard(fs, cluster.EngineMemory)
	snapshot, err := s.openSpoolingSnapshot(&View{Lifetime: t.Context()}, policy)
	require.NoError(t, err)
	t.Cleanup(snapshot.Close)
	_, _, err = snapshot.AppendChunk(nil, 1)
	require.NoError(t, err)
	backend.historyBytes.Store(testHistoryBudget/2 - 1)
	time.Sleep(time.Second)
	require.True(t, s.HasOpenSnapshot())
	backend.historyBytes.Add(1)
	time.Sleep(time.Second)
	return snapshot
}

func TestSpoolFileHasExactlyTheUnreadChunks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewMem()
		snapshot := startSlowBackup(t, fs)
		require.False(t, snapshot.shard.HasOpenSnapshot())
		names, err := fs.List("/")
		require.NoError(t, err)
		require.Empty(t, names)
		var content []byte
		for isLast := false; !isLast; {
			content, isLast, err = snapshot.AppendChunk(content, 1)
			require.NoError(t, err)
			time.Sleep(storageTimeout - time.Second)
		}
		require.Equal(t, snapshotContent[1:], string(content))
		snapshot.finishReading()
		time.Sleep(completionTimeout - time.Second)
		require.NoError(t, snapshot.ctx.Err())
	})
}

func TestStalledUploadOfASpoolFileExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		snapshot := startSlowBackup(t, vfs.NewMem())
		time.Sleep(storageTimeout)
		require.EqualError(t, context.Cause(snapshot.ctx), "no progress for 30s")
	})
}

func TestExpiredSnapshotClosesItsSpoolFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs, dumpOpenFiles := vfstest.WithOpenFileTracking(vfs.NewMem())
		hasOpenFile := func() bool {
			var dump strings.Builder
			dumpOpenFiles(&dump)
			return dump.Len() > 0
		}
		startSlowConsumer(t, fs, retainOnSpoolFailure)
		require.True(t, hasOpenFile())
		time.Sleep(storageTimeout)
		require.False(t, hasOpenFile())
	})
}

func TestBackupWithoutSpoolSpaceFailsOnceTheReplicaPauses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		snapshot := startSlowBackup(t, fullFS{vfs.NewMem()})
		require.NoError(t, snapshot.ctx.Err())
		snapshot.shard.SetPhase(genpinv1.ReplicaPhase_REPLICA_PHASE_HISTORY_FULL)
		time.Sleep(time.Second)
		require.False(t, snapshot.shard.HasOpenSnapshot())
		_, _, err := snapshot.AppendChunk(nil, 1)
		require.ErrorContains(t, err, "0 bytes are available")
	})
}

// newFaultyFS calls injectFault before each write after the second.
func newFaultyFS(injectFault func() error) vfs.FS {
	var writeCount atomic.Int32
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite && writeCount.Add(1) > 2 {
			return injectFault()
		}
		return nil
	}))
}

func requireUnreadChunks(t *testing.T, snapshot *spoolingSnapshot) {
	t.Helper()
	var content []byte
	for isLast := false; !isLast; {
		var err error
		content, isLast, err = snapshot.AppendChunk(content, 1)
		require.NoError(t, err)
	}
	require.Equal(t, snapshotContent[1:], string(content))
}

func TestSpoolWriteErrorFailsTheBackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		snapshot := startSlowBackup(t, newFaultyFS(func() error { return syscall.ENOSPC }))
		require.False(t, snapshot.shard.HasOpenSnapshot())
		_, _, err := snapshot.AppendChunk(nil, 1)
		require.ErrorIs(t, err, syscall.ENOSPC)
	})
}

func TestTransferCompletesIfItCannotBeSpooled(t *testing.T) {
	for name, fs := range map[string]vfs.FS{"no space": fullFS{vfs.NewMem()}, "write error": newFaultyFS(func() error { return syscall.EIO })} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				snapshot := startSlowConsumer(t, fs, retainOnSpoolFailure)
				snapshot.shard.SetPhase(genpinv1.ReplicaPhase_REPLICA_PHASE_HISTORY_FULL)
				time.Sleep(time.Second)
				require.True(t, snapshot.shard.HasOpenSnapshot())
				requireUnreadChunks(t, snapshot)
			})
		})
	}
}

// slowTransferStream takes a second for each message.
type slowTransferStream struct {
	genpinv1.CheckpointService_FetchCheckpointServer
	ctx context.Context
}

func (s slowTransferStream) Context() context.Context { return s.ctx }

func (slowTransferStream) Send(*genpinv1.CheckpointData) error {
	time.Sleep(time.Second)
	return nil
}

func TestTransferWithoutSpoolSpacePausesItsSourceOnlyIfThatIsTheOnlyOne(t *testing.T) {
	for _, hasOtherSource := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			s, _ := newSpoolTestShard(fullFS{vfs.NewMem()}, cluster.EngineMemory)
			s.startServing(t.Context(), &genpinv1.ReplicaState{HistoryId: 1, Generation: 1})
			s.SetPhase(genpinv1.ReplicaPhase_REPLICA_PHASE_HISTORY_FULL)
			result := make(chan error)
			go func() {
				request := &genpinv1.FetchCheckpointRequest{HistoryId: 1, HasOtherSource: hasOtherSource}
				result <- s.SendCheckpoint(request, slowTransferStream{ctx: t.Context()})
			}()
			time.Sleep(time.Second / 2)
			require.Equal(t, !hasOtherSource, s.HasOpenSnapshot())
			require.Equal(t, hasOtherSource, <-result != nil)
		})
	}
}

func TestTransferDoesNotWaitForASpoolWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		requireUnreadChunks(t, startSlowConsumer(t, newFaultyFS(func() error {
			<-t.Context().Done()
			return nil
		}), retainOnSpoolFailure))
	})
}

const fillingFSBytes = 1 << 40

// fillingFS reports free space to the next remainingCallCount calls of GetDiskUsage.
type fillingFS struct {
	vfs.FS
	remainingCallCount atomic.Int32
}

func (f *fillingFS) GetDiskUsage(string) (usage vfs.DiskUsage, _ error) {
	if f.remainingCallCount.Add(-1) >= 0 {
		usage.AvailBytes = fillingFSBytes
	}
	return usage, nil
}

func TestSpoolingStopsWhileOtherFilesTakeItsSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := &fillingFS{FS: vfs.NewMem()}
		fs.remainingCallCount.Store(2)
		snapshot := startSlowConsumer(t, fs, retainOnSpoolFailure)
		require.True(t, snapshot.shard.HasOpenSnapshot())
		fs.remainingCallCount.Store(int32(len(snapshotContent)))
		time.Sleep(time.Second)
		require.False(t, snapshot.shard.HasOpenSnapshot())
		requireUnreadChunks(t, snapshot)
	})
}

type reservingBackend struct {
	*snapshotBackend
	reservedBytes atomic.Uint64
}

func (b *reservingBackend) RequestSpace(uint64) uint64 { return b.reservedBytes.Load() }

func TestSpoolingLeavesTheSpaceOfCheckpoints(t *testing.T) {
	require.Implements(t, (*spaceReserver)(nil), new(local.Backend))
	synctest.Test(t, func(t *testing.T) {
		fs := &fillingFS{FS: vfs.NewMem()}
		fs.remainingCallCount.Store(math.MaxInt32)
		s, inner := newSpoolTestShard(fs, cluster.EngineMemory)
		backend := &reservingBackend{snapshotBackend: inner}
		backend.reservedBytes.Store(fillingFSBytes)
		s.Backend = backend
		snapshot, err := s.openSpoolingSnapshot(&View{Lifetime: t.Context()}, retainOnSpoolFailure)
		require.NoError(t, err)
		defer snapshot.Close()
		inner.historyBytes.Store(testHistoryBudget)
		time.Sleep(time.Second)
		require.True(t, s.HasOpenSnapshot())
		backend.reservedBytes.Store(fillingFSBytes / 2)
		time.Sleep(time.Second)
		require.False(t, s.HasOpenSnapshot())
	})
}

func TestSnapshotIsSpooledBeforeItsGarbageFillsTheDisk(t *testing.T) {
	for name, test := range map[string]struct {
		engine                                   cluster.Engine
		tombstoneBytes, historyBytes, spareBytes uint64
		isSpooled                                bool
	}{
		"history in memory":          {cluster.EngineMemory, 0, 10, 20, false},
		"history in segments":        {cluster.EngineDisk, 0, 10, 20, true},
		"history on a large disk":    {cluster.EngineDisk, 0, 10, 1000, false},
		"tombstones":                 {cluster.EngineMemory, 10, 0, 20, true},
		"tombstones on a large disk": {cluster.EngineMemory, 10, 0, 1000, false},
		"no growth on a small disk":  {cluster.EngineDisk, 0, 0, 20, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fs := &fillingFS{FS: vfs.NewMem()}
				fs.remainingCallCount.Store(math.MaxInt32)
				s, inner := newSpoolTestShard(fs, test.engine)
				backend := &reservingBackend{snapshotBackend: inner}
				backend.reservedBytes.Store(fillingFSBytes - test.spareBytes)
				s.Backend = backend
				snapshot, err := s.openSpoolingSnapshot(&View{Lifetime: t.Context()}, retainOnSpoolFailure)
				require.NoError(t, err)
				defer snapshot.Close()
				_, _, err = snapshot.AppendChunk(nil, 1)
				require.NoError(t, err)
				inner.addedLiveBytes.Store(test.tombstoneBytes)
				inner.historyBytes.Store(test.historyBytes)
				time.Sleep(time.Second)
				require.Equal(t, test.isSpooled, !s.HasOpenSnapshot())
				requireUnreadChunks(t, snapshot)
			})
		})
	}
}

func TestCorruptSpoolFileFailsTheConsumer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		snapshot := startSlowBackup(t, vfs.NewMem())
		synctest.Wait()
		_, err := snapshot.spoolFile.WriteAt([]byte("x"), 0)
		require.NoError(t, err)
		_, _, err = snapshot.AppendChunk(nil, 1)
		require.ErrorContains(t, err, "checksum")
	})
}

func TestPostgresBackupNeedsNoSpoolSpaceAtTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _ := newSpoolTestShard(fullFS{vfs.NewMem()}, cluster.EnginePostgres)
		snapshot, err := s.openSpoolingSnapshot(&View{Lifetime: t.Context()}, expireOnSpoolFailure)
		require.NoError(t, err)
		defer snapshot.Close()
		_, _, err = snapshot.AppendChunk(nil, 1)
		require.NoError(t, err)
		s.SetPhase(genpinv1.ReplicaPhase_REPLICA_PHASE_HISTORY_FULL)
		time.Sleep(time.Second)
		requireUnreadChunks(t, snapshot)
	})
}

func TestPostgresSnapshotDoesNotCountAsDelayingCollection(t *testing.T) {
	s, _ := newSpoolTestShard(vfs.NewMem(), cluster.EnginePostgres)
	snapshot, err := s.openSnapshotWithin(t.Context())
	require.NoError(t, err)
	defer snapshot.Close()
	require.False(t, s.HasOpenSnapshot())
}
