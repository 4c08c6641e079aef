// Package loop is the state machine that takes a gateway's reads from arrival to result. It does no I/O and reads no
// clock, and is not safe for concurrent use. Its driver runs each step as BeginStep, any inputs, and EndStep.
//
// Invariants:
//   - Every query carries the attempt of its read. An attempt has one generation, and a restart or the end of the
//     read ends the attempt, so results from two generations never meet.
//   - Every submitted read is delivered exactly once, at most two scans of deadlines after its own.
//   - A step takes time in proportion to its inputs, and never waits.
package loop

import (
	"context"
	"math"
	"slices"
	"time"

	"google.golang.org/grpc/codes"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/gateway/admission"
	"github.com/bilmora/genpin/internal/gateway/cache"
	"github.com/bilmora/genpin/internal/gateway/confirmation"
	"github.com/bilmora/genpin/internal/gateway/fanout"
	"github.com/bilmora/genpin/internal/gateway/read"
	"github.com/bilmora/genpin/internal/gateway/selection"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/timing"
)

const (
	// Queries and reads are checked every checkPeriod while there are any, and links every maintenancePeriod.
	checkPeriod       = time.Millisecond
	maintenancePeriod = 100 * time.Millisecond
	// After confirmationTimeout without a confirmation, even the periodic rounds get no majority.
	confirmationTimeout = 2 * maintenancePeriod
	// Above baseHostCount hosts in every store, the permits grow with the hosts, so that the batches do not shrink.
	baseHostCount = 4
	// A scan of all deadlines takes at most checksPerScan checks, each of at least minScanStride reads.
	checksPerScan = 8
	minScanStride = 16
	// maxHealthyRoundTrip is that of a confirmation within one site.
	maxHealthyRoundTrip = 200 * time.Millisecond

	never = time.Duration(math.MaxInt64)
)

var (
	errOverloaded = apierror.New(apierror.Overloaded, "the gateway has more reads than it can serve; retry with backoff")
	// ErrLate is the error of a read whose time ran out because it waited on its way to the loop.
	ErrLate     = apierror.New(apierror.Overloaded, "the request used most of its timeout before the gateway could read it; retry with backoff")
	errCanceled = apierror.FromError(context.Canceled)
	// errStopped has no reason, like a broken connection, so that clients try another gateway.
	errStopped = &apierror.Error{Code: codes.Unavailable, Message: "the gateway is shutting down"}
)

// Options configure a Loop.
type Options struct {
	Config     *cluster.Config
	GetMembers func() membership.Cluster
	Identity   confirmation.Loop
	// StartTime is the time of New.
	StartTime time.Duration
	// Site is the gateway's, or "".
	Site    string
	Timing  timing.Profile
	Connect fanout.ConnectFunc
	Cache   *cache.Cache
	// History is shared with all other users of Cache.
	History *selection.History
	// MaxExecutingReads is the admission.Quota of the reads that the stores work on; further ones are queued.
	MaxExecutingReads int
	// MaxReadsInTransit further permits are for the reads that are on the network, and for clusters with many hosts.
	MaxReadsInTransit int
	// MinStalledReadBytes is the least that a read which has given up its permit counts towards the memory of waiting reads.
	// It stands for the results of its unanswered queries, which arrive all at once after a pause of a host.
	MinStalledReadBytes int
	// MaxStalledAttempts, unless 0, bounds the reads that continue their attempt without a permit. Further stalled reads
	// discard their results, and start again with a permit once the shard answers.
	MaxStalledAttempts int
	// TimeSlice, unless 0, is how long a walk keeps its permit while other reads are queued. It then joins the queue itself.
	TimeSlice time.Duration
	// MaxWorkBytes bounds one read, as read.Workspace describes. A larger one is delivered with read.ErrOversized.
	MaxWorkBytes int
	// MessageInterval is the mean time between two messages to servers under load. See journal/gateway-loop.md.
	MessageInterval time.Duration
	// CountLoops, unless it is nil, returns the number of loops that share the messages of one MessageInterval.
	CountLoops func() int
	// Deliver receives each finished read, and the Owner of its Client.
	Deliver func(owner any, r *read.Read)
	// OnLeader reports a change of the coordinator leader, by its member id.
	OnLeader func(id int)
	// OnPublication reports a change of the published generation.
	OnPublication func(generation uint64)
	// OnStatus is called about ten times a second.
	OnStatus func(status Status)
}

