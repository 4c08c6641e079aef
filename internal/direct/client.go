package direct

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"maps"
	"net"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	statuspb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/bilmora/genpin/internal/wait"
)

const (
	handshakeTimeout = 3 * time.Second
	reconnectDelay   = 20 * time.Millisecond
	// methodKey holds the method in the header frame, which is a URL query string.
	methodKey = ":path"
	// sharingKey holds an offer of shared memory.
	sharingKey = ":shared-memory"
)

var (
	errUnsupported      = errors.New("the server speaks only gRPC")
	errHandshakeTimeout = errors.New("the handshake timed out")
)

// Client opens direct streams to one server.
type Client struct {
	Encoding
	Dial func(context.Context) (net.Conn, error)
	// TLS is nil for plain TCP. It needs a ServerName.
	TLS *tls.Config
	// Headers are the metadata of every stream, in addition to that of its context.
	Headers map[string]string
	// IsDirect selects the methods that leave gRPC.
	IsDirect func(method string) bool

	isClosed    atomic.Bool
	connections sync.Map // of net.Conn
}

// Close closes the open streams, and refuses new ones.
func (c *Client) Close() {
	c.isClosed.Store(true)
	for conn := range c.connections.Range {
		conn.(net.Conn).Close()
	}
}

// OnRead is the option of a call whose RecvMsg calls Notify whenever bytes arrive, so that a timeout can tell a large
// message on a slow link from silence.
type OnRead struct {
	grpc.EmptyCallOption
	Notify func(byteCount int)
}

// InterceptStream is a grpc.StreamClientInterceptor. Of the call options, only Bulk, Keepalive, OnRead and grpc.WaitForReady apply to a direct stream.
func (c *Client) InterceptStream(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn,
	method string, streamer grpc.Streamer, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	isBulk := slices.Contains(options, grpc.CallOption(Bulk{}))
	for isBulk || c.IsDirect(method) {
		opened, err := c.openStream(ctx, method, streamOptions{
			isBulk: isBulk, needsKeepalive: slices.Contains(options, grpc.CallOption(Keepalive{})), isLongLived: true,
		})
		if err == nil {
			for _, option := range options {
				if onRead, isOnRead := option.(OnRead); isOnRead {
					opened.socket.notifyRead = onRead.Notify
				}
			}
			return opened, nil
		} else if errors.Is(err, errUnsupported) {
			break
		} else if !slices.Contains(options, grpc.WaitForReady(true)) || c.isClosed.Load() {
			return nil, err
		}
		if wait.Sleep(ctx, reconnectDelay) != nil {
			return nil, status.FromContextError(ctx.Err()).Err()
		}
	}
	return streamer(ctx, description, connection, method, options...)
}

type streamOptions struct {
	isBulk, needsKeepalive bool
	// isLongLived makes shared memory worth its setup.
	isLongLived bool
}

func (c *Client) openStream(ctx context.Context, method string, options streamOptions) (*ClientStream, error) {
	deadline := time.Now().Add(handshakeTimeout)
	dialContext, cancelDial := context.WithDeadline(ctx, deadline)
	defer cancelDial()
	conn, err := c.Dial(dialContext)
	if ctx.Err() != nil && err != nil {
		return nil, status.FromContextError(ctx.Err()).Err()
	} else if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	s := &ClientStream{stream{Encoding: c.Encoding, socket: newSocket(conn)}}
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	c.connections.Store(s.socket, nil)
	context.AfterFunc(s.ctx, func() {
		s.socket.Close()
		c.connections.Delete(s.socket)
	})
	if c.isClosed.Load() {
		return nil, s.fail(net.ErrClosed)
	}
	timeout := time.AfterFunc(time.Until(deadline), func() { _ = s.fail(errHandshakeTimeout) })
	defer timeout.Stop()
	s.conn = s.socket
	if c.TLS != nil {
		config := c.TLS.Clone()
		config.NextProtos = []string{"h2"} // the port is gRPC's, which accepts no other
		s.conn = tls.Client(s.socket, config)
	}
	s.reader = bufio.NewReaderSize(s.conn, initialReadBufferBytes)

	header := url.Values{}
	outgoing, _ := metadata.FromOutgoingContext(ctx)
	maps.Copy(header, outgoing)
	header.Set(methodKey, method)
	for key, value := range c.Headers {
		header.Set(key, value)
	}
	if options.isBulk {
		header.Set(compressionKey, compressionName)
	}
	if options.needsKeepalive {
		header.Set(keepaliveKey, "")
	}
	var offer *sharingOffer
	if options.isLongLived && s.socket.raw != nil {
		offer = newSharingOffer(conn)
	}
	if offer != nil {
		defer offer.close()
		header.Set(sharingKey, offer.header)
	}
	if _, err = io.WriteString(s.conn, preface); err == nil {
		err = s.writeFrame(kindHeader, mem.BufferSlice{mem.SliceBuffer(header.Encode())})
	}
	var answer []byte
	if err == nil {
		answer, err = s.reader.Peek(len(preface))
	}
	s.isCompressed = string(answer) == compressionPreface
	if string(answer) != preface && !s.isCompressed {
		// A proxy whose target is down closes without an answer, and HTTP/2 would notice silence much later.
		if s.ctx.Err() != nil || options.needsKeepalive && len(answer) == 0 {
			return nil, s.fail(err)
		}
		s.cancel(nil)
		return nil, errUnsupported
	}
	_, _ = s.reader.Discard(len(preface)) // Peek has buffered them
	if offer != nil {
		s.socket.shareMemory(offer.receiveChannel())
	}
	// After a pause of this process, the answer and the timeout are both due, and the timeout closes the socket.
	if !timeout.Stop() {
		return nil, s.fail(errHandshakeTimeout)
	}
	if s.hasKeepalive = options.needsKeepalive && s.isCompressed; s.hasKeepalive {
		go s.runKeepalive(true)
	}
	return s, nil
}

// ClientStream is a grpc.ClientStream without header and trailer metadata.
type ClientStream struct{ stream }

// Header returns nothing.
func (*ClientStream) Header() (metadata.MD, error) { return nil, nil }

// Trailer returns nothing.
func (*ClientStream) Trailer() metadata.MD { return nil }

// CloseSend tells the server that no message follows.
func (s *ClientStream) CloseSend() error {
	_ = s.writeFrame(kindEnd, nil) // RecvMsg reports a broken connection
	return nil
}

// SendMsg blocks while the socket is full. As in gRPC, io.EOF means that RecvMsg has the cause.
func (s *ClientStream) SendMsg(message any) error {
	data, err := s.Codec.Marshal(message)
	if err != nil {
		return s.fail(status.Errorf(codes.Internal, "encode %T: %v", message, err))
	}
	if s.writeFrame(kindMessage, data) != nil {
		return io.EOF
	}
	return nil
}

// RecvMsg returns io.EOF after a successful end, and otherwise a status.
func (s *ClientStream) RecvMsg(message any) error {
	if s.ctx.Err() != nil {
		return getEndStatus(s.ctx)
	}
	return s.readFrame(s.MaxMessageBytes, func(kind byte, data []byte) error {
		if kind != kindEnd {
			return s.decodeMessage(kind, data, message)
		}
		var result statuspb.Status
		if err := proto.Unmarshal(data, &result); err != nil {
			return s.fail(err)
		}
		if result.Code != int32(codes.OK) {
			return s.fail(status.ErrorProto(&result))
		}
		s.cancel(endedError{io.EOF})
		return io.EOF
	})
}
