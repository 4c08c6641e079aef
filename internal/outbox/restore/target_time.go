package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/bilmora/genpin/internal/archive"
	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/outboxpb"
)

// findGenerationAt returns the newest complete generation that the outbox had proposed at instant. It has every archived write that
// was acknowledged by then, and none that was submitted later.
func (s *source) findGenerationAt(ctx context.Context, instant time.Time) (uint64, error) {
	segments := s.objects.archives[0]
	var failure error
	// The search ends at the last segment that it has found to end after instant. partial is its part before that, or nil.
	var partial *outboxpb.ArchiveSegment
	laterIndex := sort.Search(len(segments), func(index int) bool {
		earlier, isLater, err := s.splitSegment(ctx, segments[index], instant)
		if failure = errors.Join(failure, err); isLater {
			partial = earlier
		}
		return isLater
	})
	if failure != nil {
		return 0, failure
	}
	earlier := segments[:laterIndex]
	if len(partial.GetGenerations()) > 0 {
		earlier = earlier.Insert(archive.IdentifySegment(partial))
	}
	generation := earlier.FindCompleteGeneration(earlier.GetEnd())
	if generation == 0 {
		return 0, fmt.Errorf("the archive begins after %s", instant.Format(time.RFC3339))
	}
	if laterIndex < len(segments) && len(segments.FindChain(earlier.GetEnd())) == 0 {
		return 0, fmt.Errorf("the archive lacks the generations after %d, which may precede %s", earlier.GetEnd(), instant.Format(time.RFC3339))
	}
	return generation, nil
}

// splitSegment reports whether a segment of set 0 has a generation after instant, and returns its part before that if it is known.
func (s *source) splitSegment(ctx context.Context, key backup.Segment, instant time.Time) (earlier *outboxpb.ArchiveSegment, isLater bool, _ error) {
	segment, err := s.readSegment(ctx, segmentID{0, key})
	if _, isDamage := errors.AsType[*damageError](err); err != nil && !isDamage {
		return nil, false, err
	}
	if err == nil && archive.GetLastCut(segment).ProposalUnixMicros != 0 {
		// A cut without a time is known only to precede the next that has one.
		for _, generation := range slices.Backward(segment.Generations) {
			if cut := generation.Cut; cut.ProposalUnixMicros != 0 && cut.ProposalUnixMicros <= instant.UnixMicro() {
				return archive.TruncateSegment(segment, cut.Generation), cut.Generation < key.Through, nil
			}
		}
		return nil, true, nil
	}
	// The upload of a segment of an earlier release is all that is known of its time.
	uploadTime, err := retryRead(ctx, s.options, func(ctx context.Context) (time.Time, error) {
		uploadTime, err := s.history.GetArchive(0).FetchUploadTime(ctx, key)
		if backup.IsNotFound(err) {
			// A running source has trimmed it.
			return time.Time{}, nil
		}
		return uploadTime, err
	})
	return nil, uploadTime.After(instant), err
}
