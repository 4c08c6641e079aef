package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/bilmora/genpin/internal/store/document"
	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/internal/wal"
)

// erasedFileName holds diskErasure.erasedGeneration, so that a restart repeats no round.
const erasedFileName = "erased-generation"

// diskErasure is the progress of a Disk in a round of erasure (package erasure). Once every shard has collected through the
// round's generation, the log begins a segment, and each shard gets a checkpoint after that boundary.
type diskErasure struct {
	// requestedGeneration is that of the newest round which is due.
	requestedGeneration atomic.Uint64
	// activeGeneration is that of the round in progress, which a later request does not interrupt. It belongs to the checkpointer.
	activeGeneration uint64
	// No file has anything that was deleted or replaced at or before erasedGeneration.
	erasedGeneration atomic.Uint64
	// boundaryGeneration is the generation of the round that has begun the segment at boundaryPosition, or is
	// erasedGeneration. No later record or checkpoint has what that round erases.
	boundaryGeneration, boundaryPosition atomic.Uint64
	// mutex orders the changes of erasedGeneration, the boundary and the file.
	mutex wait.Mutex
}

// RequestErasure makes the Disk remove what was deleted or replaced at or before generation from all its files.
func (b *Backend) RequestErasure(generation uint64) {
	b.disk.erasure.requestedGeneration.Store(generation)
}

// GetErasedGeneration returns the generation through which RequestErasure has been carried out.
func (b *Backend) GetErasedGeneration() uint64 { return b.disk.erasure.erasedGeneration.Load() }

func (d *Disk) getErasedPath() string {
	return d.options.FS.PathJoin(d.options.Directory, erasedFileName)
}

// loadErasedGeneration takes an unreadable file for a missing one, which only repeats a round.
func (d *Disk) loadErasedGeneration() {
	content, _ := wal.ReadFile(d.options.FS, d.getErasedPath())
	generation, _ := strconv.ParseUint(string(content), 10, 64)
	d.erasure.erasedGeneration.Store(generation)
	d.erasure.boundaryGeneration.Store(generation)
}

// admitOlderData must precede a write that may have values which were deleted or replaced after generation. The Disk
// repeats the latest round if that has erased them.
func (d *Disk) admitOlderData(generation uint64) error {
	e := &d.erasure
	if generation >= e.boundaryGeneration.Load() {
		return nil
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.erasedGeneration.Store(0)
	if err := wal.RemoveFile(d.options.FS, d.getErasedPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	e.boundaryGeneration.Store(0)
	return nil
}

// isBeforeErasureBoundary reports whether the round in progress needs a checkpoint that replaces info.
func (d *Disk) isBeforeErasureBoundary(info *checkpointInfo) bool {
	return uint64(info.mark.position) < d.erasure.boundaryPosition.Load()
}

// advanceErasure begins the requested round, or records that it has ended. The checkpointer and the flushes do the work.
func (d *Disk) advanceErasure(ctx context.Context) error {
	e := &d.erasure
	if e.activeGeneration <= e.erasedGeneration.Load() {
		e.activeGeneration = e.requestedGeneration.Load()
	}
	generation := e.activeGeneration
	if generation <= e.erasedGeneration.Load() {
		return nil
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	var documents []*document.Store
	isCollected := true
	isRewritten := true
	for _, b := range d.listBackends() {
		data := b.readable.Load()
		info := b.getCheckpoint()
		if data == nil || info == nil {
			return nil
		}
		isRewritten = isRewritten && !d.isBeforeErasureBoundary(info) && !b.isRemovingCheckpoint()
		if data.documents != nil {
			documents = append(documents, data.documents)
		}
		if data.diskEngine != nil {
			data.diskEngine.RequestErasure(generation)
			isCollected = isCollected && data.diskEngine.GetErasedGeneration() >= generation
		} else {
			isCollected = isCollected && data.engine.GetCollectedGeneration() >= generation
		}
	}
	if !isCollected {
		return nil
	}
	if e.boundaryGeneration.Load() < generation {
		if err := document.PurgeIndexes(ctx, documents); err != nil {
			return err
		}
		position, err := d.log.beginSegment()
		if err == nil {
			e.boundaryPosition.Store(uint64(position))
			e.boundaryGeneration.Store(generation)
		}
		return err
	}
	if !isRewritten || !d.log.hasRemovedBefore(wal.Position(e.boundaryPosition.Load())) {
		return nil
	}
	if err := wal.WriteFile(d.options.FS, d.getErasedPath(), fmt.Append(nil, generation)); err != nil {
		return err
	}
	e.erasedGeneration.Store(generation)
	d.options.Logger.Info("removed deleted and replaced values from the files", "erased_generation", generation)
	return nil
}

// isRemovingCheckpoint reports whether the shard's directory may still have a checkpoint other than the newest.
func (b *Backend) isRemovingCheckpoint() bool {
	names, err := b.files.fs.List(b.files.directory)
	return err != nil || countCheckpoints(names) > 1
}

// RemoveUnusedLog removes the records of a Disk that has no shard left, and so takes part in no round. It must not run
// concurrently with OpenBackend.
func (d *Disk) RemoveUnusedLog() error {
	if len(d.listBackends()) > 0 {
		return nil
	}
	if !d.log.hasBeenOpened() {
		return removeLog(d.options.FS, d.options.Directory)
	}
	position, err := d.log.beginSegment()
	if err != nil {
		return err
	}
	return d.log.removeBefore(position)
}

// removeLog removes the commit log in directory, which must not be open. The rename leaves all of it or none after a crash.
func removeLog(files vfs.FS, directory string) error {
	path := files.PathJoin(directory, logDirectory)
	if err := files.RemoveAll(path + discardedSuffix); err != nil {
		return err
	}
	if err := files.Rename(path, path+discardedSuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return cmp.Or(wal.SyncDirectory(files, directory), files.RemoveAll(path+discardedSuffix), wal.SyncDirectory(files, directory))
}

// RemoveFiles removes what a Disk of any format has stored in directory. None may be open.
func RemoveFiles(files vfs.FS, directory string) error {
	names, err := files.List(directory)
	if err != nil {
		return err
	}
	fixedNames := []string{erasedFileName, format1DataDirectory, format1DiscardedDirectory, format1EngineDirectory}
	for _, name := range names {
		if strings.HasPrefix(name, shardDirectoryPrefix) || slices.Contains(fixedNames, name) {
			if err := files.RemoveAll(files.PathJoin(directory, name)); err != nil {
				return err
			}
		}
	}
	return removeLog(files, directory)
}

// beginSegment returns a position that follows all records, and that no record's segment has.
func (l *commitLog) beginSegment() (wal.Position, error) {
	// An empty write reopens a failed log.
	if err := l.writeRecords(nil); err != nil {
		return 0, err
	}
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if l.log == nil {
		return 0, errNotLoaded
	}
	if err := l.log.BeginSegment(); err != nil {
		l.closeLocked()
		return 0, err
	}
	end := l.getEnd()
	end.position = l.log.GetEndPosition()
	l.end.Store(&end)
	return end.position, nil
}

func (l *commitLog) hasRemovedBefore(position wal.Position) bool {
	l.segmentMutex.Lock()
	defer l.segmentMutex.Unlock()
	return l.log != nil && l.log.HasRemovedBefore(position)
}
