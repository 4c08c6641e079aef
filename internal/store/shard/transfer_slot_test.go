package shard

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
)

// discardingStream blocks in Send until ctx ends if isStalled is set.
type discardingStream struct {
	genpinv1.CheckpointService_FetchCheckpointServer
	ctx       context.Context
	isStalled bool
}

func (s discardingStream) Context() context.Context { return s.ctx }

func (s discardingStream) Send(*genpinv1.CheckpointData) error {
	if s.isStalled {
		<-s.ctx.Done()
	}
	return s.ctx.Err()
}

func TestExpiredTransferReleasesItsSlotOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _ := newSpoolTestShard(vfs.NewMem(), cluster.EngineMemory)
		s.startServing(t.Context(), &genpinv1.ReplicaState{Generation: 1})
		request, stream := new(genpinv1.FetchCheckpointRequest), discardingStream{ctx: t.Context()}
		ctx, cancel := context.WithCancel(t.Context())
		for range maxConcurrentTransfers {
			go func() { assert.Error(t, s.SendCheckpoint(request, discardingStream{ctx: ctx, isStalled: true})) }()
		}
		time.Sleep(storageTimeout - time.Second)
		require.Equal(t, apierror.Overloaded, apierror.GetReason(s.SendCheckpoint(request, stream)))
		time.Sleep(2 * time.Second)
		require.NoError(t, s.SendCheckpoint(request, stream))
		cancel()
		synctest.Wait()
		require.Zero(t, s.transferCount.Load())
	})
}
