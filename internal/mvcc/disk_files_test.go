package mvcc_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/injector"
	"github.com/bilmora/genpin/internal/mvcc"
)

const engineDirectory = "/engine"

// diskFixture is a disk engine with tiny segments, and a memory engine that gets the same calls.
type diskFixture struct {
	t                 *testing.T
	fs                vfs.FS
	pool              *mvcc.DiskPool
	disk              *mvcc.DiskEngine
	reference         mvcc.Engine
	random            *rand.Rand
	manifest          []byte
	generation, floor uint64
}

func newDiskFixture(t *testing.T, fs vfs.FS) *diskFixture {
	t.Parallel()
	f := &diskFixture{t: t, fs: fs, reference: mvcc.NewMemoryEngine(), random: rand.New(rand.NewPCG(1, 0)), generation: 1}
	t.Cleanup(func() { require.NoError(t, f.reference.Close()) })
	f.openEngine()
	require.NoError(t, f.disk.FinishImport(0, 0))
	return f
}

// openEngine replaces the engine by an empty one with an empty cache.
func (f *diskFixture) openEngine() {
	f.pool = newPool(f.t, 8<<20)
	engine := mvcc.NewSmallDiskEngine(f.pool, f.fs, engineDirectory)
	f.t.Cleanup(func() { require.NoError(f.t, engine.Close()) })
	f.disk = engine
}

func (f *diskFixture) restart() error {
	require.NoError(f.t, f.disk.Close())
	f.openEngine()
	if err := f.disk.LoadManifest(f.manifest); err != nil {
		return err
	}
	return f.disk.FinishImport(f.floor, 0)
}

func (f *diskFixture) apply(key, subkey string, value []byte) {
	for _, engine := range []mvcc.Engine{f.disk, f.reference} {
		_, err := engine.Apply(f.generation, mvcc.Mutation{Key: []byte(key), Subkey: []byte(subkey), Value: value, Delete: value == nil})
		require.NoError(f.t, err)
	}
}

// applyRandom begins a generation with count mutations of keyCount keys, the first of which is wide.
func (f *diskFixture) applyRandom(count, keyCount, deletePercent int) {
	f.generation++
	for range count {
		key, subkey := fmt.Sprint("key", f.random.IntN(keyCount)), fmt.Sprint(f.random.IntN(2))
		if f.random.IntN(10) == 0 {
			key, subkey = "key0", fmt.Sprint(f.random.IntN(keyCount))
		}
		var value []byte
		if f.random.IntN(100) >= deletePercent {
			value = fmt.Appendf(nil, "%0200d", f.random.Uint64())
		}
		f.apply(key, subkey, value)
	}
}

func (f *diskFixture) collect(floor uint64) {
	f.floor = floor
	for _, engine := range []mvcc.Engine{f.disk, f.reference} {
		_, err := engine.Collect(floor, 1<<30)
		require.NoError(f.t, err)
	}
}

func (f *diskFixture) flush() {
	var err error
	f.manifest, err = runFlush(f.disk.Freeze())
	require.NoError(f.t, err)
}

// readExport returns the versions of each key. It only lists the key of a tombstone at or below the floor, which hides nothing.
func (f *diskFixture) readExport(exporter mvcc.Exporter, err error) (map[string][]string, error) {
	if err != nil {
		return nil, err
	}
	defer exporter.Close()
	versions := map[string][]string{}
	return versions, mvcc.VisitChunks(exporter, func(chunk []byte) error {
		return mvcc.DecodeChunk(chunk, func(v mvcc.Version) error {
			if v.Delete && v.Generation <= f.floor {
				versions[string(v.Key)] = slices.Clip(versions[string(v.Key)])
				return nil
			}
			versions[string(v.Key)] = append(versions[string(v.Key)], fmt.Sprintf("%s %d %t %s", v.Subkey, v.Generation, v.Delete, v.Value))
			return nil
		})
	})
}

func (f *diskFixture) requireSameContents() {
	f.t.Helper()
	expected, err := f.readExport(f.reference.Export(f.floor, f.generation))
	require.NoError(f.t, err)
	actual, err := f.readExport(f.disk.Export(f.floor, f.generation))
	require.NoError(f.t, err)
	require.Equal(f.t, removeEmptyKeys(expected), removeEmptyKeys(actual))
	getCounters := func(s mvcc.Statistics) []int64 {
		return []int64{s.VersionCount, s.LiveBytes, s.SupersededBytes, s.TombstoneBytes}
	}
	require.Equal(f.t, getCounters(f.reference.GetStatistics()), getCounters(f.disk.GetStatistics()))
}

