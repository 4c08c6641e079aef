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

// readArchive returns at least one of the generations that follow after, or HISTORY_TRIMMED.
func (f *Feed) readArchive(ctx context.Context, historyID, after uint64) ([]*generationSlices, error) {
	ctx, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	segment, err := f.config.Archive.LoadSegment(ctx, historyID, after+1)
	if err != nil {
		return nil, apierror.New(apierror.HistoryTrimmed, "%s has trimmed generation %d, and cannot read it from the archive: %v", f.config.NodeName, after+1, err)
	}
	var generations []*generationSlices
	for _, generation := range segment.Generations {
		if generation.Cut.Generation > after {
			generations = append(generations, &generationSlices{cut: generation.Cut, lists: generation.Lists})
		}
	}
	return generations, nil
}
