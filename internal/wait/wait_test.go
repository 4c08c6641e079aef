package wait

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSleepEndsWithContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	require.NoError(t, Sleep(ctx, time.Millisecond))
	cancel()
	for _, duration := range []time.Duration{0, time.Hour} {
		require.ErrorIs(t, Sleep(ctx, duration), context.Canceled)
	}
}

func TestNotifyMergesNotifications(t *testing.T) {
	channel := make(chan struct{}, 1)
	Notify(channel)
	Notify(channel)
	require.Len(t, channel, 1)
}

func TestBroadcastWakesOnlyEarlierSubscribers(t *testing.T) {
	var broadcast Broadcast
	first, second := broadcast.Subscribe(), broadcast.Subscribe()
	broadcast.Notify()
	require.NoError(t, Receive(t.Context(), first))
	require.NoError(t, Receive(t.Context(), second))
	select {
	case <-broadcast.Subscribe():
		t.Fatal("a subscription after Notify is already closed")
	default:
	}
}
