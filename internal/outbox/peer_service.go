package outbox

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/grpc"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/outbox/feed"
	"github.com/bilmora/genpin/internal/outbox/router"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// heartbeatInterval separates the messages of an idle subscription or SyncCuts call.
	heartbeatInterval = feed.HeartbeatInterval
	// maxCutListCount bounds one read of cuts.
	maxCutListCount = 4096
)

// peerService implements OutboxPeerService.
type peerService struct {
	outboxpb.UnimplementedOutboxPeerServiceServer
	node         *node.Node
	tailCutCount int
	groups       *groups
	feed         *feed.Feed
}

// ReadCuts implements OutboxPeerService.
func (s *peerService) ReadCuts(ctx context.Context, request *outboxpb.ReadCutsRequest) (*outboxpb.CutList, error) {
	if s.groups.sequencer == nil {
		return nil, s.groups.sequencerRoute.NewNotLeader()
	}
	cuts, err := s.groups.cuts.ReadCuts(ctx, request.FirstGeneration, int(min(max(request.MaxCount, 1), maxCutListCount)))
	return &outboxpb.CutList{Cuts: cuts}, err
}

// ProbeNodes implements OutboxPeerService.
func (s *peerService) ProbeNodes(ctx context.Context, request *outboxpb.ProbeNodesRequest) (*outboxpb.ProbeNodesResponse, error) {
	timeout := cmp.Or(time.Duration(request.TimeoutMs)*time.Millisecond, s.node.Timing.GetPeerTimeout())
	if !isAnyCallSuccessful(ctx, s.node, request.Nodes, timeout, router.ProbeNode) {
		return nil, apierror.New(apierror.OutboxUnavailable, "%s reaches none of the nodes %q", s.node.Name, request.Nodes)
	}
	return &outboxpb.ProbeNodesResponse{}, nil
}

// GetMemberOrder implements OutboxPeerService.
func (s *peerService) GetMemberOrder(context.Context, *outboxpb.GetMemberOrderRequest) (*outboxpb.MemberOrder, error) {
	members, _ := s.groups.memberOrder.watchMembers()
	return &outboxpb.MemberOrder{Members: members}, nil
}

// WaitForSet implements OutboxPeerService.
func (s *peerService) WaitForSet(ctx context.Context, request *outboxpb.WaitForSetRequest) (*outboxpb.WaitForSetResponse, error) {
	outbox := &s.node.Config.Outbox
	if int(request.Set) >= len(outbox.Sets) {
		return nil, apierror.NewInvalidField("set", request.Set, "expected an index below %d", len(outbox.Sets))
	}
	if !isSetServing(ctx, s.node, int(request.Set), nil) {
		return nil, apierror.New(apierror.OutboxUnavailable, "%s reaches no serving node of outbox set %d", s.node.Name, request.Set)
	}
	return &outboxpb.WaitForSetResponse{}, nil
}

// ListSubscribers implements OutboxPeerService.
func (s *peerService) ListSubscribers(context.Context, *outboxpb.ListSubscribersRequest) (*outboxpb.ListSubscribersResponse, error) {
	return &outboxpb.ListSubscribersResponse{Subscribers: s.feed.ListSubscribers()}, nil
}

// ClaimEpoch implements OutboxPeerService.
func (s *peerService) ClaimEpoch(ctx context.Context, request *outboxpb.ClaimEpochRequest) (*outboxpb.ClaimEpochResponse, error) {
	return claimEpoch(ctx, s.node, request)
}

// DiscardProgress implements OutboxPeerService.
func (s *peerService) DiscardProgress(ctx context.Context, request *outboxpb.DiscardProgressRequest,
) (*outboxpb.DiscardProgressResponse, error) {
	if setCount := len(s.node.Config.Outbox.Sets); int(request.Set) >= setCount {
		return nil, apierror.NewInvalidField("set", request.Set, "expected an index below %d", setCount)
	}
	if s.groups.sequencer == nil {
		return nil, s.groups.sequencerRoute.NewNotLeader()
	}
	return &outboxpb.DiscardProgressResponse{}, s.groups.sequencer.discardProgress(ctx, int(request.Set))
}

// SyncCuts implements OutboxPeerService.
func (s *peerService) SyncCuts(call grpc.BidiStreamingServer[outboxpb.SyncCutsRequest, outboxpb.CutList]) error {
	first, err := call.Recv()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(call.Context())
	defer cancel(nil)
	if s.groups.sequencer == nil {
		return s.groups.sequencerRoute.NewNotLeader()
	}
	if err := s.groups.sequencer.comparePeerHead(ctx, first.HistoryId, first.AfterGeneration); err != nil {
		return err
	}
	callNumber := s.groups.sequencer.beginProgressCall()
	// This goroutine ends after the handler, because only the handler's return interrupts Recv.
	go func() { cancel(s.receiveProgress(call, callNumber)) }()
	heartbeat := wait.AfterAligned(heartbeatInterval)
	for sentGeneration, isHeartbeatDue := first.AfterGeneration, true; s.groups.sequencerRoute.IsLocalLeader(); {
		list := &outboxpb.CutList{}
		var cutAdded <-chan struct{}
		if first.FollowsCuts {
			cutAdded = s.groups.cuts.WatchHead()
			var isInMemory bool
			if list.Cuts, isInMemory = s.groups.cuts.ReadTail(sentGeneration+1, s.tailCutCount); !isInMemory {
				head := s.groups.cuts.GetHead()
				list = &outboxpb.CutList{Cuts: []*outboxpb.Cut{head.Cut}, HeadSchema: head.SchemaIndex.Schema, HeadLineage: head.Lineage}
			}
		}
		if len(list.Cuts) > 0 {
			sentGeneration = list.Cuts[len(list.Cuts)-1].Generation
		}
		if len(list.Cuts) > 0 || isHeartbeatDue {
			if blocker := s.groups.cuts.CheckBlockers(); blocker != nil {
				list.Blocker = apierror.FromError(blocker).ToProto()
			}
			if err := call.Send(list); err != nil {
				return err
			}
		}
		select {
		case <-cutAdded:
			isHeartbeatDue = false
		case <-heartbeat:
			isHeartbeatDue, heartbeat = true, wait.AfterAligned(heartbeatInterval)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return s.groups.sequencerRoute.NewNotLeader()
}

func (s *peerService) receiveProgress(
	call grpc.BidiStreamingServer[outboxpb.SyncCutsRequest, outboxpb.CutList], callNumber uint64,
) error {
	for {
		request, err := call.Recv()
		if err != nil {
			return err
		}
		for _, progress := range request.Partitions {
			if err := s.groups.sequencer.recordProgress(callNumber, progress); err != nil {
				return err
			}
		}
	}
}
