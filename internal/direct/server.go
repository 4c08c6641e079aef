package direct

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"net"
	"net/url"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	maxHeaderBytes = 64 << 10
	// lingerTimeout is how long a finished call waits for the client to take its status and close.
	lingerTimeout = time.Second
	// maxSharedStreams bounds the shared memory of a server to 65 MiB. Further streams stay on their sockets.
	maxSharedStreams = 128
)

// Server serves direct streams on the port of a grpc.Server, to which it is given as grpc.Creds.
type Server struct {
	credentials.TransportCredentials
	encoding Encoding
	admit    AdmitFunc
	handlers map[string]handler

	ctx     context.Context
	cancel  context.CancelFunc
	mutex   sync.Mutex // orders the start of a call against Stop
	running sync.WaitGroup
	// sharingPermits has one for each stream that may still share memory.
	sharingPermits *semaphore.Weighted
}

type handler struct {
	grpc.StreamDesc
	implementation any
}

// AdmitFunc runs before each stream, with the peer and the metadata in ctx. It returns the stream's context, which must
// derive from ctx, or a refusal.
type AdmitFunc func(ctx context.Context, method string) (context.Context, error)

// NewServer wraps the credentials of a gRPC server.
func NewServer(inner credentials.TransportCredentials, encoding Encoding, admit AdmitFunc) *Server {
	s := &Server{TransportCredentials: inner, encoding: encoding, admit: admit, handlers: map[string]handler{}}
	s.sharingPermits = semaphore.NewWeighted(maxSharedStreams)
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s
}

// RegisterService adds the methods of a service. It must be called before serving.
func (s *Server) RegisterService(service *grpc.ServiceDesc, implementation any) {
	for _, method := range service.Streams {
		s.handlers["/"+service.ServiceName+"/"+method.StreamName] = handler{method, implementation}
	}
	for _, method := range service.Methods {
		s.handlers["/"+service.ServiceName+"/"+method.MethodName] = newUnaryHandler(method, implementation)
	}
}

// Stop ends all calls and waits for their handlers.
func (s *Server) Stop() {
	s.mutex.Lock()
	s.cancel()
	s.mutex.Unlock()
	s.running.Wait()
}

// ServerHandshake takes over a connection that starts with the preface, and passes any other on to gRPC.
func (s *Server) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	socket := newSocket(raw)
	conn, authInfo, err := s.TransportCredentials.ServerHandshake(socket)
	if err != nil {
		return nil, nil, err
	}
	start := make([]byte, len(preface))
	if _, err := io.ReadFull(conn, start); err != nil {
		return nil, nil, err
	}
	if string(start) != preface {
		return &prefixedConn{conn, start, localAddress{raw.LocalAddr(), raw}}, authInfo, nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.ctx.Err(); err != nil {
		return nil, nil, err
	}
	s.running.Go(func() {
		defer socket.Close()
		call := &serverStream{stream: stream{Encoding: s.encoding, socket: socket, conn: conn, reader: bufio.NewReaderSize(conn, initialReadBufferBytes)}}
		client := &peer.Peer{Addr: raw.RemoteAddr(), LocalAddr: localAddress{raw.LocalAddr(), socket}, AuthInfo: authInfo}
		call.ctx, call.cancel = context.WithCancelCause(peer.NewContext(context.Background(), client))
		// The connection closes first, so that the client sees UNAVAILABLE and not the handler's CANCELLED.
		defer context.AfterFunc(s.ctx, func() {
			socket.Close()
			call.cancel(nil)
		})()
		call.finish(s.runCall(call))
	})
	return nil, nil, credentials.ErrConnDispatched
}