// Status is a snapshot for metrics and health checks. The counts of events are those since the previous Status.
type Status struct {
	// Impairment says why other gateways may serve reads that this one cannot, or is empty.
	Impairment string
	Published  uint64
	// Epoch is the argument of admission.SendClock.
	Epoch uint64
	// Staleness is in seconds, and NaN if unknown.
	Staleness          float64
	ReadCount          int
	StalledShardCounts [fanout.StoreCount]int

	RestartCount      int
	ConfirmationCount int
	fanout.Statistics
}

// Loop holds the reads between Submit and their delivery.
type Loop struct {
	options   Options
	now       time.Duration
	isStopped bool

	tracker    *selection.Tracker
	confirmer  *confirmation.Confirmer[reference]
	router     *fanout.Router[queryTag]
	workspace  read.Workspace
	pacer      pacer
	speculator speculator
	leader     int
	announced  uint64
	hasRoutes  bool
	// announcedAt is when a coordinator last sent a publication, changed or not.
	announcedAt time.Duration

	permits admission.Quota
	// roundCount is the sum of the attempts' sequential round trips to the stores since the previous maintenance.
	roundCount int
	queue      admission.Queue[*task]
	// backlogCount reads have started after a wait.
	backlogCount int
	overload     admission.OverloadDetector
	// queuedQuota covers the reads that wait for a permit, and waitingQuota those that wait for another node. They are
	// separate so that an outage cannot displace the reads that it does not affect.
	queuedQuota  admission.Quota
	waitingQuota admission.Quota
	// roundQueue holds the large rounds that wait for rowQuota.
	roundQueue  admission.Queue[*largeRound]
	rowQuota    admission.Quota
	rowHoldTime time.Duration
	// hasBlockedGraphShard is the result of Router.HasBlockedShard at the latest check.
	hasBlockedGraphShard bool
	// roundQueuedAt is when a round last waited in roundQueue.
	roundQueuedAt time.Duration
	// stalledAttemptCount reads are in phaseStalled.
	stalledAttemptCount int
	// suspendedBytes is the sum of task.suspendedBytes.
	suspendedBytes int
	// suspendedFlow holds the suspended walks of all clients. Each of its turns goes to findResumableWalk.
	suspendedFlow admission.Flow
	// prefersFewestRounds is set for every second of those turns.
	prefersFewestRounds bool

	// tasks holds every read.
	tasks      []*task
	scan       deadlineScan
	freeTasks  []*task
	lastSerial uint64
	// publicationWaiters wait for a later published generation, and speculations have executed at one.
	publicationWaiters []reference
	speculations       []reference

	// saturatedAt is when a read last waited in the queue.
	saturatedAt  time.Duration
	checkedAt    time.Duration
	maintainedAt time.Duration
	restartCount int
}

// New returns a Loop that has begun to connect.
func New(options Options) *Loop {
	l := &Loop{
		options:      options,
		workspace:    read.Workspace{Cache: options.Cache, MaxWorkBytes: options.MaxWorkBytes},
		pacer:        pacer{messageInterval: options.MessageInterval},
		leader:       -1,
		permits:      admission.Quota{Limit: options.MaxExecutingReads},
		queuedQuota:  admission.Quota{Limit: limits.MaxQueuedReadBytes},
		waitingQuota: admission.Quota{Limit: limits.MaxWaitingReadBytes},
		rowQuota:     admission.Quota{Limit: limits.MaxRequestedWalkRows},
		rowHoldTime:  limits.MaxWalkRowHoldTime,
		maintainedAt: options.StartTime - maintenancePeriod,
		now:          options.StartTime,
		announcedAt:  options.StartTime,
	}
	l.confirmer = confirmation.New(options.GetMembers, options.Connect, confirmationHandler{l}, options.Identity, options.Config.GetRetentionWindow(), l.now)
	l.router = fanout.NewRouter(options.Config, options.Connect, queryHandler{l}, l.now)
	l.tracker = selection.NewTracker(options.History, options.Config.LeaseTTL, options.Config.GrantWindow, l.router.HasShardPassed)
	l.enableSites()
	return l
}

