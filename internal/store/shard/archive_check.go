package shard

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/archive"
	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/outboxpb"
)

// archiveCheckTimeout is the timeout of the call to one outbox node. It outlasts an election.
const archiveCheckTimeout = 5 * time.Second

// checkArchive returns nil if this host's backup location has no archive of set 0, or one of the outbox's own cuts. An outbox on
// old disks assigns the archive's generations again, and a restore would join a backup of those to the archive.
// After a success, a call with the same outboxArchive repeats the comparison only if the directory has changed.
func (s *Shard) checkArchive(ctx context.Context, outboxArchive *archive.Archive, historyID uint64) error {
	if hasChanged, err := outboxArchive.PinDirectory(historyID); err != nil || !hasChanged {
		return err
	}
	segments, err := outboxArchive.RefreshSegments(historyID)
	if err != nil || len(segments) == 0 {
		return err
	}
	cut, err := s.readArchivedCut(outboxArchive, historyID, segments)
	if err != nil {
		return err
	}
	request := &outboxpb.CompareArchivedCutRequest{HistoryId: historyID, Generation: cut.GetGeneration(), Term: cut.GetTerm()}
	var failures error
	hasMismatch, confirmationCount := false, 0
	// The calls continue after a mismatch, so that every node halts. A majority overrules a node that has halted for another location.
	members := s.node.Members.OutboxSets[0].ListMembers()
	for _, member := range members {
		err := s.compareArchivedCut(ctx, member, request)
		if err == nil {
			confirmationCount++
		}
		// An earlier release does not implement the call.
		if err != nil && status.Code(err) != codes.Unimplemented {
			hasMismatch = hasMismatch || apierror.GetReason(err) == apierror.HistoryMismatch
			failures = errors.Join(failures, fmt.Errorf("%s: %w", member.Name, err))
		} else if !hasMismatch || confirmationCount > len(members)/2 {
			return nil
		}
	}
	return fmt.Errorf("outbox set 0 has not confirmed that the archive is of its own history: %w", failures)
}

// segmentFailure has the newest listed segment, and the time of the first of the consecutive reads that failed with that listing.
type segmentFailure struct {
	segment   backup.Segment
	startTime time.Time
}

// readArchivedCut returns the newest intact cut of segments, which must not be empty. Once that has failed for the stall timeout,
// it returns a cut without a term, because an idle cluster never writes a newer segment.
func (s *Shard) readArchivedCut(outboxArchive *archive.Archive, historyID uint64, segments backup.Segments) (*outboxpb.Cut, error) {
	startTime := time.Now()
	cut, err := outboxArchive.ReadNewestCut(historyID, segments)
	if err == nil {
		s.segmentFailure = segmentFailure{}
		return cut, nil
	}
	if newest := segments[len(segments)-1]; s.segmentFailure.segment != newest {
		s.segmentFailure = segmentFailure{segment: newest, startTime: startTime}
	}
	if startTime.Sub(s.segmentFailure.startTime) < backup.ComputeStallTimeout(s.node.Config.Checkpoint.Interval) {
		return nil, err
	}
	s.logger.Warn("comparing only the generation of an unreadable archive segment with the outbox", "error", err)
	return &outboxpb.Cut{Generation: segments.GetEnd()}, nil
}

func (s *Shard) compareArchivedCut(ctx context.Context, member membership.Member, request *outboxpb.CompareArchivedCutRequest) error {
	connection, err := s.node.DialNode(member.Name, member.Address)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, archiveCheckTimeout)
	defer cancel()
	_, err = outboxpb.NewOutboxPeerServiceClient(connection).CompareArchivedCut(ctx, request)
	return err
}
