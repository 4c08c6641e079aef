package archive

import (
	"context"

	"github.com/bilmora/genpin/internal/backup"
)

// HasGenerationBefore reports whether an object of the archive, complete or not, has a generation below generation.
func (a *Archive) HasGenerationBefore(historyID, generation uint64) (hasGeneration bool, _ error) {
	// The node's regular listing saves a request for as long as the answer is yes.
	if segments := a.getAllSegments(); len(segments) > 0 && segments[0].After+1 < generation {
		return true, nil
	}
	err := a.CallHistory(historyID, func(ctx context.Context, history *backup.History) (err error) {
		hasGeneration, err = history.GetArchive(a.set).HasGenerationBefore(ctx, generation)
		return err
	})
	return hasGeneration, err
}

// RemoveAbandonedRestores is that of backup.History.
func (a *Archive) RemoveAbandonedRestores(historyID uint64) error {
	return a.CallHistory(historyID, func(ctx context.Context, history *backup.History) error {
		return history.RemoveAbandonedRestores(ctx)
	})
}