// BeginStep sets the time, which must have been read after the step's inputs arrived.
func (l *Loop) BeginStep(now time.Duration) {
	l.now = max(now, l.now+1)
	l.confirmer.SetTime(l.now)
	l.router.SetTime(l.now)
}

// EndStep does everything that is due, and returns when the next step must run at the latest.
func (l *Loop) EndStep() (wakeAt time.Duration) {
	if l.isStopped {
		return never
	}
	if l.now >= l.checkedAt+checkPeriod {
		l.runChecks()
	}
	if l.now >= l.maintainedAt+maintenancePeriod {
		l.runMaintenance()
	}
	l.startQueuedReads()
	l.startQueuedRounds()
	wakeAt = min(l.sendMessages(), l.maintainedAt+maintenancePeriod)
	if len(l.tasks) > 0 {
		wakeAt = min(wakeAt, l.checkedAt+checkPeriod)
	}
	return wakeAt
}

// sendMessages sends what has accumulated if the pacer allows, and returns when it must be called again.
func (l *Loop) sendMessages() (dueAt time.Duration) {
	l.router.SendClosedBatches()
	for l.now >= l.pacer.getSendTime() {
		messageCount := l.sendUrgentMessages()
		if messageCount == 0 {
			break
		}
		// After a round to many hosts the next token is far off, so nothing else waits for it.
		for messageCount >= maxChargedMessageCount && l.sendUrgentMessages() > 0 {
			messageCount++
		}
		l.pacer.recordMessages(messageCount, l.now)
	}
	dueAt = never
	if batchAt, exists := l.router.GetSendTime(); exists {
		dueAt = batchAt
	}
	if roundAt, isNeeded := l.confirmer.GetRoundTime(); isNeeded {
		dueAt = min(dueAt, roundAt)
	}
	return max(dueAt, l.pacer.getWakeTime())
}

// sendUrgentMessages sends the round, to a store or the coordinators, that has the least slack, if one is ready.
func (l *Loop) sendUrgentMessages() (messageCount int) {
	store, batchPriority, hasBatch := l.router.FindUrgentStore()
	roundPriority, hasRound := l.confirmer.GetPriority()
	switch {
	case hasRound && (!hasBatch || roundPriority < batchPriority):
		return l.confirmer.SendRound()
	case hasBatch:
		return l.router.SendRound(store)
	}
	return 0
}

func (l *Loop) runChecks() {
	l.checkedAt = l.now
	l.router.CheckQueries()
	l.confirmer.CheckWaiters()
	l.expireSpeculations()
	l.hasBlockedGraphShard = l.router.HasBlockedShard(genpinv1.Store_STORE_GRAPH, blockedShardTimeout)
	l.expireReads()
	l.queue.ResumeFlows()
}

func (l *Loop) runMaintenance() {
	l.overload.ObserveCacheMisses(l.workspace.MissedBodyCount)
	l.workspace.MissedBodyCount = 0
	l.overload.EndPeriod(l.queue.GetRunnableCount(), l.now-l.maintainedAt)
	l.router.CheckHosts(l.maintainedAt)
	l.confirmer.RequestGrant(l.tracker.GetRequestedGrant())
	l.confirmer.CheckMembers()
	// This measures up to the previous maintenance, so that a pause of this process does not count.
	if l.maintainedAt-l.confirmer.GetConfirmedAt() > confirmationTimeout {
		l.tracker.ObserveConfirmationLoss()
	}
	if l.maintainedAt-l.announcedAt > l.getUnhealthyDelay() {
		l.tracker.ObserveSilence()
	}
	if l.options.CountLoops != nil {
		l.pacer.messageInterval = l.options.MessageInterval * time.Duration(l.options.CountLoops())
	}
	l.pacer.endPeriod(l.router.GetQueueDelay())
	hostPermits := l.options.MaxExecutingReads * max(l.router.CountFewestHosts()-baseHostCount, 0) / baseHostCount
	l.permits.Limit = l.options.MaxExecutingReads + min(hostPermits+l.estimateReadsInTransit(), l.options.MaxReadsInTransit)
	l.roundCount = 0
	distance := l.router.GetDistance()
	l.rowQuota.Limit = limits.MaxRequestedWalkRows + int(limits.MaxRequestedWalkRows*distance/rowLimitRoundTrip)
	l.rowHoldTime = limits.MaxWalkRowHoldTime + distance
	// Without a publication nothing else would empty the list.
	l.publicationWaiters = slices.DeleteFunc(l.publicationWaiters, func(waiter reference) bool { return !waiter.IsLive() })
	l.options.OnStatus(l.takeStatus())
	l.maintainedAt = l.now
}

