package gateway

import (
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/clusterstatus"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// A forwarded call gets outboxAttemptTimeout on each node, and outboxTimeout in all, which outlasts an election.
	outboxAttemptTimeout = 3 * time.Second
	outboxTimeout        = 15 * time.Second
	outboxRetryDelay     = 50 * time.Millisecond
)

type adminService struct {
	genpinv1.UnimplementedAdminServiceServer
	node  *node.Node
	reads *readService
	// outboxIndex selects the outbox node that is asked first; it moves on when one fails.
	outboxIndex atomic.Uint32
}

func (s *adminService) OpenCluster(ctx context.Context, request *genpinv1.OpenClusterRequest) (*genpinv1.OpenClusterResponse, error) {
	return forwardToOutbox(ctx, s, genpinv1.OutboxServiceClient.OpenCluster, request)
}

// forwardToOutbox tries an idempotent call on the sequencer's nodes in turn, until one gives a definite answer.
func forwardToOutbox[Request, Response any](ctx context.Context, s *adminService,
	call func(genpinv1.OutboxServiceClient, context.Context, Request, ...grpc.CallOption) (*Response, error), request Request,
) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, outboxTimeout)
	defer cancel()
	for {
		nodes := s.node.GetMembers().OutboxSets[0].ListMembers()
		index := s.outboxIndex.Load()
		spec := nodes[index%uint32(len(nodes))]
		connection, err := s.node.DialNode(spec.Name, spec.Address)
		if err != nil {
			return nil, err
		}
		attemptContext, cancelAttempt := context.WithTimeout(ctx, outboxAttemptTimeout)
		response, err := call(genpinv1.NewOutboxServiceClient(connection), attemptContext, request)
		cancelAttempt()
		if err == nil {
			return response, nil
		}
		if code := apierror.FromError(err).Code; code != codes.Unavailable && code != codes.DeadlineExceeded {
			return nil, err
		}
		s.outboxIndex.CompareAndSwap(index, index+1)
		if wait.Sleep(ctx, outboxRetryDelay) != nil {
			return nil, apierror.New(apierror.OutboxUnavailable, "no outbox node completed the call; the last was %s: %v", spec.Name, apierror.FromError(err))
		}
	}
}

func (s *adminService) GetStatus(ctx context.Context, request *genpinv1.GetStatusRequest) (*genpinv1.ClusterStatus, error) {
	status := clusterstatus.Fetch(ctx, s.node, request, nil)
	status.Redundancy = listRedundancy(s.node.GetMembers(), status)
	status.Indexes = s.listIndexes(ctx, status)
	return status, nil
}
