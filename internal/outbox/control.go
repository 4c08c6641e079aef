package outbox

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/outbox/sequencer"
	"github.com/bilmora/genpin/internal/replication"
	"github.com/bilmora/genpin/internal/token"
)

// SyncHead implements OutboxService.
func (s *server) SyncHead(ctx context.Context, request *genpinv1.SyncHeadRequest) (*genpinv1.SyncHeadResponse, error) {
	head, err := s.syncHeadWithPeer(ctx, request.HistoryId, max(request.Watermark, request.TrimGeneration))
	if err != nil {
		return nil, err
	}
	if request.HistoryId != 0 {
		s.sequencer.recordStoreProgress(request.Watermark, request.TrimGeneration)
	}
	return &genpinv1.SyncHeadResponse{HistoryId: head.HistoryId, HeadGeneration: head.Generation, OpenGeneration: head.OpenGeneration}, nil
}

func (s *server) isSequencerLeader() bool {
	return s.sequencer != nil && s.sequencer.group.GetTermState().IsLeader
}

// syncHeadWithPeer is syncHead on the sequencer's leader, for a coordinator or outbox node that has
// seen generation of historyID. If the sequencer lacks that, this member halts until it restarts:
// new cuts would give other contents to generation numbers that stores already hold.
func (s *server) syncHeadWithPeer(ctx context.Context, historyID, generation uint64) (*cutHead, error) {
	if !s.isSequencerLeader() {
		return nil, s.sequencerRoute.newNotLeader()
	}
	head, err := s.cuts.syncHead(ctx)
	if err != nil {
		return nil, err
	}
	if cause := describeMismatch(head, historyID, generation); historyID != 0 && cause != "" {
		haltError := apierror.New(apierror.HistoryMismatch, "the outbox has halted: a peer has seen %s; "+
			"restore the disks of outbox set 0, or remove that peer's data, and restart the outbox", cause)
		if s.cuts.haltError.CompareAndSwap(nil, haltError) {
			s.node.Logger.Error(haltError.Message)
		}
	}
	return head, s.cuts.checkHalt()
}

// describeMismatch returns "" if head, which was read linearizably, includes generation of historyID.
func describeMismatch(head *cutHead, historyID, generation uint64) string {
	if (historyID == 0 || historyID == head.HistoryId) && generation <= head.Generation {
		return ""
	}
	return fmt.Sprintf("generation %d of history %d, but the outbox has history %d up to generation %d", generation, historyID, head.HistoryId, head.Generation)
}

// GetSchema implements AppendService.
func (s *server) GetSchema(ctx context.Context, _ *genpinv1.GetSchemaRequest) (*genpinv1.Schema, error) {
	head, err := s.cuts.syncHead(ctx)
	if err != nil {
		return nil, err
	}
	return head.schemaIndex.Schema, nil
}

// ExtendSchema implements OutboxService.
func (s *server) ExtendSchema(ctx context.Context, addition *genpinv1.Schema) (*genpinv1.Schema, error) {
	result, _, err := routeUnary(ctx, s, s.sequencerRoute, addition, func() (*genpinv1.Schema, error) {
		head, err := s.sequencer.commitCommand(ctx, func(draft *sequencer.Draft) error { return draft.ExtendSchema(addition) })
		if err != nil {
			return nil, err
		}
		return head.schemaIndex.Schema, nil
	}, genpinv1.NewOutboxServiceClient, genpinv1.OutboxServiceClient.ExtendSchema)
	return result, err
}

// OpenCluster implements OutboxService.
func (s *server) OpenCluster(ctx context.Context, request *genpinv1.OpenClusterRequest) (*genpinv1.OpenClusterResponse, error) {
	response, _, err := routeUnary(ctx, s, s.sequencerRoute, request, func() (*genpinv1.OpenClusterResponse, error) {
		head, err := s.sequencer.commitCommand(ctx, func(draft *sequencer.Draft) error {
			draft.OpenCluster()
			return nil
		})
		if err != nil {
			return nil, err
		}
		return &genpinv1.OpenClusterResponse{Generation: head.OpenGeneration, SessionToken: s.tokens.Encode(token.Session, head.OpenGeneration, nil)}, nil
	}, genpinv1.NewOutboxServiceClient, genpinv1.OutboxServiceClient.OpenCluster)
	return response, err
}

// GetOutboxStatus implements OutboxService. It reports this node's view and waits for nothing.
func (s *server) GetOutboxStatus(context.Context, *genpinv1.GetOutboxStatusRequest) (*genpinv1.OutboxStatus, error) {
	head := s.cuts.getHead()
	status := &genpinv1.OutboxStatus{Node: s.node.Name, HeadGeneration: head.GetGeneration(), TrimmedGeneration: head.GetTrimGeneration(), OpenGeneration: head.GetOpenGeneration()}
	if s.sequencer != nil {
		status.Groups = append(status.Groups, newGroupStatus(s.sequencerRoute.name, s.sequencer.group, head.applyTime))
		for _, backfill := range head.GetBackfills() {
			// The bulk partition may already have a later backfill, which the head will show soon.
			if state, err := s.getBackfillState(backfill); apierror.GetReason(err) != apierror.BackfillEnded {
				status.Backfills = append(status.Backfills, state)
			}
		}
	}
	for _, member := range s.allPartitions {
		member.stateMutex.RLock()
		applyTime := member.applyTime
		if member != s.bulk && member.group.GetTermState().IsLeader {
			for _, stream := range member.state.Streams {
				state := member.newStreamState(stream.Record)
				state.IdleMs = uint64(time.Since(stream.ActivityTime).Milliseconds())
				status.Streams = append(status.Streams, state)
			}
		}
		member.stateMutex.RUnlock()
		status.Groups = append(status.Groups, newGroupStatus(member.name, member.group, applyTime))
	}
	slices.SortFunc(status.Streams, func(a, b *genpinv1.StreamState) int { return cmp.Compare(a.Stream, b.Stream) })
	slices.SortFunc(status.Backfills, func(a, b *genpinv1.BackfillState) int { return cmp.Compare(a.Store, b.Store) })
	return status, nil
}

func newGroupStatus(name string, group *replication.Group, applyTime time.Time) *genpinv1.GroupStatus {
	status := group.GetStatus()
	return &genpinv1.GroupStatus{
		Name: name, IsLeader: status.IsLeader, Term: status.Term, AppliedIndex: status.AppliedIndex,
		IsRecovering: !status.Serving, AwaitedMembers: status.WaitingFor, IdleMs: uint64(time.Since(applyTime).Milliseconds()),
	}
}
