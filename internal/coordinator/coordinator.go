package coordinator

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/coordinatorpb"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/replication"
	"github.com/bilmora/genpin/internal/wait"
)

const groupName = "coordinator"

type coordinator struct {
	genpinv1.UnimplementedCoordinatorServiceServer

	node         *node.Node
	group        *replication.Group
	stateMachine *stateMachine
	callers      *callerLog
	gateways     gatewayRegistry
	getTime      func() time.Duration
	// longestWindow is the longest retention window under which a lease from before this start may have been granted.
	longestWindow time.Duration

	// mutex guards outbox and the publisher of every leadership.
	mutex  sync.Mutex
	outbox outboxView
	// leadership is nil unless this member leads.
	leadership atomic.Pointer[leadership]

	// isSuperseded is set by checkSupersession.
	isSuperseded atomic.Bool

	sequencer *headClient
	// sequencerSite is that of the sequencer's leader at the last read of the head, or nil.
	sequencerSite atomic.Pointer[string]

	// raiseFormatVersion is the result of node.LoadFormatRecord.
	raiseFormatVersion func(version uint32)

	historyLossLog rate.Sometimes
	// headRequested wakes followHead before its interval has passed.
	headRequested chan struct{}
}

// Run runs one coordinator until ctx ends or its storage fails.
func Run(ctx context.Context, n *node.Node) error {
	c := &coordinator{node: n, historyLossLog: rate.Sometimes{Interval: time.Minute}, getTime: wait.StartClock(), headRequested: make(chan struct{}, 1)}
	c.stateMachine = &stateMachine{getTime: c.getTime}
	c.outbox.timing = n.Timing
	c.sequencer = &headClient{node: n}
	c.callers = newCallerLog(n)
	c.raiseFormatVersion = n.LoadFormatRecord()
	if err := c.loadLongestWindow(); err != nil {
		return err
	}
	host, err := replication.NewHost(replication.HostConfig{
		Name: n.Name, Members: n.GetOwnView(), FS: n.FS, Directory: n.Directory, Logger: n.Logger,
		Dial: n.Dial, Registrar: n.GRPC, UnsafeSkipMembers: n.UnsafeSkipMembers, FailsOverQuickly: true,
		Timing: n.Timing, GetReach: c.getReach, OnMembers: n.MergeOwnView, AreChangesEnabled: n.CanChangeMembers,
		IsViewConfirmed: n.AreViewsConfirmed,
	})
	if err != nil {
		return err
	}
	n.AttachHost(host)
	c.group, err = host.AddGroup(replication.GroupConfig{
		Name: groupName, StateMachine: c.stateMachine, CacheBytes: 1 << 20, SegmentBytes: 4 << 20, DefersCommitNotices: true,
		ResumesFromMinority: true,
	})
	if err != nil {
		return err
	}
	c.group.AllowTrim(math.MaxUint64)
	member := &memberService{coordinator: c}
	coordinatorpb.RegisterCoordinatorMemberServiceServer(n.GRPC, member)
	genpinv1.RegisterPlacementServiceServer(n.GRPC, placementService{coordinator: c})
	snapshots := &snapshotService{coordinator: c}
	coordinatorpb.RegisterSnapshotControlServiceServer(n.GRPC, snapshots)
	// Every service that store nodes call is registered through c.callers.
	genpinv1.RegisterCoordinatorServiceServer(c.callers, c)
	genpinv1.RegisterHostServiceServer(c.callers, hostService{relay: &progressRelay{coordinator: c}})
	coordinatorpb.RegisterRelayServiceServer(n.GRPC, relayService{coordinator: c})
	n.Metrics.MustRegister(statusCollector{c})

	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return host.Run(ctx) })
	tasks.Go(func() error { return n.Serve(ctx) })
	tasks.Go(func() error { c.followHead(ctx); return nil })
	tasks.Go(func() error { c.followLeadership(ctx, member); return nil })
	tasks.Go(func() error { return c.reportFitness(ctx, host) })
	tasks.Go(func() error { member.copyRoutes(ctx); return nil })
	tasks.Go(func() error { snapshots.superviseSnapshots(ctx); return nil })
	tasks.Go(func() error { c.recordShorterWindow(ctx); return nil })
	for _, name := range n.GetMembers().Coordinators.ListPeerNames(n.Name) {
		tasks.Go(func() error { c.copyPublicationTimes(ctx, name); return nil })
	}
	return tasks.Wait()
}

// followLeadership runs a leadership for every term that this member leads.
func (c *coordinator) followLeadership(ctx context.Context, member *memberService) {
	for ctx.Err() == nil {
		state, changed := c.group.WatchLeadership()
		c.node.SetServing(state.Serving)
		stateContext, cancel := context.WithCancel(ctx)
		go func() {
			defer cancel()
			select {
			case <-changed:
			case <-stateContext.Done():
			}
		}()
		if state.IsLeader {
			c.lead(stateContext, state.Term, member)
		}
		// A proposal also fails during a leadership transfer, which may be abandoned without a change.
		_ = wait.Sleep(stateContext, time.Second)
		cancel()
	}
}

func getShardCounts(config *cluster.Config) map[genpinv1.Store]int {
	return map[genpinv1.Store]int{
		genpinv1.Store_STORE_FEATURE:  config.Stores.Feature.ShardCount,
		genpinv1.Store_STORE_GRAPH:    config.Stores.Graph.ShardCount,
		genpinv1.Store_STORE_DOCUMENT: config.Stores.Document.ShardCount,
	}
}
