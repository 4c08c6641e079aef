package direct

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/bilmora/genpin/internal/apierror"

	"github.com/bilmora/genpin/internal/wait"
)

func TestMain(m *testing.M) {
	wait.AfterAligned(time.Hour) // starts the goroutine of the process's clock
	goleak.VerifyTestMain(m, goleak.IgnoreCurrent())
}

const testMethod = "/test.Service/Call"

var testEncoding = Encoding{Codec: encoding.GetCodecV2("proto"), MaxMessageBytes: 8 << 20}

type fixture struct {
	description grpc.StreamDesc
	server      *Server
	connection  *grpc.ClientConn
	isRefusing  atomic.Bool
	// dialFailureCount is the number of connection attempts that fail next.
	dialFailureCount atomic.Int32
	// wrapConn, if set, replaces the connections of the client.
	wrapConn func(net.Conn) net.Conn
}

// newFixture serves handle. If isDirect is false, the server is a plain gRPC server.
func newFixture(t *testing.T, isDirect, hasClientStream bool, handle func(grpc.ServerStream) error) *fixture {
	f := &fixture{description: grpc.StreamDesc{StreamName: "Call", ClientStreams: hasClientStream, ServerStreams: true,
		Handler: func(_ any, stream grpc.ServerStream) error { return handle(stream) }}}
	service := &grpc.ServiceDesc{ServiceName: "test.Service", Streams: []grpc.StreamDesc{f.description}}
	f.server = NewServer(insecure.NewCredentials(), testEncoding, func(ctx context.Context, _ string) (context.Context, error) {
		if f.isRefusing.Load() {
			return ctx, status.Errorf(codes.PermissionDenied, "%v", metadata.ValueFromIncomingContext(ctx, "caller"))
		}
		return ctx, nil
	})
	f.server.RegisterService(service, nil)
	var options []grpc.ServerOption
	if isDirect {
		options = append(options, grpc.Creds(f.server))
	}
	server := grpc.NewServer(options...)
	server.RegisterService(service, nil)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(f.server.Stop)
	t.Cleanup(server.Stop)
	client := &Client{
		Encoding: testEncoding, Headers: map[string]string{"caller": "a b"}, IsDirect: func(string) bool { return true },
		Dial: func(ctx context.Context) (net.Conn, error) {
			if f.dialFailureCount.Add(-1) >= 0 {
				return nil, errors.New("connection refused")
			}
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", listener.Addr().String())
			if err == nil && f.wrapConn != nil {
				conn = f.wrapConn(conn)
			}
			return conn, err
		},
	}
	f.connection, err = grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStreamInterceptor(client.InterceptStream))
	require.NoError(t, err)
	t.Cleanup(func() { f.connection.Close() })
	return f
}

func (f *fixture) openStream(ctx context.Context, t *testing.T, options ...grpc.CallOption) grpc.ClientStream {
	stream, err := f.connection.NewStream(ctx, &f.description, testMethod, options...)
	require.NoError(t, err)
	return stream
}

func echoMessages(stream grpc.ServerStream) error {
	for {
		var message wrapperspb.BytesValue
		if err := stream.RecvMsg(&message); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := stream.SendMsg(&message); err != nil {
			return err
		}
	}
}

func TestMessagesOfAllSizesArriveOnEitherTransport(t *testing.T) {
	for _, isDirect := range []bool{true, false} {
		stream := newFixture(t, isDirect, true, echoMessages).openStream(t.Context(), t)
		_, usesDirect := stream.(*ClientStream)
		require.Equal(t, isDirect, usesDirect)
		var echo wrapperspb.BytesValue
		for _, size := range []int{0, 1, uncopiedMessageBytes - 8, uncopiedMessageBytes, readBufferBytes - 5, readBufferBytes - 4, readBufferBytes - 3, 3 << 20} {
			data := bytes.Repeat([]byte{byte(size)}, size)
			require.NoError(t, stream.SendMsg(wrapperspb.Bytes(data)))
			require.NoError(t, stream.RecvMsg(&echo))
			require.True(t, bytes.Equal(data, echo.Value), size)
		}
		require.NoError(t, stream.CloseSend())
		require.Equal(t, io.EOF, stream.RecvMsg(&echo))
	}
}

