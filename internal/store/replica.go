package store

import (
	"context"
	"sync/atomic"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/storekit"
)

// view is an immutable description of what can be read.
type view struct {
	*genpinv1.ReplicaState
	// session lasts until the data is reloaded or replaced. It is nil while nothing can be read.
	session context.Context
	// superseded is closed once there is a newer view.
	superseded chan struct{}
}

type replica struct {
	node     *node.Node
	shard    *genpinv1.ShardIdentity
	backend  storekit.Backend
	metrics  *metrics
	reporter *reporter
	ticker   *ticker

	view      atomic.Pointer[view]
	directive atomic.Pointer[genpinv1.ReplicaDirective]
	// applier is nil while the replica does not follow the outbox.
	applier atomic.Pointer[applier]

	phase                atomic.Int32
	restoreGeneration    atomic.Uint64
	backupGeneration     atomic.Uint64
	observedPublished    atomic.Uint64
	appliedMutationCount atomic.Uint64

	// endSession belongs to the writer.
	endSession context.CancelFunc
}

func newReplica(n *node.Node, backend storekit.Backend) *replica {
	r := &replica{node: n, shard: GetShardIdentity(n.Config, n.Spec), backend: backend, endSession: func() {}}
	r.view.Store(&view{ReplicaState: &genpinv1.ReplicaState{}, superseded: make(chan struct{})})
	r.directive.Store(&genpinv1.ReplicaDirective{})
	r.phase.Store(int32(genpinv1.ReplicaPhase_REPLICA_PHASE_RESTORING))
	r.reporter, r.ticker = newReporter(r), &ticker{handleTick: r.handleTick}
	r.metrics = registerMetrics(r)
	return r
}

func (r *replica) replaceView(next view) {
	next.superseded = make(chan struct{})
	close(r.view.Swap(&next).superseded)
}

// startServing makes the data of a completed Load or Restore readable.
func (r *replica) startServing(ctx context.Context, state *genpinv1.ReplicaState) {
	session, endSession := context.WithCancel(ctx)
	r.endSession = endSession
	r.replaceView(view{ReplicaState: state, session: session})
	r.setPhase(genpinv1.ReplicaPhase_REPLICA_PHASE_SERVING)
	r.node.SetServing(true)
}

// stopServing must precede Load and Restore. It invalidates the reads in progress.
func (r *replica) stopServing() {
	r.node.SetServing(false)
	r.phase.Store(int32(genpinv1.ReplicaPhase_REPLICA_PHASE_RESTORING))
	r.replaceView(view{ReplicaState: &genpinv1.ReplicaState{}})
	r.endSession()
	r.reporter.sendReport()
}

func (r *replica) setPhase(phase genpinv1.ReplicaPhase) {
	if r.phase.Swap(int32(phase)) == int32(phase) {
		return
	}
	r.node.Logger.Info("phase changed", "phase", phase, "generation", r.view.Load().Generation)
	r.reporter.sendReport()
}

// getDirective returns the latest directive, or nil if that belongs to a history other than historyID.
func (r *replica) getDirective(historyID uint64) *genpinv1.ReplicaDirective {
	if directive := r.directive.Load(); directive.HistoryId == historyID {
		return directive
	}
	return nil
}

// checkReadable returns why nothing can be read in current, or nil.
func (r *replica) checkReadable(current *view) *apierror.Error {
	if current.session == nil {
		return apierror.New(apierror.StoreUnavailable, "replica %s is restoring", r.node.Name)
	}
	if expected := r.directive.Load().HistoryId; isOtherHistory(current.HistoryId, expected) {
		return apierror.New(apierror.StoreUnavailable, "replica %s holds history %016x, but the coordinator has history %016x",
			r.node.Name, current.HistoryId, expected)
	}
	return nil
}

// isOtherHistory reports whether two history ids are known and differ.
func isOtherHistory(first, second uint64) bool {
	return first != 0 && second != 0 && first != second
}

func (r *replica) handleTick() {
	r.reporter.handleTick()
	if applier := r.applier.Load(); applier != nil {
		applier.handleTick()
	}
}
