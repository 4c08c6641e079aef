package backfill

import (
	"context"
	"errors"
	"slices"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/outbox/partition"
)

// progress is the state of a backfill and the time at which it was first seen.
type progress struct {
	// generation is that of the latest BeginBackfill.
	generation, lastOffset uint64
	time                   time.Time
}

// ExpireIdle ends the backfills that have made no progress for IdleTimeout before sampleTime, and since lastOutageTime.
// It measures that between its calls, which must be periodic and not concurrent. Only a node of set 0 calls it.
func (s *Service) ExpireIdle(ctx context.Context, lastOutageTime, sampleTime time.Time) (err error) {
	head := s.config.Cuts.GetHead()
	for _, backfill := range head.GetBackfills() {
		if backfill.EndGeneration != 0 || !backfill.HasEarlierWrites {
			s.earlierWritesByStore[backfill.Store].Store(nil)
		}
		_, lastOffset := s.config.Bulk.GetStream(partition.GetBulkStreamName(backfill.Store))
		previous := s.progressByStore[backfill.Store]
		generation := max(backfill.BeginGeneration, backfill.ResumeGeneration)
		// The caller of a backfill that is paced cannot stage its next chunk.
		isPaced := lastOffset > head.Offsets[s.config.BulkIndex] || slices.Contains(head.PausedStores, backfill.Store)
		idleDuration := min(sampleTime.Sub(previous.time), sampleTime.Sub(lastOutageTime))
		isExpired := backfill.EndGeneration == 0 && idleDuration > s.config.IdleTimeout
		if previous.generation != generation || previous.lastOffset != lastOffset || isPaced {
			s.progressByStore[backfill.Store] = progress{generation, lastOffset, time.Now()}
		} else if isExpired && s.config.BulkRoute.IsLocalLeader() {
			err = errors.Join(err, s.stageBackfillEnd(ctx, backfill.Store, backfill.BeginGeneration, genpinv1.BackfillPhase_BACKFILL_PHASE_EXPIRED, 0))
		}
	}
	return err
}
