package direct

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"syscall"

	"github.com/bilmora/genpin/internal/wire"
)

const (
	// polledWakeBytes is how much a polled socket must hold to wake a goroutine nevertheless.
	polledWakeBytes       = 64 << 10
	maxRetainedFrameBytes = 1 << 20
)

// Receiver takes the encoded messages of a ClientStream in place of RecvMsg, either when they arrive or when its
// owner polls. Waking a thread is the larger part of a small message's cost, for the sender as well, so an owner
// that runs periodically anyway saves that by polling. See journal/gateway-polling.md.
type Receiver struct {
	stream  *ClientStream
	consume func(message []byte)

	// mutex is held while the socket is read. frames begins with the first frame that was not consumed.
	mutex  sync.Mutex
	frames []byte
}

// NewReceiver returns a Receiver that passes each message to consume, in order, and one at a time. consume must
// neither block nor retain the message. The stream must be on a TCP connection.
func (s *ClientStream) NewReceiver(consume func(message []byte)) *Receiver {
	s.socket.isNonBlocking = true
	return &Receiver{stream: s, consume: consume}
}

// Run receives messages until the stream ends, and returns what RecvMsg would. consume is not called afterwards.
func (r *Receiver) Run() error {
	err := r.stream.socket.raw.Read(func(uintptr) (isDone bool) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.drainSocket()
		return r.stream.ctx.Err() != nil
	})
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.stream.fail(err)
}

// SetPolled says whether the owner calls Poll whenever it expects a message. Small messages then wait for that call.
func (r *Receiver) SetPolled(isPolled bool) {
	wakeBytes := 1
	if isPolled {
		wakeBytes = polledWakeBytes
	}
	// It fails only for a closed connection, which Run reports.
	_ = r.stream.socket.raw.Control(func(descriptor uintptr) { setWakeThreshold(descriptor, wakeBytes) })
}

// Poll consumes the messages that have arrived, unless Run is doing so. It does not block.
func (r *Receiver) Poll() {
	if r.mutex.TryLock() {
		defer r.mutex.Unlock()
		r.drainSocket()
	}
}

func (r *Receiver) drainSocket() {
	for s := r.stream; s.ctx.Err() == nil; {
		r.frames = slices.Grow(r.frames, readBufferBytes)
		count, readErr := s.reader.Read(r.frames[len(r.frames):cap(r.frames)])
		r.frames = r.frames[:len(r.frames)+count]
		if err := cmp.Or(r.consumeFrames(), readErr); errors.Is(err, syscall.EAGAIN) {
			return
		} else if err != nil {
			_ = s.fail(err) // this closes the connection, which ends Run
		}
	}
}

func (r *Receiver) consumeFrames() error {
	rest := r.frames
	for len(rest) >= frameHeaderBytes {
		kind, size, err := decodeFrameHeader(rest, r.stream.MaxMessageBytes)
		if err != nil {
			return err
		}
		if len(rest) < frameHeaderBytes+size {
			break
		}
		data := rest[frameHeaderBytes:][:size]
		switch rest = rest[frameHeaderBytes+size:]; kind {
		case kindMessage:
			r.consume(data)
		case kindEnd:
			return r.stream.handleEnd(data)
		default:
			return newKindError(kind)
		}
	}
	if len(rest) < len(r.frames) {
		r.frames = append(wire.Recycle(r.frames, maxRetainedFrameBytes), rest...)
	}
	return nil
}
