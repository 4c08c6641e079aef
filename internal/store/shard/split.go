package shard

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/checkpoint"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/storekit"
)

// indexedRowInterval separates the shared rows of a document shard that is copied while it is read. Every search scans the
// rows that the index has not merged yet, and all replicas of a shard divide it at once. See journal/shard-split.md.
const indexedRowInterval = 200 * time.Microsecond

// IsKnownEmpty reports whether the backend has been loaded and has no generation. A shard that is loading, or that
// refuses reads of its data, has an empty view too.
func (s *Shard) IsKnownEmpty() bool { return s.isKnownEmpty.Load() }

// copyAncestor fills an empty shard with its keys of the ancestor that its host is dividing, with their history. It
// returns nil once the shard serves those, or has no such ancestor.
func (s *Shard) copyAncestor(ctx context.Context) error {
	for s.Identity.SplitCount > 0 {
		ancestor := s.environment.FindAncestor(s.ID)
		if ancestor == nil {
			break
		}
		startedAt := time.Now()
		current := ancestor.GetView()
		request := &genpinv1.FetchCheckpointRequest{HistoryId: current.HistoryId}
		err := s.restoreFrom(ctx, request, storageTimeout, func(ctx context.Context, _ func()) (io.ReadCloser, error) {
			return ancestor.openCheckpoint(ctx, current)
		})
		if err == nil {
			s.logger.Info("copied the half of a shard", "from", ancestor.ID, "generation", s.GetView().Generation, "duration", time.Since(startedAt))
			return nil
		}
		if errors.Is(err, errRestoreInterrupted) {
			return err
		}
		if err := wait.Sleep(ctx, recoveryRetryDelay); err != nil {
			return err
		}
	}
	return nil
}

// openCheckpoint returns a checkpoint of the shard, for another shard of its host. Writing and reading it take turns, so
// together they use at most half of one core.
func (s *Shard) openCheckpoint(ctx context.Context, current *View) (io.ReadCloser, error) {
	if err := s.CheckReadable(current); err != nil {
		return nil, err
	}
	snapshot, err := s.openSpoolingSnapshot(current, expireOnSpoolFailure)
	if err != nil {
		return nil, err
	}
	reader, writer := io.Pipe()
	input := &checkpointPipe{PipeReader: reader}
	input.writing.Go(func() {
		defer snapshot.Close()
		var source storekit.Snapshot = snapshot
		if s.Identity.Store == genpinv1.Store_STORE_DOCUMENT {
			source = &indexPacedSnapshot{Snapshot: snapshot, ctx: ctx, shard: s}
		}
		writer.CloseWithError(checkpoint.Write(ctx, writer, s.Identity, source, &checkpoint.Pacer{}))
	})
	return input, nil
}

// checkpointPipe is a pipe whose Close waits for the writer.
type checkpointPipe struct {
	*io.PipeReader
	writing sync.WaitGroup
}

func (p *checkpointPipe) Close() error {
	defer p.writing.Wait()
	return p.PipeReader.Close()
}

// indexPacedSnapshot is a snapshot of a document shard that keeps indexedRowInterval while the shard gets queries.
type indexPacedSnapshot struct {
	storekit.Snapshot
	ctx   context.Context
	shard *Shard
	// queryCount is that of shard at the previous chunk.
	queryCount uint64
}

func (s *indexPacedSnapshot) AppendChunk(buffer []byte, targetBytes int) ([]byte, bool, error) {
	extended, isLast, err := s.Snapshot.AppendChunk(buffer, targetBytes)
	previousCount := s.queryCount
	if s.queryCount = s.shard.queryCount.Load(); err != nil || s.queryCount == previousCount {
		return extended, isLast, err
	}
	var delay time.Duration
	err = storekit.VisitVersions(extended[len(buffer):], func(version storekit.Version) error {
		if !storewire.IsOwnerKey(version.Key) {
			delay += indexedRowInterval
		}
		return nil
	})
	return extended, isLast, cmp.Or(err, wait.Sleep(s.ctx, delay))
}
