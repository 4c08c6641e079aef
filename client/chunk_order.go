package client

import (
	"context"
	"sync"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
)

// chunkCall is a call of StageBackfillChunk.
type chunkCall struct {
	chunk *genpinv1.BackfillChunk
	// predecessors are the overlapping calls for earlier chunks of the same backfill. chunkOrder.mutex guards the slice.
	predecessors []*chunkCall
	// isStaged is set before done is closed.
	isStaged bool
	done     chan struct{}
}

// chunkOrder tracks a client's concurrent chunks. The outbox waits only briefly for the predecessors of a chunk, and a
// failover can delay them for longer. Only the client can tell such a delay from a skipped sequence number.
type chunkOrder struct {
	mutex sync.Mutex
	calls map[*chunkCall]struct{}
}

// stageChunk calls send, and repeats it after a SEQUENCE_GAP that the overlapping calls have since filled.
func (o *chunkOrder) stageChunk(ctx context.Context, chunk *genpinv1.BackfillChunk, send func() (*genpinv1.BackfillState, error)) (*genpinv1.BackfillState, error) {
	call := o.beginCall(chunk)
	defer o.endCall(call)
	for {
		state, err := send()
		if apierror.GetReason(err) != apierror.SequenceGap {
			call.isStaged = err == nil
			return state, err
		}
		predecessors := o.takePredecessors(call)
		if len(predecessors) == 0 {
			return nil, err
		}
		for _, predecessor := range predecessors {
			select {
			case <-predecessor.done:
			case <-ctx.Done():
				return nil, apierror.FromError(ctx.Err())
			}
			if !predecessor.isStaged {
				return nil, err
			}
		}
	}
}

func (o *chunkOrder) beginCall(chunk *genpinv1.BackfillChunk) *chunkCall {
	call := &chunkCall{chunk: chunk, done: make(chan struct{})}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for other := range o.calls {
		switch {
		case other.chunk.GetStore() != chunk.GetStore() || other.chunk.GetBeginGeneration() != chunk.GetBeginGeneration():
		case other.chunk.GetSequence() < chunk.GetSequence():
			call.predecessors = append(call.predecessors, other)
		case other.chunk.GetSequence() > chunk.GetSequence():
			other.predecessors = append(other.predecessors, call)
		}
	}
	if o.calls == nil {
		o.calls = map[*chunkCall]struct{}{}
	}
	o.calls[call] = struct{}{}
	return call
}

func (o *chunkOrder) takePredecessors(call *chunkCall) (predecessors []*chunkCall) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	predecessors, call.predecessors = call.predecessors, nil
	return predecessors
}

func (o *chunkOrder) endCall(call *chunkCall) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	delete(o.calls, call)
	call.chunk, call.predecessors = nil, nil
	close(call.done)
}
