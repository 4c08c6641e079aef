package mvcc

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"
	"syscall"

	"github.com/bilmora/genpin/internal/blockio"
)

const (
	// A session ignores prefetches beyond maxPendingBytes, and forgets its blocks once they exceed maxLoadedBytes.
	maxPendingBytes = 4 << 20
	maxLoadedBytes  = 4 * maxPendingBytes
	// Blocks at most maxGapBytes apart are read together, up to maxReadBytes.
	maxGapBytes  = 8 << 10
	maxReadBytes = 256 << 10
	// maxSessionFileCount bounds the file permits of one session.
	maxSessionFileCount = 128
	// maxRetainedSessionBytes keeps the buffers of an unusually large read from being reused.
	maxRetainedSessionBytes = 1 << 20
)

var (
	// ErrNotCached reports that a read of a non-blocking DiskSession needs the disk.
	ErrNotCached = errors.New("mvcc: a block is not cached")
	// errStale reports that a segment or a memtable has left the view during a read.
	errStale = errors.New("mvcc: the view has changed")
)

// ReadPurpose says why blocks are read from the disk. Only those of queries, commits and a warm-up enter the cache.
type ReadPurpose int

// ReadForFlush includes compaction, and ReadForTransfer covers backups and copies to peers.
const (
	ReadForQuery ReadPurpose = iota
	ReadForCommit
	ReadForFlush
	ReadForTransfer
	ReadForRestart
	ReadForWarmUp
	ReadPurposeCount
)

func (p ReadPurpose) String() string {
	return [...]string{"query", "commit", "flush", "transfer", "restart", "warm_up"}[p]
}

// getMaxBytesInFlight keeps a session's bursts short, because a disk serves its queue in order and queries wait behind them.
// A commit's depth grows with requestCount, so that it gets a larger share of a saturated disk once it has fallen behind.
func (p ReadPurpose) getMaxBytesInFlight(requestCount int) int {
	switch p {
	case ReadForQuery:
		return 64 * blockio.Alignment
	case ReadForCommit:
		return max(24, requestCount/4) * blockio.Alignment
	case ReadForRestart:
		return 8 * maxReadBytes
	}
	return 16 * blockio.Alignment
}

// DiskSession is the state of one goroutine's reads from the disk engines of one DiskPool. It collects the blocks that
// Prefetch finds missing, and reads them all at once when the first is needed. The zero value is ready to use.
type DiskSession struct {
	// IsNonBlocking makes a read return ErrNotCached instead of waiting for the disk. The block is prefetched.
	IsNonBlocking bool
	purpose       ReadPurpose

	// roots are those of the keys that Prefetch has got since the last read.
	roots        []blockRead
	pending      []blockRead
	pendingBytes int
	// loaded has the payloads that were read since the last Reset, by cache key. They are copied to payloads, because
	// most are far smaller than a read, and a host under load has many sessions.
	loaded   map[uint64][]byte
	payloads []byte
	requests []blockio.Request
	// files are those of requests.
	files   []*segmentFile
	readers []sessionReader

	readScratch
}

// blockRead is a block that is to be read.
type blockRead struct {
	engine          *DiskEngine
	segment         *segment
	offset, maxSize int
	// requestIndex is the index of its read in DiskSession.requests, or -1 if its file could not be acquired.
	requestIndex int
}

func (r *blockRead) getCacheKey() uint64 { return r.segment.getCacheKey(r.offset) }

var sessionPool = sync.Pool{New: func() any { return new(DiskSession) }}

func (s *DiskSession) releaseToPool() {
	s.Reset()
	sessionPool.Put(s)
}

// Reset forgets the blocks and the readers of the session.
func (s *DiskSession) Reset() {
	s.clearRoots()
	s.clearPending()
	s.forgetLoaded()
	clear(s.readers)
	s.readers = s.readers[:0]
	if s.getScratchBytes() > maxRetainedSessionBytes {
		s.readScratch = readScratch{}
	}
}

func (s *DiskSession) clearPending() {
	clear(s.pending)
	s.pending = s.pending[:0]
	s.pendingBytes = 0
}

func (s *DiskSession) forgetLoaded() {
	if len(s.payloads) == 0 {
		return
	}
	clear(s.loaded)
	s.payloads = s.payloads[:0]
	if cap(s.payloads) > maxLoadedBytes {
		s.payloads = nil
	}
}

// hasRoom reports whether a further prefetch would be queued.
func (s *DiskSession) hasRoom() bool { return s.pendingBytes < maxPendingBytes }

