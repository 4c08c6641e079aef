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

// ChangeSnapshots commits also if request changes nothing, so that a deposed leader cannot answer.
func (s *snapshotService) ChangeSnapshots(ctx context.Context, request *coordinatorpb.ChangeSnapshotsRequest) (*genpinv1.NamedSnapshotList, error) {
	result, err := s.updateSnapshots(ctx, request)
	return &genpinv1.NamedSnapshotList{Snapshots: result.list, Version: result.version}, err
}

// applyRequest returns snapshots after request. It may change snapshots.list.
func (s *snapshotService) applyRequest(
	request *coordinatorpb.ChangeSnapshotsRequest, snapshots timedSnapshots, state record, usage historyUsage, formatVersion uint32,
) (timedSnapshots, error) {
	isDuplicate, err := checkCondition(request.Condition, snapshots.version, snapshots.recentRequestIDs)
	switch {
	case isDuplicate || err != nil:
		return snapshots, err
	case request.Creation != nil:
		snapshots.list, err = s.createSnapshot(request.Creation, snapshots.list, state, usage)
	case request.DeletedName != "":
		snapshots.list = slices.DeleteFunc(snapshots.list, func(snapshot *genpinv1.NamedSnapshot) bool { return snapshot.Name == request.DeletedName })
	default:
		return snapshots, nil
	}
	if formatVersion >= format.V5 {
		snapshots.version++
		snapshots.recentRequestIDs = appendRequestID(snapshots.recentRequestIDs, request.Condition)
	}
	return snapshots, err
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

// updateSnapshots commits the result of request. If that is nil, it commits only what time and the budget have changed.
func (s *snapshotService) updateSnapshots(ctx context.Context, request *coordinatorpb.ChangeSnapshotsRequest) (timedSnapshots, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c := s.coordinator
	l := c.leadership.Load()
	if l == nil {
		return timedSnapshots{}, c.newNotLeaderError()
	}
	c.mutex.Lock()
	now := c.getTime()
	usages := l.publisher.listSnapshotUsages(now)
	isReady := l.publisher.hasHeardReplicas(now) && !l.publisher.isResuming() && c.outbox.head != 0
	formatVersion := c.outbox.formatVersion
	c.mutex.Unlock()
	if !isReady {
		return timedSnapshots{}, apierror.New(apierror.CoordinatorUnavailable, "%s is a new leader, or nothing is published yet", c.node.Name)
	}
	if err := format.Require(formatVersion, format.V4, "a named snapshot"); err != nil {
		return timedSnapshots{}, err
	}
	committed := c.stateMachine.getNamedSnapshots()
	state := c.stateMachine.getState()
	next := committed
	next.list = committed.list.advanceTime(now - committed.time)
	isDue := next.list.failSnapshots(state.floor, usages) || len(next.list) < len(committed.list) || now-committed.time > snapshotRefreshInterval
	if request != nil {
		var err error
		if next, err = s.applyRequest(request, next, state, append(usages, historyUsage{})[0], formatVersion); err != nil {
			return timedSnapshots{}, err
		}
	} else if !isDue {
		return next, nil
	}
	// The next update must read this one's result, so the wait does not end with the caller.
	proposal, err := c.group.ProposeInTerm(ctx, l.term, encodeNamedSnapshots(next, nil))
	if err == nil {
		_, err = proposal.Wait(context.WithoutCancel(ctx))
	}
	if err != nil {
		return timedSnapshots{}, apierror.New(apierror.CoordinatorUnavailable, "%s did not commit the snapshots: %v", c.node.Name, err)
	}
	return next, nil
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
