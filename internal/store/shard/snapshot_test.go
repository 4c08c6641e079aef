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

func TestUploadCompletionHasItsOwnTimeout(t *testing.T) {
	startCompletion := func(t *testing.T) *expiringSnapshot {
		ctx, timer := startProgressTimer(t.Context(), storageTimeout)
		snapshot := &expiringSnapshot{ctx: ctx, timer: timer, inner: emptySnapshot{}}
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
