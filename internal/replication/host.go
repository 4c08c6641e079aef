package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"regexp"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bilmora/genpin/internal/leadership"
	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/replication/replicationpb"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	defaultSnapshotEntries = 10_000
	defaultSnapshotBytes   = 64 << 20
	defaultCacheBytes      = 32 << 20
	defaultMaxPendingBytes = 64 << 20
	// recoveryLogTicks separates the log lines that say what a recovering member is waiting for.
	recoveryLogTicks = 200
)

var groupNamePattern = regexp.MustCompile(`^[A-Za-z0-9_-]+$`)

// Host runs this process's members of several groups.
type Host struct {
	config HostConfig
	id     uint64
	// founding is the configuration of a peer that sends none.
	founding configuration
	// view is the newest committed view. viewChanged wakes followView.
	view        atomic.Pointer[membership.View]
	viewChanged chan struct{}
	// links is indexed by member id, and has nil for this member and for unused ids. It follows view, and has reached
	// linkedVersion.
	links         [membership.MaxID + 1]atomic.Pointer[link]
	linkedVersion atomic.Uint64
	linksChanged  wait.Broadcast
	// areChangesEnabled is the last result of HostConfig.AreChangesEnabled.
	areChangesEnabled atomic.Bool
	// isViewConfirmed is set once HostConfig.IsViewConfirmed has held for a view that has this member.
	isViewConfirmed atomic.Bool

	// groups is constant once started is closed.
	groups     []*Group
	isStarted  atomic.Bool
	isImpaired atomic.Bool
	linkReport atomic.Pointer[linkReport]
	reach      atomic.Pointer[leadership.Reach]
	diskSpace  atomic.Int32
	// stalledTicks is member.hostStalledTicks.
	stalledTicks atomic.Uint64
	probe        diskProbe
	// failedGroupCount counts the groups with a storageFailure.
	failedGroupCount atomic.Int32
	started          chan struct{}
	stopped          chan struct{}
}

// NewHost validates config and registers the replication service.
func NewHost(config HostConfig) (*Host, error) {
	if err := validateHostConfig(config); err != nil {
		return nil, err
	}
	config.Logger = cmp.Or(config.Logger, slog.Default())
	h := &Host{
		config: config, id: config.Members.FindByName(config.Name).ID,
		founding: newFoundingConfiguration(config.Members.ListFounders()), viewChanged: make(chan struct{}, 1),
		started: make(chan struct{}), stopped: make(chan struct{}), probe: diskProbe{requested: make(chan struct{}, 1)},
	}
	h.SetLinks(leadership.Links{}, 0)
	h.reach.Store(&leadership.Reach{})
	h.view.Store(&config.Members)
	if config.Registrar != nil {
		replicationpb.RegisterReplicationServiceServer(config.Registrar, server{host: h})
	}
	return h, nil
}

func validateHostConfig(config HostConfig) error {
	names := config.Members.ListNames()
	switch {
	case config.Members.FindByName(config.Name).ID == 0:
		return fmt.Errorf("replication: Name %q is not in Members %q", config.Name, names)
	case config.FS == nil || config.Directory == "":
		return errors.New("replication: FS and Directory are required")
	case len(config.Members.ListIDs()) > 1 && (config.Dial == nil || config.Registrar == nil):
		return errors.New("replication: Dial and Registrar are required for more than one member")
	case config.TickInterval < 0:
		return fmt.Errorf("replication: TickInterval %v is negative", config.TickInterval)
	}
	for _, name := range config.UnsafeSkipMembers {
		if name == config.Name || !slices.Contains(names, name) {
			return fmt.Errorf("replication: UnsafeSkipMembers has %q, expected other members of %q", name, names)
		}
	}
	return nil
}

