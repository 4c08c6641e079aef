package executor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
)

func TestReadsOfASilentShardLeaveTheWindowBeforeTheyFail(t *testing.T) {
	const excessCount = 10
	p := newReplicaPair(localRoundTrip, [2]time.Duration{})
	client, b := p.NewClient(nil), &batch{shard: p.shard}
	for range limits.MaxStalledReads + excessCount {
		read := &Read{serial: 1, attempt: 1, readState: readState{client: client}}
		read.pin.Lease = 1
		p.setSlot(read, windowSlot)
		b.queries[lookups] = append(b.queries[lookups], query{read: read, attempt: read.attempt})
	}
	p.addSentBatch(b)
	require.True(t, p.sendToNextReplica(b))
	sentAt := p.now
	advanceTo := func(silence time.Duration) {
		for ; p.now < sentAt+silence; p.now += hedgePeriod {
			p.resendBatches()
		}
	}

	// A queue is overload only once its oldest read has waited for half a standingPeriod.
	advanceTo(standingPeriod / 4)
	require.Equal(t, excessCount, p.slotCounts[windowSlot])
	advanceTo(stalledAfter)
	require.Empty(t, client.finished)

	advanceTo(stalledAfter + healthPeriod)
	require.Zero(t, p.slotCounts[windowSlot])
	require.Len(t, client.finished, excessCount)
	require.Equal(t, apierror.StoreUnavailable, client.finished[0].Err.Reason)
}
