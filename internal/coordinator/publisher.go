package coordinator

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/lineage"
	"github.com/bilmora/genpin/internal/timing"
)

const (
	// blockerLag is how long the head must be ahead of the published generation, or unreadable, before a blocker is named.
	blockerLag = 100 * time.Millisecond
	// reconnectTimeout is how long the replicas have to report to a new or resumed leader before a missing report
	// is evidence against their shard. See journal/fault-schedules.md.
	reconnectTimeout = 500 * time.Millisecond
	// floorCommitInterval is how long after a proposal the floor may be raised by itself.
	floorCommitInterval = 100 * time.Millisecond
)

// The blockers that are not shards.
var (
	outboxBlocker      = &genpinv1.PublicationBlocker{Cause: "the coordinator cannot read the head of the outbox from the sequencer in outbox set 0"}
	headCheckBlocker   = &genpinv1.PublicationBlocker{Cause: "outbox set 0 has restarted, and compares its head with the stores and with the archive in backup_url"}
	historyLossBlocker = &genpinv1.PublicationBlocker{Cause: "the outbox has lost published history"}
	coordinatorBlocker = &genpinv1.PublicationBlocker{Cause: "the coordinator group has not committed the generations that every shard has"}
	reconnectBlocker   = &genpinv1.PublicationBlocker{Cause: "the coordinator leader is new or was paused, and waits for the replicas to reconnect"}
)

// outboxView is what a member has learned from the sequencer. Followers keep one too, so that a new
// leader knows the staleness at once.
type outboxView struct {
	timing    timing.Profile
	historyID uint64
	head      uint64
	open      uint64
	span      *genpinv1.CommitSpan
	freshness freshness
	sources   sourceTracker
	// now is the time of the latest response or proposal. Every generation that this member knows existed by then.
	now time.Duration
	// unavailableSets is that of the latest SyncHeadResponse.
	unavailableSets []uint32
	// formatVersion is the format version at head.
	formatVersion uint32
	// recorded is a generation up to which the sequencer's log permits publication, or 0. lineage is its lineage, or
	// that of a later generation.
	recorded uint64
	lineage  lineage.Lineage
	// isUnchecked is set while head may be that of old disks, so that it bounds neither acknowledged nor published generations.
	isUnchecked bool
	// failure is what to report if no request has given a valid head since failureTime. It is nil after one has.
	failure     *genpinv1.PublicationBlocker
	failureTime time.Duration
	// recoveryTime is when the request was sent that ended the latest failure longer than blockerLag.
	recoveryTime time.Duration
}

// getBlockerLag extends blockerLag by the round trips from a read of the head to its publication: the read, the
// delivery and report, and the record and commit of this publication and of the one before.
func (v *outboxView) getBlockerLag() time.Duration { return v.timing.Extend(blockerLag, 6) }

// getReconnectTimeout extends reconnectTimeout by a host's search for the leader, and its connection.
func (p *publisher) getReconnectTimeout() time.Duration {
	return p.outbox.timing.Extend(reconnectTimeout, 4)
}

// recordRequest notes that a SyncHead request is sent at now.
func (v *outboxView) recordRequest(now time.Duration) {
	if v.failure == nil {
		v.failure, v.failureTime = outboxBlocker, now
	}
}

// recordError notes the failure of a SyncHead request.
func (v *outboxView) recordError(err error) {
	if apierror.GetReason(err) == apierror.HistoryMismatch {
		v.failure = historyLossBlocker
	}
}

