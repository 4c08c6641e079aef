package coordinator

import (
	"context"
	"io"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/coordinatorpb"
)

// relayService is the far end of the other sites' relays.
type relayService struct {
	coordinatorpb.UnimplementedRelayServiceServer
	coordinator *coordinator
}

// GetFollowedLeader implements RelayService.
func (s relayService) GetFollowedLeader(
	context.Context, *coordinatorpb.GetFollowedLeaderRequest,
) (*coordinatorpb.FollowedLeader, error) {
	state, _ := s.coordinator.group.WatchLeadership()
	return &coordinatorpb.FollowedLeader{Name: state.Leader}, nil
}

// RelayProgress implements RelayService.
func (s relayService) RelayProgress(stream coordinatorpb.RelayService_RelayProgressServer) error {
	c := s.coordinator
	// A follower hears of a leader one commit before that has begun its leadership.
	if c.waitForLeader(stream.Context()).Name != c.node.Name {
		return c.newNotLeaderError()
	}
	ctx, cancel := context.WithCancelCause(stream.Context())
	defer cancel(nil)
	directives := newBatchQueue(func(later, queued *coordinatorpb.RelayedDirective) bool {
		return later.CallId == queued.CallId
	})
	// This goroutine ends after the handler, because only the handler's return interrupts Recv.
	go func() { cancel(s.receiveReports(stream, directives)) }()
	return directives.sendBatches(ctx, progressBatchInterval, func(batch []*coordinatorpb.RelayedDirective) error {
		return stream.Send(&coordinatorpb.RelayedDirectives{Directives: batch})
	})
}

// receiveReports serves each call of stream as if its host had made it. They all end with stream.
func (s relayService) receiveReports(
	stream coordinatorpb.RelayService_RelayProgressServer, directives *batchQueue[*coordinatorpb.RelayedDirective],
) error {
	callByID := map[uint64]*relayedStream{}
	defer func() {
		for _, call := range callByID {
			close(call.reports)
		}
	}()
	for {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		for _, relayed := range batch.Reports {
			call := callByID[relayed.CallId]
			switch {
			case call == nil && relayed.Report != nil:
				call = &relayedStream{id: relayed.CallId, reports: make(chan *genpinv1.HostReport, 1), directives: directives}
				callByID[call.id] = call
				go func() {
					err := s.coordinator.serveProgress(&resumedStream{progressStream: call, first: relayed.Report}, true)
					directives.addMessage(&coordinatorpb.RelayedDirective{CallId: call.id, Error: apierror.FromError(err).ToProto()})
				}()
			case call == nil:
			case relayed.Report == nil:
				close(call.reports)
				delete(callByID, call.id)
			default:
				replaceLatest(call.reports, relayed.Report)
			}
		}
	}
}

// relayedStream presents one call of a RelayProgress stream as a progressStream.
type relayedStream struct {
	id uint64
	// reports holds the latest report, and is closed when the call has ended.
	reports    chan *genpinv1.HostReport
	directives *batchQueue[*coordinatorpb.RelayedDirective]
}

func (s *relayedStream) Recv() (*genpinv1.HostReport, error) {
	report, isOpen := <-s.reports
	if !isOpen {
		return nil, io.EOF
	}
	return report, nil
}

func (s *relayedStream) Send(directive *genpinv1.HostDirective) error {
	s.directives.addMessage(&coordinatorpb.RelayedDirective{CallId: s.id, Directive: directive})
	return nil
}
