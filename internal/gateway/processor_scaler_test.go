package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/node"
)

func TestProcessorsFollowTheProcessTheLoopsAndLargeWork(t *testing.T) {
	var processors processorScaler
	processors.rescale(1, false, 1000*time.Hour)
	require.Equal(t, 1, processors.scaler.GetCount())
	processors.rescale(1, true, 1000*time.Hour)
	require.Equal(t, 2, processors.scaler.GetCount())
	processors.rescale(3, false, 1000*time.Hour)
	require.Equal(t, 4, processors.scaler.GetCount())
	processors.processTime -= time.Hour
	processors.rescale(1, false, time.Second)
	require.Equal(t, max(node.GetMaxProcessorCount(), 2), processors.scaler.GetCount())
}

func TestLargeWorkRequestsASecondProcessorForOnePeriod(t *testing.T) {
	processor := new(secondProcessor)
	lock := &largeWorkLock{processor: processor}
	lock.runWork(limits.MaxReadWorkBytes, func() {})
	require.False(t, processor.takeRequest())
	lock.runWork(limits.MaxReadWorkBytes+1, func() {})
	require.True(t, processor.takeRequest())
	require.False(t, processor.takeRequest())
}
