package outbox

import (
	"context"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/outbox/ingest"
)

// Erase implements AppendService.
func (s *appendService) Erase(ctx context.Context, request *genpinv1.EraseRequest) (*genpinv1.AppendResponse, error) {
	converted, err := ingest.ConvertEraseRequest(request)
	if err != nil {
		return nil, err
	}
	return s.Append(ctx, converted)
}
