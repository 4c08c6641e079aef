package coordinator

import (
	"context"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/wait"
)

// headClient calls the sequencer's leader. After a failure it searches among all members at once. Trying them in turn
// would leave a new leader unasked for as long as a call to the silent old one lasts.
type headClient struct {
	node *node.Node
	// leader answered the last call, or is zero.
	leader membership.Member
}

// headOutcome is the result of a call to member.
type headOutcome struct {
	member   membership.Member
	response *genpinv1.SyncHeadResponse
	err      error
}

// isFromLeader also holds for a leader that has halted.
func (o headOutcome) isFromLeader() bool {
	return o.err == nil || apierror.GetReason(o.err) == apierror.HistoryMismatch
}

func (h *headClient) callSyncHead(ctx context.Context, request *genpinv1.SyncHeadRequest) (*genpinv1.SyncHeadResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, headTimeout)
	defer cancel()
	var outcome headOutcome
	if h.leader.ID != 0 {
		outcome = h.callMember(ctx, h.leader, request)
	} else {
		outcome = h.searchLeader(ctx, request)
	}
	h.leader = membership.Member{}
	if outcome.isFromLeader() {
		h.leader = outcome.member
	}
	return outcome.response, outcome.err
}

// searchLeader returns the first outcome that is from a leader, or else the last one.
func (h *headClient) searchLeader(ctx context.Context, request *genpinv1.SyncHeadRequest) (last headOutcome) {
	members := h.node.Members.OutboxSets[0].ListMembers()
	outcomes := make(chan headOutcome, len(members))
	for _, member := range members {
		go func() {
			outcome := h.callMember(ctx, member, request)
			for apierror.GetReason(outcome.err) == apierror.NotLeader && wait.Sleep(ctx, activeHeadInterval) == nil {
				outcome = h.callMember(ctx, member, request)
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

func (h *headClient) callMember(ctx context.Context, member membership.Member, request *genpinv1.SyncHeadRequest) headOutcome {
	connection, err := h.node.Dial(member.Name)
	if err != nil {
		return headOutcome{member: member, err: err}
	}
	response, err := genpinv1.NewOutboxServiceClient(connection).SyncHead(ctx, request)
	return headOutcome{member, response, err}
}
