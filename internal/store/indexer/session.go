package indexer

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/definition"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// callTimeout bounds one unary call, and the wait for one message of a stream.
	callTimeout = 10 * time.Second
	// An append is repeated for this long, so that an outage of the outbox rarely discards a trained definition.
	outboxTimeout    = 5 * time.Minute
	outboxRetryDelay = 200 * time.Millisecond
)

// session is one epoch of the controller's stream. While its appends succeed, no other session has written.
type session struct {
	node          *node.Node
	historyID     uint64
	epoch         uint64
	openRequestID uint64
	nextSequence  uint64
	// generation holds every write of this session and of the earlier ones.
	generation uint64
	// outboxIndex selects the outbox node that is called first.
	outboxIndex int
}

// openSession fences the previous session.
func openSession(ctx context.Context, n *node.Node) (*session, error) {
	s := &session{node: n, openRequestID: rand.Uint64() | 1}
	err := s.callOutbox(ctx, func(ctx context.Context, connection *grpc.ClientConn) error {
		client := genpinv1.NewAppendServiceClient(connection)
		stream, err := client.OpenStream(ctx, &genpinv1.OpenStreamRequest{Stream: definition.StreamName, RequestId: s.openRequestID})
		if err != nil {
			return err
		}
		s.epoch = stream.Epoch
		s.nextSequence = stream.NextSequence
		marker, err := client.CreateSourceMarker(ctx, &genpinv1.CreateSourceMarkerRequest{})
		s.generation = marker.GetMarker()
		s.historyID = marker.GetHistoryId()
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("open the stream %s: %w", definition.StreamName, err)
	}
	return s, nil
}

// appendRows writes manifest, unless that is nil, and chunks in one transaction. After an error the session must not be
// used, because the outcome may be unknown.
func (s *session) appendRows(ctx context.Context, manifest *genpinv1.IndexManifest, chunks ...*genpinv1.DefinitionChunk) error {
	request := &genpinv1.AppendIndexRowsRequest{
		Epoch: s.epoch, OpenRequestId: s.openRequestID, Sequence: s.nextSequence, Manifest: manifest, Chunks: chunks,
	}
	s.nextSequence++
	err := s.callOutbox(ctx, func(ctx context.Context, connection *grpc.ClientConn) error {
		response, err := genpinv1.NewIndexLogServiceClient(connection).AppendIndexRows(ctx, request)
		s.generation = max(s.generation, response.GetGeneration())
		return err
	})
	if err != nil {
		return fmt.Errorf("append to the stream %s: %w", definition.StreamName, err)
	}
	s.node.Faults.Reach(FailpointAppended)
	return nil
}

// callOutbox tries a repeatable call on the outbox nodes in turn, until one gives a definite answer.
func (s *session) callOutbox(ctx context.Context, call func(context.Context, *grpc.ClientConn) error) error {
	ctx, cancel := context.WithTimeout(ctx, outboxTimeout)
	defer cancel()
	for ; ; s.outboxIndex++ {
		members := s.node.GetMembers().ListOutboxMembers()
		member := members[s.outboxIndex%len(members)]
		connection, err := s.node.DialNode(member.Name, member.Address)
		if err != nil {
			return err
		}
		attemptContext, cancelAttempt := context.WithTimeout(ctx, callTimeout)
		err = call(attemptContext, connection)
		cancelAttempt()
		if err == nil {
			return nil
		}
		code := apierror.FromError(err).Code
		isTransient := code == codes.Unavailable || code == codes.DeadlineExceeded || code == codes.ResourceExhausted
		if !isTransient || wait.Sleep(ctx, outboxRetryDelay) != nil {
			return err
		}
	}
}
