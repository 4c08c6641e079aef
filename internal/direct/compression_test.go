package direct

import (
	"bytes"
	"math/rand/v2"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/bilmora/genpin/internal/apierror"
)

// newRemoteFixture echoes on connections that share no memory, as those to another machine.
func newRemoteFixture(t *testing.T, isDirect bool) *fixture {
	f := newFixture(t, isDirect, true, echoMessages)
	f.wrapConn = func(conn net.Conn) net.Conn { return struct{ net.Conn }{conn} }
	return f
}

func TestBulkMessagesArriveOnEitherTransport(t *testing.T) {
	incompressible := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(incompressible)
	for _, isDirect := range []bool{true, false} {
		stream := newRemoteFixture(t, isDirect).openStream(t.Context(), t, Bulk{})
		for _, data := range [][]byte{{1}, bytes.Repeat([]byte("ab"), minCompressedBytes), incompressible} {
			var echo wrapperspb.BytesValue
			require.NoError(t, stream.SendMsg(wrapperspb.Bytes(data)))
			require.NoError(t, stream.RecvMsg(&echo))
			require.True(t, bytes.Equal(data, echo.Value), len(data))
		}
	}
}

func TestOnlyLargeMessagesOfBulkCallsAreCompressed(t *testing.T) {
	f := newRemoteFixture(t, true)
	getEchoKind := func(stream *ClientStream, size int) byte {
		require.NoError(t, stream.SendMsg(wrapperspb.Bytes(make([]byte, size))))
		header, err := stream.reader.Peek(frameHeaderBytes)
		require.NoError(t, err)
		return header[0]
	}
	require.Equal(t, kindCompressedMessage, getEchoKind(f.openStream(t.Context(), t, Bulk{}).(*ClientStream), minCompressedBytes))
	require.Equal(t, kindMessage, getEchoKind(f.openStream(t.Context(), t, Bulk{}).(*ClientStream), minCompressedBytes/2))
	require.Equal(t, kindMessage, getEchoKind(f.openStream(t.Context(), t).(*ClientStream), minCompressedBytes))
}

func TestSizeLimitAppliesToTheDecompressedMessage(t *testing.T) {
	stream := newRemoteFixture(t, true).openStream(t.Context(), t, Bulk{})
	require.NoError(t, stream.SendMsg(wrapperspb.Bytes(make([]byte, testEncoding.MaxMessageBytes))))
	require.Equal(t, apierror.LimitExceeded, apierror.GetReason(stream.RecvMsg(&wrapperspb.BytesValue{})))
}
