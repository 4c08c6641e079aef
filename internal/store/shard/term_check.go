package shard

import (
	"context"
	"errors"
	"fmt"
	"slices"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/archive"
	"github.com/bilmora/genpin/internal/termlist"
)

var errTermConflict = errors.New("its term is not the published one")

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

// checkTerms refuses current if it conflicts with one of published. Unknown terms are no conflict, but a shard that is ahead of the
// outbox also needs a match up to generation.
func (s *Shard) checkTerms(current *View, generation uint64, published ...[]*genpinv1.TermRange) *apierror.Error {
	needsMatch := s.isAheadOfOutbox.Load()
	for _, terms := range published {
		if conflict := current.Terms.FindConflict(terms); conflict != 0 {
			return apierror.New(apierror.StoreUnavailable, "generation %d of replica %s is not the published one, because it or the coordinators have run on old disks",
				conflict, s.node.Name)
		}
		needsMatch = needsMatch && current.Terms.FindMatch(terms) < generation
	}
	if needsMatch {
		return apierror.New(apierror.StoreUnavailable, "replica %s has generation %d, which the outbox lacks", s.node.Name, current.Generation)
	}
	return nil
}

// checkUncomparedData refuses data that neither the outbox, nor a directive, nor requestTerms have confirmed up to generation.
// Absence of a conflict is not enough, because an earlier release stored only the term of its last generation.
// A directive without terms, as during an upgrade, confirms any data.
func (s *Shard) checkUncomparedData(current *View, requestTerms []*genpinv1.TermRange, generation uint64) *apierror.Error {
	directive := s.directive.Load()
	if s.isCompared.Load() || len(current.Terms) == 0 || directive.HistoryId != 0 && len(directive.Terms) == 0 ||
		max(current.Terms.FindMatch(requestTerms), current.Terms.FindMatch(directive.Terms)) >= generation {
		return nil
	}
	return apierror.New(apierror.StoreUnavailable,
		"neither the outbox nor a coordinator has confirmed generation %d of replica %s since its start, and the request has no matching term", generation, s.node.Name)
}

func (s *Shard) logTermConflict(published termlist.List) {
	generation := s.GetView().Terms.FindConflict(published)
	if generation != 0 && !s.hasLoggedConflict {
		s.logger.Error("this replica or the coordinator group has run on old disks; the shard keeps its data and refuses reads while its generations are not the published ones. "+
			"Put the right disks back, or move away the data of the nodes that have the old ones", "generation", generation)
	}
	s.hasLoggedConflict = generation != 0
}

// checkPublishedTerms returns errTermConflict if the checkpoint with state has other generations than the published ones.
func (s *Shard) checkPublishedTerms(state *genpinv1.ReplicaState) error {
	if generation := termlist.FromCut(state.LastCut).FindConflict(s.GetDirective(state.HistoryId).GetTerms()); generation != 0 {
		return fmt.Errorf("generation %d: %w", generation, errTermConflict)
	}
	return nil
}

// RecordOutboxHead notes that the shard is ahead of the outbox if its generation is above head, which the outbox has read linearizably.
// Either of them may have the right disks, so the shard keeps its data and still reports its generation, which halts the outbox.
func (s *Shard) RecordOutboxHead(head uint64) {
	if generation := s.GetView().Generation; generation > head && !s.isAheadOfOutbox.Swap(true) {
		s.logger.Error("this replica or the outbox has run on old disks; the shard keeps its data and serves only generations with the published terms until the outbox has its generation",
			"generation", generation, "head_generation", head)
	}
}

// RecordComparedGeneration undoes RecordOutboxHead if the shard's generation is at most through, up to which a
// subscription has found no term mismatch.
func (s *Shard) RecordComparedGeneration(through uint64) {
	if !s.IsCompared() && s.GetView().Generation <= through {
		s.isAheadOfOutbox.Store(false)
		s.isCompared.Store(true)
	}
}

// IsCompared reports whether a subscription has reached the generation of the shard's data, and none has been refused since.
func (s *Shard) IsCompared() bool { return s.isCompared.Load() && !s.isAheadOfOutbox.Load() }

// checkBackupTerm compares the state of a backup with the archive of set 0, which is readable while the outbox is down.
// If the archive lacks that generation, it returns nil, and the subscription makes the comparison.
func (s *Shard) checkBackupTerm(ctx context.Context, state *genpinv1.ReplicaState) error {
	if state.LastCut == nil {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	segment, err := archive.New(ctx, s.node.Config, 0).LoadSegment(ctx, state.HistoryId, state.LastCut.Generation)
	if err != nil {
		s.logger.Info("cannot compare the backup with the archive", "generation", state.LastCut.Generation, "error", err)
	}
	for _, archived := range segment.GetGenerations() {
		if archived.Cut.Generation == state.LastCut.Generation {
			return CompareTerm(state.LastCut, archived.Cut.Term)
		}
	}
	return nil
}

// CheckSchema returns why the schema of current may be of discarded generations, or nil. A replica has only its newest schema,
// so unlike a query at an older generation, this needs evidence for its newest term.
func (s *Shard) CheckSchema(current *View, requestTerms []*genpinv1.TermRange) *apierror.Error {
	published := slices.Concat(requestTerms, s.directive.Load().Terms)
	if s.IsCompared() || len(current.Terms) == 0 || len(published) == 0 || current.Terms[len(current.Terms)-1:].FindMatch(published) != 0 {
		return nil
	}
	return apierror.New(apierror.StoreUnavailable, "replica %s has not reached the outbox since its start, and the term of its generation %d is not known to be published",
		s.node.Name, current.Generation)
}
