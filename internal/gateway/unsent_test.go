package gateway

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/direct"
	"github.com/bilmora/genpin/internal/limits"
)

func TestOneStalledCallerDoesNotFillTheGateway(t *testing.T) {
	unsent := newUnsentResults()
	checkUntilTimeout := func() (stalled []*caller) {
		for range limits.UnsentResultTimeout/unsentCheckPeriod + 2 {
			stalled = unsent.checkCallers()
		}
		return stalled
	}
	first := newCaller(unaryReceiver{}, nil, unsent)
	second := newCaller(unaryReceiver{}, nil, unsent)
	unsent.acquireBytes(first, 2*limits.MaxGatewayUnsentBytes)
	require.Empty(t, checkUntilTimeout())
	require.True(t, unsent.isBlocked(first, mainLoop, 0))
	require.False(t, unsent.isBlocked(second, largeLoop, 0))
	require.True(t, unsent.isBlocked(second, mainLoop, limits.MaxUnsentResultBytes))

	unsent.acquireBytes(second, limits.MaxGatewayUnsentBytes/2)
	require.Len(t, checkUntilTimeout(), 2)
	require.True(t, unsent.isBlocked(newCaller(unaryReceiver{}, nil, unsent), largeLoop, 0))
	runtime.KeepAlive([]*caller{first, second})
}

// K1380
func TestCallerIsNotStalledWhileItsResultIsPrepared(t *testing.T) {
	unsent := newUnsentResults()
	waiting := newCaller(unaryReceiver{}, nil, unsent)
	stalled := newCaller(unaryReceiver{}, nil, unsent)
	unsent.acquireBytes(waiting, limits.MaxGatewayUnsentBytes)
	unsent.acquireBytes(stalled, limits.MaxGatewayUnsentBytes)
	waiting.prepareResult(nil, 0, func() {
		for range limits.UnsentResultTimeout / unsentCheckPeriod {
			unsent.checkCallers()
		}
		require.Equal(t, []*caller{stalled}, unsent.checkCallers())
	})
}

// K1852
func TestCallerThatReceivesALargeResultIsNotStalled(t *testing.T) {
	unsent := newUnsentResults()
	receiving := newCaller(unaryReceiver{}, nil, unsent)
	stalled := newCaller(unaryReceiver{}, nil, unsent)
	unsent.acquireBytes(receiving, limits.MaxGatewayUnsentBytes)
	unsent.acquireBytes(stalled, limits.MaxGatewayUnsentBytes)
	const messageBytes = 16*resultBatchBytes + 5
	message := receiving.newMessage(direct.BufferPool.Get(messageBytes))
	require.Equal(t, messageBytes, message.Len())
	require.Len(t, message, 16)
	for _, part := range message {
		require.EqualValues(t, limits.MaxGatewayUnsentBytes+messageBytes, receiving.unsentBytes.Load())
		part.Free()
		require.NotContains(t, unsent.checkCallers(), receiving)
	}
	require.EqualValues(t, limits.MaxGatewayUnsentBytes, receiving.unsentBytes.Load())
	require.Equal(t, []*caller{stalled}, unsent.checkCallers())
}