// estimateReadsInTransit applies Little's law to the rounds since the previous maintenance.
func (l *Loop) estimateReadsInTransit() int {
	return int(time.Duration(l.roundCount) * l.router.GetDistance() / (l.now - l.maintainedAt))
}

func (l *Loop) takeStatus() Status {
	status := Status{
		Impairment:        l.describeImpairment(),
		Published:         l.tracker.GetPublished(),
		Epoch:             l.overload.GetEpoch(),
		Staleness:         math.NaN(),
		ReadCount:         len(l.tasks),
		RestartCount:      l.restartCount,
		ConfirmationCount: l.confirmer.TakeRoundCount(),
		Statistics:        l.router.Statistics,
	}
	if staleness, isKnown := l.tracker.GetStaleness(status.Published, l.now); isKnown {
		status.Staleness = staleness.Seconds()
	}
	for index := range status.StalledShardCounts {
		status.StalledShardCounts[index] = l.router.CountStalledShards(genpinv1.Store(index + 1))
	}
	l.restartCount = 0
	l.router.Statistics = fanout.Statistics{}
	return status
}

// describeImpairment measures up to the previous maintenance, so that a pause of this process does not count.
func (l *Loop) describeImpairment() string {
	if err := l.tracker.GetHistoryError(); err != nil {
		return err.Message
	}
	if l.maintainedAt-l.confirmer.GetConfirmedAt() > l.getUnhealthyDelay() {
		return "no majority of the coordinators confirms the published generation" + l.confirmer.DescribeMismatch()
	}
	if limit := l.options.Timing.Extend(maxHealthyRoundTrip, 2); l.confirmer.GetRoundTrip() > limit {
		return "a round trip to the coordinators takes over " + limit.String()
	}
	if source, exists := l.router.FindUnreachableShard(l.maintainedAt - l.getUnhealthyDelay()); exists {
		return apierror.New(apierror.StoreUnavailable, "no replica answers this gateway").WithShard(source.Store, source.Shard).Message
	}
	return ""
}

// ApplyUpdate is the input for a message of the coordinator's WatchPublications.
func (l *Loop) ApplyUpdate(update *genpinv1.PublicationUpdate) {
	if l.isStopped {
		return
	}
	if update.Routes != nil {
		l.router.ApplyRoutes(update.Routes)
		l.hasRoutes = true
	}
	if update.Publication != nil {
		l.tracker.ObservePublication(update.Publication)
		l.handlePublication(update.Publication)
	}
}

// CountReads returns the number of reads that have been submitted and not delivered.
func (l *Loop) CountReads() int { return len(l.tasks) }

// Stop is the input that fails all reads, present and future, and closes the links.
func (l *Loop) Stop() {
	l.isStopped = true
	for len(l.tasks) > 0 {
		l.finishRead(l.tasks[0], errStopped)
	}
	l.confirmer.Close()
	l.router.Close()
}

// getUnhealthyDelay returns how long a gateway may lack a confirmation, or an answer for a listed shard, before it
// reports that. It is longer than a coordinator failover.
func (l *Loop) getUnhealthyDelay() time.Duration { return l.options.Timing.GetContactTimeout() }
