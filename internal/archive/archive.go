package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/outboxpb"

	"github.com/bilmora/genpin/internal/wait"
)

const (
	// requestTimeout ends a listing, read or write that makes no progress.
	requestTimeout = 30 * time.Second
	// Socket and file buffers can hide all progress of a write, so its timeout also allows for its size at minWriteBytesPerSecond.
	minWriteBytesPerSecond = 128 << 10
	// maxRemovedCount bounds the segments that one call removes, so that it ends within requestTimeout.
	maxRemovedCount = 128
	// cachedSegmentCount segments stay in memory until the next listing, for subscribers that are near each other.
	cachedSegmentCount = 4
)

// Archive is one node's access to the archive of its set. All calls must name the same history.
type Archive struct {
	// lifetime ends the reads, and closes the repository.
	lifetime context.Context
	config   *cluster.Config
	set      int
	// idleTimeout is requestTimeout, except in tests.
	idleTimeout time.Duration
	loads       singleflight.Group
	// confirmedTrim is the result of the latest ConfirmTrimGeneration, or nil.
	confirmedTrim    atomic.Pointer[uint64]
	backupGeneration atomic.Uint64
	// removalLimit is the result of the latest findRemovalLimit, or nil.
	removalLimit atomic.Pointer[removalLimit]

	// openMutex guards repository, which is nil until it was opened.
	openMutex  wait.Mutex
	repository *backup.SegmentRepository

	mutex    sync.Mutex
	segments backup.Segments
	cache    []*outboxpb.ArchiveSegment
}

// New returns the archive of an outbox set. It does no I/O.
func New(lifetime context.Context, config *cluster.Config, set int) *Archive {
	return &Archive{lifetime: lifetime, config: config, set: set, idleTimeout: requestTimeout}
}

// callRepository calls request with a timeout.
func (a *Archive) callRepository(historyID uint64, request func(context.Context, *backup.SegmentRepository) error) error {
	return a.callWithIdleTimeout(historyID, a.idleTimeout, request)
}

// callWithIdleTimeout cancels request once it has transferred nothing for timeout.
func (a *Archive) callWithIdleTimeout(historyID uint64, timeout time.Duration, request func(context.Context, *backup.SegmentRepository) error) error {
	return backup.RunWithIdleTimeout(a.lifetime, timeout, func(ctx context.Context) error {
		repository, err := a.openRepository(ctx, historyID)
		if err != nil {
			return err
		}
		return request(ctx, repository)
	})
}

func (a *Archive) openRepository(ctx context.Context, historyID uint64) (*backup.SegmentRepository, error) {
	a.openMutex.Lock()
	defer a.openMutex.Unlock()
	if a.repository == nil {
		repository, err := backup.OpenSegments(ctx, a.config.BackupURL, a.config.ClusterID, a.set, historyID)
		if err != nil {
			return nil, err
		}
		a.repository = repository
		context.AfterFunc(a.lifetime, func() { _ = repository.Close() })
	}
	return a.repository, nil
}

// GetSegments returns the segments of the latest listing, and those that this node has written since.
func (a *Archive) GetSegments() backup.Segments {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.segments
}

// PinDirectory calls backup.SegmentRepository.PinDirectory.
func (a *Archive) PinDirectory(historyID uint64) (hasChanged bool, err error) {
	err = a.callRepository(historyID, func(ctx context.Context, repository *backup.SegmentRepository) error {
		hasChanged, err = repository.PinDirectory(ctx)
		return err
	})
	return hasChanged, err
}

// GetDirectoryPin returns what PinDirectory has recorded last. A call of PinDirectory must have succeeded.
func (a *Archive) GetDirectoryPin() *backup.DirectoryPin {
	a.openMutex.Lock()
	defer a.openMutex.Unlock()
	return a.repository.GetDirectoryPin()
}

// RefreshSegments lists the archive again, and returns the listing.
func (a *Archive) RefreshSegments(historyID uint64) (segments backup.Segments, err error) {
	err = a.callRepository(historyID, func(ctx context.Context, repository *backup.SegmentRepository) error {
		if segments, err = repository.ListSegments(ctx); err != nil {
			return fmt.Errorf("list the archive: %w", err)
		}
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.segments = segments
		a.cache = nil
		return nil
	})
	return segments, err
}

// ReadNewestCut returns the last cut of the newest of segments that is not damaged, or nil. It bypasses the cache, which
// may be of another directory.
func (a *Archive) ReadNewestCut(historyID uint64, segments backup.Segments) (*outboxpb.Cut, error) {
	for _, key := range slices.Backward(segments) {
		segment, err := a.readSegment(historyID, key)
		if err == nil {
			return GetLastCut(segment), nil
		}
		if !errors.Is(err, ErrDamaged) {
			return nil, err
		}
	}
	return nil, nil
}