func (s *DiskSession) addPending(read blockRead) {
	s.pending = append(s.pending, read)
	s.pendingBytes += max(read.maxSize, blockio.Alignment/4)
}

// describeBlock returns how to read the block at target. Its segment is nil if that is not in the view.
func (e *DiskEngine) describeBlock(target location) blockRead {
	read := blockRead{engine: e, offset: target.getOffset(), maxSize: target.getMaxSize()}
	if view := e.view.Load(); view != nil {
		read.segment = view.segments[target.getSegmentNumber()]
	}
	return read
}

func (e *DiskEngine) describeFooter(s *segment) blockRead {
	return blockRead{engine: e, segment: s, offset: int(s.footerOffset), maxSize: int(s.byteCount - s.footerOffset)}
}

// prefetchSlot overlaps the first cache miss of a prefetchBlock of target with other work.
func (e *DiskEngine) prefetchSlot(target location) {
	if read := e.describeBlock(target); read.segment != nil {
		e.pool.cache.PrefetchSlot(read.getCacheKey())
	}
}

// prefetchBlock queues read unless its block is at hand, and reports whether it is.
func (s *DiskSession) prefetchBlock(read blockRead) (isAtHand bool) {
	if read.segment == nil {
		return false
	}
	key := read.getCacheKey()
	if _, isCached := read.engine.pool.cache.Prefetch(key); isCached || s.loaded[key] != nil {
		return true
	}
	if s.hasRoom() {
		s.addPending(read)
	}
	return false
}

// appendBlock appends the payload of a block to buffer.
func (s *DiskSession) appendBlock(buffer []byte, read blockRead) ([]byte, error) {
	if read.segment == nil {
		return buffer, errStale
	}
	key := read.getCacheKey()
	if payload := s.loaded[key]; payload != nil {
		return append(buffer, payload...), nil
	}
	buffer, isCached := read.engine.pool.cache.AppendBlock(buffer, key)
	if isCached {
		return buffer, nil
	}
	if s.IsNonBlocking {
		s.prefetchBlock(read)
		return buffer, ErrNotCached
	}
	s.addPending(read)
	err := s.loadPending()
	if payload := s.loaded[key]; payload != nil {
		return append(buffer, payload...), nil
	}
	_, engineErr := read.engine.getView()
	return buffer, cmp.Or(engineErr, err, errStale)
}

// LoadMissedBlocks reads, all at once, the blocks for which reads have returned ErrNotCached. It returns no error: a
// blocking read of the same block does.
func (s *DiskSession) LoadMissedBlocks() { _ = s.loadPending() }

// loadPending reads the pending blocks. It leaves out those whose segment is gone, and records damage in their engine.
// It returns any other error.
func (s *DiskSession) loadPending() (err error) {
	defer s.clearPending()
	if len(s.pending) == 0 {
		return nil
	}
	if len(s.payloads) > maxLoadedBytes {
		s.forgetLoaded()
	}
	if s.loaded == nil {
		s.loaded = map[uint64][]byte{}
	}
	slices.SortFunc(s.pending, func(a, b blockRead) int { return cmp.Compare(a.getCacheKey(), b.getCacheKey()) })
	s.pending = slices.CompactFunc(s.pending, func(a, b blockRead) bool { return a.getCacheKey() == b.getCacheKey() })
	for reads := s.pending; len(reads) > 0; {
		readCount, planErr := s.planRequests(reads)
		err = cmp.Or(err, planErr, s.readBlocks(reads[:readCount]))
		reads = reads[readCount:]
	}
	return err
}

// readBlocks performs requests, which planRequests has set for reads, and releases their files and buffers.
func (s *DiskSession) readBlocks(reads []blockRead) (err error) {
	pool := reads[0].engine.pool
	pool.readCounts[s.purpose].Add(uint64(len(s.requests)))
	pool.reader.ReadAll(s.requests, s.purpose.getMaxBytesInFlight(len(s.requests)))
	for index := range reads {
		if read := &reads[index]; read.requestIndex >= 0 {
			err = cmp.Or(s.acceptBlock(read, &s.requests[read.requestIndex]), err)
		}
	}
	for _, file := range s.files {
		file.release()
	}
	pool.filePermits.Release(int64(len(s.files)))
	for index := range s.requests {
		blockio.ReleaseBuffer(s.requests[index].Buffer)
	}
	clear(s.files)
	clear(s.requests)
	s.files, s.requests = s.files[:0], s.requests[:0]
	return err
}

