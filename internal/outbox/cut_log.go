package outbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/outbox/router"
	"github.com/bilmora/genpin/internal/outbox/sequencer"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/replication"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// maxTailBytes bounds the cuts in memory when they carry large schemas.
	maxTailBytes = 16 << 20
	// maxCutListBytes and maxCutListCount bound one read of cuts.
	maxCutListBytes = 1 << 20
	maxCutListCount = 4096
	// readCutsTimeout bounds one call to a node of set 0.
	readCutsTimeout = time.Second
)

// cutHead is the newest committed cut that a node knows, with the schema in effect. It is immutable.
type cutHead struct {
	// Cut is nil until the node knows one.
	*outboxpb.Cut
	schemaIndex *schema.Index
	// applyTime is when this node learned of the cut.
	applyTime time.Time
}

// cutLog gives access to the committed cuts: the newest from memory, older ones from the
// sequencer's log, which is on other nodes outside set 0.
type cutLog struct {
	*environment
	// sequencer is nil outside set 0.
	sequencer *sequencerMember
	route     *router.Route
	head      atomic.Pointer[cutHead]
	// changed is notified for every cut, and periodically so that waiters can test for timeouts.
	changed wait.Broadcast
	// haltError is set once a peer or the archive has shown this node that the history is incomplete, and in set 0 never cleared.
	// leaderHaltError is set while the sequencer's leader, another node, reports the same.
	haltError, leaderHaltError atomic.Pointer[apierror.Error]
	// mismatchedCut is the archived cut that contradicts this node's cuts, or nil. It is stored after haltError.
	mismatchedCut atomic.Pointer[outboxpb.Cut]
	// setHaltError is set while a partition of this set lacks entries that the cuts cover.
	setHaltError atomic.Pointer[apierror.Error]
	// isLeaderAwaitingArchive is is_awaiting_archive of the latest SyncHead call.
	isLeaderAwaitingArchive atomic.Bool

	mutex sync.RWMutex
	// tail is consecutive and ends with the head.
	tail      []*outboxpb.Cut
	tailBytes int
}

func newCutLog(env *environment, sequencerRoute *router.Route) *cutLog {
	log := &cutLog{environment: env, route: sequencerRoute}
	log.head.Store(&cutHead{schemaIndex: schema.NewIndex(nil), applyTime: time.Now()})
	return log
}

func (l *cutLog) getHead() *cutHead { return l.head.Load() }

// GetHeadCut implements feed.CutLog.
func (l *cutLog) GetHeadCut() *outboxpb.Cut { return l.getHead().Cut }

// WatchHead implements feed.CutLog.
func (l *cutLog) WatchHead() <-chan struct{} { return l.changed.Subscribe() }

// SyncHeadCut implements feed.CutLog.
func (l *cutLog) SyncHeadCut(ctx context.Context) (*outboxpb.Cut, error) {
	head, err := l.syncUncheckedHead(ctx)
	if err != nil {
		return nil, err
	}
	return head.Cut, nil
}

// addCut makes cut the head. If headSchema is nil, cut must follow the current head.
func (l *cutLog) addCut(cut *outboxpb.Cut, headSchema *genpinv1.Schema) error {
	partitionCount := l.node.Config.Outbox.PartitionCount + 1
	layout := l.layout.Encoded
	if len(cut.GetOffsets()) != partitionCount || len(cut.ByteCounts) != partitionCount || !slices.Equal(cut.Layout, layout) {
		return fmt.Errorf("the log has %d partitions and the set and shard counts %v, but the cluster file has %d and %v",
			len(cut.GetOffsets())-1, cut.GetLayout(), partitionCount-1, layout)
	}
	l.mutex.Lock()
	previous := l.getHead()
	head := &cutHead{Cut: cut, schemaIndex: previous.schemaIndex, applyTime: time.Now()}
	if headSchema != nil {
		l.tail, l.tailBytes, head.schemaIndex = nil, 0, schema.NewIndex(headSchema)
	} else if err := sequencer.CheckSuccessor(previous.Cut, cut); err != nil {
		l.mutex.Unlock()
		return err
	} else if cut.Schema != nil {
		head.schemaIndex = schema.NewIndex(cut.Schema)
	}
	l.tail, l.tailBytes = append(l.tail, cut), l.tailBytes+cut.SizeVT()
	for len(l.tail) > l.options.tailCutCount || l.tailBytes > maxTailBytes {
		l.tailBytes -= l.tail[0].SizeVT()
		l.tail[0], l.tail = nil, l.tail[1:]
	}
	l.head.Store(head)
	l.mutex.Unlock()
	l.changed.Notify()
	return nil
}

