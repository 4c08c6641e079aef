package coordinator

import (
	"context"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// The interval between reads of the sequencer's head adds to the reported staleness, and sets how
	// finely backfills are paced. Each read costs a round of the sequencer's Raft group.
	activeHeadInterval   = 25 * time.Millisecond
	idleHeadInterval     = 50 * time.Millisecond
	followerHeadInterval = 250 * time.Millisecond
	// minHeadInterval spaces the reads that gateways ask for.
	minHeadInterval = 2 * time.Millisecond
	// The head counts as active for this long after it moved.
	headActivityWindow = 200 * time.Millisecond
	headTimeout        = 300 * time.Millisecond
)

// followHead reads the sequencer's head until ctx ends. The leader also sends the watermark and the trim generation.
func (c *coordinator) followHead(ctx context.Context) {
	var lastHead uint64
	var lastActivity time.Duration
	for ctx.Err() == nil {
		head, err := c.syncHead(ctx)
		if err == nil && head != lastHead {
			lastHead, lastActivity = head, c.getTime()
		}
		c.checkSupersession(head != 0)
		switch {
		case c.leadership.Load() == nil:
			c.waitForHeadRequest(ctx, followerHeadInterval)
		case c.getTime()-lastActivity < headActivityWindow:
			c.waitForHeadRequest(ctx, activeHeadInterval)
		default:
			c.waitForHeadRequest(ctx, idleHeadInterval)
		}
	}
}

// checkSupersession sets isSuperseded while this member cannot read a head of its own history, in which no group has
// changed, and the outbox reports another history in which set 0 has. Its own is then that of a second cluster.
func (c *coordinator) checkSupersession(hasReadHead bool) {
	if hasReadHead {
		c.node.ForgetOutboxHistory()
	}
	ownID, outboxID := c.stateMachine.getState().historyID, c.node.GetOutboxHistoryID()
	isSuperseded := ownID != 0 && outboxID != 0 && outboxID != ownID && c.node.GetMembers().GetHistoryID() != ownID
	if wasSuperseded := c.isSuperseded.Swap(isSuperseded); isSuperseded && !wasSuperseded {
		c.node.Logger.Error("this node belongs to a second cluster with its cluster_id, and confirms no reads; see the log of outbox set 0",
			"history_id", ownID, "outbox_history_id", outboxID)
	}
}

// waitForHeadRequest returns at the next multiple of interval, or earlier if a gateway or a new leadership
// needs the head.
func (c *coordinator) waitForHeadRequest(ctx context.Context, interval time.Duration) {
	earliest := c.getTime() + minHeadInterval
	select {
	case <-c.headRequested:
		_ = wait.Sleep(ctx, earliest-c.getTime())
	case <-wait.AfterAligned(interval):
	case <-ctx.Done():
	}
}

func (c *coordinator) syncHead(ctx context.Context) (head uint64, err error) {
	request := &genpinv1.SyncHeadRequest{}
	c.mutex.Lock()
	c.outbox.recordRequest(c.getTime())
	sender := c.leadership.Load()
	if l := sender; l != nil {
		request = &genpinv1.SyncHeadRequest{
			HistoryId: l.publisher.historyID, Watermark: l.publisher.getWatermark(), TrimGeneration: l.publisher.computeTrimGeneration(),
			PublishedGeneration: l.publisher.announced.published, HeldSpan: l.publisher.announced.heldSpan,
			DeliveredGeneration: l.publisher.computeDeliveredGeneration(), HistoryUsages: l.publisher.listHistoryUsages(),
			NewestGeneration: l.publisher.newestDurable, IsAwaitingReports: !l.publisher.hasHeardReplicas(c.getTime()),
		}
	}
	c.mutex.Unlock()
	committed, sendTime := c.stateMachine.getState(), c.getTime()
	response, err := c.sequencer.callSyncHead(ctx, request)
	c.raiseFormatVersion(response.GetFormatVersion())
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err != nil {
		c.outbox.recordError(err)
		return 0, err
	}
	if leader := c.sequencer.leader.Load(); leader != nil {
		c.sequencerSite.Store(&leader.Site)
	}
	c.outbox.now = c.getTime()
	if !c.outbox.recordHead(response, sendTime, committed) {
		c.historyLossLog.Do(func() {
			c.node.Logger.Error("the outbox has lost published history", "outbox_history_id", response.HistoryId,
				"head_generation", response.HeadGeneration, "history_id", committed.historyID, "published_generation", committed.published)
		})
		return 0, nil
	}
	c.node.ObserveHistory(response.HistoryId)
	if l := c.leadership.Load(); l != nil {
		l.publisher.adoptHistory()
		l.publisher.newestHead = max(l.publisher.newestHead, response.HeadGeneration)
		if l == sender {
			l.publisher.recordOwnHead()
		}
		l.refreshAnnouncement(c.getTime())
		if _, shouldPropose := l.publisher.planProposal(0); shouldPropose {
			l.wakePublisher()
		}
	} else {
		// This is no later than what any future leadership of this member announces.
		c.outbox.advanceFreshness(committed.published)
	}
	return response.HeadGeneration, nil
}
