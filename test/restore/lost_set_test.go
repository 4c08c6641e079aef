package restore_test

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster"
)

func TestRestoreContinuesUntilTheFirstUnarchivedWriteOfALostSet(t *testing.T) {
	for lostSet := range 2 {
		t.Run(fmt.Sprint("set ", lostSet), func(t *testing.T) {
			c := startCluster(t, cluster.Shape{OutboxSetCount: 2, PartitionCount: 2}, useDefaults)
			runLoad := func(streams model) (lastGeneration uint64) {
				writes := streams.startLoad(c)
				writes.waitForTransactions(c, 50)
				writes.stop()
				for _, producer := range writes.producers {
					require.NoError(t, producer.Flush(c.ctx))
				}
				lastGeneration, err := c.client.CreateSourceMarker(c.ctx)
				require.NoError(t, err)
				return lastGeneration
			}
			streams := newModel()
			retained := c.waitForSetArchive(lostSet, runLoad(streams))
			otherStreams := slices.DeleteFunc(slices.Clone(streams), func(stream *streamModel) bool {
				state, err := c.client.GetStream(c.ctx, stream.name)
				require.NoError(t, err)
				return int(state.Partition) == lostSet
			})
			require.NotEmpty(t, otherStreams)
			// The generations without a write of lostSet extend over several segments.
			c.waitForSetArchive(1-lostSet, runLoad(otherStreams))
			expectedGeneration := runLoad(otherStreams)
			c.waitForSetArchive(1-lostSet, runLoad(streams))
			c.loseDisks()
			for _, segment := range c.waitForSetArchive(lostSet, 1) {
				if !slices.Contains(retained, segment) {
					require.NoError(t, os.Remove(c.listObjects(c.Config.ClusterID, fmt.Sprint("outbox-", lostSet), segment.String())[0]))
				}
			}

			lostID := c.renameCluster("restored")
			result := c.runRestore(lostID)
			require.GreaterOrEqual(t, result.RestoredGeneration, expectedGeneration)
			require.Positive(t, result.Discarded.EventCount)
			require.True(t, result.Discarded.IsKeepable)
			consistent := streams.clone()
			require.Positive(t, consistent.rewind(c, result))
			c.startRestored(result)
			consistent.requireEqual(c, "")
			consistent.requireEqual(c, consistent.startLoad(c).finish(c).SessionToken)
			c.loseDisks()

			c.renameCluster("kept")
			c.runRestore(lostID)
			kept := c.runRestore(lostID, "--keep-later-writes")
			require.Zero(t, kept.Discarded)
			require.Equal(t, result.RestoredGeneration, kept.ConsistentGeneration)
			for index, stream := range kept.Streams {
				keptCount := stream.NextSequence - result.Streams[index].NextSequence
				require.EqualValues(t, result.Discarded.TransactionCounts[stream.Stream], keptCount, stream.Stream)
			}
			require.Zero(t, otherStreams.rewind(c, kept))
			lostStreams := slices.DeleteFunc(slices.Clone(streams), func(stream *streamModel) bool { return slices.Contains(otherStreams, stream) })
			require.Positive(t, lostStreams.rewind(c, result))
			c.startRestored(kept)
			streams.requireEqual(c, "")
			streams.requireEqual(c, streams.startLoad(c).finish(c).SessionToken)
		})
	}
}
