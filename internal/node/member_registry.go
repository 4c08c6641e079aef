package node

import (
	"sync"
	"sync/atomic"

	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/membership/membershippb"
	"github.com/bilmora/genpin/internal/wait"
)

// memberRegistry has the newest views that a process knows. It is safe for concurrent use.
//
// Invariant: its committed views belong to one history. A disk of an earlier cluster with the same id may have views
// of higher versions, which must not spread.
type memberRegistry struct {
	// initial has the views of the cluster file.
	initial membership.Cluster
	current atomic.Pointer[membership.Cluster]
	changed wait.Broadcast
	// observedHistoryID is that of the running cluster, or 0. It is written under mutex.
	observedHistoryID atomic.Uint64
	// outboxHistoryID is set by recordOutboxHistory.
	outboxHistoryID atomic.Uint64

	// canPeerChangeMembers is set once another node has reported CanChangeMembers.
	canPeerChangeMembers atomic.Bool
	// hasMissedGroup is set whenever followView has failed to reach every member of a group.
	hasMissedGroup atomic.Bool

	mutex sync.Mutex
	// onChange, if set, gets each new value before anything else can.
	onChange func(membership.Cluster)
}

func newMemberRegistry(initial membership.Cluster) *memberRegistry {
	r := &memberRegistry{initial: initial}
	r.current.Store(&initial)
	return r
}

// GetMembers returns the newest members that this process knows. They change, so call it at each use.
func (r *memberRegistry) GetMembers() membership.Cluster { return *r.current.Load() }

// WatchMembers is GetMembers with a channel that is closed at the next change.
func (r *memberRegistry) WatchMembers() (membership.Cluster, <-chan struct{}) {
	changed := r.changed.Subscribe()
	return r.GetMembers(), changed
}

// ObserveHistory tells the registry which history the cluster has, as a serving role has seen. It drops the views of
// any other. A history that is already known costs one atomic load.
func (r *memberRegistry) ObserveHistory(historyID uint64) {
	if historyID == 0 || historyID == r.observedHistoryID.Load() {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.observedHistoryID.Store(historyID)
	if held := r.GetMembers().GetHistoryID(); held != 0 && held != historyID {
		r.publish(r.initial)
	}
}

// mergeView adopts view at that index of Cluster.ListViews, if it is newer. The addresses and sites of the cluster file take
// precedence, so that a whole cluster can still be moved by editing its files.
func (r *memberRegistry) mergeView(index int, view membership.View) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	current := r.GetMembers()
	views := current.ListViews()
	if index >= len(views) || view.IsInitial() || view.GetVersion() <= views[index].GetVersion() {
		return
	}
	for _, expected := range []uint64{r.observedHistoryID.Load(), current.GetHistoryID()} {
		if expected != 0 && expected != view.GetHistoryID() {
			return
		}
	}
	r.publish(current.WithView(index, view.WithAddresses(r.initial.ListViews()[index])))
}

func (r *memberRegistry) mergeViews(encoded *membershippb.MembershipViews) error {
	for index := range r.initial.ListViews() {
		view, err := membership.DecodeView(encoded.GetViews()[uint32(index)])
		if err != nil {
			return err
		}
		r.mergeView(index, view)
	}
	return nil
}

// publish requires mutex.
func (r *memberRegistry) publish(members membership.Cluster) {
	if r.onChange != nil {
		r.onChange(members)
	}
	r.current.Store(&members)
	r.changed.Notify()
}

func (r *memberRegistry) setOnChange(onChange func(membership.Cluster)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.onChange = onChange
	if onChange != nil {
		onChange(r.GetMembers())
	}
}
