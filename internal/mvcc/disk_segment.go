package mvcc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/bilmora/genpin/internal/blockio"
	"github.com/bilmora/genpin/internal/wal"
)

const (
	segmentSuffix = ".segment"
	// writeBytes is the size of one write, which a read from the same disk may have to wait behind. On a disk that
	// reads saturate, each write waits in their queue, so smaller ones would not keep up.
	writeBytes = 1 << 20
	// A block's key in the cache is its segment's cacheID, and its offset in cacheOffsetBits. A footer's offset can
	// exceed those of a location.
	cacheOffsetBits = offsetBits + 3
)

// lastCacheID is the segment.cacheID that was given out last.
var lastCacheID atomic.Uint64

// segment is one file of a disk engine.
type segment struct {
	number uint32
	// cacheID is unique in the process.
	cacheID uint64
	// fileMutex guards isClosed, and the segment's entry in the fileCache.
	fileMutex sync.Mutex
	isClosed  bool

	isHistory bool
	// byteCount is the size of the file, and footerOffset the start of its last block.
	byteCount    int64
	footerOffset int64
	// generation is the newest one of its entries. For a history segment it is the one at which all have expired.
	generation uint64
	// tombstoneBytes is the size of its tombstones, the newest of which has tombstoneGeneration. wideTombstoneCount
	// counts those outside roots that were not yet collected when they were written.
	tombstoneGeneration                uint64
	tombstoneBytes, wideTombstoneCount int64
	// removalBytes is the size of its items of removalItem, and lastRootSegment the highest of their arguments.
	removalBytes    int64
	lastRootSegment uint32
	// oldestTombstone is the generation of the oldest tombstone whose key it has, or 0.
	oldestTombstone uint64
	// filterGeneration is the Generation of the RowFilter with which it was written.
	filterGeneration uint64
	// dictionary is that of its compressed nodes, or nil. It is set before the index refers to the segment.
	dictionary []byte

	// Only the following fields change once the segment is in a view. garbageBytes is the size of the blocks that were
	// replaced. No version in it was superseded below oldestReplacement, and none at all if that is 0.
	garbageBytes      int64
	oldestReplacement uint64
}

func (e *DiskEngine) getSegmentPath(number uint32) string {
	return e.fs.PathJoin(e.directory, fmt.Sprintf("%08x%s", number, segmentSuffix))
}

func (s *segment) getCacheKey(offset int) uint64 { return s.cacheID<<cacheOffsetBits | uint64(offset) }

// A footer is a version byte, with dictionaryFooterVersion the dictionary as a field, and a sequence of items. An item is a uvarint, with its kind in the lowest two bits and its
// argument above, and then its bucket unless it is of historyItem.
type itemKind uint64

const (
	footerVersion           = 1
	dictionaryFooterVersion = 2
	itemKindBits            = 2
	// footerItemBytes is the usual size of an item.
	footerItemBytes = bucketHashBytes + 2
)

const (
	// The first three kinds describe the segment's next block. Their argument is its size.
	rootItem itemKind = iota
	childItem
	historyItem
	// removalItem says that the bucket is empty. Its argument is the newest segment that may have a root of the bucket.
	removalItem
)

// footerItem is a decoded item.
type footerItem struct {
	kind   itemKind
	bucket uint64
	// location is set for a block, and lastRootSegment for a removalItem.
	location        location
	lastRootSegment uint32
}

func appendFooterItem(footer []byte, kind itemKind, bucket uint64, argument int) []byte {
	footer = binary.AppendUvarint(footer, uint64(argument)<<itemKindBits|uint64(kind))
	if kind == historyItem {
		return footer
	}
	return binary.LittleEndian.AppendUint64(footer, bucket)[:len(footer)+bucketHashBytes]
}

func splitFooter(footer []byte) (dictionary, encodedItems []byte) {
	if footer[0] == dictionaryFooterVersion {
		return splitField(footer[1:])
	}
	return nil, footer[1:]
}

// appendFooterItems appends the items of the footer of segmentNumber to items.
func appendFooterItems(items []footerItem, footer []byte, segmentNumber uint32) []footerItem {
	offset := 0
	for _, rest := splitFooter(footer); len(rest) > 0; {
		header, width := binary.Uvarint(rest)
		rest = rest[width:]
		item := footerItem{kind: itemKind(header & (1<<itemKindBits - 1))}
		if item.kind != historyItem {
			item.bucket = uint64(binary.LittleEndian.Uint32(rest)) | uint64(binary.LittleEndian.Uint16(rest[4:]))<<32
			rest = rest[bucketHashBytes:]
		}
		if argument := int(header >> itemKindBits); item.kind == removalItem {
			item.lastRootSegment = uint32(argument)
		} else {
			item.location = newLocation(segmentNumber, offset, argument)
			offset += argument
		}
		items = append(items, item)
	}
	return items
}

// segmentWriter writes one segment after another. Its segment is nil between two.
type segmentWriter struct {
	engine *DiskEngine
	// retry calls write, which is idempotent, until it succeeds or must be given up.
	retry     func(write func() error) error
	isHistory bool

	segment *segment
	file    *segmentFile
	// buffer is aligned, and holds the bytes from segment.byteCount on.
	buffer []byte
	// footer has the items so far.
	footer     []byte
	compressor nodeCompressor
}

func (w *segmentWriter) getOffset() int { return int(w.segment.byteCount) + len(w.buffer) }

