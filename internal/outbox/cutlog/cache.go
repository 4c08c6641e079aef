package cutlog

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/lineage"
	"github.com/bilmora/genpin/internal/outbox/router"
	"github.com/bilmora/genpin/internal/outbox/sequencer"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// maxTailBytes bounds the cuts in memory when they carry large schemas.
	maxTailBytes = 16 << 20
	// headCheckTimeout ends a wait for a cut that the head check delays. It outlasts the start of the coordinators and
	// the replicas' first reports.
	headCheckTimeout = 3 * time.Second
)

// source is the part of a Log that depends on whether the node is a member of the sequencer.
type source interface {
	// syncGeneration returns a generation such that a head at or above it includes every cut committed before the call.
	syncGeneration(ctx context.Context, requiresHeadCheck bool) (uint64, error)
	// readOlderCuts is ReadCuts for committed cuts that are not in the tail.
	readOlderCuts(ctx context.Context, first uint64, maxCount int) ([]*outboxpb.Cut, error)
	// RequireHeadCheck returns an error if the node knows that no cut has followed the sequencer's cold start.
	RequireHeadCheck() error
}

// cache keeps the newest cuts in memory, and implements the methods of Log that Local and Remote share.
type cache struct {
	config   Config
	source   source
	blockers Blockers
	head     atomic.Pointer[Head]
	// changed is notified for every cut, and periodically so that waiters can test for timeouts.
	changed wait.Broadcast

	mutex sync.RWMutex
	// tail lacks no cut, and ends with the head.
	tail      []*outboxpb.Cut
	tailBytes int
}

func newCache(config Config, source source) *cache {
	c := &cache{config: config, source: source}
	c.head.Store(&Head{SchemaIndex: schema.NewIndex(nil), ApplyTime: time.Now()})
	return c
}

// GetBlockers implements Log.
func (c *cache) GetBlockers() *Blockers { return &c.blockers }

// CheckBlockers implements Log.
func (c *cache) CheckBlockers() error {
	if err := cmp.Or(c.blockers.Sequencer.Load(), c.blockers.Set.Load()); err != nil {
		return err
	}
	return nil
}

// ConfirmBlockers implements Log.
func (c *cache) ConfirmBlockers() error {
	blocker := c.blockers.Sequencer.Load()
	if blocker == nil || blocker.Reason != apierror.HistoryMismatch {
		return c.CheckBlockers()
	}
	if c.config.Route.IsLocalLeader() {
		if c.blockers.IsAlone.Load() {
			return apierror.New(apierror.OutboxUnavailable,
				"no coordinator reaches %s, so its set may have members that it does not know: %s",
				c.config.NodeName, blocker.Message)
		}
		return blocker
	}
	if _, err := c.callSyncHead(context.Background()); apierror.GetReason(err) == apierror.HistoryMismatch {
		return err
	}
	return apierror.New(apierror.OutboxUnavailable, "the sequencer has last refused %s: %s",
		c.config.NodeName, blocker.Message)
}

// WakeWaiters implements Log.
func (c *cache) WakeWaiters() { c.changed.Notify() }

// GetHead implements Log.
func (c *cache) GetHead() *Head { return c.head.Load() }

// GetHeadCut implements Log.
func (c *cache) GetHeadCut() *outboxpb.Cut { return c.GetHead().Cut }

// GetLineage implements Log.
func (c *cache) GetLineage() lineage.Lineage { return c.GetHead().Lineage }

// WatchHead implements Log.
func (c *cache) WatchHead() <-chan struct{} { return c.changed.Subscribe() }

// SyncHeadCut implements Log.
func (c *cache) SyncHeadCut(ctx context.Context) (*outboxpb.Cut, error) {
	head, err := c.SyncHead(ctx)
	if err != nil {
		return nil, err
	}
	return head.Cut, nil
}