func (f *diskFixture) listFiles() []string {
	names, err := f.fs.List(engineDirectory)
	require.NoError(f.t, err)
	slices.Sort(names)
	return names
}

// Keys are deleted and written again while their older roots stay in other segments.
func TestManifestSurvivesPowerLossAfterEachFlush(t *testing.T) {
	disk := vfs.NewCrashableMem()
	f := newDiskFixture(t, disk)
	for round := range 60 {
		for range 5 {
			f.applyRandom(60, 600, []int{5, 90}[round/10%2])
		}
		f.collect(f.generation - f.random.Uint64N(min(f.generation-f.floor, 12)))
		f.flush()
		disk = disk.CrashClone(vfs.CrashCloneCfg{})
		f.fs = disk
		require.NoError(t, f.restart())
		f.requireSameContents()
	}
}

func TestFilesStayProportionalToTheData(t *testing.T) {
	f := newDiskFixture(t, vfs.NewMem())
	const keyCount = 6000
	for round := range 200 {
		f.applyRandom(400, keyCount, 10)
		f.collect(f.generation - min(f.generation-1, 3))
		f.flush()
		if s := f.disk.GetStatistics(); round > 60 {
			require.Less(t, s.FileBytes, (s.LiveBytes+s.SupersededBytes)*3/2, "round %d", round)
		}
	}
	f.generation++
	for index := range keyCount {
		for _, row := range [][2]int{{index, 0}, {index, 1}, {0, index}} {
			f.apply(fmt.Sprint("key", row[0]), fmt.Sprint(row[1]), nil)
		}
	}
	f.flush()
	f.collect(f.generation)
	for f.disk.CanFreeSpace() {
		f.flush()
	}
	require.Less(t, f.disk.GetStatistics().FileBytes, int64(32<<10))
	require.Less(t, f.pool.GetCachedBytes(), int64(100<<10))
	require.NoError(t, f.restart())
	f.requireSameContents()
}

func TestSimilarNodesAreCompressedOnDiskAndInTheCache(t *testing.T) {
	f := newDiskFixture(t, vfs.NewMem())
	for index := range 5000 {
		f.apply(fmt.Sprint("device", index), "", fmt.Appendf(nil, `{"type": "device", "status": "active", "network": "mobile", "revision": %d}`, f.random.Uint32()))
	}
	f.flush()
	statistics := f.disk.GetStatistics()
	require.Less(t, statistics.FileBytes, statistics.LiveBytes*2/3)
	require.Less(t, f.pool.GetCachedBytes(), statistics.LiveBytes)
	require.NoError(t, f.restart())
	f.requireSameContents()
}

