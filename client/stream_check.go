package client

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/bilmora/genpin/internal/direct"
	"github.com/bilmora/genpin/internal/wait"
)

// checkStream tells a lost connection from a busy gateway by a ping on a new stream. A gateway reads its connections in
// turn, so however busy it is, it answers the stream's own ping first. See journal/gateway-overload.md.
func (m *readMultiplexer) checkStream(gateway int) {
	stream := m.streams[gateway]
	stream.endCheck()
	if stream.call == nil {
		return // The stream's connection is new itself, and opening it has a timeout.
	}
	if _, isDirect := stream.call.(*direct.ClientStream); !isDirect {
		// A new stream shares the gRPC connection, which the endpoint replaces if it is lost. But a proxy may give it another gateway.
		m.gateways[gateway].avoid()
	}
	ctx, cancel := context.WithCancel(context.Background())
	stream.cancelCheck = cancel
	go m.runCheck(ctx, gateway, stream)
}

func (s *readStream) endCheck() {
	if s.cancelCheck != nil {
		s.cancelCheck()
		s.cancelCheck = nil
	}
}

// runCheck ends stream if a new one answers or fails before ctx ends.
func (m *readMultiplexer) runCheck(ctx context.Context, gateway int, stream *readStream) {
	startTime := time.Now()
	if call, err := stream.openCall(ctx); err == nil {
		var ping requestQueue
		ping.addPing()
		_ = call.SendMsg(encodedMessage(ping.takeMessage())) // a failure also ends RecvMsg
		if call.RecvMsg(messageConsumer(func([]byte) error { return nil })) == nil {
			// In a busy process the goroutines of two connections run in any order, so stream gets as long again.
			_ = wait.Sleep(ctx, time.Since(startTime))
		}
	}
	m.update(func(now time.Duration) {
		if ctx.Err() == nil && m.streams[gateway] == stream {
			message := "the connection to gateway " + m.gateways[gateway].address + " did not answer a ping"
			m.router.handleStreamEnd(gateway, &Error{Code: codes.Unavailable, Message: message}, now)
		}
	})
}
