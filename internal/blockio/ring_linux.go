package blockio

import (
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// BypassPageCache makes the transfers of file direct, if its file system can. They must then be aligned.
func BypassPageCache(file vfs.File) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		// A file system without direct I/O refuses the flag, and its files work as before.
		_, _ = unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_DIRECT)
	}
}

// ringDepth bounds the reads in flight for one call. A deeper queue adds latency for the other calls, and little throughput.
const ringDepth = 64

// The constants and structures of linux/io_uring.h that ring uses.
const (
	operationRead           = 22
	featureCurrentPosition  = 1 << 3
	submissionEntriesOffset = 0x10000000
)

type ringParameters struct {
	submissionCount, completionCount uint32
	_                                [3]uint32
	features                         uint32
	_                                [4]uint32
	submission                       struct {
		head, tail, _, _, _, _, array, _ uint32
		_                                uint64
	}
	completion struct {
		head, tail, _, _, _, entries, _, _ uint32
		_                                  uint64
	}
}

type submissionEntry struct {
	operation       uint8
	_               [3]uint8
	descriptor      int32
	offset, address uint64
	length, _       uint32
	requestIndex    uint64
	_               [3]uint64
}

type completionEntry struct {
	requestIndex uint64
	result       int32
	_            uint32
}

// ring is an io_uring, which one goroutine at a time may use. Between calls, no read is in flight.
type ring struct {
	descriptor uintptr
	file       *os.File
	poller     syscall.RawConn
	mappings   [][]byte

	submissionTail, completionHead, completionTail *atomic.Uint32
	submissions                                    []submissionEntry
	completions                                    []completionEntry
}

func newRing() (*ring, error) {
	var parameters ringParameters
	descriptor, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, ringDepth, uintptr(unsafe.Pointer(&parameters)), 0)
	if errno != 0 {
		return nil, errno
	}
	// NewFile adds a descriptor to the network poller only if it is non-blocking. SetDeadline fails otherwise.
	_ = unix.SetNonblock(int(descriptor), true)
	r := &ring{descriptor: descriptor, file: os.NewFile(descriptor, "io_uring")}
	if err := r.initialize(&parameters); err != nil {
		r.close()
		return nil, err
	}
	return r, nil
}

func (r *ring) initialize(parameters *ringParameters) (err error) {
	// Linux 5.6 has added this feature together with operationRead. It has one mapping for both queues.
	if parameters.features&featureCurrentPosition == 0 {
		return unix.ENOSYS
	}
	if err := r.file.SetDeadline(time.Time{}); err != nil {
		return err
	}
	if r.poller, err = r.file.SyscallConn(); err != nil {
		return err
	}
	submissionEnd := parameters.submission.array + 4*parameters.submissionCount
	completionEnd := parameters.completion.entries + uint32(unsafe.Sizeof(completionEntry{}))*parameters.completionCount
	queues, err := r.mapMemory(0, int(max(submissionEnd, completionEnd)))
	if err != nil {
		return err
	}
	entries, err := r.mapMemory(submissionEntriesOffset, int(unsafe.Sizeof(submissionEntry{}))*ringDepth)
	if err != nil {
		return err
	}
	getWord := func(offset uint32) *atomic.Uint32 { return (*atomic.Uint32)(unsafe.Pointer(&queues[offset])) }
	for index := range parameters.submissionCount {
		getWord(parameters.submission.array + 4*index).Store(index)
	}
	r.submissionTail = getWord(parameters.submission.tail)
	r.completionHead = getWord(parameters.completion.head)
	r.completionTail = getWord(parameters.completion.tail)
	r.submissions = unsafe.Slice((*submissionEntry)(unsafe.Pointer(&entries[0])), ringDepth)
	firstCompletion := (*completionEntry)(unsafe.Pointer(&queues[parameters.completion.entries]))
	r.completions = unsafe.Slice(firstCompletion, parameters.completionCount)
	return nil
}

func (r *ring) mapMemory(offset int64, length int) ([]byte, error) {
	mapping, err := unix.Mmap(int(r.descriptor), offset, length, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err == nil {
		r.mappings = append(r.mappings, mapping)
	}
	return mapping, err
}

// readAll sets isComplete of the requests that it has read whole. At most depth are in flight.
func (r *ring) readAll(requests []Request, depth int) {
	depth = min(depth, ringDepth)
	submittedCount := 0
	completedCount := 0
	isReady := func(uintptr) bool {
		completedCount += r.takeCompletions(requests)
		hasRoom := submittedCount < len(requests) && submittedCount-completedCount <= depth/2
		return completedCount == submittedCount || hasRoom
	}
	for completedCount < len(requests) {
		submittedCount += r.submit(requests, submittedCount, min(len(requests), completedCount+depth))
		if submittedCount == completedCount {
			break // The kernel accepts no read.
		}
		// Read fails only for a closed file or at a deadline.
		_ = r.poller.Read(isReady)
	}
	// The kernel has the buffers' addresses as integers.
	runtime.KeepAlive(requests)
}

// submit starts some prefix of requests[start:end], and returns its length.
func (r *ring) submit(requests []Request, start, end int) int {
	if start == end {
		return 0
	}
	tail := r.submissionTail.Load()
	for index := start; index < end; index++ {
		request := &requests[index]
		r.submissions[(tail+uint32(index-start))%ringDepth] = submissionEntry{
			operation:    operationRead,
			descriptor:   int32(request.File.Fd()),
			offset:       uint64(request.Offset),
			address:      uint64(uintptr(unsafe.Pointer(&request.Buffer[0]))),
			length:       uint32(len(request.Buffer)),
			requestIndex: uint64(index),
		}
	}
	r.submissionTail.Store(tail + uint32(end-start))
	count, _, errno := unix.RawSyscall6(unix.SYS_IO_URING_ENTER, r.descriptor, uintptr(end-start), 0, 0, 0, 0)
	if errno != 0 {
		count = 0
	}
	// The kernel reads the queue only during that call, so the entries that it has left can be withdrawn.
	r.submissionTail.Store(tail + uint32(count))
	return int(count)
}

func (r *ring) takeCompletions(requests []Request) (count int) {
	head := r.completionHead.Load()
	for tail := r.completionTail.Load(); head != tail; head++ {
		entry := r.completions[head%uint32(len(r.completions))]
		request := &requests[entry.requestIndex]
		request.isComplete = int(entry.result) == len(request.Buffer)
		count++
	}
	r.completionHead.Store(head)
	return count
}

// close ignores errors, because the ring holds no data.
func (r *ring) close() {
	for _, mapping := range r.mappings {
		_ = unix.Munmap(mapping)
	}
	_ = r.file.Close()
}
