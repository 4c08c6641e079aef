package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newLaggingSourceHarness returns a cluster in which "crm" has a declared write set, and has stopped long ago.
func newLaggingSourceHarness(t *testing.T) *sourceHarness {
	h := newSourceHarness()
	h.crm.IsWriteSetDeclared = true
	h.isSourceStopped = true
	require.True(t, h.runFor(10*time.Second))
	return h
}

// publishDurable lets the replicas report generation, and returns the published generation.
func (h *sourceHarness) publishDurable(generation uint64) uint64 {
	h.report(generation, h.replicas...)
	h.outbox.now = h.now
	h.publishAfter(0)
	return h.announced.published
}

func TestGenerationThatMayEndALagIsNotPublishedAsLagging(t *testing.T) {
	h := newLaggingSourceHarness(t)
	laggingHead := h.head
	h.crm.Marker = h.head + 1
	h.head += 4
	require.Equal(t, laggingHead, h.publishDurable(laggingHead+2), "above the latest head")
	require.True(t, h.needsHead())
	h.readHead()
	require.Equal(t, laggingHead, h.publishDurable(laggingHead+3), "between two heads")
	require.Equal(t, h.head, h.publishDurable(h.head))
	require.False(t, h.isLagging())
}

func TestReplicaThatStopsWithinARecoveryDelaysPublicationOnlyBriefly(t *testing.T) {
	h := newLaggingSourceHarness(t)
	durable := h.head + 1
	h.isSourceStopped = false
	h.isShardStalled = true
	h.runStep()
	require.Less(t, h.publishDurable(durable), durable)
	h.runFor(markerWaitTimeout)
	require.Equal(t, durable, h.publishDurable(durable))
	require.True(t, h.isLagging())
}

func TestLaggingSourceDoesNotStopPublicationWhileTheHeadIsUnreadable(t *testing.T) {
	h := newLaggingSourceHarness(t)
	// Only a stream that counts for all data can write nothing outside its write set.
	h.crm.WriteSet = nil
	h.runStep()
	h.isHeadUnreadable = true
	h.runFor(2 * maxReadGap)
	require.Equal(t, h.head, h.announced.published)
}

func TestMarkerFromAnInterruptionIsNotPublishedAsLagging(t *testing.T) {
	h := newLaggingSourceHarness(t)
	laggingHead := h.head
	h.isHeadUnreadable = true
	h.isIdle = true
	h.runFor(time.Minute)
	h.isHeadUnreadable = false
	h.isSourceStopped = false
	h.runStep()
	require.Equal(t, laggingHead, h.announced.published, "the marker counts from before the interruption")
	require.False(t, h.runFor(sourceStep))
	require.Equal(t, h.head, h.announced.published)
}
