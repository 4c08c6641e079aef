package gateway

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/fence"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// A forwarded call gets coordinatorAttemptTimeout on each coordinator, and coordinatorTimeout in all, which outlasts an election.
	coordinatorAttemptTimeout = 3 * time.Second
	coordinatorTimeout        = 15 * time.Second
	coordinatorRetryDelay     = 20 * time.Millisecond
)

// MoveShards implements AdminService.
func (s *adminService) MoveShards(ctx context.Context, request *genpinv1.MoveShardsRequest) (*genpinv1.MoveShardsResponse, error) {
	return fence.MoveShards(ctx, request, func(request *genpinv1.MoveShardsRequest) (*genpinv1.MoveShardsResponse, error) {
		return forwardToCoordinator(ctx, s, genpinv1.NewPlacementServiceClient, genpinv1.PlacementServiceClient.MoveShards, request)
	})
}

// SplitShards implements AdminService.
func (s *adminService) SplitShards(ctx context.Context, request *genpinv1.SplitShardsRequest) (*genpinv1.SplitShardsResponse, error) {
	return forwardToCoordinator(ctx, s, genpinv1.NewPlacementServiceClient, genpinv1.PlacementServiceClient.SplitShards, request)
}

// forwardToCoordinator tries the coordinators in turn, until the leader gives a definite answer.
func forwardToCoordinator[Client, Request, Response any](
	ctx context.Context, s *adminService, newClient func(grpc.ClientConnInterface) Client,
	call func(Client, context.Context, *Request, ...grpc.CallOption) (*Response, error), request *Request,
) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, coordinatorTimeout)
	defer cancel()
	for attempt := 0; ; attempt++ {
		members := s.node.GetMembers().Coordinators.ListMembers()
		member := members[attempt%len(members)]
		connection, err := s.node.DialNode(member.Name, member.Address)
		if err != nil {
			return nil, err
		}
		attemptContext, cancelAttempt := context.WithTimeout(ctx, coordinatorAttemptTimeout)
		response, err := call(newClient(connection), attemptContext, request)
		cancelAttempt()
		if err == nil {
			return response, nil
		}
		failure := apierror.FromError(err)
		if failure.Reason != apierror.NotLeader && failure.Code != codes.Unavailable && failure.Code != codes.DeadlineExceeded {
			return nil, err
		}
		if wait.Sleep(ctx, coordinatorRetryDelay) != nil {
			return nil, apierror.New(apierror.CoordinatorUnavailable, "no coordinator completed the call; the last was %s: %v", member.Name, failure)
		}
	}
}
