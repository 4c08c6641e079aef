package gateway

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	"github.com/bilmora/genpin/internal/direct"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/internal/wire"
)

// maxQueuedBytes bounds what a link holds for a node that does not read. Beyond it the stream ends.
const maxQueuedBytes = 128 << 20

// A link counts as receiving for receiveWindow after bytes have arrived.
const receiveWindow = time.Second

var (
	bidirectionalStream = grpc.StreamDesc{ClientStreams: true, ServerStreams: true}
	errLinkFull         = errors.New("its send queue is full")
)

// link is a stream of encoded messages to one node. After a failure, the next message opens a new stream.
type link struct {
	dialer  *node.Dialer
	name    string
	address string
	method  string
	receive func(response []byte, err error)
	close   context.CancelFunc
	// hasMessages wakes the goroutine that opens streams and writes what send could not.
	hasMessages chan struct{}
	// receivingUntil is the time.Duration after startTime at which receiveWindow ends.
	startTime      time.Time
	receivingUntil atomic.Int64

	mutex       sync.Mutex
	queue       []mem.Buffer
	queuedBytes int
	// sender is set while a direct stream is open.
	sender direct.Sender
	// cancelStream ends the current stream or attempt to open one.
	cancelStream context.CancelCauseFunc
}

func newLink(ctx context.Context, dialer *node.Dialer, name, address, method string, receive func([]byte, error)) *link {
	l := &link{
		dialer: dialer, name: name, address: address, method: method, receive: receive,
		hasMessages: make(chan struct{}, 1), cancelStream: func(error) {}, startTime: time.Now(),
	}
	ctx, l.close = context.WithCancel(ctx)
	go l.run(ctx)
	return l
}

// send takes over message, and does not block. Messages may overtake each other.
func (l *link) send(message mem.Buffer) {
	l.mutex.Lock()
	sender := l.sender
	l.mutex.Unlock()
	if sender != nil && sender.TrySend(message.ReadOnlyData()) {
		message.Free()
		return
	}
	l.mutex.Lock()
	l.queue = append(l.queue, message)
	l.queuedBytes += message.Len()
	if l.queuedBytes > maxQueuedBytes {
		l.cancelStream(errLinkFull)
	}
	l.mutex.Unlock()
	wait.Notify(l.hasMessages)
}

func (l *link) recordRead(int) {
	l.receivingUntil.Store(int64(time.Since(l.startTime) + receiveWindow))
}

func (l *loopLink) IsReceiving() bool {
	return time.Since(l.link.startTime) < time.Duration(l.link.receivingUntil.Load())
}

func (l *link) takeQueue() []mem.Buffer {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	queue := l.queue
	l.queue = nil
	l.queuedBytes = 0
	return queue
}

func (l *link) run(ctx context.Context) {
	for {
		select {
		case <-l.hasMessages:
		case <-ctx.Done():
			return
		}
		streamContext, cancel := context.WithCancelCause(ctx)
		l.mutex.Lock()
		l.cancelStream = cancel
		l.mutex.Unlock()
		cancel(l.runStream(streamContext, cancel))
		if ctx.Err() != nil {
			return
		}
		l.takeQueue()
		l.receive(nil, context.Cause(streamContext))
	}
}

// runStream sends the queued messages on one stream, and returns why that ended.
func (l *link) runStream(ctx context.Context, cancel context.CancelCauseFunc) error {
	connection, err := l.dialer.DialNode(l.name, l.address)
	if err != nil {
		return err
	}
	stream, err := connection.NewStream(ctx, &bidirectionalStream, l.method, direct.OnRead{Notify: l.recordRead})
	if err != nil {
		return err
	}
	sender, _ := stream.(direct.Sender)
	l.setSender(sender)
	defer l.setSender(nil)
	var receiver sync.WaitGroup
	defer receiver.Wait()
	receiver.Go(func() {
		consume := wire.Consumer(func(response []byte) { l.receive(response, nil) })
		for {
			if err := stream.RecvMsg(consume); err != nil {
				cancel(err)
				return
			}
		}
	})
	for {
		for _, message := range l.takeQueue() {
			_ = stream.SendMsg(mem.BufferSlice{message}) // a failure also ends RecvMsg, with the cause
		}
		select {
		case <-l.hasMessages:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (l *link) setSender(sender direct.Sender) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sender = sender
}
