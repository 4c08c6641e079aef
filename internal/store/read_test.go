package store_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/store/host"
	"github.com/bilmora/genpin/internal/store/shard"
	"github.com/bilmora/genpin/internal/store/storetest"
)

var allStores = []genpinv1.Store{genpinv1.Store_STORE_FEATURE, genpinv1.Store_STORE_GRAPH, genpinv1.Store_STORE_DOCUMENT}

// runForEachStore runs test on each store, with one shard and with several in a host.
func runForEachStore(t *testing.T, configure func(*cluster.Config), test func(*fixture)) {
	t.Parallel()
	for _, kind := range allStores {
		for _, shardCount := range []int{1, 3} {
			for _, engine := range []cluster.Engine{cluster.EngineMemory, cluster.EngineDisk} {
				t.Run(fmt.Sprint(kind, "/", shardCount, "/", engine), func(t *testing.T) {
					nodetest.Simulate(t, func(t *testing.T) {
						test(newHostFixture(t, kind, shardCount, func(config *cluster.Config) {
							setEngine(config, engine)
							if configure != nil {
								configure(config)
							}
						}))
					})
				})
			}
		}
	}
}

// startPausedRead pauses a read after its first floor check. The returned function resumes it and checks its answers.
func (r *testReplica) startPausedRead(generations ...uint64) (finishRead func() storetest.Outcomes) {
	r.setPaused(host.FailpointReadAdmitted, true)
	var outcomes storetest.Outcomes
	done := make(chan error, 1)
	go func() {
		var err error
		outcomes, err = r.CheckRequest(r.fixture.BuildRequest(generations...))
		done <- err
	}()
	r.waitUntilPaused(host.FailpointReadAdmitted)
	return func() storetest.Outcomes {
		r.setPaused(host.FailpointReadAdmitted, false)
		require.NoError(r.fixture.t, <-done)
		return outcomes
	}
}

func TestFloorPassesReadInProgress(t *testing.T) {
	runForEachStore(t, nil, func(f *fixture) {
		f.first.startProcess()
		old := f.AppendLive(f.NewPut("key", "a", "old"))
		current := f.AppendLive(f.NewPut("key", "a", "new"))
		f.first.waitForHead()
		finishRead := f.first.startPausedRead(old, current)
		f.first.collectHistory()
		require.Equal(f.t, storetest.Outcomes{old: {apierror.LeaseExpired: true}, current: {"": true}}, finishRead())
	})
}

func TestRestoreReplacesDataUnderReadInProgress(t *testing.T) {
	for name, isRestoreComplete := range map[string]bool{"during": false, "after": true} {
		t.Run(name, func(t *testing.T) {
			runForEachStore(t, nil, func(f *fixture) {
				f.first.startProcess()
				f.second.startProcess()
				old := f.AppendLive(f.NewPut("key", "a", "old"))
				f.second.waitForHead()
				finishRead := f.second.startPausedRead(old)

				// The second replica misses generations that the outbox then trims.
				f.WithholdFrom(f.second.name)
				f.AppendLive(f.NewPut("key", "a", "new"))
				head := f.first.collectHistory()
				f.TrimLog(head)
				f.second.setPaused(shard.FailpointRestoreChunk, true)
				f.WithholdFrom("")
				f.second.waitUntilPaused(shard.FailpointRestoreChunk)
				report := f.WaitForPhase(f.second.name, genpinv1.ReplicaPhase_REPLICA_PHASE_RESTORING)
				require.Equal(f.t, head, report.RestoreGeneration)
				// The read's key may belong to any shard.
				for index := range uint32(f.Config.GetStore(f.Kind).ShardCount) {
					f.WaitUntil("every shard is restoring", func() bool {
						return f.GetShardReport(f.second.name, index).GetPhase() == genpinv1.ReplicaPhase_REPLICA_PHASE_RESTORING
					})
				}

				expected := apierror.StoreUnavailable
				if isRestoreComplete {
					expected = apierror.LeaseExpired
					f.second.setPaused(shard.FailpointRestoreChunk, false)
					f.second.waitForHead()
				}
				require.Equal(f.t, storetest.Outcomes{old: {expected: true}}, finishRead())
				f.second.setPaused(shard.FailpointRestoreChunk, false)
				f.second.RequireOutcome(f.second.waitForHead(), "")
			})
		})
	}
}

func TestResponseSizeIsBounded(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t, genpinv1.Store_STORE_FEATURE, nil)
		f.first.startProcess()
		const valueBytes = 1 << 20
		head := f.AppendLive(f.NewPut("key", "", string(make([]byte, valueBytes))))
		f.first.waitForHead()
		newLookup := func(rowCount int) *genpinv1.Lookup {
			return &genpinv1.Lookup{Generation: head, Key: []byte("key"), Subkeys: make([][]byte, rowCount)}
		}
		const rowLimit = limits.MaxResponseBytes / valueBytes
		response, err := f.first.SendRequest(&genpinv1.StoreReadRequest{Lookups: []*genpinv1.Lookup{
			newLookup(rowLimit + 1), newLookup(2), newLookup(rowLimit - 1), newLookup(1),
		}})
		require.NoError(t, err)
		require.EqualValues(t, apierror.LimitExceeded, response.Lookups[0].Error.GetReason())
		require.Len(t, response.Lookups[1].Rows, 2)
		require.EqualValues(t, apierror.Overloaded, response.Lookups[2].Error.GetReason())
		require.Empty(t, response.Lookups[2].Rows)
		require.Len(t, response.Lookups[3].Rows, 1)
	})
}

func TestInvalidRequests(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t, genpinv1.Store_STORE_FEATURE, nil)
		f.first.startProcess()
		head := f.first.waitForHead()
		response, err := f.first.SendRequest(&genpinv1.StoreReadRequest{
			Lookups:  []*genpinv1.Lookup{{Key: []byte("key")}, {Generation: head, Key: make([]byte, 100_000), ScanLimit: 1<<32 - 1}},
			Searches: []*genpinv1.SearchQuery{{Generation: head, K: 1}},
		})
		require.NoError(t, err)
		require.EqualValues(t, apierror.InvalidArgument, response.Lookups[0].Error.GetReason())
		require.Equal(t, "feature", response.Lookups[0].Error.Metadata[apierror.KeyStore])
		require.Zero(t, response.Lookups[1].SizeVT())
		require.EqualValues(t, apierror.InvalidArgument, response.Searches[0].Error.GetReason())

		stream, err := f.first.Client.Read(t.Context())
		require.NoError(t, err)
		require.NoError(t, stream.SendMsg(node.RawMessage{0x12, 0x05, 0x08}))
		_, err = stream.Recv()
		require.Equal(t, apierror.InvalidArgument, apierror.GetReason(err))
	})
}
