package restore_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
)

func TestCheckpointsOfIdleStreamsAreRestoredWithoutBeingRepeated(t *testing.T) {
	const idleStreamCount, checkpointBytes, maxSegmentCount = 16, 64 << 10, 100
	c := startCluster(t, cluster.Shape{OutboxSetCount: 2, OutboxNodeCount: 1, CoordinatorCount: 1}, useFrequentBackups)
	random := rand.NewChaCha8([32]byte{})
	expected := map[string][]byte{}
	appendCheckpoint := func(stream string, size int) uint64 {
		producer, err := c.client.OpenProducer(c.ctx, stream)
		require.NoError(t, err)
		defer producer.Close()
		expected[stream] = make([]byte, size)
		_, _ = random.Read(expected[stream])
		receipt, err := producer.Append(c.ctx, []*genpinv1.Event{newNode(stream, "")}, expected[stream])
		require.NoError(t, err)
		return receipt.Generation
	}
	var generation uint64
	for index := range idleStreamCount {
		generation = appendCheckpoint(fmt.Sprint("idle-", index), checkpointBytes)
	}
	for set := range 2 {
		c.waitUntil("the first segments are removed", func() bool {
			appendCheckpoint("active", 8)
			return c.waitForSetArchive(set, generation)[0].After > generation
		})
	}
	for index, smallCount := 0, 0; smallCount < 2; index++ {
		require.Less(t, index, maxSegmentCount, "every segment has the checkpoints of the idle streams")
		generation = appendCheckpoint(fmt.Sprint("late-", index), 8)
		smallCount = 0
		for set := range 2 {
			c.waitForSetArchive(set, generation)
			paths := c.listObjects(c.Config.ClusterID, fmt.Sprint("outbox-", set), "*.segment")
			// A segment that is already removed does not count.
			if info, err := os.Stat(paths[len(paths)-1]); err == nil && info.Size() < checkpointBytes {
				smallCount++
			}
		}
	}

	c.loseDisks()
	result := c.runRestore(c.renameCluster("restored"))
	restored := map[string][]byte{}
	for _, stream := range result.Streams {
		restored[stream.Stream] = stream.SourceCheckpoint
	}
	require.Equal(t, expected, restored)
}
