package gateway

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/fence"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/schema"
)

// schemaPublicationTimeout is how long a call waits for the publication of a change of the schema that it has saved.
const schemaPublicationTimeout = 2 * time.Second

// ExtendSchema implements AdminService.
func (s *adminService) ExtendSchema(ctx context.Context, addition *genpinv1.Schema) (*genpinv1.Schema, error) {
	extended, err := fence.ExtendSchema(addition, func(addition *genpinv1.Schema) (*genpinv1.Schema, error) {
		return forwardToOutbox(ctx, s, genpinv1.OutboxServiceClient.ExtendSchema, addition)
	})
	if err != nil {
		return nil, err
	}
	if err := schema.CheckExtended(addition, extended); err != nil {
		return nil, err
	}
	s.waitForPublication(ctx, cmp.Or(schema.GetGeneration(extended), extended.HeadGeneration))
	extended.HeadGeneration = 0
	return extended, nil
}

// DropFromSchema implements AdminService.
func (s *adminService) DropFromSchema(
	ctx context.Context, request *genpinv1.DropFromSchemaRequest,
) (*genpinv1.Schema, error) {
	reduced, err := forwardToOutbox(ctx, s, genpinv1.OutboxServiceClient.DropFromSchema, request)
	if status.Code(err) == codes.Unimplemented {
		return nil, schema.CheckDropFormat(format.V3)
	}
	if err != nil {
		return nil, err
	}
	s.waitForPublication(ctx, schema.GetGeneration(reduced))
	return reduced, nil
}

// waitForPublication lets the caller's next default read, on any gateway, have the schema of generation. The change is
// saved whether or not publication is stalled, so the wait cannot fail the call.
func (s *adminService) waitForPublication(ctx context.Context, generation uint64) {
	ctx, cancel := context.WithTimeout(ctx, schemaPublicationTimeout)
	defer cancel()
	_, _ = s.reads.readGeneration(ctx, generation)
}
