// Package selection chooses the generation of each read. It does no I/O and reads no clock: every time is an
// input, as a duration on the gateway's monotonic clock.
//
// Invariants:
//   - A read is answered only at a generation that a coordinator or its lease shows to be published, and that descends from its
//     session token.
//   - A default read is answered at or above a generation that was confirmed by requests sent after it arrived.
//   - The known published generation belongs to one history, and decreases only if a rollback has discarded it.
//   - A read is answered only if its tokens and the stores' results belong to that history.
//   - A read is granted a lease only at a generation that is retained for a whole lease from its arrival.
//   - A read without max_staleness uses no data of a stream that lags at its generation (package sourcelag).
//   - Staleness and leases are counted from when confirming requests were sent, so delays only make them more cautious.
package selection

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/lineage"
	"github.com/bilmora/genpin/internal/sourcelag"
	"github.com/bilmora/genpin/internal/timing"
)

// Never is a time before every other.
const Never = time.Duration(math.MinInt64 / 2)

// maxRecordCount covers the retention window at a thousand publications a second.
const maxRecordCount = 1 << 17

var unconfirmedBlocker = &genpinv1.PublicationBlocker{Cause: "no majority of the coordinators answers this gateway"}

// record holds what confirmations proved about one generation. Both times also hold for every later generation.
type record struct {
	generation        uint64
	newestAt, freshAt time.Duration
}

// Tracker is a gateway's knowledge of publication.
type Tracker struct {
	leaseTTL, grantWindow time.Duration
	// leaseReduction and leaderGrantWindow are those of the latest confirmation.
	leaseReduction, leaderGrantWindow time.Duration
	hasShardPassed                    ShardProgressFunc
	// siteTiming is nil in a cluster without sites.
	siteTiming *timing.Profile
	// longestBound is the longest MaxStaleness of any read so far.
	longestBound time.Duration

	history *History
	// historyError is permanent: the stores may now hold other data under the same generation numbers.
	historyError               *apierror.Error
	published, proposed, floor uint64
	isClosed                   bool
	blocker                    *genpinv1.PublicationBlocker
	lastBlockage               blockage
	// resumeBlocker keeps restarted coordinators from confirming any generation.
	resumeBlocker *genpinv1.PublicationBlocker
	oldestSource  string
	// lineage is that of published.
	lineage        lineage.Lineage
	sources        sourceTable
	laggingHistory laggingHistory
	// isUnconfirmed is set from ObserveConfirmationLoss to the next confirmation.
	isUnconfirmed bool
	// firstConfirmedAt is the NewestAt of the first confirmation of a generation, or Never.
	firstConfirmedAt time.Duration
	// publishedGenerations are those from the floor on that were announced as published, ascending.
	publishedGenerations []uint64
	// records ascend in every field.
	records []record
}

// ShardProgressFunc reports whether a replica of a shard has told this gateway of a durable generation above generation.
type ShardProgressFunc func(store genpinv1.Store, shard int, generation uint64) bool

// NewTracker returns a Tracker that knows of no publication.
func NewTracker(history *History, leaseTTL, grantWindow time.Duration, hasShardPassed ShardProgressFunc) *Tracker {
	return &Tracker{history: history, leaseTTL: leaseTTL, grantWindow: grantWindow, hasShardPassed: hasShardPassed, firstConfirmedAt: Never}
}

// GetPublished returns the highest generation that is known to be published, or 0.
func (t *Tracker) GetPublished() uint64 { return t.published }

// GetProposed returns the generation that is being published, or else GetPublished.
func (t *Tracker) GetProposed() uint64 { return t.proposed }

// GetFloor returns the oldest generation that may still be retained.
func (t *Tracker) GetFloor() uint64 { return t.floor }

