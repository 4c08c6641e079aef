package mvcc

import (
	"errors"
	"slices"

	"github.com/bilmora/genpin/internal/wal"
)

// movedBytesFactor bounds what the compaction of a Flush moves, as a multiple of what its memtable has written. It exceeds
// the ratio that keeps the garbage constant if writes are uniform.
const movedBytesFactor = 4

// FlushOptions lets the caller of Flush.Run decide when it works.
type FlushOptions struct {
	// GetSpareBytes returns the disk space that compaction may take until RemoveObsoleteFiles.
	GetSpareBytes func() int64
	// Pause is called about every 100 µs of work, and may block. An error ends the flush.
	Pause func() error
	// Retry calls write, which creates or writes a file, until it succeeds or the flush must end.
	Retry func(write func() error) error
}

// Flush brings an engine's files to the state of one Freeze. Its methods may run beside the writer and the readers.
//
// The caller calls Run, stores the manifest durably, and calls RemoveObsoleteFiles. Only then may it call Freeze again.
// After an error the engine can still be read, but not flushed again.
type Flush struct {
	engine *DiskEngine
	// table is nil if nothing was written since the previous Freeze.
	table *memtable
	// state is the writer's part of the manifest.
	state                 []byte
	floor, lastGeneration uint64
	policy                compactionPolicy
	filter                RowFilter
	obsolete              []*segment
}

// Freeze returns the Flush of all that has been applied. It belongs to the writer.
func (e *DiskEngine) Freeze() *Flush {
	f := &Flush{
		engine: e, table: e.active, state: e.encodeWriterState(),
		floor: e.floor.Load(), lastGeneration: e.lastGeneration, policy: e.getCompactionPolicy(), filter: e.getRowFilter(),
	}
	e.active = nil
	e.frozenBytes.Store(e.dirtyBytes.Swap(0))
	return f
}

// CanFreeSpace reports whether a Flush would delete history, compact or advance an erasure, even without new writes.
// It belongs to the writer, and must not be called during a Flush.
func (e *DiskEngine) CanFreeSpace() bool {
	view, err := e.getView()
	if err != nil {
		return false
	}
	policy := e.getCompactionPolicy()
	hasExpiredHistory := len(listExpiredHistory(view, e.floor.Load())) > 0
	hasNewRequest := e.erasure.flushedFloor.Load() < policy.erasureGeneration
	return hasExpiredHistory || hasNewRequest || len(policy.selectVictims(view.segments, 1)) > 0
}

func listExpiredHistory(view *diskView, floor uint64) (expired []*segment) {
	for _, s := range view.segments {
		if s.isHistory && s.generation <= floor {
			expired = append(expired, s)
		}
	}
	return expired
}

// Run writes the memtable, compacts, and returns the manifest. The files that it lists are durable.
func (f *Flush) Run(options FlushOptions) (manifest []byte, err error) {
	e := f.engine
	if _, err := e.getView(); err != nil {
		return nil, err
	}
	r := newRewriter(e, options.Retry, options.Pause)
	defer r.abandon()
	r.floor = f.floor
	r.collectedTombstones = f.policy.collectedTombstones
	r.rememberedGeneration = f.policy.rememberedGeneration
	r.filter = f.filter
	if err := f.writeMemtable(r); err != nil {
		return nil, err
	}
	// A compaction replaces no value. Only a later write can, and that is above the floor also in an idle shard.
	r.firstReplacement = max(f.lastGeneration, f.floor+1)
	maxMovedBytes := min(max(movedBytesFactor*r.writtenBytes, f.policy.segmentBytes), options.GetSpareBytes())
	victims := f.policy.selectVictims(e.view.Load().segments, maxMovedBytes)
	if err := r.moveBlocks(victims); err != nil {
		return nil, err
	}
	f.obsolete = append(victims, listExpiredHistory(e.view.Load(), f.floor)...)
	if err := f.evictObsoleteBlocks(r); err != nil {
		return nil, err
	}
	if err := wal.SyncDirectory(e.fs, e.directory); err != nil {
		return nil, err
	}
	return e.encodeManifest(f.state, f.obsolete), nil
}

func (f *Flush) writeMemtable(r *rewriter) error {
	if f.table == nil {
		return nil
	}
	e := f.engine
	// A lasting error of Pause ends the flush at the first bucket.
	versions, err := f.table.appendVersions(nil, f.floor, maxGeneration-1, func() { _ = r.pause() })
	if err != nil {
		return err
	}
	r.isCached = true
	r.firstReplacement = f.table.firstGeneration
	if err := r.rewriteAll(e.groupVersions(versions)); err != nil {
		return err
	}
	e.changeView(func(next *diskView) {
		next.memtables = slices.DeleteFunc(next.memtables, func(table *memtable) bool { return table == f.table })
	})
	e.frozenBytes.Store(0)
	return f.table.engine.Close()
}

// evictObsoleteBlocks removes expired history from the cache. The blocks of victims have left it when they were replaced.
func (f *Flush) evictObsoleteBlocks(r *rewriter) (err error) {
	var items []footerItem
	var cacheKeys []uint64
	for _, s := range f.obsolete {
		if !s.isHistory {
			continue
		}
		r.session.Reset()
		if items, err = r.session.readFooter(f.engine, s, items); err != nil {
			return err
		}
		cacheKeys = cacheKeys[:0]
		for _, item := range items {
			cacheKeys = append(cacheKeys, s.getCacheKey(item.location.getOffset()))
		}
		if err := r.evictBlocks(cacheKeys); err != nil {
			return err
		}
	}
	return nil
}

// RemoveObsoleteFiles deletes the segments that the manifest no longer lists. A file that a crash brings back is
// removed by the next load.
func (f *Flush) RemoveObsoleteFiles() (err error) {
	e := f.engine
	e.changeView(func(next *diskView) {
		for _, s := range f.obsolete {
			delete(next.segments, s.number)
		}
	})
	for _, s := range f.obsolete {
		e.closeSegment(s)
		err = errors.Join(err, e.fs.Remove(e.getSegmentPath(s.number)))
	}
	if err == nil {
		f.recordErasure()
	}
	return err
}
