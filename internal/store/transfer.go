package store

import (
	"context"
	"io"
	"sync/atomic"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/store/checkpoint"
)

const maxConcurrentTransfers = 2

// transferService sends checkpoints to peers.
type transferService struct {
	genpinv1.UnimplementedCheckpointServiceServer
	replica       *replica
	transferCount atomic.Int32
}

// FetchCheckpoint implements CheckpointService.
func (s *transferService) FetchCheckpoint(request *genpinv1.FetchCheckpointRequest, stream genpinv1.CheckpointService_FetchCheckpointServer) error {
	defer s.transferCount.Add(-1)
	if s.transferCount.Add(1) > maxConcurrentTransfers {
		return apierror.New(apierror.Overloaded, "%d checkpoint transfers are in progress", maxConcurrentTransfers)
	}
	r := s.replica
	current := r.view.Load()
	if err := r.checkReadable(current); err != nil {
		return err
	}
	if current.Generation <= request.AfterGeneration {
		return apierror.New(apierror.StoreLagging, "the durable generation is %d, and after_generation is %d", current.Generation, request.AfterGeneration)
	}
	if current.HistoryId != request.HistoryId {
		return apierror.New(apierror.HistoryMismatch, "history_id is %016x, but the replica holds history %016x", request.HistoryId, current.HistoryId)
	}
	snapshot, err := r.openSnapshot(current)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	return checkpoint.Write(stream.Context(), transferWriter{stream}, r.shard, snapshot, &checkpoint.Pacer{})
}

type transferWriter struct {
	stream genpinv1.CheckpointService_FetchCheckpointServer
}

// Write may return before data is sent, because Send has encoded a copy by then.
func (w transferWriter) Write(data []byte) (int, error) {
	if err := w.stream.Send(&genpinv1.CheckpointData{Data: data}); err != nil {
		return 0, err
	}
	return len(data), nil
}

// fetchCheckpoint returns a peer's checkpoint. The transfer ends with ctx.
func (r *replica) fetchCheckpoint(ctx context.Context, peer *genpinv1.ReplicaRoute, request *genpinv1.FetchCheckpointRequest) (io.ReadCloser, error) {
	connection, err := r.node.DialNode(peer.Node, peer.Address)
	if err != nil {
		return nil, err
	}
	stream, err := genpinv1.NewCheckpointServiceClient(connection).FetchCheckpoint(ctx, request)
	return io.NopCloser(&transferReader{stream: stream}), err
}

type transferReader struct {
	stream genpinv1.CheckpointService_FetchCheckpointClient
	unread []byte
}

func (r *transferReader) Read(buffer []byte) (int, error) {
	for len(r.unread) == 0 {
		message, err := r.stream.Recv()
		if err != nil {
			return 0, err
		}
		r.unread = message.Data
	}
	count := copy(buffer, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}
