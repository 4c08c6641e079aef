package cutlog

import (
	"context"
	"errors"
	"sync/atomic"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/lineage"
	"github.com/bilmora/genpin/internal/outbox/sequencer"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/replication"
)

// maxReadBytes bounds one read of the sequencer's log.
const maxReadBytes = 1 << 20

// logAnchor relates a generation to its index in the sequencer's log.
type logAnchor struct {
	generation, index uint64
	lineage           lineage.Lineage
}

// Local is the Log of a member of the sequencer.
type Local struct {
	*cache
	// anchor is stored before the head, so it is at or after every head that was loaded earlier.
	anchor atomic.Pointer[logAnchor]
}

// NewLocal returns an empty log. config.Route.Group must be set before the first read.
func NewLocal(config Config) *Local {
	local := &Local{}
	local.cache = newCache(config, local)
	return local
}

// ApplyCut makes cut, which the group has committed at index, the head. headSchema and headLineage are those in effect
// if cut is that of a snapshot. If headSchema is nil, cut must follow the current head.
func (l *Local) ApplyCut(index uint64, cut *outboxpb.Cut, headSchema *genpinv1.Schema, headLineage lineage.Lineage) error {
	if headSchema == nil {
		headLineage = sequencer.GetLineage(cut, l.GetLineage())
	}
	l.anchor.Store(&logAnchor{cut.GetGeneration(), index, headLineage})
	return l.addCut(cut, headSchema, headLineage)
}

// RequireHeadCheck returns an error unless a cut has followed the sequencer's latest cold start.
func (l *Local) RequireHeadCheck() error {
	if head := l.GetHeadCut(); head.GetRaftEpoch() != replication.GetEpoch(l.config.Route.Group.GetTermState().Term) {
		return newHeadCheckError(head.GetGeneration())
	}
	return nil
}

func (l *Local) syncGeneration(ctx context.Context, requiresHeadCheck bool) (uint64, error) {
	if _, err := l.config.Route.Group.ReadBarrier(ctx); err != nil {
		return 0, l.newUnreadableHeadError(err)
	}
	// A leader of release 1f8b8a7 can pass its head check without a cut.
	isLeaderNeeded := func() bool { return requiresHeadCheck && l.RequireHeadCheck() != nil }
	return l.fetchLeaderGeneration(ctx, requiresHeadCheck, isLeaderNeeded)
}

func (l *Local) readOlderCuts(ctx context.Context, first uint64, maxCount int) ([]*outboxpb.Cut, error) {
	cuts, _, err := l.readLog(first, maxCount)
	if errors.Is(err, replication.ErrTrimmed) {
		return nil, sequencer.NewTrimmed(l.GetHeadCut(), first)
	}
	return cuts, l.config.Route.ConvertError(ctx, err)
}

// readLog returns 1 to maxCount cuts from generation first, which must be applied, and the log index of first.
func (l *Local) readLog(first uint64, maxCount int) (cuts []*outboxpb.Cut, firstIndex uint64, err error) {
	anchor := l.anchor.Load()
	countAfterFirst := func(generation uint64) uint64 {
		return anchor.lineage.CountThrough(generation) - anchor.lineage.CountThrough(first)
	}
	// Entries that are no cuts separate indexes from counts of cuts, so each estimate is an upper bound that is closer
	// than the previous one. Reading several entries is worthwhile only from the exact index.
	for index := anchor.index - countAfterFirst(anchor.generation); ; {
		if cuts, err = l.readEntries(index, index); err != nil {
			return nil, 0, err
		}
		switch {
		case len(cuts) == 0:
			index--
		case cuts[0].Generation != first:
			index -= countAfterFirst(cuts[0].Generation)
		case maxCount == 1:
			return cuts, index, nil
		default:
			cuts, err = l.readEntries(index, min(anchor.index, index+uint64(maxCount)-1))
			return cuts, index, err
		}
	}
}

// readEntries returns the cuts among the entries from firstIndex to at most lastIndex.
func (l *Local) readEntries(firstIndex, lastIndex uint64) (cuts []*outboxpb.Cut, _ error) {
	entries, err := l.config.Route.Group.ReadEntries(firstIndex, lastIndex, maxReadBytes)
	for _, logEntry := range entries {
		cut := &outboxpb.Cut{}
		if err := cut.UnmarshalVT(logEntry.Data); err != nil {
			return nil, err
		}
		// Neither the first entry of a term nor the record of a publication has a generation.
		if cut.Generation != 0 {
			cuts = append(cuts, cut)
		}
	}
	return cuts, err
}

// AllowTrim lets the log discard the cuts before oldestGeneration.
func (l *Local) AllowTrim(oldestGeneration uint64) error {
	_, index, err := l.readLog(oldestGeneration, 1)
	if err == nil {
		l.config.Route.Group.AllowTrim(index - 1)
	}
	if errors.Is(err, replication.ErrTrimmed) {
		return nil
	}
	return err
}
