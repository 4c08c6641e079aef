package postgres_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/checkpoint"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/postgrestest"
	"github.com/bilmora/genpin/storekit"
)

// Neither a commit nor a lookup shows the replica that its database was replaced.
func TestIdleReplicaSendsNoCheckpointOfOlderData(t *testing.T) {
	c, _, database := startReplica(t)
	restoreCopy := database.SaveColdCopy()
	head := c.AppendRandom(10)
	report := c.WaitForDurable(c.Replicas[0], head)
	restoreCopy()

	service := genpinv1.NewCheckpointServiceClient(nodetest.Dial(t, c.Config, c.Replicas[0]))
	var reader *checkpoint.Reader
	c.WaitUntil("the replica sends a checkpoint", func() bool {
		call, err := service.FetchCheckpoint(t.Context(), &genpinv1.FetchCheckpointRequest{HistoryId: report.HistoryId, AfterGeneration: head - 1})
		require.NoError(t, err)
		shard := &genpinv1.ShardIdentity{ClusterId: c.Config.ClusterID, Store: genpinv1.Store_STORE_FEATURE, ShardCount: 1}
		reader, err = checkpoint.NewReader(checkpoint.NewTransferReader(call), shard)
		require.NotErrorIs(t, err, storekit.ErrCorrupt)
		return err == nil
	})
	require.Equal(t, head, reader.State.Generation)
}

func TestSnapshotLacksADeletedKeyWhoseCollectionWasLost(t *testing.T) {
	t.Parallel()
	backend, _ := loadBackend(t, postgrestest.Start(t).URL)
	commitGeneration(t, backend, 1, &genpinv1.Mutation{Key: []byte("erased"), Value: []byte("value")})
	commitGeneration(t, backend, 2, &genpinv1.Mutation{Key: []byte("erased"), Delete: true})
	require.NoError(t, backend.Commit(t.Context(), newEmptyBatch(3, 3)))
	snapshot, err := backend.OpenSnapshot(t.Context())
	require.NoError(t, err)
	defer snapshot.Close()
	chunk, _, err := snapshot.AppendChunk(nil, 1<<20)
	require.NoError(t, err)
	require.Empty(t, chunk)
}
