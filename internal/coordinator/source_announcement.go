package coordinator

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/coordinator/coordinatorpb"
	"github.com/bilmora/genpin/internal/wait"
)

// announcementPollInterval paces the waits of AnnounceSources. The call is rare, and polling spares Confirm a notification.
const announcementPollInterval = 5 * time.Millisecond

// confirmStream has the id and the confirmed_id of the latest request of one Confirm call.
type confirmStream struct{ requestID, confirmedID atomic.Uint64 }

// recordRequest must precede the load of the announcement that answers request.
func (s *confirmStream) recordRequest(request *genpinv1.ConfirmRequest) {
	s.requestID.Store(request.Id)
	s.confirmedID.Store(request.ConfirmedId)
}

// gatewayRegistry is the set of open Confirm calls. The zero value is ready for use.
type gatewayRegistry struct{ streams sync.Map }

func (r *gatewayRegistry) addStream() *confirmStream {
	stream := &confirmStream{}
	r.streams.Store(stream, nil)
	return stream
}

// removeStream also ends every wait for stream.
func (r *gatewayRegistry) removeStream(stream *confirmStream) {
	r.streams.Delete(stream)
	stream.confirmedID.Store(math.MaxUint64)
}

// waitForConfirmations returns once every gateway has applied an answer that was built after the call.
func (r *gatewayRegistry) waitForConfirmations(ctx context.Context) error {
	lastIDs := map[*confirmStream]uint64{}
	for key := range r.streams.Range {
		stream := key.(*confirmStream)
		lastIDs[stream] = stream.requestID.Load()
	}
	for stream, lastID := range lastIDs {
		for stream.confirmedID.Load() <= lastID {
			if err := wait.Sleep(ctx, announcementPollInterval); err != nil {
				return err
			}
		}
	}
	return nil
}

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
