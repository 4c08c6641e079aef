package client

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
)

// delayingOutbox holds chunk 1 until it has refused a later one.
type delayingOutbox struct {
	genpinv1.UnimplementedAppendServiceServer
	firstChunkErr    error
	stagedCount      atomic.Uint64
	arrived, refused chan struct{}
}

func (o *delayingOutbox) StageBackfillChunk(_ context.Context, chunk *genpinv1.BackfillChunk) (*genpinv1.BackfillState, error) {
	if chunk.Sequence == 1 {
		close(o.arrived)
		if <-o.refused; o.firstChunkErr != nil {
			return nil, o.firstChunkErr
		}
	}
	if !o.stagedCount.CompareAndSwap(chunk.Sequence-1, chunk.Sequence) {
		o.refused <- struct{}{}
		return nil, apierror.New(apierror.SequenceGap, "gap")
	}
	return &genpinv1.BackfillState{NextSequence: chunk.Sequence + 1}, nil
}

func TestChunkOutlastsItsDelayedPredecessor(t *testing.T) {
	for name, testCase := range map[string]struct {
		firstChunkErr  error
		sequence       uint64
		expectedReason apierror.Reason
	}{
		"delayed": {sequence: 2},
		"skipped": {sequence: 3, expectedReason: apierror.SequenceGap},
		"refused": {firstChunkErr: apierror.NewInvalidField("events", 0, "refused"), sequence: 2, expectedReason: apierror.SequenceGap},
	} {
		t.Run(name, func(t *testing.T) {
			outbox := &delayingOutbox{firstChunkErr: testCase.firstChunkErr, arrived: make(chan struct{}), refused: make(chan struct{}, 2)}
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			server := grpc.NewServer()
			genpinv1.RegisterAppendServiceServer(server, outbox)
			go func() { _ = server.Serve(listener) }()
			defer server.Stop()
			addresses := []string{listener.Addr().String()}
			c, err := New(Options{Gateways: addresses, Outbox: addresses})
			require.NoError(t, err)
			defer c.Close()

			firstErr := make(chan error)
			go func() {
				_, err := c.StageBackfillChunk(t.Context(), &genpinv1.BackfillChunk{Sequence: 1})
				firstErr <- err
			}()
			<-outbox.arrived
			_, err = c.StageBackfillChunk(t.Context(), &genpinv1.BackfillChunk{Sequence: testCase.sequence})
			require.Equal(t, apierror.GetReason(testCase.firstChunkErr), apierror.GetReason(<-firstErr))
			require.Equal(t, testCase.expectedReason, apierror.GetReason(err))
			require.Equal(t, testCase.expectedReason == "", err == nil, err)
			require.Empty(t, c.chunkOrder.calls)
		})
	}
}
