package outbox

import (
	"cmp"
	"context"
	"errors"
	"io"

	"google.golang.org/grpc"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/outbox/router"
)

// maxPipelinedRequests bounds the unanswered requests of one call. Flow control holds back later ones.
const maxPipelinedRequests = 4096

// responseFunc waits for the response to one request.
type responseFunc func(context.Context) (*genpinv1.AppendResponse, error)

// appendPipeline starts the requests of one StreamAppends call, in order.
type appendPipeline struct {
	service *appendService
	// stream and target are those of the first request; all requests must name the same stream.
	stream string
	target *partitionRoute
	// upstream is set once this node forwards the call.
	upstream grpc.BidiStreamingClient[genpinv1.AppendRequest, genpinv1.AppendResponse]
	// receiveUpstream is the responseFunc of every forwarded request.
	receiveUpstream responseFunc
}

// StreamAppends implements AppendService.
func (s *appendService) StreamAppends(call grpc.BidiStreamingServer[genpinv1.AppendRequest, genpinv1.AppendResponse]) error {
	ctx, cancel := context.WithCancel(call.Context())
	defer cancel()
	responses := make(chan responseFunc, maxPipelinedRequests)
	// This goroutine ends after the handler, because only the handler's return interrupts Recv.
	go func() {
		defer close(responses)
		pipeline := appendPipeline{service: s}
		for {
			request, err := call.Recv()
			if errors.Is(err, io.EOF) {
				return
			}
			var waitForResponse responseFunc
			if err == nil {
				waitForResponse, err = pipeline.startRequest(ctx, request)
			}
			if err != nil {
				waitForResponse = func(context.Context) (*genpinv1.AppendResponse, error) { return nil, err }
			}
			select {
			case responses <- waitForResponse:
			case <-ctx.Done():
				return
			}
			if err != nil {
				return
			}
		}
	}()
	for waitForResponse := range responses {
		response, err := waitForResponse(ctx)
		if err == nil {
			err = call.Send(response)
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (p *appendPipeline) startRequest(ctx context.Context, request *genpinv1.AppendRequest) (responseFunc, error) {
	s := p.service
	release, err := s.admission.admitAppend(request)
	if err != nil {
		return nil, err
	}
	defer release()
	if err := s.admission.checkForwardedAppend(ctx, request); err != nil {
		return nil, err
	}
	if p.target == nil {
		p.stream, p.target = request.Stream, s.groups.selectPartition(request.Stream)
	} else if request.Stream != p.stream {
		return nil, apierror.NewInvalidField("stream", request.Stream, "this call carries stream %q", p.stream)
	}
	if p.upstream != nil {
		return p.forwardRequest(request)
	}
	return router.Call(ctx, p.target.Route, func() (responseFunc, error) {
		pending, err := s.startAppend(ctx, p.target.partition, request)
		if err != nil {
			return nil, err
		}
		// No later request may be proposed after a refusal, which ends the call.
		if pending.refusal != nil {
			return nil, pending.confirm(ctx)
		}
		return pending.waitForResponse, nil
	}, func(callContext context.Context, member string, connection *grpc.ClientConn) (responseFunc, error) {
		callContext, cancel := p.target.BindToLeader(callContext, member, connection)
		upstream, err := genpinv1.NewAppendServiceClient(connection).StreamAppends(callContext)
		if err != nil {
			cancel()
			return nil, err
		}
		context.AfterFunc(ctx, cancel)
		address := p.target.GetAddress(member)
		p.upstream, p.receiveUpstream = upstream, func(ctx context.Context) (*genpinv1.AppendResponse, error) {
			response, err := upstream.Recv()
			if err != nil {
				p.target.RecordFailure(member, err)
				return nil, p.target.ConvertError(ctx, err)
			}
			response.LeaderAddress = cmp.Or(response.LeaderAddress, address)
			return response, nil
		}
		return p.forwardRequest(request)
	})
}

func (p *appendPipeline) forwardRequest(request *genpinv1.AppendRequest) (responseFunc, error) {
	p.service.metrics.forwardedRequests.Inc()
	// After io.EOF, Recv returns the cause.
	if err := p.upstream.Send(request); err != nil && !errors.Is(err, io.EOF) {
		return nil, apierror.New(apierror.OutboxUnavailable, "cannot forward to the leader of %s: %v", p.target.Name, err)
	}
	return p.receiveUpstream, nil
}
