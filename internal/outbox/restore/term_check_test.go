package restore

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/archive"
	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/outboxpb"
)

func TestSegmentsOfTwoHistoriesAreDetectedInAnyOrder(t *testing.T) {
	newSegment := func(after, afterTerm uint64, terms ...uint64) *outboxpb.ArchiveSegment {
		segment := &outboxpb.ArchiveSegment{AfterGeneration: after, AfterTerm: afterTerm}
		for index, term := range terms {
			segment.Generations = append(segment.Generations, &outboxpb.ArchivedGeneration{Cut: &outboxpb.Cut{Generation: after + 1 + uint64(index), Term: term}})
		}
		return segment
	}
	first := newSegment(1, 5, 5, 6)
	for name, test := range map[string]struct {
		second           *outboxpb.ArchiveSegment
		expectedMismatch bool
	}{
		"successor in a new term":          {newSegment(3, 6, 7), false},
		"successor without after_term":     {newSegment(3, 0, 7), false},
		"overlap":                          {newSegment(2, 5, 6, 7), false},
		"overlap without terms":            {newSegment(2, 0, 0, 0), false},
		"successor of another history":     {newSegment(3, 7, 7), true},
		"overlap with another history":     {newSegment(2, 5, 7, 7), true},
		"same range with another last cut": {newSegment(1, 5, 5, 7), true},
	} {
		for _, segments := range [][]*outboxpb.ArchiveSegment{{first, test.second}, {test.second, first}} {
			checker := newTermChecker([]backup.Segments{{archive.IdentifySegment(first), archive.IdentifySegment(test.second)}}, nil)
			var err error
			for _, segment := range segments {
				err = errors.Join(err, checker.checkSegment(segmentID{key: archive.IdentifySegment(segment)}, segment))
			}
			require.Equal(t, test.expectedMismatch, err != nil, "%s: %v", name, err)
		}
	}
}
