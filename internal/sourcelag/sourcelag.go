// Package sourcelag holds what the roles share about streams that follow a source. It does no I/O and reads no clock.
//
// Independent sources have no common order, so a generation can only be within a bound of each. These steps enforce it:
//
//  1. A producer takes a marker, which is a new generation, reads the position of its source, and reports the marker
//     once its stream holds that position.
//  2. The stream's partition records the marker and the stream's write set, and every cut carries both.
//  3. A coordinator knows from its own reads of the head when a marker did not exist yet, so it can bound the lag
//     without comparing clocks. With each publication it commits the List of the streams that exceed max_source_lag.
//  4. A gateway fails a default read whose ReadSet overlaps a write set in the List of its generation.
//  5. A lease or page token carries the List that applied to the read that got it, so any gateway judges a leased read
//     alike, also without the coordinators.
//
// Whatever is unknown counts against the read: an unknown lag exceeds the bound, and an unknown write set is all data.
package sourcelag

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
)

// UnreportedMarker is the marker of a stream that has not reported progress. It is below every real marker.
const UnreportedMarker = 1

// blockerLag is how far a stream must lag behind its source to be named as a publication blocker.
const blockerLag = time.Second

// GetMaxLag returns the value of a max_source_lag field, which may be absent.
func GetMaxLag(field *durationpb.Duration) time.Duration {
	if field == nil {
		return limits.DefaultMaxSourceLag
	}
	return field.AsDuration()
}

// CheckMaxLag returns an error unless maxLag is a valid max_source_lag.
func CheckMaxLag(maxLag time.Duration) error {
	if maxLag < limits.MinSourceLag || maxLag > limits.MaxSourceLag {
		return apierror.NewInvalidField("max_source_lag", maxLag, "expected %s to %.0fh",
			limits.MinSourceLag, limits.MaxSourceLag.Hours())
	}
	return nil
}

// DescribeBlocker returns the publication blocker that names source, or nil if its lag is known and ordinary.
func DescribeBlocker(source *genpinv1.SourceState) *genpinv1.PublicationBlocker {
	if source.Lag != nil && source.Lag.AsDuration() <= blockerLag {
		return nil
	}
	cause := fmt.Sprintf("stream %q lags behind its source", source.Stream)
	if source.Status != "" {
		cause += fmt.Sprintf(" and reports %q", source.Status)
	}
	return &genpinv1.PublicationBlocker{Stream: source.Stream, Cause: cause}
}