// recordHead adds the response to a SyncHead request that was sent at sendTime, when the committed state
// was committed. It returns false, and adds nothing, if the outbox has lost history.
func (v *outboxView) recordHead(response *genpinv1.SyncHeadResponse, sendTime time.Duration, committed record) bool {
	isOtherHistory := committed.historyID != 0 && response.HistoryId != committed.historyID
	isDiscarded := lineage.Lineage(response.Lineage).HasSkipped(committed.published)
	if isOtherHistory || isDiscarded || response.HeadGeneration < committed.published {
		v.failure = historyLossBlocker
		return false
	}
	if v.failure != nil && sendTime-v.failureTime > v.getBlockerLag() {
		v.recoveryTime = sendTime
	}
	v.failure = nil
	if response.HistoryId != v.historyID {
		v.sources = sourceTracker{}
	}
	v.historyID = response.HistoryId
	v.head = response.HeadGeneration
	v.open = response.OpenGeneration
	v.span = response.Span
	v.unavailableSets = response.UnavailableSets
	v.formatVersion = response.FormatVersion
	v.isUnchecked = response.IsAwaitingHeadCheck
	if v.isUnchecked {
		v.recorded = 0
		return true
	}
	v.recorded = response.RecordedPublication
	v.lineage = response.Lineage
	// No append is acknowledged during a span, so the generation before it holds them all.
	completeHead := v.findCompleteGeneration(v.head)
	v.freshness.addSample(completeHead, sendTime)
	v.now = max(v.now, sendTime)
	v.sources.recordHead(response, headRead{head: v.head, completeHead: completeHead, sendTime: sendTime, receiveTime: v.now})
	return true
}

// advanceFreshness consumes the samples that published covers.
func (v *outboxView) advanceFreshness(published uint64) {
	v.freshness.advance(published)
	v.sources.advance(published)
}

// publisher decides what one leader proposes and announces. It is a pure state machine.
//
// Invariants:
//   - At most one proposal is outstanding, and nothing is announced before it is committed.
//   - A generation is proposed only after the sequencer's log has recorded it, or a later one. That log therefore bounds
//     every publication, whatever disks this group restarts with.
type publisher struct {
	*progress
	outbox       *outboxView
	announced    record
	proposal     record // equal to announced if none is outstanding
	proposalTime time.Duration
	// lineage is that of announced.
	lineage lineage.Lineage
	// raftEpoch is the Raft epoch of this leader's term.
	raftEpoch uint64
	// firstHead is the first checked head that this leader has read, or 0. firstRecorded was recorded at that time.
	firstHead, firstRecorded uint64
	// hasRecordFailed is set while the latest RecordPublication call has failed.
	hasRecordFailed bool
	// blocker is the shard that was at fault at blockerTime. It stays while the shard's backlog is being published.
	blocker     *genpinv1.PublicationBlocker
	blockerTime time.Duration
	// startTime is when this leader was elected or last resumed, and activeTime when it last described a publication.
	startTime, activeTime time.Duration
}

func newPublisher(shardCounts map[genpinv1.Store]int, outbox *outboxView, committed record, raftEpoch uint64, now time.Duration) *publisher {
	p := &publisher{progress: newProgress(shardCounts), outbox: outbox, raftEpoch: raftEpoch, startTime: now, activeTime: now}
	p.announceRecord(committed)
	p.adoptHistory()
	return p
}

// adoptHistory fixes whose reports count: the committed history, or before the first publication the outbox's.
func (p *publisher) adoptHistory() {
	if p.historyID = p.announced.historyID; p.historyID == 0 {
		p.historyID = p.outbox.historyID
	}
}

func (p *publisher) getWatermark() uint64 {
	return max(p.announced.published, p.findSlowestShard().getDurableGeneration())
}

// isResuming reports whether an earlier Raft epoch may have published a generation above the committed one. A group that
// starts without a serving majority may have empty or old disks, and cannot tell. It confirms nothing meanwhile.
func (p *publisher) isResuming() bool {
	return p.announced.published == 0 || p.announced.raftEpoch != p.raftEpoch
}

// getResumeGeneration returns an upper bound of the publications of earlier Raft epochs, or 0 while that is unknown.
// A new cluster has recorded none, and neither has one below format version 4.
func (p *publisher) getResumeGeneration() uint64 { return cmp.Or(p.firstRecorded, p.firstHead) }

