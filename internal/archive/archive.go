package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"
	"google.golang.org/protobuf/proto"

	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/lineage"
	"github.com/bilmora/genpin/internal/outboxpb"
)

const (
	// requestTimeout ends a listing, read or write that makes no progress.
	requestTimeout = 30 * time.Second
	// Socket and file buffers can hide all progress of a write, so its timeout also allows for its size at
	// minWriteBytesPerSecond.
	minWriteBytesPerSecond = 128 << 10
	// maxRemovedCount bounds the segments that one call removes, so that the backups are listed again between calls.
	maxRemovedCount = 128
	// maxCachedBytes of segments stay in memory until the next listing, for subscribers that are near each other or return.
	maxCachedBytes = 128 << 20
)

// HeadGetter returns the newest generation that a node knows, and its lineage.
type HeadGetter func() (generation uint64, path lineage.Lineage)

// Archive is one node's access to the archive of its set. It is safe for concurrent use. All calls must name the same
// history.
//
// It shows only the segments that end with the node's head or an ancestor of that. The others are either still unknown
// to the node, or late uploads from disks that a rollback has discarded.
type Archive struct {
	// lifetime ends the calls, and closes history.
	lifetime context.Context
	config   *cluster.Config
	set      int
	getHead  HeadGetter
	// idleTimeout is requestTimeout, except in tests.
	idleTimeout time.Duration
	loads       singleflight.Group
	prefixes    *lru.Cache[backup.Segment, []byte]
	// history is nil until it was opened.
	history atomic.Pointer[backup.History]
	// backups is the result of the latest ConfirmTrimGeneration, or nil.
	backups atomic.Pointer[backupSummary]
	// removalLimit is the result of the latest findRemovalLimit, or nil.
	removalLimit atomic.Pointer[removalLimit]

	mutex sync.Mutex
	// segments is the latest listing and what this node has written since, whatever their lineage.
	segments backup.Segments
	cache    []cachedSegment
}

// cachedSegment has the lists of shards, or all lists if that is nil.
type cachedSegment struct {
	*outboxpb.ArchiveSegment
	shards []int
	// byteCount includes the first read of the object, which the segment may alias.
	byteCount int
}

// New returns the archive of an outbox set. It does no I/O.
func New(lifetime context.Context, config *cluster.Config, set int, getHead HeadGetter) *Archive {
	prefixes, _ := lru.New[backup.Segment, []byte](cachedPrefixCount) // It fails only for a size below 1.
	return &Archive{lifetime: lifetime, config: config, set: set, getHead: getHead, idleTimeout: requestTimeout, prefixes: prefixes}
}

// CallHistory calls request with the backup location, and cancels it once it makes no progress.
func (a *Archive) CallHistory(historyID uint64, request func(context.Context, *backup.History) error) error {
	return a.callWithIdleTimeout(historyID, a.idleTimeout, request)
}

func (a *Archive) callWithIdleTimeout(
	historyID uint64, timeout time.Duration, request func(context.Context, *backup.History) error,
) error {
	return backup.RunWithIdleTimeout(a.lifetime, timeout, func(ctx context.Context) error {
		history, err := a.openHistory(ctx, historyID)
		if err != nil {
			return err
		}
		return request(ctx, history)
	})
}

func (a *Archive) openHistory(ctx context.Context, historyID uint64) (*backup.History, error) {
	if history := a.history.Load(); history != nil {
		return history, nil
	}
	history, err := backup.OpenHistory(ctx, a.config.BackupURL, a.config.ClusterID, historyID)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(a.lifetime, func() { _ = history.Close() })
	a.history.CompareAndSwap(nil, history)
	return history, nil
}

// GetSegments returns the segments of the latest listing, and those that this node has written since.
func (a *Archive) GetSegments() backup.Segments {
	head, path := a.getHead()
	return slices.DeleteFunc(a.getAllSegments().DropSkipped(path),
		func(key backup.Segment) bool { return key.Through > head })
}

func (a *Archive) getAllSegments() backup.Segments {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.segments
}

