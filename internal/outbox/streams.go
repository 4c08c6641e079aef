package outbox

import (
	"context"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/outbox/ingest"
	"github.com/bilmora/genpin/internal/outbox/partition"
	"github.com/bilmora/genpin/internal/outbox/router"
	"github.com/bilmora/genpin/internal/outbox/sequencer"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/wire"
)

// maxMarkerAge is the age of the head up to which it serves as a source marker. It adds to staleness.
const maxMarkerAge = 10 * time.Millisecond

// streamService implements the methods of AppendService that manage streams.
type streamService struct {
	groups *groups
	sets   *setMonitor
}

// OpenStream implements AppendService.
func (s *streamService) OpenStream(ctx context.Context, request *genpinv1.OpenStreamRequest) (*genpinv1.StreamState, error) {
	if err := ingest.CheckOpen(request); err != nil {
		return nil, err
	}
	target := s.groups.selectPartition(request.Stream)
	state, _, err := router.CallUnary(ctx, target.Route, request, func() (*genpinv1.StreamState, error) {
		m := target.partition
		header, offset, err := m.commitHeader(ctx, request.Stream, func(leader *partition.Leader) (*outboxpb.EntryHeader, error) {
			if err := s.sets.checkSets(); err != nil {
				return nil, err
			}
			return leader.PlanOpen(request, s.groups.cuts.GetHeadCut().GetFormatVersion())
		})
		if err != nil {
			return nil, err
		}
		state, err := m.waitForStreamState(ctx, header.Stream, offset)
		if err == nil && request.FollowsSource && header.Stream.SourceMarker == wire.UnreportedSourceMarker {
			err = announceSources(ctx, m.node, s.groups.cuts.GetHeadCut())
		}
		return state, target.ConvertErrorAfterCommit(ctx, err)
	}, genpinv1.NewAppendServiceClient, genpinv1.AppendServiceClient.OpenStream)
	return state, err
}

// GetStream implements AppendService.
func (s *streamService) GetStream(ctx context.Context, request *genpinv1.GetStreamRequest) (*genpinv1.StreamState, error) {
	if err := ingest.CheckName("stream", request.Stream); err != nil {
		return nil, err
	}
	target := s.groups.selectPartition(request.Stream)
	state, _, err := router.CallUnary(ctx, target.Route, request, func() (*genpinv1.StreamState, error) {
		m := target.partition
		// A term starts only if the partition has lost nothing.
		if _, err := m.lockTerm(ctx); err != nil {
			return nil, err
		}
		m.leaderMutex.Unlock()
		if err := m.WaitForCommitted(ctx); err != nil {
			return nil, err
		}
		record, lastOffset := m.GetStream(request.Stream)
		if record == nil {
			return nil, m.refuseAfterCut(ctx, request.Stream, partition.NewStreamNotFound(request.Stream))
		}
		return m.waitForStreamState(ctx, record, lastOffset)
	}, genpinv1.NewAppendServiceClient, genpinv1.AppendServiceClient.GetStream)
	return state, err
}

// DeleteStream implements AppendService.
func (s *streamService) DeleteStream(ctx context.Context, request *genpinv1.DeleteStreamRequest) (*genpinv1.DeleteStreamResponse, error) {
	if err := ingest.CheckName("stream", request.Stream); err != nil {
		return nil, err
	}
	target := s.groups.selectPartition(request.Stream)
	response, _, err := router.CallUnary(ctx, target.Route, request, func() (*genpinv1.DeleteStreamResponse, error) {
		m := target.partition
		_, offset, err := m.commitHeader(ctx, request.Stream, func(leader *partition.Leader) (*outboxpb.EntryHeader, error) {
			if err := s.sets.checkSets(); err != nil {
				return nil, err
			}
			return leader.PlanDeletion(request)
		})
		if err != nil {
			return nil, err
		}
		_, err = s.groups.cuts.WaitForOffset(ctx, m.index, offset)
		return &genpinv1.DeleteStreamResponse{}, target.ConvertErrorAfterCommit(ctx, err)
	}, genpinv1.NewAppendServiceClient, genpinv1.AppendServiceClient.DeleteStream)
	return response, err
}

// CreateSourceMarker implements AppendService. A marker is a generation, because each coordinator can tell on
// its own clock when a generation did not exist yet. See journal/source-staleness.md.
func (s *streamService) CreateSourceMarker(ctx context.Context, request *genpinv1.CreateSourceMarkerRequest) (*genpinv1.CreateSourceMarkerResponse, error) {
	response, _, err := router.CallUnary(ctx, s.groups.sequencerRoute, request, func() (*genpinv1.CreateSourceMarkerResponse, error) {
		// A write of an earlier epoch that is cut after the marker would win over the chunks of a backfill with that marker.
		if err := s.groups.epochBarrier.waitUntilPassed(ctx); err != nil {
			return nil, err
		}
		head, err := s.groups.sequencer.CommitCommand(ctx, func(draft *sequencer.Draft) error {
			if !s.groups.epochBarrier.isPassed() {
				return apierror.New(apierror.OutboxUnavailable, "outbox set 0 has begun an epoch at generation %d during the call", draft.Cut.Generation-1)
			}
			draft.IsChanged = time.Since(s.groups.cuts.GetHead().ApplyTime) > maxMarkerAge
			return nil
		})
		if err != nil {
			return nil, err
		}
		return &genpinv1.CreateSourceMarkerResponse{Marker: head.Generation, HistoryId: head.HistoryId, FormatVersion: head.FormatVersion}, nil
	}, genpinv1.NewAppendServiceClient, genpinv1.AppendServiceClient.CreateSourceMarker)
	return response, err
}
