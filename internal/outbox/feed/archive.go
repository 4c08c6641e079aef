package feed

import (
	"context"
	"errors"
	"time"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/replication"
)

// archiveTimeout is how long a subscriber waits for a segment. It is below the longest silence that a store accepts, so
// that the store learns of an unreachable archive and copies a peer instead.
const archiveTimeout = 3 * time.Second

// IsTrimmed reports whether err says that the node's logs no longer have a generation.
func IsTrimmed(err error) bool {
	return errors.Is(err, replication.ErrTrimmed) || apierror.GetReason(err) == apierror.HistoryTrimmed
}

// ReadGenerations returns consecutive generations of the logs, without their stream changes: from first to at most last,
// which must be available, and at least one.
func (f *Feed) ReadGenerations(ctx context.Context, first, last uint64) ([]*outboxpb.ArchivedGeneration, error) {
	generations, err := f.cache.getGenerations(ctx, first, last)
	var converted []*outboxpb.ArchivedGeneration
	for _, generation := range generations {
		converted = append(converted, &outboxpb.ArchivedGeneration{Cut: generation.cut, Lists: generation.lists})
	}
	return converted, err
}

// archiveCursor is the position of one subscription in the archive.
type archiveCursor struct {
	// unsent has generations of the latest segment, which takes many responses. They have the subscription's lists only.
	unsent []*outboxpb.ArchivedGeneration
}

// dropThrough forgets the generations through after.
func (c *archiveCursor) dropThrough(after uint64) {
	for len(c.unsent) > 0 && c.unsent[0].Cut.Generation <= after {
		c.unsent = c.unsent[1:]
	}
	if len(c.unsent) == 0 {
		c.unsent = nil
	}
}

// readArchive returns at least one of the generations that follow after, with the lists of shards, or HISTORY_TRIMMED.
// cursor must have no generation through after.
func (f *Feed) readArchive(ctx context.Context, cursor *archiveCursor, historyID, after uint64, shards []int) ([]*generationSlices, error) {
	if len(cursor.unsent) == 0 {
		ctx, cancel := context.WithTimeout(ctx, archiveTimeout)
		defer cancel()
		segment, err := f.config.Archive.LoadShards(ctx, historyID, after+1, shards)
		if err != nil {
			return nil, apierror.New(apierror.HistoryTrimmed, "%s has trimmed generation %d, and cannot read it from the archive: %v", f.config.NodeName, after+1, err)
		}
		cursor.unsent = segment.Generations
		cursor.dropThrough(after)
	}
	var generations []*generationSlices
	for _, generation := range cursor.unsent {
		generations = append(generations, &generationSlices{cut: generation.Cut, lists: generation.Lists})
	}
	return generations, nil
}