func TestStatusArrivesDespiteUnreadMessages(t *testing.T) {
	f := newFixture(t, true, true, func(grpc.ServerStream) error { return status.Error(codes.Aborted, "refused") })
	stream := f.openStream(t.Context(), t)
	require.NoError(t, stream.SendMsg(wrapperspb.Bytes(make([]byte, 1<<20))))
	for range 2 {
		require.Equal(t, status.Error(codes.Aborted, "refused").Error(), stream.RecvMsg(&wrapperspb.BytesValue{}).Error())
	}
	f.isRefusing.Store(true)
	require.ErrorContains(t, f.openStream(t.Context(), t).RecvMsg(&wrapperspb.BytesValue{}), "PermissionDenied desc = [a b]")
}

func TestOversizedMessageIsRefused(t *testing.T) {
	returnContextError := func(stream grpc.ServerStream) error {
		_ = stream.RecvMsg(&wrapperspb.BytesValue{})
		return stream.Context().Err()
	}
	stream := newFixture(t, true, true, returnContextError).openStream(t.Context(), t)
	_ = stream.SendMsg(wrapperspb.Bytes(make([]byte, testEncoding.MaxMessageBytes)))
	require.Equal(t, apierror.LimitExceeded, apierror.GetReason(stream.RecvMsg(&wrapperspb.BytesValue{})))
}

// The server's stop races with the handler's status, so one repetition would miss a wrong order 99 times in 100.
func TestEitherEndCancelsAWaitingHandler(t *testing.T) {
	for range 300 {
		t.Run("", checkEitherEndCancelsAWaitingHandler)
	}
}

func checkEitherEndCancelsAWaitingHandler(t *testing.T) {
	started, ended := make(chan struct{}), make(chan struct{}, 1)
	f := newFixture(t, true, false, func(stream grpc.ServerStream) error {
		err := stream.RecvMsg(&wrapperspb.BytesValue{})
		started <- struct{}{}
		<-stream.Context().Done()
		ended <- struct{}{}
		return errors.Join(err, stream.Context().Err())
	})
	ctx, cancel := context.WithCancel(t.Context())
	for _, test := range []struct {
		ctx      context.Context
		stop     func()
		expected codes.Code
	}{{ctx, cancel, codes.Canceled}, {t.Context(), f.server.Stop, codes.Unavailable}} {
		stream := f.openStream(test.ctx, t)
		require.NoError(t, stream.SendMsg(&wrapperspb.BytesValue{}))
		<-started
		test.stop()
		<-ended
		require.Equal(t, test.expected, status.Code(stream.RecvMsg(&wrapperspb.BytesValue{})))
	}
}

func TestTrySendNeverBlocksAndKeepsOrder(t *testing.T) {
	resume := make(chan struct{})
	f := newFixture(t, true, true, func(stream grpc.ServerStream) error {
		<-resume
		return echoMessages(stream)
	})
	stream := f.openStream(t.Context(), t).(*ClientStream)
	newMessage := func(index int) *wrapperspb.BytesValue {
		return wrapperspb.Bytes(bytes.Repeat([]byte{byte(index)}, 300_000))
	}
	sentCount := 0
	for ; ; sentCount++ {
		encoded, err := proto.Marshal(newMessage(sentCount))
		require.NoError(t, err)
		if !stream.TrySend(encoded) {
			break
		}
	}
	close(resume)
	require.Positive(t, sentCount)
	for index := range sentCount {
		var echo wrapperspb.BytesValue
		require.NoError(t, stream.RecvMsg(&echo))
		require.True(t, proto.Equal(newMessage(index), &echo), index)
	}
}

func TestOnlyWaitForReadyRetriesTheConnection(t *testing.T) {
	f := newFixture(t, true, true, echoMessages)
	f.dialFailureCount.Store(3)
	_, err := f.connection.NewStream(t.Context(), &f.description, testMethod)
	require.Equal(t, codes.Unavailable, status.Code(err))
	stream, err := f.connection.NewStream(t.Context(), &f.description, testMethod, grpc.WaitForReady(true))
	require.NoError(t, err)
	require.IsType(t, &ClientStream{}, stream)
}
