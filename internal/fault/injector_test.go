package fault

import (
	"context"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/bilmora/genpin/internal/fault/faultpb"
)

func TestApplyRateIsKeptAndCanBeLifted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		injector := NewInjector(SystemProcess{})
		setFaults(t, injector, &faultpb.SetFaultsRequest{ApplyRate: new(1000.0)})
		start := time.Now()
		for range 100 {
			require.NoError(t, injector.WaitToApply(t.Context(), 50))
		}
		assert.Equal(t, 5*time.Second-applyBurst, time.Since(start))

		start = time.Now()
		time.AfterFunc(time.Second, func() { setFaults(t, injector, &faultpb.SetFaultsRequest{ApplyRate: new(2000.0)}) })
		require.NoError(t, injector.WaitToApply(t.Context(), 1_000_000))
		require.NoError(t, injector.WaitToApply(t.Context(), 2000))
		assert.Equal(t, 2*time.Second, time.Since(start))

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		assert.ErrorIs(t, injector.WaitToApply(ctx, 1_000_000), context.DeadlineExceeded)
	})
}

func TestFailpointPausesAfterSkipCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		injector := NewInjector(SystemProcess{})
		setFaults(t, injector, &faultpb.SetFaultsRequest{Failpoints: []*faultpb.Failpoint{
			{Name: "point", Action: faultpb.FailpointAction_FAILPOINT_ACTION_PAUSE, SkipCount: 2},
		}})
		passes := make(chan struct{}, 4)
		go func() {
			for range cap(passes) {
				injector.Reach("point")
				passes <- struct{}{}
			}
		}()
		synctest.Wait()
		assert.Len(t, passes, 2)
		state := setFaults(t, injector, &faultpb.SetFaultsRequest{})
		assert.Equal(t, []string{"point"}, state.PausedFailpoints)
		assert.EqualValues(t, 3, state.ReachCounts["point"])

		setFaults(t, injector, &faultpb.SetFaultsRequest{Failpoints: []*faultpb.Failpoint{{Name: "point"}}})
		synctest.Wait()
		assert.Len(t, passes, 4)
	})
}

func TestWallClockSteps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		injector := NewInjector(SystemProcess{})
		setFaults(t, injector, &faultpb.SetFaultsRequest{WallClockOffset: durationpb.New(-time.Hour)})
		assert.Equal(t, time.Hour, time.Since(injector.GetWallTime()))
	})
}

func TestPartitionHoldsDataAndCloseUntilItHeals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		injector := NewInjector(SystemProcess{})
		localEnd, remote := net.Pipe()
		local := injector.wrapConn(localEnd)
		require.NoError(t, injector.IdentifyPeer(t.Context(), local.RemoteAddr(), "peer"))
		setFaults(t, injector, &faultpb.SetFaultsRequest{Partition: &faultpb.NetworkPartition{BlockedReceivers: []string{"peer"}}})
		received := make(chan string, 1)
		go func() {
			content, _ := io.ReadAll(remote)
			received <- string(content)
		}()

		go func() { _, _ = remote.Write([]byte("in")) }()
		_, err := io.ReadFull(local, make([]byte, 2))
		require.NoError(t, err, "the other direction is not blocked")
		for _, part := range []string{"first ", "second"} {
			_, err := local.Write([]byte(part))
			require.NoError(t, err)
		}
		require.NoError(t, local.Close())
		synctest.Wait()
		assert.Empty(t, received)

		setFaults(t, injector, &faultpb.SetFaultsRequest{Partition: &faultpb.NetworkPartition{}})
		assert.Equal(t, "first second", <-received)
	})
}