// checkHalt returns HISTORY_MISMATCH if the sequencer or this set has halted.
func (l *cutLog) checkHalt() error {
	if err := cmp.Or(l.haltError.Load(), l.leaderHaltError.Load(), l.setHaltError.Load()); err != nil {
		return err
	}
	return nil
}

// waitForHead returns the first head for which isSatisfied is true. It fails once the node has been
// out of contact with the sequencer for router.ContactTimeout, so that the caller can try another node.
func (l *cutLog) waitForHead(ctx context.Context, isSatisfied func(*cutHead) bool) (*cutHead, error) {
	for start := time.Now(); ; {
		changed := l.changed.Subscribe()
		head := l.getHead()
		if head.Cut != nil && isSatisfied(head) {
			return head, nil
		}
		if err := l.checkHalt(); err != nil {
			return nil, err
		}
		if head.Cut != nil && time.Since(start) > headCheckTimeout {
			err := l.checkArchiveWait()
			if l.sequencer != nil {
				err = l.sequencer.requireExtensibleHead(head.Cut)
			}
			if err != nil {
				return nil, err
			}
		}
		if min(time.Since(start), time.Since(head.applyTime), l.router.GetContactAge()) > router.ContactTimeout {
			return nil, apierror.New(apierror.OutboxUnavailable, "%s has had no contact with the sequencer for %v", l.node.Name, router.ContactTimeout)
		}
		if err := wait.Receive(ctx, changed); err != nil {
			return nil, err
		}
	}
}

// waitForOffset waits until a committed cut covers offset of a partition.
func (l *cutLog) waitForOffset(ctx context.Context, partition int, offset uint64) (*cutHead, error) {
	return l.waitForHead(ctx, func(head *cutHead) bool { return outboxpb.GetCoveredOffset(head.Cut, partition) >= offset })
}

// syncHead returns a head that includes every cut committed before the call, once the head check has passed. Until then, and
// after a halt, the head and the partitions that match it may be from old disks, so no request may be answered from them.
func (l *cutLog) syncHead(ctx context.Context) (*cutHead, error) {
	head, err := l.readHead(ctx, true)
	// The archive check halts before it counts as done, so the halt is read second.
	return head, cmp.Or(l.checkHalt(), err)
}

// syncUncheckedHead is syncHead for the head check itself, and for the subscriptions and health checks that it depends on.
func (l *cutLog) syncUncheckedHead(ctx context.Context) (*cutHead, error) {
	return l.readHead(ctx, false)
}

func (l *cutLog) readHead(ctx context.Context, requiresHeadCheck bool) (*cutHead, error) {
	ctx, cancel := context.WithTimeout(ctx, router.LeaderTimeout)
	defer cancel()
	var generation uint64
	if l.sequencer != nil {
		if _, err := l.sequencer.group.ReadBarrier(ctx); err != nil {
			return nil, apierror.New(apierror.OutboxUnavailable, "%s cannot read the sequencer's head: %v", l.node.Name, err)
		}
	}
	// headCheckError is reported even if the timeout ends a later call.
	var headCheckError error
	// Only the sequencer's leader knows of a head check that no cut has followed yet.
	for l.sequencer == nil || requiresHeadCheck && l.sequencer.requireHeadCheck(l.GetHeadCut()) != nil {
		response, err := l.callSyncHead(ctx)
		l.isLeaderAwaitingArchive.Store(response.GetIsAwaitingArchive())
		if generation = response.GetHeadGeneration(); requiresHeadCheck && response.GetIsAwaitingHeadCheck() {
			headCheckError = newHeadCheckError(generation)
			err = headCheckError
		}
		if err == nil {
			break
		}
		if apierror.GetReason(err) == apierror.HistoryMismatch {
			return nil, err
		}
		if wait.Sleep(ctx, router.RetryInterval) != nil {
			return nil, apierror.New(apierror.OutboxUnavailable, "%s cannot read the sequencer's head: %v", l.node.Name, cmp.Or(headCheckError, err))
		}
	}
	head, err := l.waitForHead(ctx, func(head *cutHead) bool { return head.Generation >= generation })
	if err != nil && apierror.GetReason(err) == "" {
		err = apierror.New(apierror.OutboxUnavailable, "%s has not received generation %d: %v", l.node.Name, max(generation, 1), err)
	}
	return head, err
}

// syncHeadWithPeer is syncHead on the sequencer's leader, for a coordinator or outbox node that has
// seen generation of historyID. If the sequencer lacks that, this member halts until it restarts:
// new cuts would give other contents to generation numbers that stores already hold.
func (l *cutLog) syncHeadWithPeer(ctx context.Context, historyID, generation uint64) (*cutHead, error) {
	if !l.route.IsLocalLeader() {
		return nil, l.route.NewNotLeader()
	}
	head, err := l.syncUncheckedHead(ctx)
	if err != nil {
		return nil, err
	}
	if cause := sequencer.DescribeMismatch(head.Cut, historyID, generation); historyID != 0 && cause != "" {
		haltError := apierror.New(apierror.HistoryMismatch, "the outbox has halted: a peer has seen %s; "+
			"restore the disks of outbox set 0, or remove that peer's data and restart it, and then restart the outbox", cause)
		if l.haltError.CompareAndSwap(nil, haltError) {
			l.node.Logger.Error(haltError.Message)
		}
	}
	return head, l.checkHalt()
}

