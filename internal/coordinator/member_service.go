package coordinator

import (
	"context"
	"sync/atomic"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/coordinatorpb"
	"github.com/bilmora/genpin/internal/wait"
)

// routeCopyInterval is how often a member copies the leader's routes.
const routeCopyInterval = time.Second

// memberService answers what a member knows by itself.
type memberService struct {
	coordinatorpb.UnimplementedCoordinatorMemberServiceServer

	coordinator *coordinator
	lastRoutes  atomic.Pointer[genpinv1.RouteTable]
}

// GetLastPublication implements CoordinatorMemberService.
func (s *memberService) GetLastPublication(context.Context, *coordinatorpb.GetLastPublicationRequest) (*genpinv1.PublicationUpdate, error) {
	committed := s.coordinator.stateMachine.getState()
	update := &genpinv1.PublicationUpdate{
		Publication: &genpinv1.Publication{HistoryId: committed.historyID, PublishedGeneration: committed.published, Floor: committed.floor, Lineage: committed.getLineage()},
		Routes:      s.lastRoutes.Load(),
	}
	update.Publication.LaggingSources = []byte(committed.sources.lagging)
	update.Publication.WideningGeneration = s.coordinator.getWideningGeneration(committed.published)
	if l := s.coordinator.leadership.Load(); l != nil {
		update.Routes = coordinatorpb.MergeRoutes(update.Routes, l.announcement.Load().routes)
	}
	return update, nil
}

// ListRecentCallers implements CoordinatorMemberService.
func (s *memberService) ListRecentCallers(context.Context, *coordinatorpb.ListRecentCallersRequest) (*coordinatorpb.ListRecentCallersResponse, error) {
	return &coordinatorpb.ListRecentCallersResponse{Nodes: s.coordinator.callers.listRecentCallers(), CanServeGateway: new(s.coordinator.canServeGateway())}, nil
}

// copyRoutes keeps lastRoutes current until ctx ends.
func (s *memberService) copyRoutes(ctx context.Context) {
	for wait.SleepAligned(ctx, routeCopyInterval) == nil {
		leadership, _ := s.coordinator.group.WatchLeadership()
		if leadership.Leader == "" {
			continue
		}
		update, err := s.fetchLastPublication(ctx, leadership.Leader)
		if err == nil {
			s.lastRoutes.Store(coordinatorpb.MergeRoutes(s.lastRoutes.Load(), update.Routes))
		}
	}
}

// fetchLastPublication does not dial this node, whose address may be reachable only for others.
func (s *memberService) fetchLastPublication(ctx context.Context, member string) (*genpinv1.PublicationUpdate, error) {
	if member == s.coordinator.node.Name {
		return s.GetLastPublication(ctx, &coordinatorpb.GetLastPublicationRequest{})
	}
	connection, err := s.coordinator.node.Dial(member)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, routeCopyInterval)
	defer cancel()
	return coordinatorpb.NewCoordinatorMemberServiceClient(connection).GetLastPublication(ctx, &coordinatorpb.GetLastPublicationRequest{})
}