// ObservePublication records an announcement of any leader, current or deposed.
func (t *Tracker) ObservePublication(publication *genpinv1.Publication) {
	if lineage.Lineage(publication.Lineage).HasSkipped(t.published) {
		t.forgetBranch()
	}
	historyID := t.history.adoptID(publication.HistoryId)
	if publication.HistoryId != 0 && publication.HistoryId != historyID && t.historyError == nil {
		t.historyError = apierror.New(apierror.HistoryMismatch,
			"the coordinator publishes history %x, but this gateway has served history %x; restart the gateway if the cluster was recreated",
			publication.HistoryId, historyID)
	}
	t.resumeBlocker = nil
	if publication.PublishedGeneration == 0 && !publication.IsClosed {
		t.resumeBlocker = publication.Blocker
	}
	if t.historyError != nil || publication.PublishedGeneration < t.published {
		return
	}
	// A shard stays named until a leader has the reports to judge it, unless publication or the shard has gone on meanwhile.
	isShardNamed := t.blocker.GetStore() != genpinv1.Store_STORE_UNSPECIFIED
	isInherited := publication.IsAwaitingReports && isShardNamed && publication.PublishedGeneration <= t.proposed
	if !isInherited || t.hasShardPassed(t.blocker.Store, int(t.blocker.Shard), publication.PublishedGeneration) {
		t.blocker = publication.Blocker
	}
	if publication.PublishedGeneration > t.published {
		t.publishedGenerations = append(t.publishedGenerations, publication.PublishedGeneration)
		t.laggingHistory = t.laggingHistory.addPublication(publication, t.floor)
	}
	t.published = publication.PublishedGeneration
	t.proposed = max(publication.ProposedGeneration, t.published)
	t.floor = max(t.floor, publication.Floor)
	for len(t.publishedGenerations) > maxRecordCount || len(t.publishedGenerations) > 1 && t.publishedGenerations[0] < t.floor {
		t.publishedGenerations = t.publishedGenerations[1:]
	}
	t.lineage = publication.Lineage
	t.isClosed = publication.IsClosed
	t.oldestSource = publication.OldestSource
	t.sources.wideningGeneration = publication.WideningGeneration
	if publication.IsSourceUnreported {
		t.forgetFreshness()
	}
}

// forgetBranch forgets every publication, because a rollback has discarded the newest. Its freshness and its floor do
// not hold for the generations that replace it. The caches stay valid.
func (t *Tracker) forgetBranch() {
	if t.historyError == nil {
		siteTiming, longestBound := t.siteTiming, t.longestBound
		*t = *NewTracker(t.history, t.leaseTTL, t.grantWindow, t.hasShardPassed)
		t.siteTiming, t.longestBound = siteTiming, longestBound
	}
}

func (t *Tracker) forgetFreshness() {
	for index := len(t.records) - 1; index >= 0 && t.records[index].freshAt > Never; index-- {
		t.records[index].freshAt = Never
	}
}

// mayLackDeclaration reports whether OpenStream may have returned, by now, for a source that this gateway has not heard of.
// That call waits for a gateway without confirmations only for its grant.
func (t *Tracker) mayLackDeclaration(now time.Duration) bool {
	return now-t.findRecord(math.MaxUint64).newestAt > t.getGrant()
}

// isSkipped reports whether publication has passed generation without announcing it. Such a generation may hold part of a
// staged transaction, because a deposed leader proposes without knowing the spans that its successor holds.
func (t *Tracker) isSkipped(generation uint64) bool {
	if generation >= t.published {
		return false
	}
	_, isAnnounced := slices.BinarySearch(t.publishedGenerations, generation)
	return !isAnnounced
}

// ObserveConfirmationLoss records that confirmations have stopped, so the announced blocker is out of date.
func (t *Tracker) ObserveConfirmationLoss() { t.isUnconfirmed = true }

// ObserveSilence records that announcements have stopped, so it is unknown what restarted coordinators wait for.
func (t *Tracker) ObserveSilence() { t.resumeBlocker = nil }

func (t *Tracker) getBlocker() *genpinv1.PublicationBlocker {
	if t.isUnconfirmed {
		return unconfirmedBlocker
	}
	return t.blocker
}

