package outbox

import (
	"context"

	"github.com/bilmora/genpin/internal/outbox/sequencer"
)

const (
	// maxStagedBytes of chunks that no cut has admitted are enough to fill the next one.
	maxStagedBytes = sequencer.MaxCutBytes
	// maxStagingDelay is below chunkOrderTimeout, so a delayed chunk cannot make its successor fail.
	maxStagingDelay = chunkOrderTimeout / 2
)

// paceStaging delays a chunk while the bulk partition is more than maxStagedBytes ahead of the cuts. Staging
// further ahead would not end the backfill sooner, and at full speed it takes CPU and disk time from reads.
// See journal/backfill-pacing.md.
func (s *backfillService) paceStaging(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, maxStagingDelay)
	defer cancel()
	// After an error the chunk proceeds, and fails by itself if the cause is not the delay.
	_, _ = s.groups.cuts.waitForHead(ctx, func(head *cutHead) bool {
		positions := s.groups.bulk.listUncutPositions(head.Cut)
		return len(positions) == 0 || positions[len(positions)-1].ByteCount <= head.ByteCounts[s.groups.bulk.index]+maxStagedBytes
	})
}