func (s *Server) runCall(call *serverStream) error {
	var header url.Values
	timeout := time.AfterFunc(handshakeTimeout, func() { call.socket.Close() })
	err := call.readFrame(maxHeaderBytes, func(_ byte, data []byte) (err error) {
		header, err = url.ParseQuery(string(data))
		return err
	})
	timeout.Stop()
	method := header.Get(methodKey)
	if err == nil {
		var admitted context.Context
		if admitted, err = s.admit(metadata.NewIncomingContext(call.ctx, metadata.MD(header)), method); err == nil {
			call.ctx = admitted
		}
	}
	var channel *sharedChannel
	if err == nil && call.socket.raw != nil {
		channel = s.acceptOffer(call.socket, header.Get(sharingKey))
	}
	if channel != nil {
		defer s.sharingPermits.Release(1)
	}
	answer := preface
	if header.Get(compressionKey) == compressionName {
		answer = compressionPreface
		call.isCompressed = true
		call.hasKeepalive = header.Has(keepaliveKey)
	}
	_, writeErr := io.WriteString(call.conn, answer)
	call.socket.shareMemory(channel)
	if writeErr != nil || err != nil {
		return cmp.Or(err, writeErr)
	}
	selected, exists := s.handlers[method]
	if !exists {
		return status.Errorf(codes.Unimplemented, "unknown method %q", method)
	}
	if call.hasKeepalive {
		go call.runKeepalive(false)
	}
	call.hasSingleRequest = !selected.ClientStreams
	err = selected.Handler(selected.implementation, call)
	// A handler that receives on another goroutine may have seen only the end of its context.
	if oversized, isOversized := getEndStatus(call.ctx).(sizeError); isOversized { //nolint:errorlint // a cause is never wrapped
		return apierror.NewLimitExceeded("message", oversized.size, oversized.maxBytes, "bytes")
	}
	return err
}

// acceptOffer returns nil, or a channel that holds one of sharingPermits.
func (s *Server) acceptOffer(conn net.Conn, offer string) *sharedChannel {
	if !s.sharingPermits.TryAcquire(1) {
		return nil
	}
	channel := acceptSharingOffer(conn, offer)
	if channel == nil {
		s.sharingPermits.Release(1)
	}
	return channel
}

// localAddress carries its connection through gRPC to the handlers.
type localAddress struct {
	net.Addr
	conn net.Conn
}

// GetConnection returns the connection of a call that a Server has accepted, direct or over HTTP/2, or nil.
func GetConnection(ctx context.Context) net.Conn {
	client, exists := peer.FromContext(ctx)
	if !exists {
		return nil
	}
	address, _ := client.LocalAddr.(localAddress)
	return address.conn
}

// prefixedConn returns the bytes that were read to identify the protocol, then the rest.
type prefixedConn struct {
	net.Conn
	prefix  []byte
	address localAddress
}

func (c *prefixedConn) LocalAddr() net.Addr { return c.address }

func (c *prefixedConn) Read(buffer []byte) (int, error) {
	if len(c.prefix) == 0 {
		return c.Conn.Read(buffer)
	}
	count := copy(buffer, c.prefix)
	c.prefix = c.prefix[count:]
	return count, nil
}

// serverStream is a grpc.ServerStream that discards header and trailer metadata. Its context ends when a
// read or write finds the connection broken.
type serverStream struct {
	stream
	hasSingleRequest bool
	// readMutex is needed because a goroutine of the handler may still be receiving when the call finishes.
	readMutex wait.Mutex
}

func (*serverStream) SetHeader(metadata.MD) error  { return nil }
func (*serverStream) SendHeader(metadata.MD) error { return nil }
func (*serverStream) SetTrailer(metadata.MD)       {}

func (s *serverStream) SendMsg(message any) error {
	data, err := s.Codec.Marshal(message)
	if err == nil {
		err = s.writeFrame(kindMessage, data)
	}
	if err != nil {
		return s.fail(err)
	}
	return nil
}

func (s *serverStream) RecvMsg(message any) error {
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	return s.readFrame(s.MaxMessageBytes, func(kind byte, data []byte) error {
		if s.ctx.Err() != nil {
			return getEndStatus(s.ctx)
		}
		if kind == kindEnd || s.hasSingleRequest {
			// The handler receives nothing more, so something else must notice that the client is gone.
			go s.waitForClose()
		}
		if kind == kindEnd {
			return io.EOF
		}
		return s.decodeMessage(kind, data, message)
	})
}

func (s *serverStream) waitForClose() {
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	_, _ = s.reader.WriteTo(io.Discard)
	s.cancel(nil)
}

// finish sends the status. Closing a socket with unread data resets the connection, which can destroy
// what was sent before, so it then reads until the client closes.
func (s *serverStream) finish(err error) {
	s.cancel(nil)
	defer time.AfterFunc(lingerTimeout, func() { s.socket.Close() }).Stop()
	result, isStatus := status.FromError(err)
	if !isStatus {
		result = status.FromContextError(err)
	}
	if encoded, err := proto.Marshal(result.Proto()); err == nil && s.writeFrame(kindEnd, mem.BufferSlice{mem.SliceBuffer(encoded)}) == nil {
		s.waitForClose()
	}
}
