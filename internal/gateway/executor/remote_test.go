package executor

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/gateway/walk"
	"github.com/bilmora/genpin/internal/wire"
)

// Round trips on both sides of DefaultTuning.RemoteLatency.
const (
	localRoundTrip  = 200 * time.Microsecond
	remoteRoundTrip = 2 * time.Millisecond
)

// newExecutorWithRoundTrip returns an Executor whose confirmations have taken roundTrip for two seconds.
func newExecutorWithRoundTrip(roundTrip time.Duration) *Executor {
	e := New(Options{Config: &cluster.Config{}, Metrics: prometheus.NewRegistry(), Tuning: DefaultTuning})
	for e.now = time.Second; e.now < 3*time.Second; e.now += 10 * time.Millisecond {
		e.observeConfirmationLatency(roundTrip)
	}
	return e
}

func TestSearchesOfManyRemoteShardsOmitBodies(t *testing.T) {
	for name, test := range map[string]struct {
		roundTrip        time.Duration
		shardCount       int
		expectedIncluded bool
	}{
		"few remote shards":  {remoteRoundTrip, maxRemoteIncludeBodiesShards, true},
		"many remote shards": {remoteRoundTrip, maxRemoteIncludeBodiesShards + 1, false},
		"many local shards":  {localRoundTrip, maxRemoteIncludeBodiesShards + 1, true},
	} {
		e := newExecutorWithRoundTrip(test.roundTrip)
		e.shardsByStore[documentStore], e.documents.missRatio = make([]*shard, test.shardCount), 1
		filteredRead := &Read{request: request{collectors: make([]walk.Collector, 1)}}
		require.Equal(t, test.expectedIncluded, e.shouldIncludeBodies(filteredRead), "%s, filtered by the walk", name)
		require.Equal(t, test.expectedIncluded, e.shouldIncludeBodies(&Read{}), "%s, without a walk", name)
	}
}

func TestRemoteRoundsArePacedAtALowRate(t *testing.T) {
	for roundTrip, expectedInterval := range map[time.Duration]time.Duration{
		localRoundTrip:        0,
		remoteRoundTrip:       remoteRoundTrip / 2,
		20 * time.Millisecond: maxRemoteInterval,
	} {
		e := newExecutorWithRoundTrip(roundTrip)
		e.startedCount = minPacedRate / 2
		e.adaptToLoad(time.Second)
		e.reads = make([]*Read, maxUnpacedReads+1)
		require.InDelta(t, expectedInterval, e.getInterval(), float64(time.Microsecond), "round trip %v", roundTrip)
		e.reads = e.reads[:maxUnpacedReads]
		require.Zero(t, e.getInterval(), "round trip %v, with %d reads in flight", roundTrip, len(e.reads))
	}
}

// replicaPair is a shard of two replicas that answer after fixed latencies.
type replicaPair struct {
	*Executor
	shard     *shard
	latencies [2]time.Duration
}

func newReplicaPair(roundTrip time.Duration, latencies [2]time.Duration) *replicaPair {
	p := &replicaPair{Executor: newExecutorWithRoundTrip(roundTrip), shard: &shard{}, latencies: latencies}
	p.shards = []*shard{p.shard}
	for range latencies {
		p.shard.replicas = append(p.shard.replicas, &replica{shard: p.shard, link: &countingLink{}, isListed: true, isInSync: true})
	}
	return p
}

// exchangeBatches sends batchCount empty batches, each after the answer to the previous one, and returns how many each replica got.
func (p *replicaPair) exchangeBatches(t *testing.T, batchCount int) (counts [2]int) {
	for range batchCount {
		p.lastBatchID++
		b := &batch{shard: p.shard, id: p.lastBatchID}
		p.addSentBatch(b)
		require.True(t, p.sendToNextReplica(b))
		for i, r := range p.shard.replicas {
			if r.unansweredCount > 0 {
				counts[i]++
				p.now, r.unansweredCount = p.now+p.latencies[i], 0
				p.handleResponse(r, wire.AppendVarint(nil, wire.StoreMessageID, b.id))
			}
		}
	}
	return counts
}

func TestOnlyRemoteGatewayPrefersTheFasterReplica(t *testing.T) {
	for roundTrip, expectedCounts := range map[time.Duration][2]int{localRoundTrip: {50, 50}, remoteRoundTrip: {0, 100}} {
		p := newReplicaPair(roundTrip, [2]time.Duration{6 * time.Millisecond, 2 * time.Millisecond})
		p.exchangeBatches(t, 100)
		require.Equal(t, expectedCounts, p.exchangeBatches(t, 100), "round trip %v", roundTrip)
	}
}

func TestBusyRemoteReplicaSharesItsLoadWithASlowerOne(t *testing.T) {
	p := newReplicaPair(remoteRoundTrip, [2]time.Duration{})
	slow, fast := p.shard.replicas[0], p.shard.replicas[1]
	slow.latency.mean, fast.latency.mean = 5*time.Millisecond, 2*time.Millisecond
	for range 7 {
		require.True(t, p.sendToNextReplica(&batch{shard: p.shard}))
	}
	// The ratio of the squared latencies is 6.25.
	require.Equal(t, []int{1, 6}, []int{slow.unansweredCount, fast.unansweredCount})
}

func TestRecoveredRemoteReplicaIsTriedAgain(t *testing.T) {
	p := newReplicaPair(remoteRoundTrip, [2]time.Duration{6 * time.Millisecond, 2 * time.Millisecond})
	p.exchangeBatches(t, 100)
	p.latencies[0] = time.Millisecond
	require.Equal(t, [2]int{0, 100}, p.exchangeBatches(t, 100))
	for range 2 * time.Second / healthPeriod {
		p.checkReplicas()
		p.exchangeBatches(t, 10)
	}
	require.Equal(t, [2]int{100, 0}, p.exchangeBatches(t, 100))
}
