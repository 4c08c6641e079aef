package coordinator

import (
	"context"
	"time"

	"github.com/bilmora/genpin/internal/coordinator/coordinatorpb"
	"github.com/bilmora/genpin/internal/wait"
)

// announcementPollInterval paces the waits of AnnounceSources. The call is rare, and polling spares Confirm a notification.
const announcementPollInterval = 5 * time.Millisecond

// AnnounceSources implements CoordinatorMemberService.
func (s *memberService) AnnounceSources(ctx context.Context, request *coordinatorpb.AnnounceSourcesRequest) (*coordinatorpb.AnnounceSourcesResponse, error) {
	c := s.coordinator
	for c.getHeadGeneration() < request.Generation {
		if err := wait.Sleep(ctx, announcementPollInterval); err != nil {
			return nil, err
		}
	}
	if c.leadership.Load() != nil {
		if err := c.gateways.waitForConfirmations(ctx); err != nil {
			return nil, err
		}
	}
	return &coordinatorpb.AnnounceSourcesResponse{}, nil
}

// getHeadGeneration returns the latest head that this member has read, which a leader's announcement reflects.
func (c *coordinator) getHeadGeneration() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.outbox.head
}
