package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const baseRoundTrip = 30 * time.Millisecond

func TestTransfersUseMostOfALinkAndKeepItsQueueShort(t *testing.T) {
	const probeCount, linkBytesPerSecond = 2000, 250e6
	for _, transferCount := range []int{1, 4, 12} {
		var transfers []*transferRate
		for range transferCount {
			transfers = append(transfers, newTransferRate())
		}
		var queuedBytes, sentBytes float64
		var totalDelay time.Duration
		for range probeCount {
			delay := time.Duration(queuedBytes / linkBytesPerSecond * float64(time.Second))
			totalDelay += delay
			for _, transfer := range transfers {
				queuedBytes += transfer.recordRoundTrip(baseRoundTrip+delay) * transferProbeInterval.Seconds()
			}
			transmitted := min(queuedBytes, linkBytesPerSecond*transferProbeInterval.Seconds())
			queuedBytes -= transmitted
			sentBytes += transmitted
		}
		require.Greater(t, sentBytes/(probeCount*transferProbeInterval.Seconds()), 0.6*linkBytesPerSecond, transferCount)
		require.Less(t, totalDelay/probeCount, maxQueueDelay, transferCount)
	}
}

func TestTransferRateIgnoresSingleDelaysAndKeepsItsMinimum(t *testing.T) {
	transfer := newTransferRate()
	previous := transfer.recordRoundTrip(baseRoundTrip)
	for index := range 100 {
		next := transfer.recordRoundTrip(baseRoundTrip + time.Duration(index%3)*time.Second)
		require.Greater(t, next, previous)
		previous = next
	}
	for range 100 {
		previous = transfer.recordRoundTrip(time.Second)
	}
	require.EqualValues(t, minTransferRate, previous)
}
