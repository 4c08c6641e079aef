package gateway

import (
	"context"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	"github.com/bilmora/genpin/internal/direct"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/wire"
)

// maxQueuedMessages bounds what a link holds for a node that does not read.
const maxQueuedMessages = 512

var bidirectionalStream = grpc.StreamDesc{ClientStreams: true, ServerStreams: true}

// link is an executor.Link over a gRPC stream. After a failure, the next message opens a new stream.
type link struct {
	dialer                *node.Dialer
	name, address, method string
	receive               func(response []byte, err error)
	queue                 chan mem.Buffer
	cancel                context.CancelFunc
	// stream is set while a direct stream is open; Send then writes on the caller's goroutine if it can.
	stream atomic.Pointer[direct.ClientStream]
}

func newLink(ctx context.Context, dialer *node.Dialer, name, address, method string, receive func([]byte, error)) *link {
	ctx, cancel := context.WithCancel(ctx)
	l := &link{dialer: dialer, name: name, address: address, method: method, receive: receive, queue: make(chan mem.Buffer, maxQueuedMessages), cancel: cancel}
	go l.run(ctx)
	return l
}

func (l *link) Send(message []byte, mayWrite bool) bool {
	if stream := l.stream.Load(); mayWrite && stream != nil && len(l.queue) == 0 && stream.TrySend(message) {
		return true
	}
	select {
	case l.queue <- mem.Copy(message, direct.BufferPool):
		return true
	default:
		return false
	}
}

func (l *link) Close() { l.cancel() }

func (l *link) run(ctx context.Context) {
	for {
		select {
		case first := <-l.queue:
			err := l.runStream(ctx, first)
			if ctx.Err() != nil {
				return
			}
			for len(l.queue) > 0 {
				<-l.queue
			}
			l.receive(nil, err)
		case <-ctx.Done():
			return
		}
	}
}

// runStream sends first and the queued messages on one stream, and returns why that ended.
func (l *link) runStream(ctx context.Context, first mem.Buffer) error {
	connection, err := l.dialer.DialNode(l.name, l.address)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := connection.NewStream(ctx, &bidirectionalStream, l.method)
	if err != nil {
		return err
	}
	if directStream, ok := stream.(*direct.ClientStream); ok {
		l.stream.Store(directStream)
		defer l.stream.Store(nil)
	}
	ended := make(chan error, 1)
	go func() {
		var response wire.Message
		for {
			if err := stream.RecvMsg(&response); err != nil {
				ended <- err
				return
			}
			l.receive(response, nil)
		}
	}()
	// A failed send also ends RecvMsg, with the cause.
	for message := first; stream.SendMsg(mem.BufferSlice{message}) == nil; {
		select {
		case message = <-l.queue:
		case err := <-ended:
			return err
		}
	}
	return <-ended
}
