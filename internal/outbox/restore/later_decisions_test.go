package restore

import (
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/archive"
	"github.com/bilmora/genpin/internal/outboxpb"
)

// restoreWithSkippedWrites restores 8 generations, of which set 1 has archived 3. edit changes those of set 0.
func (c *lostCluster) restoreWithSkippedWrites(edit func(*outboxpb.ArchivedGeneration)) *outboxpb.RestoreManifest {
	segment := c.buildSegment(0, 0, 8)
	for _, generation := range segment.Generations {
		edit(generation)
	}
	_, err := archive.WriteSegment(c.t.Context(), c.history.GetArchive(0), segment)
	require.NoError(c.t, err)
	c.writeSegment(1, 0, 3)
	manifest := c.requireRestore(Options{KeepsLaterWrites: true})
	require.EqualValues(c.t, 8, manifest.SourceCut.Generation)
	return manifest
}

func TestKeptWritesLackTheReverseEdgesThatWereCopiedAfterASkippedWrite(t *testing.T) {
	// Each store has one shard, with a list of live and one of backfill mutations.
	const listCount, graphBackfillIndex = 6, 3
	for _, isInternal := range []bool{true, false} {
		c := newLostCluster(t, 2, "file://"+t.TempDir())
		manifest := c.restoreWithSkippedWrites(func(generation *outboxpb.ArchivedGeneration) {
			generation.Cut.Backfills = []*outboxpb.BackfillRecord{{Store: genpinv1.Store_STORE_GRAPH, BeginGeneration: 1, IsInternal: isInternal}}
			for len(generation.Lists) < listCount {
				generation.Lists = append(generation.Lists, generation.Lists[0])
			}
		})
		repository := c.history.GetRestoreTarget(c.config.ClusterID, manifest.Genesis.HistoryId).GetArchive(0)
		keys, err := repository.ListSegments(t.Context())
		require.NoError(t, err)
		segment, err := archive.ReadSegment(t.Context(), repository, 0, manifest.Genesis.HistoryId, keys[0])
		require.NoError(t, err)
		require.Len(t, segment.Generations, 8)
		for _, generation := range segment.Generations {
			for index, list := range generation.Lists {
				isRemoved := isInternal && index == graphBackfillIndex && generation.Cut.Generation > 3
				require.Equal(t, isRemoved, len(list) == 0, "list %d of generation %d", index, generation.Cut.Generation)
			}
		}
	}
}

func TestInitialLoadThatLacksASkippedWriteStaysClosed(t *testing.T) {
	for openGeneration, isOpen := range map[uint64]bool{3: true, 5: false} {
		manifest := newLostCluster(t, 2, "file://"+t.TempDir()).restoreWithSkippedWrites(func(generation *outboxpb.ArchivedGeneration) {
			if generation.Cut.OpenGeneration = 0; generation.Cut.Generation >= openGeneration {
				generation.Cut.OpenGeneration = openGeneration
			}
		})
		require.Equal(t, isOpen, manifest.Genesis.OpenGeneration != 0, "opened at generation %d", openGeneration)
	}
}

func TestBackfillThatAnotherHasFollowedIsReported(t *testing.T) {
	const store = genpinv1.Store_STORE_DOCUMENT
	// A backfill begins at each odd generation, and ends at the next.
	manifest := newLostCluster(t, 2, "file://"+t.TempDir()).restoreWithSkippedWrites(func(generation *outboxpb.ArchivedGeneration) {
		number := generation.Cut.Generation
		backfill := &outboxpb.BackfillRecord{Store: store, BeginGeneration: number}
		if number%2 == 0 {
			backfill.BeginGeneration, backfill.EndGeneration = number-1, number
		}
		generation.Cut.Backfills, generation.Cut.ChangedStores = []*outboxpb.BackfillRecord{backfill}, []genpinv1.Store{store}
	})
	require.EqualExportedValues(t, []*outboxpb.BackfillRecord{
		{Store: store, BeginGeneration: 3, EndGeneration: 4}, {Store: store, BeginGeneration: 5, EndGeneration: 6},
	}, manifest.EarlierBackfills)
}

func TestKeptWritesEndBeforeAReplacementInASlotThatASkippedDeleteHasLeftRowsIn(t *testing.T) {
	const switchGeneration = 7
	for sweepGeneration, expectedGeneration := range map[uint64]uint64{3: 8, 4: switchGeneration - 1} {
		c := newLostCluster(t, 2, "file://"+t.TempDir())
		segment := c.buildSegment(0, 0, 8)
		segment.Generations[switchGeneration-1].Cut.Schema.FeatureGroups = []*genpinv1.FeatureGroupSchema{{
			Replacements: []*genpinv1.GroupReplacement{{SwitchGeneration: 2, SweepGeneration: sweepGeneration}, {SwitchGeneration: switchGeneration}},
		}}
		_, err := archive.WriteSegment(t.Context(), c.history.GetArchive(0), segment)
		require.NoError(t, err)
		c.writeSegment(1, 0, 3)
		require.Equal(t, expectedGeneration, c.requireRestore(Options{KeepsLaterWrites: true}).SourceCut.Generation)
	}
}
