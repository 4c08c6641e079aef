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

			result := c.runRestore(c.renameCluster("restored"))
			require.GreaterOrEqual(t, result.RestoredGeneration, expectedGeneration)
			require.Positive(t, streams.rewind(c, result))
			c.startRestored(result)
			streams.requireEqual(c, "")
			streams.requireEqual(c, streams.startLoad(c).finish(c).SessionToken)
		})
	}
}
