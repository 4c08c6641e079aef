package outbox

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"
)

func TestChunkFarAheadOfTheCutsIsDelayedButStaged(t *testing.T) {
	c := startCluster(t, singleNode)
	backfill := c.beginBackfill("edges")
	// The watermark does not advance, so only the first chunk is admitted, and the second exceeds maxStagedBytes.
	const eventsPerChunk = 10_000
	for sequence := range uint64(2) {
		chunk := newChunk(backfill, sequence+1)
		event := proto.CloneOf(chunk.Events[0])
		event.GetPutEdge().Properties = &structpb.Struct{Fields: map[string]*structpb.Value{
			"text": structpb.NewStringValue(strings.Repeat("x", maxStagedBytes/eventsPerChunk)),
		}}
		for len(chunk.Events) < eventsPerChunk {
			chunk.Events = append(chunk.Events, event)
		}
		// Not requireCall: its timeout for one attempt can be shorter than decoding so large a chunk.
		_, err := c.clients[0].StageBackfillChunk(c.ctx, chunk)
		require.NoError(t, err)
	}
	startTime := time.Now()
	// The timeout of requireCall's attempts equals chunkOrderTimeout, and so bounds the delay.
	require.EqualValues(t, 4, requireCall(c, testClient.StageBackfillChunk, newChunk(backfill, 3)).NextSequence)
	require.GreaterOrEqual(t, time.Since(startTime), maxStagingDelay)
}
