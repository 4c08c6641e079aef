package restore

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/archive"
	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/outboxpb"
)

func TestGapAfterTheStreamTableGivesAnEarlierGeneration(t *testing.T) {
	objects := &inventory{
		backups: [][]backup.Backup{{{Generation: 5}, {Generation: 1}}}, archives: make([]backup.Segments, 1),
	}
	segments := map[segmentID]*outboxpb.ArchiveSegment{}
	var newest *outboxpb.ArchiveSegment
	for _, generation := range []uint64{1, 2, 4, 5, 6} {
		cut := &outboxpb.Cut{Generation: generation, Offsets: []uint64{generation}}
		newest = &outboxpb.ArchiveSegment{
			AfterGeneration: generation - 1, Generations: []*outboxpb.ArchivedGeneration{{Cut: cut}},
		}
		if generation == 1 {
			newest.Partitions = []*outboxpb.PartitionStreams{{}}
		}
		key := archive.IdentifySegment(newest)
		segments[segmentID{0, key}] = newest
		objects.archives[0] = append(objects.archives[0], key)
	}
	selected, err := objects.createPlan()
	require.NoError(t, err)
	require.EqualValues(t, 6, selected.generation)

	attempt := &alignedArchives{inventory: objects, derived: segments}
	damage, isDamage := errors.AsType[*damageError](attempt.addMissingTable(t.Context(), newest))
	require.True(t, isDamage)
	damage.exclude(objects)
	selected, err = objects.createPlan()
	require.NoError(t, err)
	require.EqualValues(t, 2, selected.generation)
}
