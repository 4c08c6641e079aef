package outbox

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/archive"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/outbox/archiver"
	"github.com/bilmora/genpin/internal/outbox/backfill"
	"github.com/bilmora/genpin/internal/outbox/ingest"
	"github.com/bilmora/genpin/internal/outbox/router"
	"github.com/bilmora/genpin/internal/outbox/sequencer"
	"github.com/bilmora/genpin/internal/outbox/upgrade"
	"github.com/bilmora/genpin/internal/replication"
	"github.com/bilmora/genpin/internal/token"
)

// controlService implements OutboxService.
type controlService struct {
	genpinv1.UnimplementedOutboxServiceServer
	node      *node.Node
	tokens    token.Codec
	groups    *groups
	backfills *backfill.Service
	disk      *diskMonitor
	sets      *setMonitor
	archive   *archive.Archive
	archiver  *archiver.Archiver
	erasure   *erasureHolder
	// formatRaiser is nil outside set 0.
	formatRaiser *upgrade.Raiser
}

// SyncHead implements OutboxService.
func (s *controlService) SyncHead(ctx context.Context, request *genpinv1.SyncHeadRequest) (*genpinv1.SyncHeadResponse, error) {
	member := s.groups.sequencer
	if member == nil {
		return nil, s.groups.sequencerRoute.NewNotLeader()
	}
	head, err := member.syncHeadWithCoordinator(ctx, request)
	if err != nil {
		return nil, err
	}
	isAwaitingHeadCheck := head.RaftEpoch != replication.GetEpoch(member.group.GetTermState().Term)
	return &genpinv1.SyncHeadResponse{
		HistoryId: head.HistoryId, HeadGeneration: head.Generation, OpenGeneration: head.OpenGeneration,
		OldestSource: sequencer.FindOldestSource(head.Cut), Span: head.Span, IsAwaitingHeadCheck: isAwaitingHeadCheck,
		Sources: sequencer.ListSources(head.Cut), DeletedSources: head.DeletedSources, UnavailableSets: s.sets.listUnavailableSets(),
		FormatVersion: head.FormatVersion,
		Lineage:       head.Lineage, RecordedPublication: member.recordedPublication.Load(),
	}, nil
}

// ExtendSchema implements OutboxService.
func (s *controlService) ExtendSchema(ctx context.Context, addition *genpinv1.Schema) (*genpinv1.Schema, error) {
	if err := ingest.CheckSchemaSupport(addition, s.node.Config.Stores.Document.MissingCapabilities); err != nil {
		return nil, err
	}
	result, _, err := router.CallUnary(ctx, s.groups.sequencerRoute, addition, func() (*genpinv1.Schema, error) {
		head, err := s.groups.sequencer.CommitCommand(ctx, func(draft *sequencer.Draft) error { return draft.ExtendSchema(addition) })
		if err != nil {
			return nil, err
		}
		extended := proto.CloneOf(head.SchemaIndex.Schema)
		extended.HeadGeneration = head.Generation
		return extended, nil
	}, genpinv1.NewOutboxServiceClient, genpinv1.OutboxServiceClient.ExtendSchema)
	return result, err
}

// OpenCluster implements OutboxService.
func (s *controlService) OpenCluster(ctx context.Context, request *genpinv1.OpenClusterRequest) (*genpinv1.OpenClusterResponse, error) {
	response, _, err := router.CallUnary(ctx, s.groups.sequencerRoute, request, func() (*genpinv1.OpenClusterResponse, error) {
		head, err := s.groups.sequencer.CommitCommand(ctx, func(draft *sequencer.Draft) error {
			draft.OpenCluster()
			return nil
		})
		if err != nil {
			return nil, err
		}
		sessionToken := s.tokens.Encode(token.Session, token.Content{HistoryID: head.HistoryId, Generation: head.OpenGeneration})
		return &genpinv1.OpenClusterResponse{Generation: head.OpenGeneration, SessionToken: sessionToken}, nil
	}, genpinv1.NewOutboxServiceClient, genpinv1.OutboxServiceClient.OpenCluster)
	return response, err
}

