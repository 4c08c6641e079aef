// Package direct carries one gRPC stream on a TCP connection of its own, with no goroutine between the
// caller and the socket: SendMsg writes and RecvMsg reads. HTTP/2 hands every message to a writer goroutine
// and from a reader goroutine, and on busy streams those wake-ups cost more than the work itself
// (journal/direct-streams.md). Generated clients and handlers run unchanged on either transport.
//
// The connection goes to the gRPC port, with the same TLS. The client sends the preface and a header frame;
// the server answers with the preface. Any other answer means that the server speaks only gRPC. Then
// both send message frames, and each ends with an end frame; the server's holds the status.
// A frame is a kind byte, a big-endian 32-bit length, and that many bytes. TCP is the flow control.
//
// If both ends are on one Linux machine, the header frame offers shared memory (sharingOffer). The same bytes, with the
// same TLS, then pass through a ring for each direction, and through the connection only when that is full (ring).
package direct

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"github.com/bilmora/genpin/internal/wait"
)

// preface differs from HTTP/2's in its first byte, and is as long, so a gRPC server rejects it at once.
const preface = "genpin direct stream 1\r\n"

const (
	kindHeader byte = iota + 1
	kindMessage
	kindEnd
	kindCompressedMessage
	kindKeepalive
)

const (
	frameHeaderBytes = 5
	// A stream reads into initialReadBufferBytes until it has filled that buffer maxFilledCount times. Most of a gateway's
	// streams never do.
	maxFilledCount         = 32
	initialReadBufferBytes = 4 << 10
	readBufferBytes        = 64 << 10
	// From this size on, a second system call is cheaper than copying a message behind its header.
	uncopiedMessageBytes = 16 << 10
)

// Encoding says how both ends encode messages.
type Encoding struct {
	Codec           encoding.CodecV2
	MaxMessageBytes int
}

// stream is what both ends share.
type stream struct {
	Encoding
	ctx    context.Context
	cancel context.CancelCauseFunc
	socket *socket
	conn   net.Conn // socket, or TLS on top of it
	reader *bufio.Reader
	// filledCount reads have filled the buffer of reader.
	filledCount int
	// isCompressed is set by the handshake of a Bulk call.
	isCompressed bool
	// hasKeepalive is set by the handshake of a Keepalive call.
	hasKeepalive bool

	writeMutex wait.Mutex
	header     [frameHeaderBytes]byte
}

func (s *stream) Context() context.Context { return s.ctx }

// encodeFrame returns a buffer of the pool with a frame of data, which it frees.
func (s *stream) encodeFrame(kind byte, data mem.BufferSlice) *[]byte {
	defer data.Free()
	frame := BufferPool.Get(frameHeaderBytes + data.Len())
	putFrameHeader(*frame, kind, data.Len())
	data.CopyTo((*frame)[frameHeaderBytes:])
	return frame
}

func putFrameHeader(header []byte, kind byte, size int) {
	header[0] = kind
	binary.BigEndian.PutUint32(header[1:], uint32(size))
}

func (s *stream) writeFrame(kind byte, data mem.BufferSlice) error {
	if data.Len() >= uncopiedMessageBytes {
		isRemote := s.socket.shared.Load() == nil
		if s.isCompressed && isRemote && kind == kindMessage && len(data) == 1 && data.Len() >= minCompressedBytes {
			defer data.Free()
			return s.writeCompressedFrame(data[0].ReadOnlyData())
		}
		return s.writeUncopiedFrame(kind, data)
	}
	frame := s.encodeFrame(kind, data)
	defer BufferPool.Put(frame)
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	_, err := s.conn.Write(*frame)
	return err
}

// writeUncopiedFrame frees each buffer of data as soon as it is written.
func (s *stream) writeUncopiedFrame(kind byte, data mem.BufferSlice) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	putFrameHeader(s.header[:], kind, data.Len())
	s.socket.hasMoreToWrite.Store(true)
	_, err := s.conn.Write(s.header[:])
	s.socket.hasMoreToWrite.Store(false)
	for _, buffer := range data {
		if err == nil {
			_, err = s.conn.Write(buffer.ReadOnlyData())
		}
		buffer.Free()
	}
	return err
}

// readFrame passes the next frame to consume, which must not retain data. An error of the connection is
// converted to a status.
func (s *stream) readFrame(maxBytes int, consume func(kind byte, data []byte) error) error {
	s.maybeGrowReader()
	header, err := s.reader.Peek(frameHeaderBytes)
	for err == nil && s.hasKeepalive && header[0] == kindKeepalive {
		_, _ = s.reader.Discard(frameHeaderBytes) // Peek has buffered them
		header, err = s.reader.Peek(frameHeaderBytes)
	}
	if err != nil {
		return s.fail(err)
	}
	kind, size := header[0], int(binary.BigEndian.Uint32(header[1:]))
	if size > maxBytes {
		return s.fail(sizeError{size, maxBytes})
	}
	if s.reader.Buffered() == s.reader.Size() {
		s.filledCount++
	}
	_, _ = s.reader.Discard(frameHeaderBytes) // Peek has buffered them
	var data []byte
	if size <= s.reader.Size() {
		data, err = s.reader.Peek(size)
		_, _ = s.reader.Discard(len(data))
	} else {
		buffer := BufferPool.Get(size)
		defer BufferPool.Put(buffer)
		data = *buffer
		_, err = io.ReadFull(s.reader, data)
	}
	if err != nil {
		return s.fail(err)
	}
	if kind == kindCompressedMessage && s.isCompressed {
		return s.consumeCompressedFrame(data, maxBytes, consume)
	}
	return consume(kind, data)
}

// maybeGrowReader replaces a reader whose initial buffer has been too small.
func (s *stream) maybeGrowReader() {
	if s.filledCount >= maxFilledCount && s.reader.Size() < readBufferBytes {
		buffered, _ := s.reader.Peek(s.reader.Buffered()) // it reads nothing
		s.reader = bufio.NewReaderSize(io.MultiReader(bytes.NewReader(buffered), s.conn), readBufferBytes)
	}
}

// sizeError reports a received message above the limit.
type sizeError struct{ size, maxBytes int }

func (e sizeError) GRPCStatus() *status.Status {
	return status.Newf(codes.ResourceExhausted, "received a message of %d bytes: the limit is %d", e.size, e.maxBytes)
}

func (e sizeError) Error() string { return e.GRPCStatus().String() }

func (s *stream) decodeMessage(kind byte, data []byte, message any) error {
	if kind != kindMessage {
		return s.fail(status.Errorf(codes.Internal, "received a frame of kind %d, expected %d", kind, kindMessage))
	}
	if err := s.Codec.Unmarshal(mem.BufferSlice{mem.SliceBuffer(data)}, message); err != nil {
		return s.fail(status.Errorf(codes.Internal, "decode %T: %v", message, err))
	}
	return nil
}

// fail ends the stream and returns the status of its first failure.
func (s *stream) fail(err error) error {
	if _, isStatus := status.FromError(err); !isStatus {
		err = status.Errorf(codes.Unavailable, "direct stream to %s: %v", s.socket.RemoteAddr(), err)
	}
	s.cancel(endedError{err})
	return getEndStatus(s.ctx)
}

// endedError is the cause of a stream's context when the stream itself ended, not its parent context.
type endedError struct{ error }

func getEndStatus(ctx context.Context) error {
	if ended, ok := context.Cause(ctx).(endedError); ok { //nolint:errorlint // a cause is never wrapped
		return ended.error
	}
	return status.FromContextError(ctx.Err()).Err()
}
