package client

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/direct"
	"github.com/bilmora/genpin/internal/wait"
)

// readStream is one StreamContexts call. The multiplexer's mutex guards its fields.
type readStream struct {
	cancel context.CancelFunc
	// call is nil until the stream is open.
	call   grpc.ClientStream
	unsent requestQueue
	meter  transferMeter
	// isSending is set while one goroutine opens the stream or sends on it. Requests that arrive meanwhile share a message.
	isSending bool
	// cancelCheck is nil unless the stream is being checked.
	cancelCheck context.CancelFunc
}

// readMultiplexer runs a readRouter on one stream for each gateway. Nothing is handed between goroutines: the caller
// of a read writes it to the socket, and the goroutine that receives a result calls the callback.
type readMultiplexer struct {
	startTime time.Time
	// streamFailures is notified when a stream fails.
	streamFailures chan struct{}

	mutex       sync.Mutex
	gateways    []*endpoint
	router      *readRouter
	streams     []*readStream // by gateway; nil while there is none
	completions []completion
	timer       *time.Timer
	timerTime   time.Duration
	isClosed    bool
}

func newReadMultiplexer(gateways []*endpoint) *readMultiplexer {
	m := &readMultiplexer{gateways: slices.Clone(gateways), streamFailures: make(chan struct{}, 1), startTime: time.Now(), streams: make([]*readStream, len(gateways)), timerTime: never}
	addresses := make([]string, len(gateways))
	for i, gateway := range gateways {
		addresses[i] = gateway.address
	}
	m.router = newReadRouter(addresses, m, rand.New(rand.NewPCG(rand.Uint64(), 0)))
	m.timer = time.AfterFunc(never, m.handleTimer)
	return m
}

// update calls the router under the mutex, and then performs the actions that this produced.
func (m *readMultiplexer) update(callRouter func(now time.Duration)) {
	type message struct {
		stream  *readStream
		encoded []byte
	}
	messages := make([]message, 0, 4)
	completions := make([]completion, 0, 16)

	m.mutex.Lock()
	now := time.Since(m.startTime)
	callRouter(now)
	wakeTime := m.router.getWakeTime()
	if wakeTime < m.timerTime {
		m.timerTime = wakeTime
		m.timer.Reset(wakeTime - now)
	}
	for _, stream := range m.streams {
		if stream != nil && !stream.isSending && !stream.unsent.isEmpty() {
			stream.isSending = true
			messages = append(messages, message{stream, stream.unsent.takeMessage()})
		}
	}
	completions = append(completions, m.completions...)
	clear(m.completions)
	m.completions = m.completions[:0]
	m.mutex.Unlock()

	for _, next := range messages {
		m.sendWithoutBlocking(next.stream, next.encoded)
	}
	runCompletions(completions)
}

func (m *readMultiplexer) startReads(reads ...*pendingRead) {
	m.update(func(now time.Duration) {
		if !m.isClosed {
			m.router.startReads(reads, now)
			return
		}
		for _, read := range reads {
			m.router.finishRead(read, nil, ErrClosed)
		}
	})
}

// updateDistances gives the router what the survey has measured.
func (m *readMultiplexer) updateDistances() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.updateRouterLocked()
}

func (m *readMultiplexer) updateRouterLocked() {
	for index, distance := range listDistances(m.gateways) {
		m.router.gateways[index].distance = distance
		m.router.gateways[index].isRemoved = m.gateways[index].isRemoved.Load()
	}
}

func (m *readMultiplexer) abandonRead(read *pendingRead) *Error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.router.abandonRead(read)
}

func (m *readMultiplexer) handleTimer() {
	m.update(func(now time.Duration) {
		m.timerTime = never
		m.router.handleTime(now)
	})
}

func (m *readMultiplexer) close() {
	m.update(func(time.Duration) {
		m.isClosed = true
		m.router.failAll(ErrClosed)
		m.timer.Stop()
	})
}

