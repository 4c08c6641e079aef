package archive

import (
	"context"

	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/outboxpb"
)

// StoreBackfillNames makes the archive of set 0 have the names that a restored cluster must refuse: ended, which must cover
// head, and those of the backfills that are open at head. They outlast the segments that have their cuts.
func (a *Archive) StoreBackfillNames(head *outboxpb.Cut, ended outboxpb.EndedNames) error {
	generation := head.RestoreGeneration
	for _, backfill := range head.Backfills {
		generation = max(generation, backfill.BeginGeneration)
	}
	if generation == 0 {
		return nil
	}
	return a.CallHistory(head.HistoryId, func(ctx context.Context, history *backup.History) error {
		return history.GetArchive(a.set).StoreBackfillNames(ctx, generation, func() ([]byte, error) {
			names := outboxpb.MergeNames(ended, outboxpb.ListUsedNames(head))
			return encodeObject(backfillNamesMagic, &outboxpb.BackfillNames{Hashes: names})
		})
	})
}

// ReadBackfillNames returns what StoreBackfillNames has stored last, if anything.
func ReadBackfillNames(ctx context.Context, repository *backup.SegmentRepository) (outboxpb.EndedNames, error) {
	data, err := repository.ReadBackfillNames(ctx)
	if data == nil || err != nil {
		return nil, err
	}
	names := &outboxpb.BackfillNames{}
	err = decodeObject(backfillNamesMagic, data, names)
	return names.Hashes, err
}
