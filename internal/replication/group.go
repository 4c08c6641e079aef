package replication

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/internal/wal"
)

// Group is this process's member of one Raft group. All methods are safe for concurrent use.
//
// Whichever goroutine has an input steps the member under mutex, so no event loop has to be woken.
// Writes, Apply, the scrub and the removal of segments run in one goroutine each, outside the mutex.
type Group struct {
	config GroupConfig
	host   *Host
	logger *slog.Logger
	// laneIndex selects the group's queue in each link.
	laneIndex int

	quorumState  atomic.Pointer[quorumState]
	appliedIndex atomic.Uint64
	wakeWriter   chan struct{}
	wakeApplier  chan struct{}
	wakeRemover  chan struct{}
	// storageFailure is set from a failure of the disk until the log is open again.
	storageFailure atomic.Pointer[error]

	mutex sync.Mutex
	// current is nil while the log is being opened and after the Host has stopped.
	current          *incarnation
	isStopped        bool
	appliedTerm      uint64
	allowedTrimIndex uint64
	preferredLeader  uint64
	leadership       Leadership
	// proposals are the pending proposals, in index order.
	proposals    []*Proposal
	pendingBytes int

	leadershipChanged wait.Broadcast
	appliedChanged    wait.Broadcast
	readsChanged      wait.Broadcast
	capacityChanged   wait.Broadcast
}

// incarnation is one run of a member, from opening its disk until the Host stops or an error occurs.
type incarnation struct {
	member *member
	disk   *disk
	// fail ends the incarnation with the first error that it is given.
	fail context.CancelCauseFunc
	// damage is what the scrub has found and not yet repaired.
	damage atomic.Pointer[wal.CorruptionError]

	notifiedCommitIndex uint64
	notifiedReadNumber  uint64
	loggedConfiguration entryID
}

// waitForSignal releases g.mutex while it waits.
func (g *Group) waitForSignal(ctx context.Context, s *wait.Broadcast) error {
	if g.isStopped {
		return ErrNotServing
	}
	changed := s.Subscribe()
	g.mutex.Unlock()
	defer g.mutex.Lock()
	select {
	case <-changed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// waitUntilOpen waits until the group has opened its log.
func (g *Group) waitUntilOpen(ctx context.Context) (err error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for g.current == nil && err == nil {
		err = g.waitForSignal(ctx, &g.readsChanged)
	}
	return err
}

// run runs incarnations until ctx ends or an error occurs that recovery cannot repair.
func (g *Group) run(ctx context.Context) error {
	defer func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.isStopped = true
		g.appliedChanged.Notify()
		g.readsChanged.Notify()
	}()
	hostConfig := g.host.config
	config := diskConfig{hostConfig.FS, hostConfig.FS.PathJoin(hostConfig.Directory, g.config.Name), hostConfig.Members.ListFounders(), g.config.SegmentBytes}
	var readFailures readFailureCounter
	var declaredLost memberSet
	for skipped := hostConfig.UnsafeSkipMembers; ; skipped = nil {
		var err error
		declaredLost, err = g.runIncarnation(ctx, config, skipped, declaredLost)
		_, isCorrupt := errors.AsType[*wal.CorruptionError](err)
		isCorrupt = isCorrupt || readFailures.recordError(err, time.Now(), func() bool { return isDiskWritable(config) })
		switch {
		case ctx.Err() != nil:
			return nil
		case isCorrupt && len(g.host.getView().ListPeerNames(hostConfig.Name)) > 0:
			g.logger.Error("the log is corrupt; copying it from a peer", "error", err)
			err = quarantineDisk(config)
		case errors.Is(err, errLogShortened), errors.Is(err, errLogOutdated):
			g.logger.Warn("repeating recovery", "error", err)
			err = nil
		}
		if isStorageFailure(err) {
			g.waitToReopen(ctx, err)
		} else if err != nil {
			return fmt.Errorf("replication group %s: %w", g.config.Name, err)
		}
	}
}

// runIncarnation also returns the memberConfig.declaredLost of the next one.
func (g *Group) runIncarnation(ctx context.Context, config diskConfig, skipped []string, declaredLost memberSet) (memberSet, error) {
	d, err := openDisk(config)
	if err != nil {
		return 0, err
	}
	// Everything that was acknowledged is already synced, so an error from Close loses nothing.
	defer d.log.Close()
	d.boundaries, _ = g.config.StateMachine.(BoundaryRecognizer)
	g.clearStorageFailure()
	wait.Notify(g.wakeRemover)
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	log := d.newMemoryLog()
	isViewConfirmed := g.host.isViewConfirmed.Load()
	view := g.host.getView()
	var skippedIDs memberSet
	for _, name := range skipped {
		skippedIDs = skippedIDs.addMember(view.FindByName(name).ID)
	}
	g.mutex.Lock()
	applied := entryID{g.appliedTerm, g.appliedIndex.Load()}
	g.mutex.Unlock()
	current := &incarnation{disk: d, fail: fail, member: newMember(memberConfig{
		id: g.host.id, incarnation: rand.Uint64() | 1, view: view, skipped: skippedIDs, declaredLost: declaredLost,
		isDamaged: d.isDamaged, damagedTerm: d.damagedTerm, cacheBytes: g.config.CacheBytes, logger: newRaftLogger(g.logger),
		defersCommitNotices: g.config.DefersCommitNotices, failsOverQuickly: g.host.config.FailsOverQuickly,
		silenceTicks: defaultSilenceTicks, resumesFromMinority: g.config.ResumesFromMinority, usesReserve: g.config.UsesReserve, applied: applied,
		tickInterval: g.host.getTickInterval(), logHandover: g.logHandover, isViewUnconfirmed: !isViewConfirmed,
	}, log)}

	g.setIncarnation(current)
	var workers sync.WaitGroup
	workers.Go(func() { fail(g.runWriter(ctx, current)) })
	workers.Go(func() { fail(g.runApplier(ctx, current)) })
	workers.Go(func() { fail(g.runRemover(ctx, current)) })
	workers.Go(func() { fail(g.runScrubber(ctx, current)) })
	<-ctx.Done()
	g.setIncarnation(nil)
	workers.Wait()
	if err := context.Cause(ctx); !errors.Is(err, errLogOutdated) {
		return 0, err
	}
	return current.member.configuration.skipped, context.Cause(ctx)
}

func (g *Group) setIncarnation(current *incarnation) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.current = current
	g.readsChanged.Notify()
	g.publishOutput()
}