func (w *segmentWriter) isFull() bool {
	return w.segment != nil && w.getOffset()+len(w.footer) >= w.engine.segmentBytes
}

// beginSegment must be called while there is none.
func (w *segmentWriter) beginSegment(filterGeneration uint64) error {
	e := w.engine
	if e.lastSegmentNumber == maxSegmentNumber {
		return e.recordDamage(maxSegmentNumber, "no further segment number is left")
	}
	e.lastSegmentNumber++
	if w.buffer == nil {
		w.buffer = blockio.AcquireBuffer(min(writeBytes, blockio.AlignUp(e.segmentBytes)))[:0]
	}
	w.footer = w.footer[:0]
	w.compressor.reset()
	return w.retry(func() error {
		file, err := e.fs.Create(e.getSegmentPath(e.lastSegmentNumber), vfs.WriteCategoryUnspecified)
		if err == nil {
			w.segment = &segment{number: e.lastSegmentNumber, isHistory: w.isHistory, filterGeneration: filterGeneration}
			w.segment.cacheID = lastCacheID.Add(1)
			w.file = newSegmentFile(file)
		}
		return err
	})
}

// addBlock appends a block to the segment, which must not be full.
func (w *segmentWriter) addBlock(kind itemKind, bucket uint64, payload []byte) (location, error) {
	size := getBlockSize(len(payload))
	added := newLocation(w.segment.number, w.getOffset(), size)
	w.footer = appendFooterItem(w.footer, kind, bucket, size)
	return added, w.writeBlock(payload)
}

// addRemoval appends a removalItem to the footer.
func (w *segmentWriter) addRemoval(bucket uint64, lastRootSegment uint32) {
	length := len(w.footer)
	w.footer = appendFooterItem(w.footer, removalItem, bucket, int(lastRootSegment))
	w.segment.removalBytes += int64(len(w.footer) - length)
	w.segment.lastRootSegment = max(w.segment.lastRootSegment, lastRootSegment)
}

func (w *segmentWriter) writeBlock(payload []byte) error {
	header := make([]byte, 0, checksumBytes+binary.MaxVarintLen32)
	header = binary.LittleEndian.AppendUint32(header, computeChecksum(w.engine.seed, w.segment.number, w.getOffset(), payload))
	if err := w.writeBytes(binary.AppendUvarint(header, uint64(len(payload)))); err != nil {
		return err
	}
	return w.writeBytes(payload)
}

func (w *segmentWriter) writeBytes(data []byte) error {
	for len(data) > 0 {
		count := min(len(data), cap(w.buffer)-len(w.buffer))
		w.buffer = append(w.buffer, data[:count]...)
		data = data[count:]
		if len(w.buffer) == cap(w.buffer) {
			if err := w.writeBuffer(); err != nil {
				return err
			}
		}
	}
	return nil
}

// writeBuffer pads the buffer with zeros to the alignment.
func (w *segmentWriter) writeBuffer() error {
	padded := w.buffer[:blockio.AlignUp(len(w.buffer))]
	clear(padded[len(w.buffer):])
	err := w.retry(func() error {
		_, err := w.file.WriteAt(padded, w.segment.byteCount)
		return err
	})
	w.segment.byteCount += int64(len(padded))
	w.buffer = w.buffer[:0]
	return err
}

// finishSegment makes the contents of the segment durable, if there is one, and adds it to the view.
func (w *segmentWriter) finishSegment() error {
	finished := w.segment
	if finished == nil {
		return nil
	}
	finished.footerOffset = int64(w.getOffset())
	header := []byte{footerVersion}
	if w.compressor.savedBytes > 0 {
		finished.dictionary = w.compressor.dictionary
		header = appendField([]byte{dictionaryFooterVersion}, finished.dictionary)
	}
	w.footer = slices.Insert(w.footer, 0, header...)
	if err := w.writeBlock(w.footer); err != nil {
		return err
	}
	if err := w.writeBuffer(); err != nil {
		return err
	}
	// A failed fsync is never repeated, because the kernel may have dropped the data.
	if err := w.file.Sync(); err != nil {
		return err
	}
	w.engine.pool.files.Add(finished, w.file)
	w.engine.changeView(func(next *diskView) { next.segments[finished.number] = finished })
	w.segment = nil
	return nil
}

// close releases the buffer and an unfinished segment. The next load removes its file.
func (w *segmentWriter) close() {
	if w.buffer != nil {
		blockio.ReleaseBuffer(w.buffer[:cap(w.buffer)])
		w.buffer = nil
	}
	if w.segment != nil {
		w.file.release()
		w.segment = nil
	}
}

// removeUnlistedFiles creates the directory, and removes every file in it but the segments of the view.
func (e *DiskEngine) removeUnlistedFiles() error {
	if err := wal.CreateDirectory(e.fs, e.directory); err != nil {
		return err
	}
	names, err := e.fs.List(e.directory)
	if err != nil {
		return err
	}
	var listedPaths []string
	for number := range e.view.Load().segments {
		listedPaths = append(listedPaths, e.getSegmentPath(number))
	}
	slices.Sort(listedPaths)
	for _, name := range names {
		path := e.fs.PathJoin(e.directory, name)
		if _, isListed := slices.BinarySearch(listedPaths, path); !isListed {
			err = errors.Join(err, e.fs.RemoveAll(path))
		}
	}
	return err
}