// addCut makes cut the head. If headSchema is nil, cut must follow the current head, and headLineage is ignored.
func (c *cache) addCut(cut *outboxpb.Cut, headSchema *genpinv1.Schema, headLineage lineage.Lineage) error {
	partitionCount := c.config.PartitionCount
	layout := c.config.Layout
	if len(cut.GetOffsets()) != partitionCount || len(cut.ByteCounts) != partitionCount || !slices.Equal(cut.Layout, layout) {
		return fmt.Errorf("the log has %d partitions and the set and shard counts %v, but the cluster file has %d and %v",
			len(cut.GetOffsets())-1, cut.GetLayout(), partitionCount-1, layout)
	}
	if c.config.OnFormatVersion != nil {
		c.config.OnFormatVersion(cut.FormatVersion)
	}
	c.mutex.Lock()
	previous := c.GetHead()
	head := &Head{Cut: cut, SchemaIndex: previous.SchemaIndex, Lineage: sequencer.GetLineage(cut, previous.Lineage), ApplyTime: time.Now()}
	head.LiveGeneration = cut.Generation
	// The bulk partition is the last.
	if previous.Cut != nil && previous.Span == nil && cut.Span == nil && slices.Equal(cut.Offsets[:partitionCount-1], previous.Offsets[:partitionCount-1]) {
		head.LiveGeneration = previous.LiveGeneration
	}
	if headSchema != nil {
		c.tail = nil
		c.tailBytes = 0
		head.SchemaIndex = schema.NewIndex(headSchema)
		head.Lineage = headLineage
	} else if err := sequencer.CheckSuccessor(previous.Cut, cut); err != nil {
		c.mutex.Unlock()
		return err
	} else if cut.Schema != nil {
		head.SchemaIndex = schema.NewIndex(cut.Schema)
	}
	c.tail = append(c.tail, cut)
	c.tailBytes += cut.SizeVT()
	for len(c.tail) > c.config.TailCutCount || c.tailBytes > maxTailBytes {
		c.tailBytes -= c.tail[0].SizeVT()
		c.tail[0] = nil
		c.tail = c.tail[1:]
	}
	c.head.Store(head)
	c.mutex.Unlock()
	c.changed.Notify()
	return nil
}

// WaitForHead implements Log.
func (c *cache) WaitForHead(ctx context.Context, isSatisfied func(*Head) bool) (*Head, error) {
	for start := time.Now(); ; {
		changed := c.changed.Subscribe()
		head := c.GetHead()
		if head.Cut != nil && isSatisfied(head) {
			return head, nil
		}
		if err := c.ConfirmBlockers(); err != nil {
			return nil, err
		}
		if head.Cut != nil && time.Since(start) > headCheckTimeout {
			if err := c.source.RequireHeadCheck(); err != nil {
				return nil, err
			}
		}
		if min(time.Since(start), time.Since(head.ApplyTime), c.config.Router.GetContactAge()) > c.config.Router.GetTiming().GetContactTimeout() {
			return nil, apierror.New(apierror.OutboxUnavailable, "%s has had no contact with the sequencer for %v", c.config.NodeName, c.config.Router.GetTiming().GetContactTimeout())
		}
		if err := wait.Receive(ctx, changed); err != nil {
			return nil, err
		}
	}
}

// WaitForOffset implements Log.
func (c *cache) WaitForOffset(ctx context.Context, partition int, offset uint64) (*Head, error) {
	return c.WaitForHead(ctx, func(head *Head) bool { return outboxpb.GetCoveredOffset(head.Cut, partition) >= offset })
}

// SyncHead implements Log.
func (c *cache) SyncHead(ctx context.Context) (*Head, error) {
	head, err := c.readHead(ctx, true)
	return head, cmp.Or(c.ConfirmBlockers(), err)
}

// SyncUncheckedHead implements Log.
func (c *cache) SyncUncheckedHead(ctx context.Context) (*Head, error) {
	return c.readHead(ctx, false)
}

func (c *cache) readHead(ctx context.Context, requiresHeadCheck bool) (*Head, error) {
	ctx, cancel := context.WithTimeout(ctx, c.config.Router.GetTiming().GetLeaderTimeout())
	defer cancel()
	generation, err := c.source.syncGeneration(ctx, requiresHeadCheck)
	if err != nil {
		return nil, err
	}
	head, err := c.WaitForHead(ctx, func(head *Head) bool { return head.Generation >= generation })
	if err != nil && apierror.GetReason(err) == "" {
		err = apierror.New(apierror.OutboxUnavailable, "%s has not received generation %d: %v",
			c.config.NodeName, max(generation, 1), err)
	}
	return head, err
}