// CheckHeadIsCurrent returns an error if the latest listing has a generation above the head. The node is then behind,
// or has old disks, and must not change the archive.
func (a *Archive) CheckHeadIsCurrent() error {
	end := a.getAllSegments().GetEnd()
	if head, _ := a.getHead(); end > head {
		return fmt.Errorf("the archive has generation %d, but the head of this node is generation %d", end, head)
	}
	return nil
}

// RefreshSegments lists the archive again.
func (a *Archive) RefreshSegments(historyID uint64) error {
	return a.CallHistory(historyID, func(ctx context.Context, history *backup.History) error {
		segments, err := history.GetArchive(a.set).ListSegments(ctx)
		if err != nil {
			return fmt.Errorf("list the archive: %w", err)
		}
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.segments = segments
		a.cache = nil
		return nil
	})
}

// AddSegment stores segment durably.
func (a *Archive) AddSegment(segment *EncodedSegment) error {
	timeout := a.idleTimeout + time.Duration(len(segment.data)/minWriteBytesPerSecond)*time.Second
	return a.callWithIdleTimeout(segment.historyID, timeout, func(ctx context.Context, history *backup.History) error {
		if err := history.GetArchive(a.set).WriteSegment(ctx, segment.Key, segment.data); err != nil {
			return fmt.Errorf("write %v: %w", segment.Key, err)
		}
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.segments = a.segments.Insert(segment.Key)
		return nil
	})
}

// removalLimit says that the streams of generation, and of all later ones, need no segment that ends before
// oldestRequired.
type removalLimit struct {
	generation, oldestRequired uint64
}

// findRemovalLimit returns the oldestRequired of generation. It reads no segment that ends before the generation of the
// previous call.
func (a *Archive) findRemovalLimit(historyID, generation uint64) (uint64, error) {
	var previous removalLimit
	if stored := a.removalLimit.Load(); stored != nil && stored.generation <= generation {
		previous = *stored
	}
	if previous.generation == generation {
		return previous.oldestRequired, nil
	}
	segments := slices.DeleteFunc(a.GetSegments(),
		func(key backup.Segment) bool { return key.Through < previous.generation })
	readSegment := func(key backup.Segment) (*outboxpb.ArchiveSegment, error) { return a.readSegment(historyID, key) }
	_, oldestRequired, err := CollectStreams(segments, generation, readSegment)
	if err != nil && !errors.Is(err, ErrDamaged) {
		return 0, err
	}
	// Damage postpones the removal until a later generation has a table above it.
	if err != nil || oldestRequired < previous.generation {
		oldestRequired = previous.oldestRequired
	}
	a.removalLimit.Store(&removalLimit{generation, oldestRequired})
	return oldestRequired, nil
}

// RemoveSegments removes some of the segments that end before generation, and that its streams do not need. GetSegments
// has them until the next listing.
func (a *Archive) RemoveSegments(historyID, generation uint64) error {
	limit, err := a.findRemovalLimit(historyID, generation)
	if segments := a.GetSegments(); err != nil || len(segments) == 0 || segments[0].Through >= limit {
		return err
	}
	return a.CallHistory(historyID, func(ctx context.Context, history *backup.History) error {
		return history.GetArchive(a.set).RemoveSegments(ctx, limit, maxRemovedCount)
	})
}

// LoadSegment returns a segment that holds generation, or the next one if that number is skipped.
// Callers must not modify it. The read outlasts ctx, so a subscriber
// that gives up and returns finds the result.
func (a *Archive) LoadSegment(ctx context.Context, historyID, generation uint64) (*outboxpb.ArchiveSegment, error) {
	loaded, err := a.loadShards(ctx, historyID, generation, nil)
	return loaded.ArchiveSegment, err
}

// LoadShards is LoadSegment for a subscriber of shards, which must be ascending and not empty. The lists of the other shards
// are empty, and the result does not keep them in memory.
func (a *Archive) LoadShards(ctx context.Context, historyID, generation uint64, shards []int) (*outboxpb.ArchiveSegment, error) {
	loaded, err := a.loadShards(ctx, historyID, generation, shards)
	if errors.Is(err, errNoSections) {
		// The subscribers of all shards share this read.
		loaded, err = a.loadShards(ctx, historyID, generation, nil)
	}
	if err != nil || loaded.shards != nil {
		return loaded.ArchiveSegment, err
	}
	// Every byte string of a whole segment may alias one buffer.
	selected := copyWithEmptyLists(loaded.ArchiveSegment)
	for index, archived := range loaded.Generations {
		for _, shard := range shards {
			copy(getShardLists(selected.Generations[index], shard), getShardLists(archived, shard))
		}
	}
	return proto.CloneOf(selected), nil
}

