package coordinator

import (
	"context"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/wait"
)

// headClient calls the sequencer's leader. After a failure it searches among all members at once. Trying them in turn
// would leave a new leader unasked for as long as a call to the silent old one lasts. It is safe for concurrent use, and a
// member has only one, so that no caller waits for a leader that another has found silent.
type headClient struct {
	node *node.Node
	// leader answered the last search, or is nil once a call to it has failed.
	leader            atomic.Pointer[membership.Member]
	hasExchangedViews atomic.Bool
}

// headOutcome is the result of a call to member.
type headOutcome[Response any] struct {
	member   membership.Member
	response *Response
	err      error
}

// isFromLeader also holds for a leader that refuses the caller's history.
func (o headOutcome[Response]) isFromLeader() bool {
	return o.err == nil || apierror.GetReason(o.err) == apierror.HistoryMismatch
}

// sequencerCall makes one call to one member.
type sequencerCall[Response any] func(context.Context, genpinv1.OutboxServiceClient) (*Response, error)

func (h *headClient) callSyncHead(ctx context.Context, request *genpinv1.SyncHeadRequest) (*genpinv1.SyncHeadResponse, error) {
	return callLeader(ctx, h, func(ctx context.Context, client genpinv1.OutboxServiceClient) (*genpinv1.SyncHeadResponse, error) {
		return client.SyncHead(ctx, request)
	})
}

func (h *headClient) callRecordPublication(
	ctx context.Context, request *genpinv1.RecordPublicationRequest,
) (*genpinv1.RecordPublicationResponse, error) {
	return callLeader(ctx, h, func(ctx context.Context, client genpinv1.OutboxServiceClient) (*genpinv1.RecordPublicationResponse, error) {
		response, err := client.RecordPublication(ctx, request)
		if status.Code(err) != codes.Unimplemented {
			return response, err
		}
		// Release 1f8b8a7 has nothing to record, but its answer counts only if it leads.
		_, err = client.SyncHead(ctx, &genpinv1.SyncHeadRequest{})
		if err != nil {
			return nil, err
		}
		return &genpinv1.RecordPublicationResponse{}, nil
	})
}

func callLeader[Response any](ctx context.Context, h *headClient, call sequencerCall[Response]) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, h.node.Timing.Extend(headTimeout, 2))
	defer cancel()
	if leader := h.leader.Load(); leader != nil {
		outcome := callMember(ctx, h, *leader, call)
		if !outcome.isFromLeader() {
			h.leader.CompareAndSwap(leader, nil)
		}
		return outcome.response, outcome.err
	}
	outcome := searchLeader(ctx, h, call)
	if outcome.isFromLeader() {
		h.leader.Store(&outcome.member)
	}
	return outcome.response, outcome.err
}

// searchLeader returns the first outcome that is from a leader, or else the last one.
func searchLeader[Response any](ctx context.Context, h *headClient, call sequencerCall[Response]) (last headOutcome[Response]) {
	members := h.node.GetMembers().OutboxSets[0].ListMembers()
	outcomes := make(chan headOutcome[Response], len(members))
	for _, member := range members {
		go func() {
			if err := h.exchangeViews(ctx, member); err != nil {
				outcomes <- headOutcome[Response]{member: member, err: err}
				return
			}
			outcome := callMember(ctx, h, member, call)
			for apierror.GetReason(outcome.err) == apierror.NotLeader && wait.Sleep(ctx, activeHeadInterval) == nil {
				outcome = callMember(ctx, h, member, call)
			}
			outcomes <- outcome
		}()
	}
	for range members {
		if last = <-outcomes; last.isFromLeader() {
			break
		}
	}
	return last
}

// exchangeViews precedes the search for a leader, unless it has shown that no group has ever changed. Either side may
// have restarted with disks from before its group grew, and can do nothing after that cold start until a search succeeds.
func (h *headClient) exchangeViews(ctx context.Context, member membership.Member) error {
	if h.hasExchangedViews.Load() && h.node.GetMembers().GetHistoryID() == 0 {
		return nil
	}
	err := h.node.ExchangeViews(ctx, member.Name)
	if err == nil {
		h.hasExchangedViews.Store(true)
	}
	return err
}

func callMember[Response any](
	ctx context.Context, h *headClient, member membership.Member, call sequencerCall[Response],
) headOutcome[Response] {
	connection, err := h.node.Dial(member.Name)
	if err != nil {
		return headOutcome[Response]{member: member, err: err}
	}
	response, err := call(ctx, genpinv1.NewOutboxServiceClient(connection))
	return headOutcome[Response]{member, response, err}
}
