package shard

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/outbox/archive"
	"github.com/bilmora/genpin/internal/outbox/outboxpb"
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
	cut, err := outboxArchive.ReadNewestCut(historyID, segments)
	if err != nil {
		return err
	}
	request := &outboxpb.CompareArchivedCutRequest{HistoryId: historyID, Generation: cut.GetGeneration(), Term: cut.GetTerm()}
	var failures error
	hasMismatch := false
	// The calls continue after a mismatch, so that every node halts.
	for _, member := range s.node.Config.Outbox.Sets[0].Nodes {
		err := s.compareArchivedCut(ctx, member, request)
		// An earlier release does not implement the call.
		if err != nil && status.Code(err) != codes.Unimplemented {
			hasMismatch = hasMismatch || apierror.GetReason(err) == apierror.HistoryMismatch
			failures = errors.Join(failures, fmt.Errorf("%s: %w", member.Name, err))
		} else if !hasMismatch {
			return nil
		}
	}
	return fmt.Errorf("outbox set 0 has not confirmed that the archive is of its own history: %w", failures)
}

func (s *Shard) compareArchivedCut(ctx context.Context, member *cluster.Node, request *outboxpb.CompareArchivedCutRequest) error {
	connection, err := s.node.DialNode(member.Name, member.Address)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, archiveCheckTimeout)
	defer cancel()
	_, err = outboxpb.NewOutboxPeerServiceClient(connection).CompareArchivedCut(ctx, request)
	return err
}
