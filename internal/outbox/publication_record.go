package outbox

import (
	"context"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/outbox/sequencer"
	"github.com/bilmora/genpin/internal/outboxpb"
)

// RecordPublication implements OutboxService.
func (s *controlService) RecordPublication(
	ctx context.Context, request *genpinv1.RecordPublicationRequest,
) (*genpinv1.RecordPublicationResponse, error) {
	m := s.groups.sequencer
	if m == nil {
		return nil, s.groups.sequencerRoute.NewNotLeader()
	}
	// A leader has applied every cut of the earlier terms, and the commit below proves that it still leads.
	state := m.group.GetTermState()
	if !state.IsLeader {
		return nil, m.route.NewNotLeader()
	}
	// Disks that may yet be refused must not be the only ones with the record.
	if err := m.cuts.RequireHeadCheck(); err != nil {
		return nil, err
	}
	// A follower can deliver a cut to the stores before this member has applied it.
	head := m.cuts.GetHead()
	if request.Generation > head.Generation {
		var err error
		if head, err = m.cuts.SyncUncheckedHead(ctx); err != nil {
			return nil, err
		}
	}
	if cause := sequencer.DescribeMismatch(head.Cut, head.Lineage, request.HistoryId, request.Generation); cause != "" {
		return nil, apierror.New(apierror.HistoryMismatch, "the request has %s", cause)
	}
	if head.FormatVersion >= format.V4 {
		if err := m.commitPublication(ctx, state.Term, request.Generation); err != nil {
			return nil, m.route.ConvertError(ctx, err)
		}
	}
	return &genpinv1.RecordPublicationResponse{Lineage: head.Lineage.Truncate(request.Generation)}, nil
}

// commitPublication needs no proposalMutex, because its entry is independent of the cuts around it.
func (m *sequencerMember) commitPublication(ctx context.Context, term, generation uint64) error {
	data, err := (&outboxpb.Cut{RecordedPublication: generation}).MarshalVT()
	if err != nil {
		return err
	}
	proposal, err := m.group.ProposeInTerm(ctx, term, data)
	if err == nil {
		_, err = proposal.Wait(ctx)
	}
	return err
}