func (l *cutLog) callSyncHead(ctx context.Context) (*genpinv1.SyncHeadResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, router.PeerTimeout)
	defer cancel()
	return router.CallOnce(l.route, func(client router.Client) (*genpinv1.SyncHeadResponse, error) {
		return client.SyncHead(ctx, &genpinv1.SyncHeadRequest{HistoryId: l.getHead().GetHistoryId()})
	})
}

// readTail returns up to maxCount cuts from first, and false if first is not in memory.
func (l *cutLog) readTail(first uint64, maxCount int) ([]*outboxpb.Cut, bool) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	if len(l.tail) == 0 || first < l.tail[0].Generation {
		return nil, false
	}
	cuts := l.tail[min(first-l.tail[0].Generation, uint64(len(l.tail))):]
	return slices.Clone(cuts[:min(len(cuts), maxCount)]), true
}

// ReadCuts implements feed.CutLog.
func (l *cutLog) ReadCuts(ctx context.Context, first uint64, maxCount int) ([]*outboxpb.Cut, error) {
	if head := l.getHead(); first == 0 || first > head.GetGeneration() {
		return nil, apierror.New(apierror.OutboxUnavailable, "%s has no generation %d: its head is %d", l.node.Name, first, head.GetGeneration())
	}
	if head := l.GetHeadCut(); first < head.RestoreGeneration {
		return nil, sequencer.NewTrimmed(head, first)
	}
	if cuts, isInMemory := l.readTail(first, maxCount); isInMemory {
		return cuts, nil
	}
	if l.sequencer != nil {
		cuts, _, err := l.sequencer.readLog(first, maxCount)
		if errors.Is(err, replication.ErrTrimmed) {
			return nil, sequencer.NewTrimmed(l.GetHeadCut(), first)
		}
		return cuts, l.route.ConvertError(ctx, err)
	}
	return l.callReadCuts(ctx, first, maxCount)
}

// callReadCuts reads cuts from a node of set 0.
func (l *cutLog) callReadCuts(ctx context.Context, first uint64, maxCount int) ([]*outboxpb.Cut, error) {
	callContext, cancel := context.WithTimeout(ctx, readCutsTimeout)
	defer cancel()
	list, err := router.CallOnce(l.route, func(client router.Client) (*outboxpb.CutList, error) {
		return client.ReadCuts(callContext, &outboxpb.ReadCutsRequest{FirstGeneration: first, MaxCount: uint32(maxCount)})
	})
	if err == nil && (len(list.Cuts) == 0 || list.Cuts[0].Generation != first || list.Cuts[0].HistoryId != l.getHead().HistoryId) {
		err = fmt.Errorf("the response does not begin with generation %d of history %d", first, l.getHead().HistoryId)
	}
	return list.GetCuts(), l.route.ConvertError(ctx, err)
}

// getOldestGeneration returns the oldest cut that every member of the sequencer retains.
func (l *cutLog) getOldestGeneration(trimGeneration uint64) uint64 {
	extraCount := l.options.extraRetainedCuts
	return max(trimGeneration, extraCount+sequencer.GetGenesisGeneration(l.GetHeadCut())) - extraCount
}

// findGeneration returns the first generation that covers offset of a partition; the head must
// cover it. If the cuts before it are trimmed, the result is an upper bound.
func (l *cutLog) findGeneration(ctx context.Context, partition int, offset uint64) (generation uint64, isExact bool, err error) {
	l.mutex.RLock()
	index := sort.Search(len(l.tail), func(i int) bool { return outboxpb.GetCoveredOffset(l.tail[i], partition) >= offset })
	high := l.tail[index].Generation
	l.mutex.RUnlock()
	if index > 0 {
		return high, true, nil
	}
	oldest := l.getOldestGeneration(l.getHead().TrimGeneration)
	for low := oldest; low < high; {
		middle := low + (high-low)/2
		cuts, err := l.ReadCuts(ctx, middle, 1)
		switch {
		case apierror.GetReason(err) == apierror.HistoryTrimmed:
			return high, false, nil
		case err != nil:
			return 0, false, err
		case outboxpb.GetCoveredOffset(cuts[0], partition) >= offset:
			high = middle
		default:
			low = middle + 1
		}
	}
	return high, high > oldest || high == 1, nil
}
