package direct

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
)

const (
	// A stream is not read while its running calls weigh maxUnaryWeight. A call weighs the bytes of its request, and
	// at least minCallWeight.
	maxUnaryWeight = 64 << 20
	minCallWeight  = maxUnaryWeight / 1024
	// resultTimeout ends the stream of a client that does not take its results.
	resultTimeout = 10 * time.Second
)

// newUnaryHandler serves a unary method as a stream of genpinv1.CallBatch messages, whose calls run concurrently.
func newUnaryHandler(method grpc.MethodDesc, implementation any) handler {
	serve := func(_ any, stream grpc.ServerStream) error {
		calls := &unaryStream{serverStream: stream.(*serverStream), method: method, implementation: implementation}
		return calls.serveCalls()
	}
	return handler{StreamDesc: grpc.StreamDesc{Handler: serve, ClientStreams: true}}
}

type unaryStream struct {
	*serverStream
	method         grpc.MethodDesc
	implementation any
}

func (s *unaryStream) serveCalls() error {
	var running sync.WaitGroup
	defer running.Wait()
	window := semaphore.NewWeighted(maxUnaryWeight)
	for {
		var batch genpinv1.CallBatch
		if err := s.RecvMsg(&batch); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		for _, call := range batch.Calls {
			weight := min(max(int64(len(call.Request)), minCallWeight), maxUnaryWeight)
			if err := window.Acquire(s.ctx, weight); err != nil {
				return err
			}
			running.Go(func() {
				defer window.Release(weight)
				s.answerCall(call)
			})
		}
	}
}

func (s *unaryStream) answerCall(call *genpinv1.Call) {
	result := &genpinv1.CallResult{Id: call.Id}
	if call.Request != nil {
		response, err := s.runMethod(call)
		if err != nil {
			result.Error = apierror.FromError(err).ToProto()
		} else {
			// The handler may count the response as unsent until it is freed.
			defer response.Free()
			result.Response = response.Materialize()
		}
	}
	defer time.AfterFunc(resultTimeout, func() { s.socket.Close() }).Stop()
	_ = s.SendMsg(&genpinv1.CallResultBatch{Results: []*genpinv1.CallResult{result}}) // RecvMsg sees the same broken connection
}

func (s *unaryStream) runMethod(call *genpinv1.Call) (mem.BufferSlice, error) {
	ctx := s.ctx
	if call.TimeoutMs != 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Duration(call.TimeoutMs)*time.Millisecond)
		defer cancel()
	}
	decodeRequest := func(request any) error {
		return s.Codec.Unmarshal(mem.BufferSlice{mem.SliceBuffer(call.Request)}, request)
	}
	response, err := s.method.Handler(s.implementation, ctx, decodeRequest, nil)
	if err != nil {
		return nil, err
	}
	return s.Codec.Marshal(response)
}