// ObserveConfirmation records a confirmation.
func (t *Tracker) ObserveConfirmation(confirmation Confirmation) {
	// An undone rollback can continue at lower numbers if the backup location was replaced too.
	if t.lineage.HasSkipped(confirmation.Publication.PublishedGeneration) {
		t.forgetBranch()
	}
	t.isUnconfirmed = false
	t.ObservePublication(confirmation.Publication)
	hasGrantExpired := t.mayLackDeclaration(confirmation.ReceivedAt)
	t.leaseReduction, t.leaderGrantWindow = confirmation.LeaseReduction, confirmation.GrantWindow
	generation := confirmation.Publication.PublishedGeneration
	if t.historyError != nil || generation == 0 {
		return
	}
	if t.firstConfirmedAt == Never {
		t.firstConfirmedAt = confirmation.NewestAt
	}
	// The verdict on the head changes while it has no successor. Unlike announcements, confirmations are ordered.
	if generation == t.published {
		t.laggingHistory = t.laggingHistory.addPublication(confirmation.Publication, t.floor)
	}
	t.sources.observeConfirmation(confirmation, generation, t.floor)
	// A leader that confirms no staleness may not have read the head of the outbox, and so may lack the declaration too.
	// ObservePublication ignores IsSourceUnreported if a later announcement has overtaken this confirmation.
	if confirmation.FreshAt == Never && (hasGrantExpired || confirmation.Publication.IsSourceUnreported) {
		t.forgetFreshness()
	}
	latest := t.findRecord(math.MaxUint64)
	if generation > latest.generation {
		latest.generation = generation
		t.records = append(t.records, latest)
	}
	latest.newestAt, latest.freshAt = max(latest.newestAt, confirmation.NewestAt), max(latest.freshAt, confirmation.FreshAt)
	t.records[len(t.records)-1] = latest
	for len(t.records) > maxRecordCount || len(t.records) > 1 && t.records[1].generation <= t.floor {
		t.records = t.records[1:]
	}
}

// findRecord returns the newest record that holds for generation.
func (t *Tracker) findRecord(generation uint64) record {
	count := len(t.records)
	if count > 0 && t.records[count-1].generation > generation {
		count = sort.Search(count, func(i int) bool { return t.records[i].generation > generation })
	}
	if count == 0 {
		return record{newestAt: Never, freshAt: Never}
	}
	return t.records[count-1]
}

// GetStaleness returns the staleness at now of a read of all data at a published generation.
func (t *Tracker) GetStaleness(generation uint64, now time.Duration) (staleness time.Duration, isKnown bool) {
	freshAt := t.findRecord(generation).freshAt
	for _, source := range t.sources.sources {
		freshAt = min(freshAt, source.findFreshAt(generation))
	}
	return now - freshAt, freshAt > Never && !t.mayLackDeclaration(now)
}

// computeStaleness returns the read's staleness at generation and now. It covers the sources that were declared before
// the read arrived.
func (t *Tracker) computeStaleness(pin *Pin, generation uint64, now time.Duration) (staleness time.Duration, isKnown bool) {
	freshAt := t.findFreshAt(pin.ReadSet, generation)
	return now - freshAt, freshAt > Never && !t.mayLackDeclaration(pin.ArrivedAt)
}

// Grant is what a response says about its generation.
type Grant struct {
	HistoryID        uint64
	Staleness        time.Duration
	IsStalenessKnown bool
	// LeaseDuration is 0 for a read on a lease, and if generation may not be retained for a whole one.
	LeaseDuration time.Duration
	Blocker       *genpinv1.PublicationBlocker
	// LaggingSources goes into the lease and page tokens.
	LaggingSources *sourcelag.List
	// IsUnconfirmed is set if the gateway lacks the coordinators, so that publication may be far ahead of GetPublished.
	IsUnconfirmed bool
}

// GetGrant describes generation for a response that is completed at now.
func (t *Tracker) GetGrant(pin *Pin, generation uint64, now time.Duration) Grant {
	grant := Grant{HistoryID: cmp.Or(t.history.GetID(), pin.HistoryID), Blocker: t.filterBlocker(t.getBlocker(), pin.ReadSet)}
	grant.LaggingSources = t.findLaggingSources(pin, generation, now)
	grant.IsUnconfirmed = t.isUnconfirmed || pin.isLeaseTrusted
	grant.Staleness, grant.IsStalenessKnown = t.computeStaleness(pin, generation, now)
	// A default read was confirmed after it arrived.
	if pin.Lease == 0 && (!pin.IsBounded || t.canGrantLease(pin, generation)) {
		grant.LeaseDuration = max(t.leaseTTL-t.leaseReduction, 0)
	}
	return grant
}

// addBlocker makes err name what holds publication back, if anything does.
func (t *Tracker) addBlocker(err *apierror.Error) *apierror.Error {
	return attachBlocker(err, t.getBlocker())
}

func attachBlocker(err *apierror.Error, blocker *genpinv1.PublicationBlocker) *apierror.Error {
	if blocker == nil || blocker.Stream != "" {
		return err
	}
	if blocker.Store != genpinv1.Store_STORE_UNSPECIFIED {
		err = err.WithShard(blocker.Store, int(blocker.Shard))
	}
	err.Message += "; publication is blocked: " + blocker.Cause
	return err
}
