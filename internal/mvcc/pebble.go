package mvcc

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	defaultPebbleCacheBytes = 256 << 20
	maxMemTableBytes        = 64 << 20
	minMemTableBytes        = 256 << 10

	// Writes wait while flushes or compactions are this far behind. An import
	// arrives in random key order, faster than it is compacted.
	maxMemTableCount     = 4
	maxLevel0Sublevels   = 64
	unreachableThreshold = 1 << 20
	backlogPollInterval  = 2 * time.Millisecond
)

// PebbleOptions configures OpenPebbleEngine.
type PebbleOptions struct {
	FS vfs.FS
	// Directory is scratch space: opening and closing the engine delete it.
	Directory string
	// CacheBytes is the memory for cached blocks and write buffers; 0 means 256 MiB.
	CacheBytes int64
	// CompactionLimiter is nil if the engine shares its disk with no other.
	CompactionLimiter *CompactionLimiter
	// comparer lets a test count the comparisons.
	comparer *pebble.Comparer
}

// pebbleEngine stores each version under its own Pebble key, with no write-ahead log.
type pebbleEngine struct {
	options PebbleOptions
	// closeMutex keeps readers out of a closing database. The writer needs no lock.
	closeMutex sync.RWMutex
	// database is nil once the engine is closed.
	database  *pebble.DB
	files     *scratchFS
	compactor *keyCompactor
	damage    *damageMonitor
	writeRules

	// The remaining fields belong to the writer.
	garbage, tombstones      pebbleQueue
	encodedKey, encodedValue []byte
	memTableBytes            int
	// uncheckedBytes were written since waitForBacklog last succeeded.
	uncheckedBytes int
	backlogChecks  sync.WaitGroup
}

// errorLogger drops Pebble's informational messages.
type errorLogger struct {
	pebble.Logger
	files *scratchFS
}

func (errorLogger) Infof(string, ...any) {}

// Fatalf ends the process, unless Close has made a waiting write fail.
func (l errorLogger) Fatalf(format string, arguments ...any) {
	if !l.files.isWaitingDisabled.Load() {
		l.Logger.Fatalf(format, arguments...)
	}
}

// OpenPebbleEngine returns an empty engine that keeps its data on disk. It is
// not the default, because its reads and writes cost many times those of the
// memory engine. Choose it when a shard's data does not fit in memory; see
// journal/store-engine.md.
func OpenPebbleEngine(options PebbleOptions) (Engine, error) {
	if options.FS == nil || options.Directory == "" || options.CacheBytes < 0 {
		return nil, fmt.Errorf("mvcc: Pebble needs an FS, a Directory (%q) and CacheBytes (%d) of at least 0", options.Directory, options.CacheBytes)
	}
	if options.CacheBytes == 0 {
		options.CacheBytes = defaultPebbleCacheBytes
	}
	if err := options.FS.RemoveAll(options.Directory); err != nil {
		return nil, fmt.Errorf("mvcc: clear scratch directory: %w", err)
	}
	files := &scratchFS{FS: options.FS}
	files.isWaitingDisabled.Store(true)
	damage := &damageMonitor{}
	memTableBytes := int(min(max(options.CacheBytes/8, minMemTableBytes), maxMemTableBytes))
	settings := &pebble.Options{
		FS:                 files,
		Comparer:           cmp.Or(options.comparer, newPebbleComparer()),
		Logger:             errorLogger{pebble.DefaultLogger, files},
		EventListener:      damage.newEventListener(),
		FormatMajorVersion: pebble.FormatNewest,
		DisableWAL:         true,
		CacheSize:          options.CacheBytes,
		// Pebble charges its memtables to the cache.
		MemTableSize: uint64(memTableBytes),
		// A write that Pebble stalls cannot return an error, so waitForBacklog takes the place of these thresholds.
		MemTableStopWritesThreshold: unreachableThreshold,
		L0StopWritesThreshold:       unreachableThreshold,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 4 },
	}
	// The other levels inherit the filter. The last one needs it too: Apply
	// looks up every new key.
	settings.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	database, err := pebble.Open(options.Directory, settings)
	if err != nil {
		return nil, fmt.Errorf("mvcc: open Pebble in %q: %w", options.Directory, err)
	}
	files.isWaitingDisabled.Store(false)
	return &pebbleEngine{
		files:         files,
		damage:        damage,
		memTableBytes: memTableBytes,
		options:       options,
		database:      database,
		compactor:     newKeyCompactor(database, files, options.CompactionLimiter),
		garbage:       newPebbleQueue(kindGarbage),
		tombstones:    newPebbleQueue(kindTombstone),
	}, nil
}

// withIterator calls use with an iterator over a consistent view of the database.
func (e *pebbleEngine) withIterator(use func(*pebble.Iterator) error) error {
	e.closeMutex.RLock()
	defer e.closeMutex.RUnlock()
	if e.database == nil {
		return ErrClosed
	}
	if err := e.damage.getError(); err != nil {
		return err
	}
	iterator, err := e.database.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return err
	}
	if err := errors.Join(use(iterator), iterator.Close()); err != nil && !e.damage.recordError(err) {
		return err
	}
	return e.damage.getError()
}