// recordOwnHead notes that the outbox's head has been read with a request that was sent during this leadership.
func (p *publisher) recordOwnHead() {
	if p.firstHead == 0 && !p.outbox.isUnchecked {
		p.firstHead = p.outbox.findCompleteGeneration(p.outbox.head)
		p.firstRecorded = p.outbox.recorded
	}
}

// planProposal returns the record to propose once its generation is recorded, given the floor that retention allows,
// and whether there is anything to propose.
func (p *publisher) planProposal(allowedFloor uint64) (record, bool) {
	return p.planRecord(allowedFloor, math.MaxUint64)
}

// planRecordedProposal is planProposal for a record that may be proposed now.
func (p *publisher) planRecordedProposal(allowedFloor uint64) (record, bool) {
	next, isDue := p.planRecord(allowedFloor, max(p.announced.published, p.outbox.recorded))
	if next.published > p.announced.published {
		next.lineage = encodeLineage(p.outbox.lineage.Truncate(next.published))
	}
	return next, isDue
}

func (p *publisher) planRecord(allowedFloor, maxGeneration uint64) (record, bool) {
	if p.proposal != p.announced {
		return record{}, false
	}
	watermark := p.getWatermark()
	if p.isResuming() {
		// Every shard has had a recorded generation, so one that is down now does not stop the others' reads.
		watermark = max(watermark, p.firstRecorded)
	}
	next := p.planSources(p.planSpanHold(record{
		historyID: p.historyID, published: min(watermark, maxGeneration), floor: max(p.announced.floor, allowedFloor),
		raftEpoch: p.raftEpoch, lineage: p.announced.lineage,
	}))
	if !p.isResuming() {
		return next, next != p.announced
	}
	if p.announced.published == 0 {
		next.floor = p.outbox.open
	}
	isKnown := p.firstHead != 0 && p.outbox.open != 0
	return next, isKnown && next.published >= max(p.getResumeGeneration(), p.outbox.open)
}

// canDefer reports whether next only raises the floor, and may wait to share the commit of a publication. A commit
// of its own would cost a round, and delay a publication that becomes due during it.
func (p *publisher) canDefer(next record, now time.Duration) bool {
	next.floor = p.announced.floor
	return next == p.announced && now-p.proposalTime < floorCommitInterval
}

func (p *publisher) startProposal(proposal record, now time.Duration) {
	p.proposal = proposal
	p.proposalTime = now
}

func (p *publisher) announceRecord(committed record) {
	if committed.lineage != p.announced.lineage {
		p.lineage = committed.getLineage()
	}
	p.proposal = committed
	p.announced = committed
	p.outbox.advanceFreshness(committed.published)
}

func (p *publisher) describePublication(now time.Duration) *genpinv1.Publication {
	publication := &genpinv1.Publication{
		HistoryId: p.historyID, PublishedGeneration: p.announced.published, Floor: p.announced.floor,
		ProposedGeneration: p.proposal.published, IsClosed: p.announced.published == 0 && p.outbox.head != 0 && p.outbox.open == 0,
		OldestSource: p.outbox.sources.oldest.GetStream(), IsSourceUnreported: p.outbox.sources.hasUnlistedDeclaration(&p.outbox.freshness),
		FormatVersion:      p.outbox.formatVersion,
		LaggingSources:     []byte(p.announced.sources.lagging),
		WideningGeneration: p.outbox.sources.getWideningGeneration(p.announced.published),
	}
	if p.isResuming() {
		publication.PublishedGeneration, publication.ProposedGeneration, publication.Floor = 0, 0, 0
	}
	publication.Blocker = reconnectBlocker
	if !p.isAwaitingReports(now) {
		publication.Blocker = p.findBlocker(now)
	}
	publication.IsAwaitingReports = publication.Blocker == reconnectBlocker
	return publication
}

