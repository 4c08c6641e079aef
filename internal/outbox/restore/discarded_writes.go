package restore

import (
	"context"
	"errors"
	"fmt"
	"math"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/outboxpb"
)

// discardCounter sums the writes of archived generations, which must ascend within each set.
type discardCounter struct {
	*outboxpb.DiscardedWrites
	// nextSequences has the position of each stream after the generations that were counted.
	nextSequences map[string]uint64
}

// countDiscardedWrites returns what archives, which is indexed by set, has after the generation that manifest restores,
// or nil if that is no write. It ignores a transaction that is archived in part, because it cannot be restored.
func countDiscardedWrites(
	ctx context.Context, archives []backup.Segments, read segmentReader, manifest *outboxpb.RestoreManifest,
) (*outboxpb.DiscardedWrites, error) {
	counter := &discardCounter{
		DiscardedWrites: &outboxpb.DiscardedWrites{TransactionCounts: map[string]uint64{}},
		nextSequences:   map[string]uint64{},
	}
	for _, partition := range manifest.Partitions {
		for _, record := range partition.Streams {
			counter.nextSequences[record.Name] = record.NextSequence
		}
	}
	for set, segments := range archives {
		if err := counter.addArchive(ctx, set, segments, read, manifest.SourceCut.Generation); err != nil {
			return nil, err
		}
	}
	if counter.EventCount == 0 && len(counter.TransactionCounts) == 0 && counter.DamagedSegmentCount == 0 {
		return nil, nil
	}
	return counter.DiscardedWrites, nil
}

// addArchive counts the complete generations of segments that follow after.
func (c *discardCounter) addArchive(
	ctx context.Context, set int, segments backup.Segments, read segmentReader, after uint64,
) error {
	last := segments.FindCompleteGeneration(math.MaxUint64)
	c.LastGeneration = max(c.LastGeneration, last)
	for _, key := range segments {
		if key.Through <= after || key.After >= last {
			continue
		}
		segment, err := read(ctx, segmentID{set, key})
		if _, isDamage := errors.AsType[*damageError](err); isDamage {
			c.DamagedSegmentCount++
			continue
		} else if err != nil {
			return err
		}
		for _, generation := range segment.Generations {
			if number := generation.Cut.Generation; number <= after || number > last {
				continue
			}
			if err := c.addGeneration(generation); err != nil {
				return fmt.Errorf("decode generation %d of outbox set %d: %w", generation.Cut.Generation, set, err)
			}
		}
		after = key.Through
	}
	return nil
}

func (c *discardCounter) addGeneration(generation *outboxpb.ArchivedGeneration) error {
	for _, encoded := range generation.Lists {
		list := &genpinv1.MutationList{}
		if err := list.UnmarshalVTUnsafe(encoded); err != nil {
			return err
		}
		c.EventCount += uint64(len(list.Mutations))
	}
	for _, change := range generation.StreamChanges {
		// A stream begins at sequence 1, also after its deletion.
		previous := max(c.nextSequences[change.Name], 1)
		next := change.Record.GetNextSequence()
		if next > previous {
			c.TransactionCounts[change.Name] += next - previous
		}
		c.nextSequences[change.Name] = next
	}
	return nil
}
