package client

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding"
	protocodec "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/direct"
)

const (
	flowControlWindowBytes = 16 << 20
	socketBufferBytes      = 256 << 10
)

// directMethods include GetEndpoints, so that a client that only reads opens no HTTP/2 connection.
var directMethods = []string{
	genpinv1.ReadService_StreamContexts_FullMethodName,
	genpinv1.ReadService_GetEndpoints_FullMethodName,
	genpinv1.AppendService_StreamAppends_FullMethodName,
}

// dialAddress returns a connection that passes each of its HTTP/2 sockets to onSocket.
func dialAddress(address string, options Options, identity *clusterIdentity, onSocket func(net.Conn)) (*grpc.ClientConn, error) {
	messageCodec := codec{encoding.GetCodecV2(protocodec.Name)}
	directClient := &direct.Client{
		Encoding: direct.Encoding{Codec: messageCodec, MaxMessageBytes: math.MaxInt32},
		Dial:     func(ctx context.Context) (net.Conn, error) { return dialDirectSocket(ctx, address, options) },
		IsDirect: func(method string) bool {
			return slices.Contains(directMethods, method)
		},
	}
	transport := insecure.NewCredentials()
	if options.TLS != nil {
		transport, directClient.TLS = credentials.NewTLS(options.TLS), options.TLS.Clone()
		host, _, _ := net.SplitHostPort(address) // dialing reports a malformed address
		directClient.TLS.ServerName = cmp.Or(options.TLS.ServerName, host)
	}
	dialOptions := []grpc.DialOption{
		grpc.WithTransportCredentials(observedCredentials{transport, onSocket}),
		grpc.WithChainUnaryInterceptor(identity.interceptCall, directClient.InterceptCall),
		grpc.WithChainStreamInterceptor(identity.interceptStream, directClient.InterceptStream),
		grpc.WithStaticStreamWindowSize(flowControlWindowBytes),
		grpc.WithStaticConnWindowSize(flowControlWindowBytes),
		grpc.WithReadBufferSize(socketBufferBytes),
		grpc.WithWriteBufferSize(socketBufferBytes),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(messageCodec), grpc.MaxCallRecvMsgSize(math.MaxInt32)),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 20 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 500 * time.Millisecond},
			MinConnectTimeout: 5 * time.Second,
		}),
	}
	if options.Dial != nil {
		dialOptions = append(dialOptions, grpc.WithContextDialer(options.Dial))
	}
	if options.Token != "" {
		// New refuses a token without TLS, so a direct stream cannot send it in the clear either.
		directClient.Headers = map[string]string{"authorization": "Bearer " + options.Token}
		dialOptions = append(dialOptions, grpc.WithPerRPCCredentials(bearerToken(directClient.Headers)))
	}
	connection, err := grpc.NewClient("passthrough:///"+address, dialOptions...)
	if err != nil {
		return nil, fmt.Errorf("genpin: address %q: %w", address, err)
	}
	return connection, nil
}

// observedCredentials reveals the sockets of a gRPC connection. A custom dialer would too, but disables proxies.
type observedCredentials struct {
	credentials.TransportCredentials
	onSocket func(net.Conn)
}

func (c observedCredentials) ClientHandshake(ctx context.Context, authority string, socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	c.onSocket(socket)
	return c.TransportCredentials.ClientHandshake(ctx, authority, socket)
}

func (c observedCredentials) Clone() credentials.TransportCredentials {
	return observedCredentials{c.TransportCredentials.Clone(), c.onSocket}
}

// bearerToken is the metadata of every call. gRPC refuses to send it without TLS.
type bearerToken map[string]string

func (t bearerToken) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return t, nil
}

func (bearerToken) RequireTransportSecurity() bool { return true }

// encodedMessage is sent as it is, and must not change afterwards.
type encodedMessage []byte

type sizedMessage interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// encodeMessage encodes a message whose SizeVT is size. That is too large for a structpb.Value with a nil list or
// struct, and the buffer is filled from its end, so MarshalVT would return the wrong bytes.
func encodeMessage(message sizedMessage, size int) ([]byte, error) {
	buffer := make([]byte, size)
	writtenSize, err := message.MarshalToSizedBufferVT(buffer)
	return buffer[size-writtenSize:], err
}

// messageConsumer receives a message in the receive buffer, which it must not retain.
type messageConsumer func(message []byte) error

// codec decodes a message with one copy: its strings and bytes point into that copy.
type codec struct{ encoding.CodecV2 }

func (c codec) Marshal(message any) (mem.BufferSlice, error) {
	switch message := message.(type) {
	case encodedMessage:
		return mem.BufferSlice{mem.SliceBuffer(message)}, nil
	case sizedMessage:
		data, err := encodeMessage(message, message.SizeVT())
		return mem.BufferSlice{mem.SliceBuffer(data)}, err
	}
	return c.CodecV2.Marshal(message)
}

func (c codec) Unmarshal(data mem.BufferSlice, message any) error {
	if consume, ok := message.(messageConsumer); ok {
		buffer := data.MaterializeToBuffer(direct.BufferPool) // it copies only a message in several pieces
		defer buffer.Free()
		return consume(buffer.ReadOnlyData())
	}
	if message, ok := message.(interface{ UnmarshalVTUnsafe([]byte) error }); ok {
		return message.UnmarshalVTUnsafe(data.Materialize())
	}
	return c.CodecV2.Unmarshal(data, message)
}