// GetOutboxStatus implements OutboxService. It reports this node's view and waits for nothing.
func (s *controlService) GetOutboxStatus(_ context.Context, request *genpinv1.GetOutboxStatusRequest) (*genpinv1.OutboxStatus, error) {
	head := s.groups.cuts.GetHead()
	status := &genpinv1.OutboxStatus{Node: s.node.Name, HeadGeneration: head.GetGeneration(), TrimmedGeneration: s.archive.GetTrimGeneration(head.Cut), OpenGeneration: head.GetOpenGeneration()}
	status.FormatVersion = head.GetFormatVersion()
	status.ErasureSchedule = head.GetErasure()
	status.ErasureBlocker = s.erasure.getBlocker(head)
	status.ErasedGeneration = s.erasure.erasedGeneration.Load()
	status.UpgradeBlockers = s.formatRaiser.GetBlockers()
	status.DiskError = s.disk.describeFailure()
	if err := s.archiver.CheckLocation(); err != nil {
		status.BackupLocationError = err.Error()
	}
	if s.groups.sequencer != nil {
		if failure := s.groups.sequencer.historyGuard.getFailure(head.Cut); failure != nil {
			status.BackupLocationError = failure.Message
		}
		status.ArchiveError = s.groups.epochClaimer.describeFailures()
		status.Groups = append(status.Groups, newGroupStatus(s.groups.sequencerRoute.Name, s.groups.sequencer.group, head.ApplyTime))
		for _, record := range head.GetBackfills() {
			// The bulk partition may already have a later backfill, which the head will show soon.
			if state, err := s.backfills.GetState(record); apierror.GetReason(err) != apierror.BackfillEnded {
				status.Backfills = append(status.Backfills, state)
			}
		}
	}
	for _, member := range s.groups.allPartitions {
		member.stateMutex.RLock()
		applyTime := member.applyTime
		if !member.isBulk && member.group.GetTermState().IsLeader {
			for _, stream := range member.state.Streams {
				state := member.newStreamState(stream.Record)
				state.IdleMs = uint64(time.Since(stream.ActivityTime).Milliseconds())
				if request.OmitSourceCheckpoints {
					state.SourceCheckpoint = nil
				}
				status.Streams = append(status.Streams, state)
			}
		}
		member.stateMutex.RUnlock()
		status.Groups = append(status.Groups, newGroupStatus(member.name, member.group, applyTime))
	}
	if err := s.groups.cuts.CheckBlockers(); apierror.GetReason(err) == apierror.HistoryMismatch {
		for _, group := range status.Groups {
			group.RecoveryBlocker = cmp.Or(group.RecoveryBlocker, apierror.FromError(err).Message)
		}
	}
	slices.SortFunc(status.Streams, func(a, b *genpinv1.StreamState) int { return cmp.Compare(a.Stream, b.Stream) })
	limitSourceCheckpoints(status.Streams)
	slices.SortFunc(status.Backfills, func(a, b *genpinv1.BackfillState) int { return cmp.Compare(a.Store, b.Store) })
	return status, nil
}

// limitSourceCheckpoints omits the checkpoints that would make a status too large to arrive within its timeout.
func limitSourceCheckpoints(streams []*genpinv1.StreamState) {
	remainingBytes := limits.MaxStatusCheckpointBytes
	for _, stream := range streams {
		if len(stream.SourceCheckpoint) > remainingBytes {
			stream.SourceCheckpoint = nil
			stream.IsSourceCheckpointOmitted = true
		}
		remainingBytes -= len(stream.SourceCheckpoint)
	}
}

func newGroupStatus(name string, group *replication.Group, applyTime time.Time) *genpinv1.GroupStatus {
	status := replication.NewGroupStatus(name, group.GetStatus())
	status.IdleMs = uint64(time.Since(applyTime).Milliseconds())
	return status
}