func TestWarmUpCachesTheNewestKeysThatFit(t *testing.T) {
	f := newDiskFixture(t, vfs.NewMem())
	const flushCount, keysPerFlush = 6, 2000
	value := make([]byte, 2000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	for index := range flushCount * keysPerFlush {
		if f.apply(fmt.Sprint(index), "", value); index%keysPerFlush == keysPerFlush-1 {
			f.flush()
		}
	}
	require.NoError(t, f.restart())
	require.NoError(t, f.disk.WarmCache(func(step func() error) error { return step() }))
	session := mvcc.DiskSession{IsNonBlocking: true}
	for index := range keysPerFlush {
		_, _, err := session.Bind(f.disk).Get(fmt.Append(nil, (flushCount-1)*keysPerFlush+index), nil, f.generation, nil)
		require.NoError(t, err)
		_, _, err = session.Bind(f.disk).Get(fmt.Append(nil, index), nil, f.generation, nil)
		require.ErrorIs(t, err, mvcc.ErrNotCached)
	}
}

func TestGarbageLimitFreesSpaceWithoutNewWrites(t *testing.T) {
	f := newDiskFixture(t, vfs.NewMem())
	random := rand.NewChaCha8([32]byte{})
	settleFiles := func() int64 {
		f.collect(f.generation)
		for flushCount := 0; f.disk.CanFreeSpace(); flushCount++ {
			require.Less(t, flushCount, 100)
			f.flush()
		}
		return f.disk.GetStatistics().FileBytes
	}
	for _, step := range []int{1, 6} {
		f.generation++
		for index := 0; index < 3000; index += step {
			value := make([]byte, 1000)
			_, _ = random.Read(value)
			f.apply(fmt.Sprint(index), "", value)
		}
		f.flush()
	}
	usualBytes := settleFiles()
	f.disk.LimitGarbage(0)
	require.Less(t, settleFiles(), usualBytes*93/100)
	f.requireSameContents()
}

func TestRestartReadsOnlyFooters(t *testing.T) {
	f := newDiskFixture(t, vfs.NewMem())
	f.applyRandom(5000, 5000, 0)
	f.flush()
	require.NoError(t, f.restart())
	require.EqualValues(t, len(f.listFiles()), f.pool.GetReadCount(mvcc.ReadForRestart))
}

func TestExportDeliversWhileItListsTheKeys(t *testing.T) {
	f := newDiskFixture(t, vfs.NewMem())
	f.applyRandom(20_000, 1<<30, 0)
	f.flush()
	exporter, err := f.disk.Export(f.generation, f.generation)
	require.NoError(t, err)
	defer exporter.Close()
	chunk, isDone, err := exporter.Next(nil, 1<<30)
	require.NoError(t, err)
	require.False(t, isDone)
	require.NotEmpty(t, chunk)
	f.requireSameContents()
}

func TestOldVersionNeedsFewReads(t *testing.T) {
	f := newDiskFixture(t, vfs.NewMem())
	const versionCount = 500
	for f.generation = 1; f.generation <= versionCount; f.generation++ {
		f.apply("key", "", fmt.Append(nil, f.generation))
		f.flush()
	}
	for _, generation := range []uint64{1, 77, versionCount / 2, versionCount - 1} {
		require.NoError(t, f.restart())
		readCount := f.pool.GetReadCount(mvcc.ReadForQuery)
		value, _, err := f.disk.Get([]byte("key"), nil, generation, nil)
		require.NoError(t, err)
		require.Equal(t, fmt.Sprint(generation), string(value))
		require.LessOrEqual(t, f.pool.GetReadCount(mvcc.ReadForQuery)-readCount, uint64(10))
	}
}

func TestHistoryIsCountedInBoundedMemory(t *testing.T) {
	f := newDiskFixture(t, vfs.NewMem())
	for f.generation = 1; f.generation < 100_000; f.generation++ {
		f.apply("key", "", [][]byte{nil, {1}}[f.generation%2])
	}
	f.flush()
	require.Less(t, len(f.manifest), 256<<10)
	f.collect(f.generation / 2)
	require.InEpsilon(t, f.reference.GetStatistics().SupersededBytes, f.disk.GetStatistics().SupersededBytes, 0.01)
	f.collect(f.generation)
	f.requireSameContents()
}

func TestScanDoesNotPassCollectedSubkeys(t *testing.T) {
	f := newDiskFixture(t, vfs.NewMem())
	const edgeCount = 20_000
	// The other keys keep the share of garbage low.
	f.applyRandom(20_000, 1<<30, 0)
	f.disk.RememberChanges(f.generation)
	for _, value := range [][]byte{{}, nil} {
		f.generation++
		for index := range edgeCount {
			f.apply("hub", fmt.Sprint(index), value)
		}
		f.flush()
	}
	f.collect(f.generation)
	for f.disk.CanFreeSpace() {
		f.flush()
	}
	var rows mvcc.Rows
	_, err := f.disk.Scan([]byte("hub"), f.generation, mvcc.ScanOptions{}, &rows)
	require.NoError(t, err)
	require.Less(t, rows.SkippedCount, edgeCount/4)
}

func TestNonBlockingSessionPrefetchesWhatItMisses(t *testing.T) {
	f := newDiskFixture(t, vfs.NewMem())
	keys := [][]byte{[]byte("first"), []byte("second")}
	for _, key := range keys {
		f.apply(string(key), "", key)
	}
	f.flush()
	require.NoError(t, f.restart())
	readCount := f.pool.GetReadCount(mvcc.ReadForQuery)
	session := mvcc.DiskSession{IsNonBlocking: true}
	reader := session.Bind(f.disk)
	for _, key := range keys {
		_, _, err := reader.Get(key, nil, f.generation, nil)
		require.ErrorIs(t, err, mvcc.ErrNotCached)
	}
	require.Equal(t, readCount, f.pool.GetReadCount(mvcc.ReadForQuery))
	for _, key := range keys {
		// The first read loads both keys.
		session.IsNonBlocking = string(key) == "second"
		value, _, err := reader.Get(key, nil, f.generation, nil)
		require.NoError(t, err)
		require.Equal(t, key, value)
	}
}

func TestDamageIsReportedOrHarmless(t *testing.T) {
	disk := vfs.NewCrashableMem()
	f := newDiskFixture(t, disk)
	for range 4 {
		f.applyRandom(100, 100, 10)
		f.flush()
	}
	expected, err := f.readExport(f.reference.Export(0, f.generation))
	require.NoError(t, err)
	names := f.listFiles()
	reportedCount := 0
	for attempt := range 90 {
		f.fs = disk.CrashClone(vfs.CrashCloneCfg{})
		damage := []injector.Damage{injector.FlipBit, injector.TruncateFile, injector.RemoveFile}[attempt%3]
		description, err := damage(f.fs, f.fs.PathJoin(engineDirectory, names[f.random.IntN(len(names))]), f.random)
		require.NoError(t, err)
		var actual map[string][]string
		if err = f.restart(); err == nil {
			actual, err = f.readExport(f.disk.Export(0, f.generation))
		}
		if err == nil {
			require.Equal(t, expected, actual, description)
			continue
		}
		reportedCount++
		require.ErrorIs(t, err, mvcc.ErrDamaged, description)
		_, err = f.disk.Collect(0, 1)
		require.ErrorIs(t, err, mvcc.ErrDamaged, description)
	}
	require.Greater(t, reportedCount, 70)
}

func TestFlushContinuesAfterAFullDisk(t *testing.T) {
	var operationCount atomic.Int64
	f := newDiskFixture(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		needsSpace := operation.Kind == errorfs.OpCreate || operation.Kind == errorfs.OpFileWriteAt
		if needsSpace && operationCount.Add(1)%2 == 1 {
			return syscall.ENOSPC
		}
		return nil
	})))
	options := flushOptions
	options.Retry = func(write func() error) error {
		require.ErrorIs(t, write(), syscall.ENOSPC)
		f.requireSameContents()
		return write()
	}
	for range 4 {
		f.applyRandom(300, 100, 0)
		flush := f.disk.Freeze()
		var err error
		f.manifest, err = flush.Run(options)
		require.NoError(t, err)
		require.NoError(t, flush.RemoveObsoleteFiles())
	}
	require.NoError(t, f.restart())
	f.requireSameContents()
}

