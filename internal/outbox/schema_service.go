package outbox

import (
	"context"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/outbox/router"
	"github.com/bilmora/genpin/internal/outbox/sequencer"
)

// DropFromSchema implements OutboxService.
func (s *controlService) DropFromSchema(
	ctx context.Context, request *genpinv1.DropFromSchemaRequest,
) (*genpinv1.Schema, error) {
	result, _, err := router.CallUnary(ctx, s.groups.sequencerRoute, request, func() (*genpinv1.Schema, error) {
		head, err := s.groups.sequencer.CommitCommand(ctx, func(draft *sequencer.Draft) error {
			return draft.DropFromSchema(request)
		})
		if err != nil {
			return nil, err
		}
		return head.SchemaIndex.Schema, nil
	}, genpinv1.NewOutboxServiceClient, genpinv1.OutboxServiceClient.DropFromSchema)
	return result, err
}