// AddGroup adds a group. It must be called before Run, and not concurrently.
func (h *Host) AddGroup(config GroupConfig) (*Group, error) {
	switch {
	case h.isStarted.Load():
		return nil, fmt.Errorf("replication: group %q was added after Run", config.Name)
	case !groupNamePattern.MatchString(config.Name) || h.findGroup(config.Name) != nil:
		return nil, fmt.Errorf("replication: group name %q must be unique and match %s", config.Name, groupNamePattern)
	case config.StateMachine == nil:
		return nil, fmt.Errorf("replication: group %q has no StateMachine", config.Name)
	case min(config.SnapshotEntries, config.SnapshotBytes, config.CacheBytes, config.MaxPendingBytes, config.SegmentBytes) < 0:
		return nil, fmt.Errorf("replication: group %q has a negative size or count", config.Name)
	}
	config.SnapshotEntries = cmp.Or(config.SnapshotEntries, defaultSnapshotEntries)
	config.SnapshotBytes = cmp.Or(config.SnapshotBytes, defaultSnapshotBytes)
	config.CacheBytes = cmp.Or(config.CacheBytes, defaultCacheBytes)
	config.MaxPendingBytes = cmp.Or(config.MaxPendingBytes, defaultMaxPendingBytes)
	g := &Group{
		config: config, host: h, logger: h.config.Logger.With("group", config.Name), laneIndex: len(h.groups),
		wakeWriter: make(chan struct{}, 1), wakeApplier: make(chan struct{}, 1), wakeRemover: make(chan struct{}, 1),
	}
	g.quorumState.Store(&quorumState{})
	h.groups = append(h.groups, g)
	return g, nil
}

func (h *Host) findGroup(name string) *Group {
	for _, g := range h.groups {
		if g.config.Name == name {
			return g
		}
	}
	return nil
}

// getName also names a member that only an outdated log or a newer view has.
func (h *Host) getName(id uint64) string {
	return cmp.Or(h.getView().GetName(id), fmt.Sprint("member with id ", id))
}

func (h *Host) listNames(ids []uint64) (names []string) {
	for _, id := range ids {
		names = append(names, h.getName(id))
	}
	return names
}

// Run runs the groups until ctx ends (nil) or a failure occurs that neither a retry nor a peer can repair (the error; the process must exit).
func (h *Host) Run(ctx context.Context) error {
	if h.isStarted.Swap(true) {
		return errors.New("replication: Run was called twice")
	}
	if skipped := h.config.UnsafeSkipMembers; len(skipped) > 0 {
		h.config.Logger.Warn("recovery skips members; acknowledged entries that only they have are lost", "members", skipped)
	}
	h.pollViewConfirmation()
	close(h.started)
	defer close(h.stopped)
	workers, ctx := errgroup.WithContext(ctx)
	workers.Go(func() error { return h.followView(ctx) })
	workers.Go(func() error { return h.runProbes(ctx) })
	for _, g := range h.groups {
		workers.Go(func() error { return g.run(ctx) })
	}
	h.runTicker(ctx)
	return workers.Wait()
}

func (h *Host) getTickInterval() time.Duration {
	return cmp.Or(h.config.TickInterval, h.config.Timing.GetRaftTick())
}

// runTicker drops the ticks that a paused process misses, so that a resumed follower reads its
// leader's messages before its election timeout expires.
func (h *Host) runTicker(ctx context.Context) {
	for tickCount := 1; wait.SleepAligned(ctx, h.getTickInterval()) == nil; tickCount++ {
		if h.config.GetReach != nil {
			h.reach.Store(new(h.config.GetReach()))
		}
		h.areChangesEnabled.Store(h.config.AreChangesEnabled == nil || h.config.AreChangesEnabled())
		h.pollViewConfirmation()
		h.completeChanges()
		var stalledTicks, writeCount uint64
		for _, g := range h.groups {
			g.stepMember(func(m *member) {
				stalledTicks = max(stalledTicks, m.getStalledWriteTicks())
				writeCount += m.writes.completedCount
				// Leaders take their ticks in batches, so that the heartbeats of all groups share a frame.
				if !m.election.isLeader {
					m.tick()
				} else if tickCount%m.getHeartbeatTicks() == 0 {
					for range m.getHeartbeatTicks() {
						m.tick()
					}
				}
			})
			if tickCount%recoveryLogTicks == 0 && !g.GetTermState().Serving {
				g.logger.Warn("not serving", "recovery", g.GetStatus().Recovery)
			}
		}
		// Only another member could act on a stall.
		if len(h.getView().ListIDs()) > 1 {
			stalledTicks = max(stalledTicks, h.probe.advanceTick(writeCount))
		}
		h.stalledTicks.Store(stalledTicks)
	}
}
