package restore

import (
	"cmp"
	"slices"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/entry"
	"github.com/bilmora/genpin/internal/outbox/sequencer"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/schema"
)

// With Options.KeepsLaterWrites, the generations after the consistent one lack the writes of a set. This file removes what the
// lost cluster has derived from those writes, or decided because it had them. The end of a replacement cannot be undone, so
// alignedArchives stops before one that lacks chunks.

// removeReverseEdgeChunks removes the mutations of the graph store's internal backfill from generation. They were copied from
// shards that had the skipped writes, and a repetition of the backfill would not delete the reverse of a skipped edge.
func removeReverseEdgeChunks(generation *outboxpb.ArchivedGeneration, layout *entry.Layout) {
	const store = genpinv1.Store_STORE_GRAPH
	if len(generation.Lists) == 0 || !sequencer.FindBackfill(generation.Cut, store).GetIsInternal() {
		return
	}
	for shard := range layout.GetShardCount(store) {
		generation.Lists[2*layout.GetShardIndex(store, shard)+1] = nil
	}
}

// undoLaterDecisions reopens the internal backfills and the initial load that have ended after consistentGeneration, and makes
// manifest report laterBackfills, which have ended after it too.
func undoLaterDecisions(manifest *outboxpb.RestoreManifest, consistentGeneration uint64, laterBackfills []*outboxpb.BackfillRecord) {
	manifest.ConsistentGeneration = consistentGeneration
	manifest.Genesis.Schema = schema.ReopenInternalBackfills(manifest.Genesis.Schema, consistentGeneration)
	if manifest.SourceCut.OpenGeneration > consistentGeneration {
		manifest.Genesis.OpenGeneration = 0
	}
	compareBackfills := func(a, b *outboxpb.BackfillRecord) int {
		return cmp.Or(cmp.Compare(a.GetBeginGeneration(), b.GetBeginGeneration()), cmp.Compare(a.GetStore(), b.GetStore()))
	}
	for _, backfill := range laterBackfills {
		index, isListed := slices.BinarySearchFunc(manifest.EarlierBackfills, backfill, compareBackfills)
		if !isListed && compareBackfills(backfill, sequencer.FindBackfill(manifest.SourceCut, backfill.Store)) != 0 {
			manifest.EarlierBackfills = slices.Insert(manifest.EarlierBackfills, index, backfill)
		}
	}
}