func (m *readMultiplexer) sendRead(gateway int, read *pendingRead, now time.Duration) {
	if m.streams[gateway] == nil {
		ctx, cancel := context.WithCancel(context.Background())
		m.streams[gateway] = &readStream{cancel: cancel, isSending: true, meter: transferMeter{endpoint: m.gateways[gateway]}}
		go m.runStream(m.streams[gateway].meter.bindContext(ctx), gateway, m.streams[gateway])
	}
	m.streams[gateway].unsent.addRead(read, now)
}

func (m *readMultiplexer) sendPing(gateway int) {
	m.streams[gateway].meter.takeSample()
	m.streams[gateway].unsent.addPing()
}

func (m *readMultiplexer) hasMovedBytes(gateway int) bool {
	return m.streams[gateway].meter.hasMovedBytes()
}

func (m *readMultiplexer) closeStream(gateway int) {
	stream := m.streams[gateway]
	if stream == nil {
		return
	}
	if !m.isClosed {
		m.gateways[gateway].avoid() // its gRPC connection is probably affected too
		wait.Notify(m.streamFailures)
	}
	stream.cancel()
	stream.endCheck()
	m.streams[gateway] = nil
}

func (m *readMultiplexer) completeRead(read *pendingRead, encodedResponse []byte, err error) {
	m.completions = append(m.completions, completion{read.callback, encodedResponse, err})
}

// sendWithoutBlocking sends one message, and leaves any further work to a goroutine. The caller has set stream.isSending.
func (m *readMultiplexer) sendWithoutBlocking(stream *readStream, encoded []byte) {
	call, isDirect := stream.call.(*direct.ClientStream)
	if isDirect && call.TrySend(encoded) {
		encoded = m.takeNextMessage(stream, encoded)
	}
	if encoded != nil {
		go m.sendAll(stream, encoded)
	}
}

// sendAll sends encoded and then the stream's queue, until that is empty.
func (m *readMultiplexer) sendAll(stream *readStream, encoded []byte) {
	for ; encoded != nil; encoded = m.takeNextMessage(stream, nil) {
		if stream.call.SendMsg(encodedMessage(encoded)) != nil {
			return // runStream gets the cause
		}
	}
}

// takeNextMessage returns nil, and clears stream.isSending, if there is none. The queue reuses the memory of spare.
func (m *readMultiplexer) takeNextMessage(stream *readStream, spare []byte) []byte {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	stream.unsent.recycle(spare)
	if !stream.unsent.isEmpty() {
		stream.unsent.dropExpired(time.Since(m.startTime))
	}
	if stream.unsent.isEmpty() {
		stream.isSending = false
		return nil
	}
	return stream.unsent.takeMessage()
}

func (s *readStream) openCall(ctx context.Context) (grpc.ClientStream, error) {
	description := &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}
	return s.meter.endpoint.connection.NewStream(ctx, description, genpinv1.ReadService_StreamContexts_FullMethodName)
}

// runStream opens a stream, and receives its results until it fails.
func (m *readMultiplexer) runStream(ctx context.Context, gateway int, stream *readStream) {
	call, err := stream.openCall(ctx)
	if err == nil {
		m.mutex.Lock()
		stream.call = call
		m.mutex.Unlock()
		go m.sendAll(stream, m.takeNextMessage(stream, nil))
		err = m.receiveResults(gateway, stream)
	}
	if errors.Is(err, io.EOF) {
		err = &Error{Code: codes.Unavailable, Message: stream.meter.endpoint.address + " ended the call"}
	}
	m.update(func(now time.Duration) {
		if m.streams[gateway] == stream {
			m.router.handleStreamEnd(gateway, convertStreamReset(apierror.FromError(err)), now)
		}
	})
}

func (m *readMultiplexer) receiveResults(gateway int, stream *readStream) error {
	var batch resultBatch
	consume := messageConsumer(func(message []byte) error {
		if err := batch.decode(message); err != nil {
			return err
		}
		m.update(func(now time.Duration) {
			if m.streams[gateway] == stream {
				stream.endCheck()
				m.router.handleMessage(gateway, batch, now)
			}
		})
		clear(batch.results)
		return nil
	})
	for {
		if err := stream.call.RecvMsg(consume); err != nil {
			return err
		}
	}
}
