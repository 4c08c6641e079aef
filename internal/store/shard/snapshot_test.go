package shard

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/storekit"
)

type emptySnapshot struct{ storekit.Snapshot }

func (emptySnapshot) Close() {}

func TestUploadProgressExtendsTheCurrentTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, timer := startProgressTimer(t.Context(), storageTimeout)
		defer timer.close()
		for _, timeout := range []time.Duration{storageTimeout, completionTimeout} {
			timer.restartWith(timeout)
			for range 3 {
				time.Sleep(timeout - time.Second)
				timer.extend()
			}
		}
		require.NoError(t, ctx.Err())
	})
}

func TestUploadCompletionHasItsOwnTimeout(t *testing.T) {
	startCompletion := func(t *testing.T) *expiringSnapshot {
		ctx, timer := startProgressTimer(t.Context(), storageTimeout)
		snapshot := &expiringSnapshot{ctx: ctx, timer: timer, shard: new(Shard), inner: emptySnapshot{}}
		t.Cleanup(snapshot.Close)
		snapshot.releaseData()
		time.Sleep(completionTimeout - time.Second)
		require.NoError(t, ctx.Err())
		return snapshot
	}
	synctest.Test(t, func(t *testing.T) {
		snapshot := startCompletion(t)
		time.Sleep(2 * time.Second)
		require.EqualError(t, context.Cause(snapshot.ctx), "no progress for 10m0s")
	})
	synctest.Test(t, func(t *testing.T) {
		snapshot := startCompletion(t)
		snapshot.timer.restart() // Verification has begun.
		time.Sleep(storageTimeout + time.Second)
		require.EqualError(t, context.Cause(snapshot.ctx), "no progress for 30s")
	})
}