// AddSegment stores segment durably.
func (a *Archive) AddSegment(segment *EncodedSegment) error {
	timeout := a.idleTimeout + time.Duration(len(segment.data)/minWriteBytesPerSecond)*time.Second
	return a.callWithIdleTimeout(segment.historyID, timeout, func(ctx context.Context, repository *backup.SegmentRepository) error {
		if err := repository.WriteSegment(ctx, segment.Key, segment.data); err != nil {
			return fmt.Errorf("write %v: %w", segment.Key, err)
		}
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.segments = a.segments.Insert(segment.Key)
		return nil
	})
}

// removalLimit says that the streams of generation, and of all later ones, need no segment that ends before oldestRequired
// in the directory of pin.
type removalLimit struct {
	pin                        *backup.DirectoryPin
	generation, oldestRequired uint64
}

// findRemovalLimit returns the oldestRequired of generation. It reads no segment that ends before the generation of the previous call.
func (a *Archive) findRemovalLimit(pin *backup.DirectoryPin, historyID, generation uint64) (uint64, error) {
	var previous removalLimit
	if stored := a.removalLimit.Load(); stored != nil && stored.pin == pin && stored.generation <= generation {
		previous = *stored
	}
	if previous.generation == generation {
		return previous.oldestRequired, nil
	}
	segments := slices.DeleteFunc(slices.Clone(a.GetSegments()), func(key backup.Segment) bool { return key.Through < previous.generation })
	_, oldestRequired, err := CollectStreams(segments, generation, func(key backup.Segment) (*outboxpb.ArchiveSegment, error) {
		return a.readSegment(historyID, key)
	})
	if err != nil && !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrTermMismatch) {
		return 0, err
	}
	// Damage postpones the removal until a later generation has a table above it.
	if err != nil || oldestRequired < previous.generation {
		oldestRequired = previous.oldestRequired
	}
	a.removalLimit.Store(&removalLimit{pin, generation, oldestRequired})
	return oldestRequired, nil
}

// RemoveSegments removes some of the segments that end before generation, and that its streams do not need. GetSegments has
// them until the next listing. Unless pin is nil, it removes only from the directory of pin.
func (a *Archive) RemoveSegments(pin *backup.DirectoryPin, historyID, generation uint64) error {
	limit, err := a.findRemovalLimit(pin, historyID, generation)
	if segments := a.GetSegments(); err != nil || len(segments) == 0 || segments[0].Through >= limit {
		return err
	}
	return a.callRepository(historyID, func(ctx context.Context, repository *backup.SegmentRepository) error {
		return repository.RemoveSegments(ctx, pin, limit, maxRemovedCount)
	})
}

// LoadSegment returns a segment that holds generation. Callers must not modify it. The read outlasts ctx, so a subscriber
// that gives up and returns finds the result.
func (a *Archive) LoadSegment(ctx context.Context, historyID, generation uint64) (*outboxpb.ArchiveSegment, error) {
	if segment := a.findCachedSegment(generation); segment != nil {
		return segment, nil
	}
	chain := a.GetSegments().FindChain(generation - 1)
	if len(chain) == 0 {
		if _, err := a.shareCall(ctx, "list", func() (any, error) { return a.RefreshSegments(historyID) }); err != nil {
			return nil, err
		}
		chain = a.GetSegments().FindChain(generation - 1)
	}
	if len(chain) == 0 {
		return nil, fmt.Errorf("no segment holds generation %d", generation)
	}
	loaded, err := a.shareCall(ctx, chain[0].String(), func() (any, error) { return a.readIntoCache(historyID, chain[0]) })
	if err != nil {
		return nil, err
	}
	return loaded.(*outboxpb.ArchiveSegment), nil
}

// shareCall waits for call, or for a running one with the same name.
func (a *Archive) shareCall(ctx context.Context, name string, call func() (any, error)) (any, error) {
	select {
	case result := <-a.loads.DoChan(name, call):
		return result.Val, result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (a *Archive) findCachedSegment(generation uint64) *outboxpb.ArchiveSegment {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, segment := range a.cache {
		if segment.AfterGeneration < generation && generation <= GetLastCut(segment).Generation {
			return segment
		}
	}
	return nil
}

func (a *Archive) readSegment(historyID uint64, key backup.Segment) (segment *outboxpb.ArchiveSegment, err error) {
	err = a.callRepository(historyID, func(ctx context.Context, repository *backup.SegmentRepository) error {
		segment, err = ReadSegment(ctx, repository, a.set, historyID, key)
		return err
	})
	return segment, err
}

func (a *Archive) readIntoCache(historyID uint64, key backup.Segment) (*outboxpb.ArchiveSegment, error) {
	segment, err := a.readSegment(historyID, key)
	if err != nil {
		return nil, err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.cache) == cachedSegmentCount {
		a.cache = slices.Delete(a.cache, 0, 1)
	}
	a.cache = append(a.cache, segment)
	return segment, nil
}
