package gateway

import (
	"cmp"
	"context"
	"sync"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	watchRetryDelay   = 20 * time.Millisecond
	memberQueryPeriod = 100 * time.Millisecond
	// firstQueryDelay is how long a new gateway waits for a leader before it asks all nodes for routes.
	firstQueryDelay = 20 * time.Millisecond
	// watchSilenceTimeout is ten heartbeats.
	watchSilenceTimeout = time.Second
)

// publicationWatcher keeps a WatchPublications call open to whichever coordinator the confirmations show to be the leader,
// or to relay its answers.
type publicationWatcher struct {
	node   *node.Node
	mutex  sync.Mutex
	leader membership.Member
	// cancelCall ends the call to the previous leader.
	cancelCall context.CancelFunc
}

func newPublicationWatcher(n *node.Node) *publicationWatcher {
	return &publicationWatcher{node: n, cancelCall: func() {}}
}

func (w *publicationWatcher) setLeader(id int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.leader = w.node.GetMembers().Coordinators.FindByID(membership.ID(id))
	w.cancelCall()
}

func (w *publicationWatcher) run(ctx context.Context, apply func(*genpinv1.PublicationUpdate)) {
	stopBlockerWatches := startBlockerWatches(ctx, w.node, apply)
	defer func() { stopBlockerWatches() }()
	var routes *genpinv1.RouteTable
	stopRouteQueries := func() {}
	defer func() { stopRouteQueries() }()
	discovery := newRouteDiscovery(w.node, apply)
	for queryDelay := firstQueryDelay; ctx.Err() == nil; queryDelay = memberQueryPeriod {
		callContext, cancel := context.WithCancel(ctx)
		w.mutex.Lock()
		leader := w.leader
		w.cancelCall = cancel
		w.mutex.Unlock()
		if leader.ID != 0 {
			hasUpdate := false
			err := watchLeader(callContext, w.node, leader, true, func(update *genpinv1.PublicationUpdate) {
				if !hasUpdate {
					stopBlockerWatches()
					stopRouteQueries()
					hasUpdate = true
				}
				routes = cmp.Or(update.Routes, routes)
				apply(update)
			})
			if hasUpdate {
				stopRouteQueries = startRouteQueries(ctx, w.node, routes, apply)
				stopBlockerWatches = startBlockerWatches(ctx, w.node, apply)
			}
			w.node.Logger.Debug("publication watch ended", "coordinator", leader.Name, "error", err)
		}
		if leader.ID != 0 {
			_ = wait.Sleep(callContext, watchRetryDelay)
		} else if wait.Sleep(callContext, queryDelay) == nil {
			discovery.queryNodes(callContext)
		}
		cancel()
	}
}

// startBlockerWatches tells a gateway without updates from its leader what restarted coordinators wait for. It calls every
// member, and all but a leader refuse. No majority has confirmed that leader, so only its blocker is applied.
func startBlockerWatches(ctx context.Context, n *node.Node, apply func(*genpinv1.PublicationUpdate)) (stop func()) {
	applyBlocker := func(update *genpinv1.PublicationUpdate) {
		if publication := update.Publication; publication.GetPublishedGeneration() == 0 && !publication.GetIsClosed() {
			apply(&genpinv1.PublicationUpdate{Publication: &genpinv1.Publication{Blocker: publication.GetBlocker()}})
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	var watches sync.WaitGroup
	for _, member := range n.GetMembers().Coordinators.ListMembers() {
		watches.Go(func() {
			for wait.Sleep(ctx, memberQueryPeriod) == nil {
				_ = watchLeader(ctx, n, member, false, applyBlocker)
			}
		})
	}
	return func() {
		cancel()
		watches.Wait()
	}
}

// watchLeader applies updates until the call fails or has been silent for watchSilenceTimeout.
func watchLeader(ctx context.Context, n *node.Node, leader membership.Member, mayRelay bool, apply func(*genpinv1.PublicationUpdate)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(watchSilenceTimeout, cancel)
	defer silence.Stop()
	connection, err := n.DialNode(leader.Name, leader.Address)
	if err != nil {
		return err
	}
	stream, err := genpinv1.NewCoordinatorServiceClient(connection).WatchPublications(ctx, &genpinv1.WatchPublicationsRequest{MayRelay: mayRelay})
	if err != nil {
		return err
	}
	for {
		update, err := stream.Recv()
		if err != nil {
			return err
		}
		silence.Reset(watchSilenceTimeout)
		apply(update)
	}
}

// generationFeed broadcasts the published generation.
type generationFeed struct {
	mutex       sync.Mutex
	generation  uint64
	changed     chan struct{}
	interrupted chan struct{}
}

func newGenerationFeed() *generationFeed {
	return &generationFeed{changed: make(chan struct{}), interrupted: make(chan struct{})}
}

// interrupt closes the channels that getInterruption has returned.
func (f *generationFeed) interrupt() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	close(f.interrupted)
	f.interrupted = make(chan struct{})
}

func (f *generationFeed) getInterruption() <-chan struct{} {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.interrupted
}

func (f *generationFeed) publish(generation uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	close(f.changed)
	f.generation, f.changed = generation, make(chan struct{})
}

// getLatest returns the generation, 0 before the first, and a channel that is closed when it changes.
func (f *generationFeed) getLatest() (generation uint64, changed <-chan struct{}) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.generation, f.changed
}
