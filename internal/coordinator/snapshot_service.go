package coordinator

import (
	"context"
	"slices"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/coordinatorpb"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/internal/token"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	snapshotPollInterval = 250 * time.Millisecond
	// snapshotRefreshInterval is how often the remaining times are committed, and so how much a restart can extend them.
	snapshotRefreshInterval = time.Minute
	// A round of erasure has half of the deadline, and cannot finish before the snapshots that are older than it have ended.
	snapshotLifetimesPerErasureDeadline = 4
)

// snapshotService implements SnapshotControlService, and ends the snapshots that expire or exceed their budget.
type snapshotService struct {
	coordinatorpb.UnimplementedSnapshotControlServiceServer
	coordinator *coordinator
	// mutex is held from reading the committed list until its successor is committed.
	mutex wait.Mutex
}

// snapshotEdit changes a copy of the current list.
type snapshotEdit func(list snapshotList, state record, usage historyUsage) (snapshotList, error)

// ChangeSnapshots commits also if request changes nothing, so that a deposed leader cannot answer.
func (s *snapshotService) ChangeSnapshots(ctx context.Context, request *coordinatorpb.ChangeSnapshotsRequest) (*genpinv1.NamedSnapshotList, error) {
	list, err := s.updateSnapshots(ctx, func(list snapshotList, state record, usage historyUsage) (snapshotList, error) {
		if request.Creation != nil {
			return s.createSnapshot(request.Creation, list, state, usage)
		}
		return slices.DeleteFunc(list, func(snapshot *genpinv1.NamedSnapshot) bool { return snapshot.Name == request.DeletedName }), nil
	})
	return &genpinv1.NamedSnapshotList{Snapshots: list}, err
}

func (s *snapshotService) createSnapshot(
	request *genpinv1.CreateSnapshotRequest, list snapshotList, state record, usage historyUsage,
) (snapshotList, error) {
	config := s.coordinator.node.Config
	if err := schema.CheckName("name", request.Name); err != nil {
		return nil, err
	}
	lease, err := token.NewCodec(config.ClusterID).Decode(token.Lease, "lease_token", request.LeaseToken)
	switch {
	case err != nil:
		return nil, err
	case lease.HistoryID != state.historyID || lease.Generation > state.published || state.getLineage().HasSkipped(lease.Generation):
		return nil, apierror.New(apierror.HistoryMismatch, "lease_token names generation %d, which this cluster has not published", lease.Generation)
	case lease.Generation < state.floor:
		return nil, apierror.New(apierror.LeaseExpired, "generation %d is no longer retained; the oldest is %d", lease.Generation, state.floor)
	}
	budgetErr := list.checkBudget(request.Ttl.AsDuration(), usage, config.GetRetentionWindow())
	created := &genpinv1.NamedSnapshot{Name: request.Name, Generation: lease.Generation, LeaseToken: request.LeaseToken, Remaining: request.Ttl}
	if list, err = list.addSnapshot(created, config.GetErasureDeadline()/snapshotLifetimesPerErasureDeadline); err != nil {
		return nil, err
	}
	return list, budgetErr
}

// updateSnapshots commits the result of edit. If that is nil, it commits only what time and the budget have changed.
func (s *snapshotService) updateSnapshots(ctx context.Context, edit snapshotEdit) (snapshotList, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c := s.coordinator
	l := c.leadership.Load()
	if l == nil {
		return nil, c.newNotLeaderError()
	}
	c.mutex.Lock()
	now := c.getTime()
	usage := l.publisher.findHighestHistoryUsage()
	isReady := l.publisher.hasHeardReplicas(now) && !l.publisher.isResuming() && c.outbox.head != 0
	formatErr := format.Require(c.outbox.formatVersion, format.V4, "a named snapshot")
	c.mutex.Unlock()
	if !isReady {
		return nil, apierror.New(apierror.CoordinatorUnavailable, "%s is a new leader, or nothing is published yet", c.node.Name)
	}
	if formatErr != nil {
		return nil, formatErr
	}
	committed := c.stateMachine.getNamedSnapshots()
	state := c.stateMachine.getState()
	list := committed.list.advanceTime(now - committed.time)
	isDue := list.failSnapshots(state.floor, usage) || len(list) < len(committed.list) || now-committed.time > snapshotRefreshInterval
	if edit != nil {
		var err error
		if list, err = edit(list, state, usage); err != nil {
			return nil, err
		}
	} else if !isDue {
		return list, nil
	}
	// The next update must read this one's result, so the wait does not end with the caller.
	proposal, err := c.group.ProposeInTerm(ctx, l.term, encodeNamedSnapshots(list, nil))
	if err == nil {
		_, err = proposal.Wait(context.WithoutCancel(ctx))
	}
	if err != nil {
		return nil, apierror.New(apierror.CoordinatorUnavailable, "%s did not commit the snapshots: %v", c.node.Name, err)
	}
	return list, nil
}

// superviseSnapshots runs on every member.
func (s *snapshotService) superviseSnapshots(ctx context.Context) {
	c := s.coordinator
	for wait.SleepAligned(ctx, snapshotPollInterval) == nil {
		if len(c.stateMachine.getNamedSnapshots().list) == 0 {
			continue
		}
		c.stateMachine.discardOldPublications(c.getTime(), c.longestWindow)
		// A follower has nothing more to do, and a leader tries again.
		_, _ = s.updateSnapshots(ctx, nil)
	}
}