func (g *Group) runWriter(ctx context.Context, current *incarnation) error {
	for ctx.Err() == nil {
		g.mutex.Lock()
		requests := current.member.beginWrite()
		g.mutex.Unlock()
		if len(requests) == 0 {
			select {
			case <-g.wakeWriter:
			case <-ctx.Done():
			}
			continue
		}
		retainedPosition := current.disk.retainedPosition.Load()
		if err := current.disk.write(requests); err != nil {
			return err
		}
		g.stepMember((*member).completeWrite)
		if current.disk.retainedPosition.Load() != retainedPosition {
			wait.Notify(g.wakeRemover)
		}
	}
	return nil
}

func (g *Group) runRemover(ctx context.Context, current *incarnation) error {
	for {
		select {
		case <-g.wakeRemover:
		case <-ctx.Done():
			return nil
		}
		if err := current.disk.removeSegments(); err != nil {
			return err
		}
	}
}

// stepMember gives the current member, if there is one, an input and publishes its output.
func (g *Group) stepMember(input func(*member)) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.current != nil {
		input(g.current.member)
		g.publishOutput()
	}
}

// getServingMember returns nil unless recovery is complete. It requires g.mutex.
func (g *Group) getServingMember() *member {
	if g.current == nil || !g.current.member.isServing() {
		return nil
	}
	return g.current.member
}

// exchangeView gives the member and the Host the newer of their views.
func (g *Group) exchangeView(m *member) {
	// The confirmation applies to the views that are loaded after it.
	isViewConfirmed := g.host.isViewConfirmed.Load()
	if view := g.host.view.Load(); view.GetVersion() > m.view.GetVersion() {
		m.setView(*view)
	} else if view.GetVersion() < m.view.GetVersion() {
		g.host.SetMembers(m.view)
	}
	if isViewConfirmed {
		m.confirmView()
	}
}

// publishOutput acts on the member's output. It requires g.mutex.
func (g *Group) publishOutput() {
	if g.current != nil {
		g.exchangeView(g.current.member)
	}
	// The term and the voters must be visible to GetTermState before a vote or a commit can leave.
	g.publishLeadership()
	g.abandonProposals()
	current := g.current
	if current == nil {
		g.capacityChanged.Notify()
		return
	}
	m := current.member
	if m.err != nil {
		current.fail(m.err)
	}
	m.allowedTrimIndex, m.election.preferredLeader = g.allowedTrimIndex, g.preferredLeader
	m.diskSpace = g.host.getDiskSpace()
	m.hostStalledTicks = g.host.stalledTicks.Load()
	m.areChangesEnabled = g.host.areChangesEnabled.Load()
	g.logConfiguration(current)
	m.election.fitness = g.host.getFitness()
	m.tickInterval = g.host.getTickInterval()
	m.election.roundTrip = g.host.config.Timing.GetRoundTrip()
	m.election.maxReportAge = g.host.linkReport.Load().maxAge
	for _, outgoing := range m.outgoing {
		if l := g.host.links[outgoing.to].Load(); l != nil {
			l.enqueue(g, current, outgoing)
		}
	}
	clear(m.outgoing)
	m.outgoing = m.outgoing[:0]
	if len(m.writes.waiting) > 0 && len(m.writes.active) == 0 {
		wait.Notify(g.wakeWriter)
	}
	// A snapshot from the leader is committed before it is written, and can be restored only after.
	if m.commitIndex > current.notifiedCommitIndex || g.appliedIndex.Load() < m.log.getNewestSnapshotIndex() {
		current.notifiedCommitIndex = m.commitIndex
		wait.Notify(g.wakeApplier)
	}
	if m.reads.confirmedNumber > current.notifiedReadNumber {
		current.notifiedReadNumber = m.reads.confirmedNumber
		g.readsChanged.Notify()
	}
	if !m.election.isLeader || g.hasCapacity(m) {
		g.capacityChanged.Notify()
	}
}