// loadShards returns a segment with at least the lists of shards, or with all if that is nil.
func (a *Archive) loadShards(ctx context.Context, historyID, generation uint64, shards []int) (cachedSegment, error) {
	if cached, isCached := a.findCachedSegment(generation, shards); isCached {
		return cached, nil
	}
	chain := a.GetSegments().FindChain(generation - 1)
	if len(chain) == 0 {
		refreshSegments := func() (any, error) { return nil, a.RefreshSegments(historyID) }
		if _, err := a.shareCall(ctx, "list", refreshSegments); err != nil {
			return cachedSegment{}, err
		}
		chain = a.GetSegments().FindChain(generation - 1)
	}
	if len(chain) == 0 {
		return cachedSegment{}, fmt.Errorf("no segment holds generation %d", generation)
	}
	loaded, err := a.shareCall(ctx, fmt.Sprint(chain[0], shards),
		func() (any, error) { return a.readIntoCache(historyID, chain, shards) })
	if err != nil {
		return cachedSegment{}, err
	}
	return loaded.(cachedSegment), nil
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

func (a *Archive) findCachedSegment(generation uint64, shards []int) (_ cachedSegment, isCached bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, cached := range a.cache {
		hasShards := cached.shards == nil || slices.Equal(cached.shards, shards)
		if hasShards && cached.AfterGeneration < generation && generation <= GetLastCut(cached.ArchiveSegment).Generation {
			return cached, true
		}
	}
	return cachedSegment{}, false
}

func (a *Archive) readSegment(historyID uint64, key backup.Segment) (segment *outboxpb.ArchiveSegment, err error) {
	err = a.CallHistory(historyID, func(ctx context.Context, history *backup.History) error {
		segment, err = ReadSegment(ctx, history.GetArchive(a.set), a.set, historyID, key)
		return err
	})
	return segment, err
}

// readShards reads the first segment of chain.
func (a *Archive) readShards(historyID uint64, chain backup.Segments, shards []int) (loaded cachedSegment, err error) {
	key := chain[0]
	if shards == nil {
		loaded.ArchiveSegment, err = a.readSegment(historyID, key)
		return loaded, err
	}
	prefix, err := a.loadPrefix(historyID, key)
	if err != nil {
		_, err = checkSegment(nil, err, a.set, historyID, key)
		return loaded, err
	}
	if len(chain) > 1 {
		a.prefetchPrefix(historyID, key, chain[1])
	}
	err = a.CallHistory(historyID, func(ctx context.Context, history *backup.History) error {
		segment, isWhole, err := readShardSections(ctx, history.GetArchive(a.set), key, prefix, shards)
		if errors.Is(err, ErrDamaged) {
			// Another writer may have replaced the object since its prefix was read.
			a.prefixes.Remove(key)
		}
		if !isWhole {
			loaded.shards = shards
		}
		loaded.ArchiveSegment, err = checkSegment(segment, err, a.set, historyID, key)
		return err
	})
	return loaded, err
}

func (a *Archive) readIntoCache(historyID uint64, chain backup.Segments, shards []int) (cachedSegment, error) {
	loaded, err := a.readShards(historyID, chain, shards)
	if err != nil {
		return cachedSegment{}, err
	}
	loaded.byteCount = proto.Size(loaded.ArchiveSegment) + prefixBytes
	a.mutex.Lock()
	defer a.mutex.Unlock()
	firstKept := len(a.cache)
	for byteCount := loaded.byteCount; firstKept > 0; firstKept-- {
		if byteCount += a.cache[firstKept-1].byteCount; byteCount > maxCachedBytes {
			break
		}
	}
	a.cache = append(slices.Delete(a.cache, 0, firstKept), loaded)
	return loaded, nil
}