// waitForBacklog waits until flushes and compactions keep up with the writes. It
// fails after damage, and with the error of the file system while one of them waits for disk space.
func (e *pebbleEngine) waitForBacklog() error {
	if err := e.getWriteError(); err != nil || e.uncheckedBytes < e.memTableBytes/4 {
		return err
	}
	// Metrics blocks while Pebble writes its manifest, which may wait for space.
	database := e.database
	hasRoom := make(chan bool, 1)
	checkBacklog := func() {
		metrics := database.Metrics()
		hasMemory := metrics.MemTable.Size < uint64(maxMemTableCount*e.memTableBytes)
		hasRoom <- hasMemory && metrics.Levels[0].Sublevels < maxLevel0Sublevels
	}
	e.backlogChecks.Go(checkBacklog)
	poll := time.NewTicker(backlogPollInterval)
	defer poll.Stop()
	for {
		select {
		case isReady := <-hasRoom:
			if isReady {
				e.uncheckedBytes = 0
				return nil
			}
			<-poll.C
			e.backlogChecks.Go(checkBacklog)
		case <-poll.C:
		}
		if err := e.getWriteError(); err != nil {
			return err
		}
	}
}

func (e *pebbleEngine) getWriteError() error {
	return cmp.Or(e.damage.getError(), e.files.getDiskFullError())
}

// withBatch calls fill and commits the batch if it succeeds. If the disk is full, it does not call fill.
func (e *pebbleEngine) withBatch(fill func(*pebble.Batch) error) error {
	if e.database == nil {
		return ErrClosed
	}
	if err := e.waitForBacklog(); err != nil {
		return err
	}
	batch := e.database.NewBatch()
	err := fill(batch)
	if err == nil {
		e.uncheckedBytes += batch.Len()
		err = batch.Commit(pebble.NoSync)
	}
	return errors.Join(err, batch.Close())
}

// seekVersion returns the stored value of the first version at or after encoded
// that has its key and subkey, or nil. It leaves iterator bounded to that subkey:
// without a bound, a seek steps over all deleted entries that follow in the key.
func seekVersion(iterator *pebble.Iterator, encoded []byte) ([]byte, error) {
	iterator.SetBounds(nil, appendSubkeyEnd(make([]byte, 0, 64), encoded))
	if !iterator.SeekPrefixGE(encoded) {
		return nil, iterator.Error()
	}
	return iterator.ValueAndErr()
}

// Apply implements Engine.
func (e *pebbleEngine) Apply(generation uint64, m Mutation) (bool, error) {
	if err := e.admitMutation(generation, &m); err != nil {
		return false, err
	}
	e.encodedKey = appendVersionKey(e.encodedKey[:0], m.Key, m.Subkey, generation)
	var newest versionInfo
	err := e.withIterator(func(iterator *pebble.Iterator) error {
		stored, err := seekVersion(iterator, e.encodedKey)
		if stored != nil {
			newest = describeMutation(decodeGeneration(iterator.Key()), &Mutation{Key: m.Key, Subkey: m.Subkey, Value: stored[1:]})
			newest.flags = stored[0]
		}
		return err
	})
	if err != nil || e.isSkipped(&m, newest) {
		return false, err
	}
	if e.isRedundant(&m, newest) {
		return true, nil
	}

	written := describeMutation(generation, &m)
	err = e.withBatch(func(batch *pebble.Batch) error {
		err := e.setVersion(batch, &m)
		if m.Delete {
			err = errors.Join(err, e.tombstones.push(batch, generation, e.encodedKey, written))
		}
		if newest.generation != 0 && newest.generation != generation {
			err = errors.Join(err, e.garbage.push(batch, generation, e.encodedKey, newest))
		}
		return err
	})
	if err != nil {
		return false, err
	}
	e.recordWrite(written, newest)
	return true, nil
}

// setVersion writes m under e.encodedKey.
func (e *pebbleEngine) setVersion(batch *pebble.Batch, m *Mutation) error {
	e.encodedValue = append(append(e.encodedValue[:0], m.encodeFlags()), m.Value...)
	return batch.Set(e.encodedKey, e.encodedValue, nil)
}

// Import implements Engine.
func (e *pebbleEngine) Import(chunk []byte) error {
	return e.withBatch(func(batch *pebble.Batch) error {
		return DecodeChunk(chunk, func(version Version) error {
			_, garbageGeneration, err := e.recordImport(&version)
			if err != nil {
				return err
			}
			e.encodedKey = appendVersionKey(e.encodedKey[:0], version.Key, version.Subkey, version.Generation)
			if err := e.setVersion(batch, &version.Mutation); err != nil || garbageGeneration == 0 {
				return err
			}
			queue := &e.garbage
			if garbageGeneration == version.Generation {
				queue = &e.tombstones
			}
			return queue.push(batch, garbageGeneration, e.encodedKey, describeMutation(version.Generation, &version.Mutation))
		})
	})
}

// FinishImport implements Engine.
func (e *pebbleEngine) FinishImport(floor, backfillBegin uint64) error {
	if e.database == nil {
		return ErrClosed
	}
	return e.restore(floor, backfillBegin)
}

// GetStatistics implements Reader. AllocatedBytes is the configured CacheBytes.
func (e *pebbleEngine) GetStatistics() Statistics {
	statistics := e.getStatistics(e.options.CacheBytes)
	dataBytes := statistics.LiveBytes + statistics.SupersededBytes + statistics.TombstoneBytes
	// A flush writes one memtable, and a compaction about as much before it deletes its inputs.
	statistics.ReservedDiskBytes = 2 * min(dataBytes, int64(e.memTableBytes))
	return statistics
}

// Close implements Engine.
func (e *pebbleEngine) Close() error {
	e.closeMutex.Lock()
	defer e.closeMutex.Unlock()
	if e.database == nil {
		return nil
	}
	e.files.isWaitingDisabled.Store(true)
	e.backlogChecks.Wait()
	e.compactor.stop()
	err := e.database.Close()
	e.database = nil
	return errors.Join(err, e.options.FS.RemoveAll(e.options.Directory))
}