// isAwaitingReports reports whether a shard may seem to be behind only because its replicas have not reconnected yet.
// Every shard has had the published generation. A running leader calls this every timeoutResolution, so a long
// interval means that it was paused, and that the replicas may have ended their calls.
func (p *publisher) isAwaitingReports(now time.Duration) bool {
	if now-p.activeTime > reconnectTimeout {
		p.startTime = now
	}
	p.activeTime = now
	return now-p.startTime < p.getReconnectTimeout() && p.findSlowestShard().getDurableGeneration() < p.announced.published
}

// hasHeardReplicas reports whether every shard has reported to this leader, or one has and the others have had the time to.
func (p *publisher) hasHeardReplicas(now time.Duration) bool {
	return now-p.startTime >= p.getReconnectTimeout() && p.newestDurable != 0 || p.findSlowestShard().getDurableGeneration() != 0
}

// findBlocker returns what accounts for most of the publication's lag, or nil. A healthy shard trails the head by a few
// generations too, so a shard is at fault only if it lacks a generation that was known half of the lag ago.
func (p *publisher) findBlocker(now time.Duration) *genpinv1.PublicationBlocker {
	lag := p.outbox.freshness.getLag(now)
	maxLag := p.outbox.getBlockerLag()
	if slowest := p.findSlowestShard(); lag > maxLag && slowest.getDurableGeneration() < p.outbox.freshness.findHeadAt(now-lag/2) {
		p.blocker, p.blockerTime = slowest.describeBlocker(), now
		if set := p.findAwaitedOutboxSet(p.outbox.freshness.findHeadAt(now - lag/2)); set != nil {
			p.blocker = &genpinv1.PublicationBlocker{Cause: fmt.Sprintf("outbox set %d delivers the next generation to no shard", *set)}
		} else if set := slowest.getAwaitedOutboxSet(); set != nil && slices.Contains(p.outbox.unavailableSets, *set) {
			p.blocker = &genpinv1.PublicationBlocker{Cause: fmt.Sprintf("outbox set %d has no serving node", *set)}
		}
	} else if lag <= maxLag || p.blockerTime < now-lag/2 {
		p.blocker = nil
	}
	switch {
	case p.blocker != nil:
		return p.blocker
	case lag > maxLag && p.hasRecordFailed:
		return cmp.Or(p.outbox.failure, outboxBlocker)
	case lag > maxLag && p.announced.published != 0 && now-p.startTime < min(lag/2, p.getReconnectTimeout()):
		// Most of the lag is older than this leader, which cannot know whether a shard has caused it.
		return reconnectBlocker
	case lag > maxLag && p.announced.published != 0:
		return coordinatorBlocker
	case p.outbox.failure != nil && now-p.outbox.failureTime > maxLag:
		return p.outbox.failure
	case p.outbox.isUnchecked:
		return headCheckBlocker
	case p.outbox.freshness.isKnown && p.outbox.freshness.freshTime < p.outbox.recoveryTime:
		// The staleness that the failure caused lasts until the first head after it is published.
		return outboxBlocker
	}
	return p.outbox.sources.findBlocker()
}

func (p *publisher) describeDirective(r *replica) *genpinv1.ReplicaDirective {
	requiredGeneration := p.outbox.getRequiredGeneration(p.announced.published)
	if p.isResuming() {
		// No floor is committed meanwhile, so a replica at its history budget would wait for ever.
		requiredGeneration = max(requiredGeneration, p.getResumeGeneration())
	}
	newestLineage := p.lineage
	if p.firstHead != 0 {
		newestLineage = p.outbox.lineage
	}
	return &genpinv1.ReplicaDirective{
		HistoryId: p.historyID, PublishedGeneration: p.announced.published, Floor: p.announced.floor,
		Peers: listRoutes([]*shard{r.shard}, r), IsBackupWriter: r.shard.backupWriter == r,
		HeadGeneration: max(p.outbox.head, p.newestDurable), RequiredGeneration: requiredGeneration,
		VerifiedHeadGeneration: max(p.outbox.head, p.announced.published), Lineage: newestLineage,
	}
}
