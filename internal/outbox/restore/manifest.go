package restore

import (
	"math/rand/v2"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/outbox/sequencer"
	"github.com/bilmora/genpin/internal/outboxpb"
)

// newManifest returns the state in which the restored cluster starts. cut, schema and partitions are those of the
// restored generation. An open backfill and the parts of an uncommitted transaction end there.
func newManifest(lost *source, historyID, oldestBackup uint64, cut *outboxpb.Cut, schema *genpinv1.Schema,
	partitions []*outboxpb.PartitionStreams,
) *outboxpb.RestoreManifest {
	// The lost cluster may have gone beyond its archive, but not beyond its last epoch.
	path := lost.lineage.Truncate(cut.Generation).BeginEpoch(cut.Generation, lost.lastEpoch+1, rand.Uint64())
	generation := path.GetNewestEpoch().FirstGeneration
	genesis := sequencer.NewGenesis(historyID, len(cut.Offsets), cut.Layout, false)
	genesis.Generation = generation
	genesis.Lineage = path
	genesis.RestoreGeneration = generation
	genesis.TrimGeneration = oldestBackup
	genesis.Schema = schema
	genesis.Sources = cut.Sources
	if cut.FormatVersion < format.V5 || cut.Generation < cut.Format_5Generation {
		// Searches of the restored generation keep their answers, so that logged reads can be replayed.
		genesis.Format_5Generation = generation + 1
	}
	if cut.Erasure != nil {
		// The copies of the backups and of the archive have the deleted values too. The first tick begins a round.
		genesis.Erasure = &genpinv1.ErasureSchedule{ErasedAgeMs: cut.Erasure.ErasedAgeMs}
	}
	if cut.OpenGeneration != 0 {
		genesis.OpenGeneration = generation
	}
	manifest := &outboxpb.RestoreManifest{SourceClusterId: lost.options.SourceID, SourceCut: cut, Genesis: genesis}
	for _, partition := range partitions {
		restored := &outboxpb.PartitionStreams{Partition: partition.Partition}
		for _, record := range partition.Streams {
			// The epoch fences the producers of the lost cluster, whose later transactions may be missing.
			restored.Streams = append(restored.Streams, &outboxpb.StreamRecord{
				Name: record.Name, Epoch: generation, NextSequence: record.NextSequence, Checkpoint: record.Checkpoint,
				SourceMarker: record.SourceMarker, SourceStatus: record.SourceStatus, IsTemporary: record.IsTemporary,
				MaxSourceLag: record.MaxSourceLag, WriteSet: record.WriteSet,
				IsWriteSetDeclared: record.IsWriteSetDeclared, MappingDigest: record.MappingDigest, MarkerEpoch: record.MarkerEpoch,
				DeclarationDigest: record.DeclarationDigest, IsNarrowing: record.IsNarrowing, NarrowedWriteSet: record.NarrowedWriteSet,
			})
		}
		manifest.Partitions = append(manifest.Partitions, restored)
	}
	return manifest
}

// newGenesisSegment returns the segment of a set that leads from the restored generation to the genesis record.
func newGenesisSegment(manifest *outboxpb.RestoreManifest, outbox *cluster.Outbox, set int) *outboxpb.ArchiveSegment {
	segment := &outboxpb.ArchiveSegment{
		Set: uint32(set), AfterGeneration: manifest.SourceCut.Generation,
		Generations: []*outboxpb.ArchivedGeneration{{Cut: manifest.Genesis}},
		Lineage:     manifest.Genesis.Lineage,
	}
	for index, partition := range manifest.Partitions {
		if outbox.GetPartitionSet(index) == set {
			segment.Partitions = append(segment.Partitions, partition)
		}
	}
	return segment
}