// planRequests sets files and requests for the first readCount of reads, which must be sorted.
func (s *DiskSession) planRequests(reads []blockRead) (readCount int, err error) {
	pool := reads[0].engine.pool
	for readCount < len(reads) && len(s.files) < maxSessionFileCount && pool.acquireFilePermit(len(s.files)) {
		first := readCount
		for ; readCount < len(reads) && reads[readCount].segment == reads[first].segment; readCount++ {
			reads[readCount].requestIndex = -1
		}
		file, openErr := reads[first].engine.acquireFile(reads[first].segment)
		err = cmp.Or(err, openErr)
		if file == nil {
			pool.filePermits.Release(1)
			continue
		}
		s.files = append(s.files, file)
		s.addRequests(file, reads[first:readCount])
	}
	return readCount, err
}

// addRequests adds aligned reads of file that cover reads.
func (s *DiskSession) addRequests(file *segmentFile, reads []blockRead) {
	for len(reads) > 0 {
		start := reads[0].offset &^ (blockio.Alignment - 1)
		end := start
		for len(reads) > 0 && reads[0].offset <= end+maxGapBytes && end-start < maxReadBytes {
			read := &reads[0]
			end = max(end, min(blockio.AlignUp(read.offset+read.maxSize), int(read.segment.byteCount)))
			read.requestIndex = len(s.requests)
			reads = reads[1:]
		}
		s.requests = append(s.requests, blockio.Request{File: file.File, Offset: int64(start), Buffer: blockio.AcquireBuffer(end - start)})
	}
}

// readRange reads the bytes of source from start to end, without the cache. isRead is false if source is nil, gone or
// cannot be opened. Otherwise the caller must release the buffer of the result, whose error decodeReadBlock reports.
func (s *DiskSession) readRange(e *DiskEngine, source *segment, start, end int) (_ blockio.Request, isRead bool) {
	if source == nil {
		return blockio.Request{}, false
	}
	e.pool.acquireFilePermit(0)
	defer e.pool.filePermits.Release(1)
	file, _ := e.acquireFile(source) // The caller then reads each block, and gets the error.
	if file == nil {
		return blockio.Request{}, false
	}
	defer file.release()
	start &^= blockio.Alignment - 1
	buffer := blockio.AcquireBuffer(min(blockio.AlignUp(end), int(source.byteCount)) - start)
	requests := []blockio.Request{{File: file.File, Offset: int64(start), Buffer: buffer}}
	e.pool.readCounts[s.purpose].Add(1)
	e.pool.reader.ReadAll(requests, len(buffer))
	return requests[0], true
}

// decodeReadBlock returns the verified payload of the block at offset of source, which request has read. It records damage.
func (e *DiskEngine) decodeReadBlock(source *segment, offset int, request *blockio.Request) ([]byte, error) {
	if request.Err != nil {
		if isDamage(request.Err) {
			return nil, e.recordDamage(source.number, request.Err.Error())
		}
		return nil, request.Err
	}
	payload := decodeBlock(request.Buffer[offset-int(request.Offset):], e.seed, source.number, offset)
	if payload == nil {
		return nil, e.recordDamage(source.number, fmt.Sprintf("checksum mismatch at offset %d", offset))
	}
	return payload, nil
}

// acceptBlock verifies and keeps the block that request has read.
func (s *DiskSession) acceptBlock(read *blockRead, request *blockio.Request) error {
	e := read.engine
	payload, err := e.decodeReadBlock(read.segment, read.offset, request)
	if err != nil {
		return err
	}
	s.payloads = append(s.payloads, payload...)
	s.loaded[read.getCacheKey()] = s.payloads[len(s.payloads)-len(payload):]
	switch s.purpose {
	case ReadForQuery:
		e.pool.cache.Add(read.getCacheKey(), payload, 0)
	case ReadForCommit:
		e.pool.cache.Add(read.getCacheKey(), payload, writerPriority)
	case ReadForWarmUp:
		if read.offset != int(read.segment.footerOffset) && e.pool.cache.HasRoom(len(payload)) {
			e.pool.cache.Add(read.getCacheKey(), payload, 0)
		}
	}
	return nil
}

// isDamage reports whether err shows a missing, truncated or unreadable file. A read fails with EIO at a bad sector, and
// at a checksum mismatch on btrfs and ZFS.
func isDamage(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO)
}

// readFooter returns the items of a segment's footer, in the memory of items.
func (s *DiskSession) readFooter(e *DiskEngine, source *segment, items []footerItem) ([]footerItem, error) {
	footer, err := s.appendBlock(s.history[:0], e.describeFooter(source))
	if err != nil {
		return nil, err
	}
	s.history = footer
	return appendFooterItems(items[:0], footer, source.number), nil
}
