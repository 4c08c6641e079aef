package shard

import (
	"context"
	"errors"
	"fmt"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/outbox/outboxpb"
)

// readCutTimeout is the timeout of the call to one outbox node, which answers from its own log.
const readCutTimeout = time.Second

// TermMismatchError reports data that has another cut than the outbox for one generation. An outbox on old disks assigns
// generations again, with the same history id and in another Raft term.
type TermMismatchError struct {
	Applied    *genpinv1.CutIdentity
	OutboxTerm uint64
}

func (e *TermMismatchError) Error() string {
	return fmt.Sprintf("its generation %d is of term %d, but that of the outbox is of term %d", e.Applied.Generation, e.Applied.Term, e.OutboxTerm)
}

// IsTermMismatch reports whether err wraps a TermMismatchError.
func IsTermMismatch(err error) bool { return errors.As(err, new(*TermMismatchError)) }

// CompareTerm returns a TermMismatchError if outboxTerm, that of applied's generation in the outbox, differs from applied's.
// applied is nil, and outboxTerm is 0, if unknown.
func CompareTerm(applied *genpinv1.CutIdentity, outboxTerm uint64) error {
	if applied.GetTerm() == 0 || outboxTerm == 0 || applied.Term == outboxTerm {
		return nil
	}
	return &TermMismatchError{Applied: applied, OutboxTerm: outboxTerm}
}

// checkBackupTerm compares the state of a backup with the cut of the first node of outbox set 0 that has one. If none has,
// it returns nil, and the subscription makes the comparison.
func (s *Shard) checkBackupTerm(ctx context.Context, state *genpinv1.ReplicaState) error {
	if state.LastCut == nil {
		return nil
	}
	for _, member := range s.node.Config.Outbox.Sets[0].Nodes {
		if cuts, err := s.readCuts(ctx, member, state.LastCut.Generation); err == nil && len(cuts) > 0 && cuts[0].HistoryId == state.HistoryId {
			return CompareTerm(state.LastCut, cuts[0].Term)
		}
	}
	return nil
}

func (s *Shard) readCuts(ctx context.Context, member *cluster.Node, generation uint64) ([]*outboxpb.Cut, error) {
	connection, err := s.node.DialNode(member.Name, member.Address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, readCutTimeout)
	defer cancel()
	list, err := outboxpb.NewOutboxPeerServiceClient(connection).ReadCuts(ctx, &outboxpb.ReadCutsRequest{FirstGeneration: generation, MaxCount: 1})
	return list.GetCuts(), err
}
