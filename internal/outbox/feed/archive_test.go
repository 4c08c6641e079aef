package feed

import (
	"context"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/archive"
	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/lineage"
	"github.com/bilmora/genpin/internal/outboxpb"
)

func TestSubscriptionReadsEachArchivedSegmentOnce(t *testing.T) {
	const historyID, segmentCount, segmentLength, shard = 7, 2, 4, 1
	directory := t.TempDir()
	stored := archive.New(t.Context(), &cluster.Config{ClusterID: "test", BackupURL: "file://" + directory}, 0,
		func() (uint64, lineage.Lineage) { return math.MaxUint64, nil })
	require.NoError(t, stored.CallHistory(historyID, func(ctx context.Context, history *backup.History) error { return history.WriteMarker(ctx) }))
	for index := range uint64(segmentCount) {
		segment := &outboxpb.ArchiveSegment{AfterGeneration: index * segmentLength}
		for generation := segment.AfterGeneration + 1; len(segment.Generations) < segmentLength; generation++ {
			segment.Generations = append(segment.Generations, &outboxpb.ArchivedGeneration{
				Cut:   &outboxpb.Cut{HistoryId: historyID, Generation: generation, FormatVersion: format.V5},
				Lists: [][]byte{{0}, nil, {byte(generation)}, nil},
			})
		}
		encoded, err := archive.EncodeSegment(segment)
		require.NoError(t, err)
		require.NoError(t, stored.AddSegment(encoded))
	}
	paths, err := filepath.Glob(filepath.Join(directory, "test", "outbox-0", "*", "*.segment"))
	require.NoError(t, err)

	f := &Feed{config: &Config{Archive: stored}}
	var cursor archiveCursor
	for after := uint64(1); after < segmentCount*segmentLength; after++ {
		cursor.dropThrough(after)
		generations, err := f.readArchive(t.Context(), &cursor, historyID, after, []int{shard})
		require.NoError(t, err)
		require.Equal(t, after+1, generations[0].cut.Generation)
		live, _ := generations[0].getLists(shard)
		require.Equal(t, []byte{byte(after + 1)}, live)
		// A listing empties the node's cache, so a further read of this segment would fail.
		require.NoError(t, os.RemoveAll(paths[after/segmentLength]))
		require.NoError(t, stored.RefreshSegments(historyID))
	}
}
