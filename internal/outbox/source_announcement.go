package outbox

import (
	"context"
	"sync"

	"github.com/bilmora/genpin/internal/coordinator/coordinatorpb"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/outbox/outboxpb"
)

// announceSources waits up to limits.SourceAnnouncementTimeout until the gateways know the sources that head declares.
// A failure is only logged, because writes do not depend on coordinators and gateways.
func announceSources(ctx context.Context, n *node.Node, head *outboxpb.Cut) {
	if head.OpenGeneration == 0 {
		return
	}
	callContext, cancel := context.WithTimeout(ctx, limits.SourceAnnouncementTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, member := range n.Config.Coordinators {
		calls.Go(func() {
			connection, err := n.Dial(member.Name)
			if err == nil {
				request := &coordinatorpb.AnnounceSourcesRequest{Generation: head.Generation}
				_, err = coordinatorpb.NewCoordinatorMemberServiceClient(connection).AnnounceSources(callContext, request)
			}
			if err != nil && ctx.Err() == nil {
				n.Logger.Warn("a coordinator has not confirmed a new source", "coordinator", member.Name, "error", err)
			}
		})
	}
	calls.Wait()
}
