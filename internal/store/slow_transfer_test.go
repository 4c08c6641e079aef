package store_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/checkpoint"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/storekit"
)

func TestEmptyReplicaWaitsForABusyPeer(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newHostFixture(t, genpinv1.Store_STORE_FEATURE, 1, func(*cluster.Config) {})
		f.first.startProcess()
		// The rows exceed the flow control window of a stream, so a transfer that is not read keeps its slot.
		for index := range 128 {
			f.AppendLive(f.NewPut(fmt.Sprint("row-", index), "", strings.Repeat("x", 2*smallHistoryBudget)))
		}
		head := f.first.waitForHead()
		transfers, endTransfers := context.WithCancel(t.Context())
		defer endTransfers()
		request := &genpinv1.FetchCheckpointRequest{HistoryId: f.GetReport(f.first.name).HistoryId}
		for range 2 {
			stream, err := genpinv1.NewCheckpointServiceClient(nodetest.Dial(t, f.Config, f.first.name)).FetchCheckpoint(transfers, request)
			require.NoError(t, err)
			_, err = stream.Recv()
			require.NoError(t, err)
		}

		f.second.startProcess()
		f.WaitForPhase(f.second.name, genpinv1.ReplicaPhase_REPLICA_PHASE_RESTORING)
		require.Never(t, func() bool { return f.GetReport(f.second.name).GetDurableGeneration() > 0 }, 2*time.Second, 50*time.Millisecond)
		endTransfers()
		f.WaitUntil("the replica is copied", func() bool { return f.second.getMetric("restores_total", "peer") == 1 })
		f.second.RequireCorrect(head, f.second.waitForHead())
	})
}

func TestSlowTransfersDoNotPauseTheReplica(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		// The rows exceed the flow control window of a stream, so the sender blocks with its snapshot open.
		const rowCount, valueBytes = 128, 2 * smallHistoryBudget
		f := newHostFixture(t, genpinv1.Store_STORE_FEATURE, 1, func(config *cluster.Config) { config.Stores.Feature.HistoryBudget = smallHistoryBudget })
		f.first.startProcess()
		expectedKeys := []string{"key"}
		for index := range rowCount {
			expectedKeys = append(expectedKeys, fmt.Sprint("row-", index))
			f.AppendLive(f.NewPut(expectedKeys[index+1], "", strings.Repeat("x", valueBytes)))
		}
		f.SetPublished(f.appendOverwrite(valueBytes))
		f.first.collectHistory()

		identity := &genpinv1.ShardIdentity{ClusterId: f.Config.ClusterID, Store: genpinv1.Store_STORE_FEATURE, ShardCount: 1}
		request := &genpinv1.FetchCheckpointRequest{HistoryId: f.GetReport(f.first.name).HistoryId}
		var readers [2]*checkpoint.Reader
		for index := range readers {
			stream, err := genpinv1.NewCheckpointServiceClient(nodetest.Dial(t, f.Config, f.first.name)).FetchCheckpoint(t.Context(), request)
			require.NoError(t, err)
			readers[index], err = checkpoint.NewReader(checkpoint.NewTransferReader(stream), identity)
			require.NoError(t, err)
		}

		for range 4 {
			f.SetPublished(f.appendOverwrite(valueBytes))
			f.first.collectHistory()
		}

		for _, reader := range readers {
			var keys []string
			for chunk, err := reader.ReadChunk(); !errors.Is(err, io.EOF); chunk, err = reader.ReadChunk() {
				require.NoError(t, err)
				require.NoError(t, storekit.VisitVersions(chunk, func(version storekit.Version) error {
					keys = append(keys, string(version.Key))
					return nil
				}))
			}
			require.ElementsMatch(t, expectedKeys, keys)
		}
	})
}