// fetchLeaderGeneration asks the sequencer's leader for its head's generation, and repeats a failed call while
// isNeeded returns true.
func (c *cache) fetchLeaderGeneration(
	ctx context.Context, requiresHeadCheck bool, isNeeded func() bool,
) (generation uint64, _ error) {
	// headCheckError is reported even if the timeout ends a later call.
	var headCheckError error
	for isNeeded() {
		response, err := c.callSyncHead(ctx)
		generation = response.GetHeadGeneration()
		if requiresHeadCheck && response.GetIsAwaitingHeadCheck() {
			headCheckError = newHeadCheckError(generation)
			err = headCheckError
		}
		if err == nil {
			break
		}
		if apierror.GetReason(err) == apierror.HistoryMismatch {
			return 0, err
		}
		if c.CheckBlockers() != nil && requiresHeadCheck {
			return 0, cmp.Or(c.ConfirmBlockers(), c.newUnreadableHeadError(err))
		}
		if wait.Sleep(ctx, router.RetryInterval) != nil {
			return 0, c.newUnreadableHeadError(cmp.Or(headCheckError, err))
		}
	}
	return generation, nil
}

func (c *cache) callSyncHead(ctx context.Context) (*genpinv1.SyncHeadResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, c.config.Router.GetTiming().GetPeerTimeout())
	defer cancel()
	return router.CallOnce(c.config.Route, func(client router.Client) (*genpinv1.SyncHeadResponse, error) {
		return client.SyncHead(ctx, &genpinv1.SyncHeadRequest{})
	})
}

func (c *cache) newUnreadableHeadError(cause error) error {
	return apierror.New(apierror.OutboxUnavailable, "%s cannot read the sequencer's head: %v", c.config.NodeName, cause)
}

// ReadTail implements Log.
func (c *cache) ReadTail(first uint64, maxCount int) ([]*outboxpb.Cut, bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if len(c.tail) == 0 || c.GetLineage().FindNext(first-1) < c.tail[0].Generation {
		return nil, false
	}
	cuts := c.tail[sort.Search(len(c.tail), func(i int) bool { return c.tail[i].Generation >= first }):]
	return slices.Clone(cuts[:min(len(cuts), maxCount)]), true
}

// ReadCuts implements Log.
func (c *cache) ReadCuts(ctx context.Context, first uint64, maxCount int) ([]*outboxpb.Cut, error) {
	if head := c.GetHead(); first == 0 || first > head.GetGeneration() {
		return nil, apierror.New(apierror.OutboxUnavailable, "%s has no generation %d: its head is %d", c.config.NodeName, first, head.GetGeneration())
	}
	first = c.GetLineage().FindNext(first - 1)
	if head := c.GetHeadCut(); first < head.RestoreGeneration {
		return nil, sequencer.NewTrimmed(head, first)
	}
	if cuts, isInMemory := c.ReadTail(first, maxCount); isInMemory {
		return cuts, nil
	}
	return c.source.readOlderCuts(ctx, first, maxCount)
}

// GetOldestGeneration implements Log.
func (c *cache) GetOldestGeneration(trimGeneration uint64) uint64 {
	head := c.GetHead()
	count := head.Lineage.CountThrough(trimGeneration)
	oldest := head.Lineage.FindByCount(count - min(count, c.config.ExtraRetainedCuts))
	return max(oldest, sequencer.GetGenesisGeneration(head.Cut))
}

// FindGeneration implements Log.
func (c *cache) FindGeneration(ctx context.Context, partition int, offset uint64) (generation uint64, isExact bool, err error) {
	c.mutex.RLock()
	index := sort.Search(len(c.tail), func(i int) bool { return outboxpb.GetCoveredOffset(c.tail[i], partition) >= offset })
	high := c.tail[index].Generation
	c.mutex.RUnlock()
	if index > 0 {
		return high, true, nil
	}
	head := c.GetHead()
	oldest := c.GetOldestGeneration(head.TrimGeneration)
	for low := oldest; low < high; {
		middle := head.Lineage.FindByCount((head.Lineage.CountThrough(low) + head.Lineage.CountThrough(high)) / 2)
		cuts, err := c.ReadCuts(ctx, middle, 1)
		switch {
		case apierror.GetReason(err) == apierror.HistoryTrimmed:
			return high, false, nil
		case err != nil:
			return 0, false, err
		case outboxpb.GetCoveredOffset(cuts[0], partition) >= offset:
			high = middle
		default:
			low = head.Lineage.FindNext(middle)
		}
	}
	return high, high > oldest || high == 1, nil
}
