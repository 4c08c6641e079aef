package kafka

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

const snapshotPosition = 100

// snapshotFixture is a sequencer that reads a snapshot of one table with one partition.
type snapshotFixture struct {
	*transactionSequencer
	barrierTime time.Time
}

func newSnapshotFixture(changes ...change) *snapshotFixture {
	table := &topic{name: "devices"}
	log := &topic{}
	table.addPartition(position{})
	log.addPartition(position{})
	table.partitions[0].push(changes)
	sequencer := newTransactionSequencer([]*topic{table}, log.partitions[0], sourcePositions{}, snapshotPosition)
	return &snapshotFixture{transactionSequencer: sequencer, barrierTime: time.Unix(1000, 0)}
}

func newSnapshotRecord(offset int64, logPosition uint64) change {
	return change{kind: snapshotKind, isData: true, next: position{offset: offset + 1}, logPosition: logPosition}
}

// addHeartbeat adds an END and b, which is interval after the previous barrier. It returns the next step that applies
// no change.
func (f *snapshotFixture) addHeartbeat(interval time.Duration, b barrier) step {
	f.barrierTime = f.barrierTime.Add(interval)
	f.log.endOffset++
	f.log.push([]change{{
		kind: endKind, next: position{offset: f.log.endOffset}, logPosition: snapshotPosition + uint64(f.log.endOffset),
		changeCounts: []int64{0}, commitTime: f.barrierTime,
	}})
	f.observeBarrier(&b)
	for {
		if next := f.getNextStep(f.barrierTime); next.kind != applyStep {
			return next
		}
	}
}

// waitForEnd returns the first step that is no waitStep, and the time until then.
func (f *snapshotFixture) waitForEnd() (next step, elapsed time.Duration) {
	for ; next.kind == waitStep && elapsed < time.Minute; elapsed += markerInterval {
		next = f.addHeartbeat(markerInterval, barrier{})
	}
	return next, elapsed
}

func TestOutageIsNoPartOfTheQuietPeriod(t *testing.T) {
	for name, test := range map[string]struct {
		barrier      barrier
		barrierCount int
		minRemainder time.Duration
	}{
		"slow listing":   {barrier{}, 1, snapshotQuietPeriod - maxQuietStep},
		"failed listing": {barrier{followsFailure: true}, 20, snapshotQuietPeriod},
		"few replicas":   {barrier{degradedTopic: "devices"}, 20, snapshotQuietPeriod},
	} {
		f := newSnapshotFixture(newSnapshotRecord(0, snapshotPosition))
		require.Equal(t, waitStep, f.addHeartbeat(0, barrier{}).kind, name)
		for range test.barrierCount {
			require.Equal(t, waitStep, f.addHeartbeat(time.Minute, test.barrier).kind, name)
		}
		next, elapsed := f.waitForEnd()
		require.Equal(t, commitStep, next.kind, name)
		require.Greater(t, elapsed, test.minRemainder, name)
	}
}

func TestBarrierShowsFailedListingsAndMissingReplicas(t *testing.T) {
	broker, err := kfake.NewCluster(kfake.NumBrokers(1))
	require.NoError(t, err)
	defer broker.Close()
	client, err := kgo.NewClient(kgo.SeedBrokers(broker.ListenAddrs()...))
	require.NoError(t, err)
	defer client.Close()
	lister := &barrierLister{client: client, names: []string{"devices", "unreplicated"}, tableCount: 2}
	broker.ControlKey(int16(kmsg.Metadata), func(request kmsg.Request) (kmsg.Response, error, bool) {
		response := request.ResponseKind().(*kmsg.MetadataResponse)
		response.Topics = []kmsg.MetadataResponseTopic{{
			Topic:      &lister.names[0],
			Partitions: []kmsg.MetadataResponseTopicPartition{{Replicas: []int32{0, 1, 2}, ISR: []int32{0}}},
		}, {
			Topic:      &lister.names[1],
			Partitions: []kmsg.MetadataResponseTopicPartition{{}},
		}}
		return response, nil, true
	})
	degraded := &barrier{topics: make([]listedTopic, 2)}
	_, err = lister.describeTopics(t.Context(), degraded)
	require.NoError(t, err)
	require.Equal(t, "devices", degraded.degradedTopic)

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = lister.listBarrier(ctx, 0)
	require.Error(t, err)
	for _, followsFailure := range []bool{true, false} {
		listed, err := lister.listBarrier(t.Context(), 0)
		require.NoError(t, err)
		require.Equal(t, followsFailure, listed.followsFailure)
	}
}

func TestSnapshotThatCompactionHasChangedIsRefused(t *testing.T) {
	newRecord := func(offset int64) change { return newSnapshotRecord(offset, snapshotPosition) }
	update := change{kind: transactionKind, isData: true, next: position{offset: 3}, previousCommit: 1000}
	tombstone := change{isData: true, next: position{offset: 3}}
	abortMarker := change{next: position{offset: 3}}
	for name, test := range map[string]struct {
		changes  []change
		expected stepKind
	}{
		"first record":       {[]change{newRecord(1)}, stopStep},
		"middle record":      {[]change{newRecord(0), newRecord(2), newRecord(3)}, stopStep},
		"before an update":   {[]change{newRecord(0), update}, stopStep},
		"before a tombstone": {[]change{newRecord(0), tombstone}, stopStep},
		"aborted record":     {[]change{newRecord(0), abortMarker, newRecord(3)}, commitStep},
		"older snapshot":     {[]change{newSnapshotRecord(5, snapshotPosition-1), newRecord(6)}, commitStep},
	} {
		next, _ := newSnapshotFixture(test.changes...).waitForEnd()
		require.Equal(t, test.expected, next.kind, name)
		if next.kind == stopStep {
			require.ErrorContains(t, next.err, "compaction has removed", name)
		}
	}
}
