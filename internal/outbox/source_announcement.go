package outbox

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/coordinatorpb"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/wait"
)

// announceSources returns nil once no gateway can answer a max_staleness read without the sources that head declares.
// It fails after limits.SourceAnnouncementTimeout. The coordinator leader's wait continues across calls.
func announceSources(ctx context.Context, n *node.Node, head *outboxpb.Cut) error {
	if head.OpenGeneration == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, limits.SourceAnnouncementTimeout)
	defer cancel()
	var isAnnounced atomic.Bool
	var calls sync.WaitGroup
	for _, member := range n.GetMembers().Coordinators.ListMembers() {
		calls.Go(func() {
			for ctx.Err() == nil {
				response, _ := callAnnounceSources(ctx, n, member.Name, head.Generation)
				if response.GetIsLeader() {
					isAnnounced.Store(true)
					cancel()
				}
				_ = wait.Sleep(ctx, heartbeatInterval)
			}
		})
	}
	calls.Wait()
	if !isAnnounced.Load() {
		return apierror.New(apierror.OutboxUnavailable, "the source is declared, but no coordinator leader has confirmed that every gateway knows of it; "+
			"repeat the call, which needs a majority of the coordinators, and takes up to grant_window (%s) beside a gateway that does not answer, "+
			"or with sites as long as that may serve max_staleness reads", n.Config.GrantWindow)
	}
	return nil
}

func callAnnounceSources(ctx context.Context, n *node.Node, member string, generation uint64) (*coordinatorpb.AnnounceSourcesResponse, error) {
	connection, err := n.Dial(member)
	if err != nil {
		return nil, err
	}
	return coordinatorpb.NewCoordinatorMemberServiceClient(connection).AnnounceSources(ctx, &coordinatorpb.AnnounceSourcesRequest{Generation: generation})
}