// removeEmptyKeys removes the keys of an export that have no version.
func removeEmptyKeys(export map[string][]string) map[string][]string {
	maps.DeleteFunc(export, func(_ string, versions []string) bool { return len(versions) == 0 })
	return export
}

func TestChangesBringAnExportUpToDate(t *testing.T) {
	f := newDiskFixture(t, vfs.NewMem())
	const keyCount = 3000
	f.applyRandom(2*keyCount, keyCount, 0)
	merged, err := f.readExport(f.disk.Export(f.generation, f.generation))
	require.NoError(t, err)
	for round := range 12 {
		previousGeneration := f.generation
		f.disk.RememberChanges(previousGeneration)
		for range 8 {
			f.flush()
			f.applyRandom(20, keyCount, 60)
			f.collect(f.generation)
		}
		if round%3 == 0 {
			f.flush()
			require.NoError(t, f.restart())
		}
		changes, err := f.readExport(f.disk.ExportChanges(f.generation, f.generation, previousGeneration))
		require.NoError(t, err)
		require.LessOrEqual(t, len(changes), 8*20)
		maps.Copy(merged, changes)
		expected, err := f.readExport(f.reference.Export(f.generation, f.generation))
		require.NoError(t, err)
		require.Equal(t, removeEmptyKeys(expected), removeEmptyKeys(merged), "round %d", round)
	}
	previousGeneration := f.generation
	f.disk.RememberChanges(0)
	f.applyRandom(100, keyCount, 100)
	f.collect(f.generation)
	f.flush()
	_, err = f.disk.ExportChanges(f.generation, f.generation, previousGeneration)
	require.ErrorIs(t, err, mvcc.ErrChangesForgotten)
}
