package gateway

import (
	"context"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/gateway/executor"
)

// maxResponseMargin ends a unary read before the caller's deadline, so that the error that names the cause arrives in time.
const maxResponseMargin = 100 * time.Millisecond

type readService struct {
	genpinv1.UnimplementedReadServiceServer
	config      *cluster.Config
	executor    *executor.Executor
	schemas     *schemaCache
	tracer      *tracer
	generations *generationFeed
}

// GetContext returns a message whose content is still encoded, as unknown fields: it can only be sent.
func (s *readService) GetContext(ctx context.Context, request *genpinv1.GetContextRequest) (*genpinv1.GetContextResponse, error) {
	encoded, err := s.executeRead(ctx, request)
	if err != nil {
		return nil, err
	}
	response := &genpinv1.GetContextResponse{}
	response.ProtoReflect().SetUnknown(encoded)
	return response, nil
}

// executeRead returns the encoded GetContextResponse.
func (s *readService) executeRead(ctx context.Context, request *genpinv1.GetContextRequest) ([]byte, error) {
	encoded, err := request.MarshalVT()
	if err != nil {
		return nil, err
	}
	read := s.executor.Execute(ctx, encoded, getReadTimeout(ctx))
	defer read.Release()
	size := read.Complete(ctx)
	read.Traceparent = getTraceparent(ctx)
	s.tracer.recordRead(read)
	if read.Err != nil {
		return nil, read.Err
	}
	return read.AppendResponse(make([]byte, 0, size)), nil
}

// getReadTimeout returns 0, the default, if ctx has no deadline.
func getReadTimeout(ctx context.Context) time.Duration {
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		return 0
	}
	remaining := time.Until(deadline)
	return max(remaining-min(remaining/10, maxResponseMargin), 1)
}

func (s *readService) WatchGenerations(_ *genpinv1.WatchGenerationsRequest, stream genpinv1.ReadService_WatchGenerationsServer) error {
	for {
		generation, changed := s.generations.getLatest()
		if generation != 0 {
			if err := stream.Send(&genpinv1.WatchGenerationsResponse{Generation: generation}); err != nil {
				return err
			}
		}
		select {
		case <-changed:
		case <-stream.Context().Done():
			return stream.Context().Err()
		}
	}
}

func (s *readService) GetSchema(ctx context.Context, _ *genpinv1.GetSchemaRequest) (*genpinv1.Schema, error) {
	generation, err := s.executor.ConfirmGeneration(ctx, getReadTimeout(ctx))
	if err != nil && err.Reason != apierror.ClusterClosed {
		return nil, err
	}
	index, err := s.schemas.Cover(ctx, generation)
	if err != nil {
		return nil, err
	}
	return index.Schema, nil
}

func (s *readService) GetEndpoints(context.Context, *genpinv1.GetEndpointsRequest) (*genpinv1.Endpoints, error) {
	return &genpinv1.Endpoints{
		ClusterId:        s.config.ClusterID,
		GatewayAddresses: cluster.ListAddresses(s.config.Gateways),
		OutboxAddresses:  cluster.ListAddresses(s.config.ListOutboxNodes()),
	}, nil
}
