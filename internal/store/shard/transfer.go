package shard

import (
	"context"
	"io"
	"slices"
	"sync"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/checkpoint"
	"github.com/bilmora/genpin/internal/direct"
)

const (
	maxConcurrentTransfers  = 2
	maxTransferMessageBytes = 4 << 20
)

// SendCheckpoint answers a FetchCheckpoint call for the shard.
func (s *Shard) SendCheckpoint(request *genpinv1.FetchCheckpointRequest, stream genpinv1.CheckpointService_FetchCheckpointServer) error {
	current := s.GetView()
	if err := s.CheckReadable(current); err != nil {
		return err
	}
	if current.Generation <= request.AfterGeneration {
		return apierror.New(apierror.StoreLagging, "the durable generation is %d, and after_generation is %d", current.Generation, request.AfterGeneration)
	}
	if current.HistoryId != request.HistoryId {
		return apierror.New(apierror.HistoryMismatch, "history_id is %016x, but the replica holds history %016x", request.HistoryId, current.HistoryId)
	}
	// This check is the last, because it makes the caller wait for this replica.
	releaseSlot := sync.OnceFunc(func() { s.transferCount.Add(-1) })
	defer releaseSlot()
	if s.transferCount.Add(1) > maxConcurrentTransfers {
		return apierror.New(apierror.Overloaded, "%d transfers of shard %d are in progress", maxConcurrentTransfers, s.Identity.Shard)
	}
	// A transfer to a caller that has no other source must complete even on a full disk.
	policy := retainOnSpoolFailure
	if request.HasOtherSource {
		policy = expireOnSpoolFailure
	}
	snapshot, err := s.openSpoolingSnapshot(current, policy)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	// A call whose snapshot has expired stays blocked in Send until its client receives or cancels.
	context.AfterFunc(snapshot.ctx, releaseSlot)
	return checkpoint.Write(stream.Context(), transferWriter{stream}, s.Identity, snapshot, &checkpoint.Pacer{})
}

type transferWriter struct {
	stream genpinv1.CheckpointService_FetchCheckpointServer
}

// Write may return before data is sent, because Send has encoded a copy by then.
func (w transferWriter) Write(data []byte) (int, error) {
	for part := range slices.Chunk(data, maxTransferMessageBytes) {
		if err := w.stream.Send(&genpinv1.CheckpointData{Data: part}); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

// fetchCheckpoint returns a peer's checkpoint. The transfer ends with ctx, and calls notifyRead whenever bytes arrive.
func (s *Shard) fetchCheckpoint(ctx context.Context, peer *genpinv1.ReplicaRoute, request *genpinv1.FetchCheckpointRequest, notifyRead func()) (io.ReadCloser, error) {
	connection, err := s.node.DialNode(peer.Node, peer.Address)
	if err != nil {
		return nil, err
	}
	stream, err := genpinv1.NewCheckpointServiceClient(connection).FetchCheckpoint(ctx, request, direct.Bulk{}, direct.OnRead{Notify: func(int) { notifyRead() }})
	if err != nil {
		return nil, err
	}
	input := checkpoint.NewTransferReader(stream)
	if peer.Site != s.node.Spec.Site {
		input = paceTransfer(ctx, input, connection, notifyRead)
	}
	return io.NopCloser(input), nil
}
