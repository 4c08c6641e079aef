package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// siteHarness has a generation every 10 ms. Each replica reports it after its own delay.
type siteHarness struct {
	*harness
	delays map[*replica]time.Duration
}

const generationInterval = 10 * time.Millisecond

func (h *siteHarness) connectAt(site, name string, shard uint32, delay time.Duration) *replica {
	r := h.connectReplica(&genpinv1.ReplicaIdentity{Node: name, Site: site, Store: graphStore, Shard: shard}, h.now)
	h.delays[r] = delay
	return r
}

// runFor returns by how long publication trails the newest generation at the end.
func (h *siteHarness) runFor(duration time.Duration) time.Duration {
	var published uint64
	for end := h.now + duration; h.now < end; {
		for _, s := range h.shards {
			for _, r := range s.replicas {
				h.report(max(r.report.DurableGeneration, uint64((h.now-h.delays[r])/generationInterval)), r)
			}
		}
		published = h.publishAfter(generationInterval).published
	}
	return h.now - time.Duration(published+1)*generationInterval
}

func TestLagIsJudgedWithinAndBetweenSites(t *testing.T) {
	const distance = 60 * time.Millisecond
	h := &siteHarness{harness: newHarness(), delays: map[*replica]time.Duration{}}
	h.now = time.Minute
	near := h.connectAt("near", "near-0", 0, 0)
	h.connectAt("near", "near-1", 1, 0)
	far := []*replica{
		h.connectAt("far", "far-0", 0, distance), h.connectAt("far", "far-1", 0, distance),
		h.connectAt("far", "far-2", 1, distance),
	}
	h.sites["far"].roundTrip = distance
	require.Equal(t, distance, h.runFor(2*time.Second), "distance is no lag")
	require.True(t, far[0].isAwaited && far[1].isAwaited && far[2].isAwaited)

	h.delays[far[0]] = distance + 30*time.Millisecond
	require.Equal(t, distance, h.runFor(time.Second), "a sibling at its site serves the shard")
	require.True(t, far[0].isInSync && !far[0].isAwaited)

	h.delays[far[0]] = time.Second
	require.Equal(t, distance, h.runFor(2*time.Second), "one slow host is no slow site")
	require.True(t, far[1].isAwaited && far[2].isAwaited)

	h.delays[far[1]] = time.Second
	require.Zero(t, h.runFor(2*time.Second))
	require.True(t, far[2].isInSync && !far[2].isAwaited, "a slow site is left out as a whole")
	status := h.listSites(h.now)[0]
	require.False(t, status.IsAwaited)
	require.InDelta(t, time.Second, status.Lag.AsDuration(), float64(100*time.Millisecond))

	h.delays[far[0]] = distance
	h.delays[far[1]] = distance
	require.Zero(t, h.runFor(siteRejoinDelay/2))
	require.Equal(t, distance, h.runFor(siteRejoinDelay))

	h.sites["far"].roundTrip = 2 * maxAwaitedRoundTrip
	require.Zero(t, h.runFor(time.Second))
	h.delays[near] = time.Minute
	require.Equal(t, distance, h.runFor(time.Second), "a shard needs a replica, however distant")
}
