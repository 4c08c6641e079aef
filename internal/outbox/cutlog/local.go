package cutlog

import (
	"context"
	"errors"
	"sync/atomic"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/outbox/sequencer"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/replication"
)

// maxReadBytes bounds one read of the sequencer's log.
const maxReadBytes = 1 << 20

// logAnchor relates a generation to its index in the sequencer's log.
type logAnchor struct{ generation, index uint64 }

// Local is the Log of a member of the sequencer.
type Local struct {
	*cache
	gate Gate
	// anchor is stored before the head, so it is at or after every head that was loaded earlier.
	anchor atomic.Pointer[logAnchor]
}

// NewLocal returns an empty log. config.Route.Group must be set before the first read.
func NewLocal(config Config, gate Gate) *Local {
	local := &Local{gate: gate}
	local.cache = newCache(config, local)
	return local
}

// ApplyCut makes cut, which the group has committed at index, the head. headSchema is the schema in effect if cut is
// that of a snapshot. If it is nil, cut must follow the current head.
func (l *Local) ApplyCut(index uint64, cut *outboxpb.Cut, headSchema *genpinv1.Schema) error {
	l.anchor.Store(&logAnchor{cut.GetGeneration(), index})
	return l.addCut(cut, headSchema)
}

// GetCutTerm returns the Raft term of an applied generation, also of a trimmed one, or 0 if the log no longer has it.
func (l *Local) GetCutTerm(generation uint64) uint64 {
	anchor := l.anchor.Load()
	return l.config.Route.Group.GetProposalTerm(anchor.index, anchor.generation-generation)
}

// CheckArchiveWait implements Log.
func (l *Local) CheckArchiveWait() error { return checkArchiveWait(l.gate.IsAwaitingArchive()) }

func (l *Local) checkExtensible(head *outboxpb.Cut) error { return l.gate.RequireExtensibleHead(head) }

func (l *Local) syncGeneration(ctx context.Context, requiresHeadCheck bool) (uint64, error) {
	if _, err := l.config.Route.Group.ReadBarrier(ctx); err != nil {
		return 0, l.newUnreadableHeadError(err)
	}
	// Only the sequencer's leader knows of a head check that no cut has followed yet.
	isLeaderNeeded := func() bool { return requiresHeadCheck && l.gate.RequireHeadCheck(l.GetHeadCut()) != nil }
	return l.fetchLeaderGeneration(ctx, requiresHeadCheck, isLeaderNeeded, func(*genpinv1.SyncHeadResponse) {})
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
	// Only the empty entries of new leaders separate indexes from generations, so each estimate is
	// an upper bound that is closer than the previous one.
	for index := anchor.index - (anchor.generation - first); ; {
		entries, err := l.config.Route.Group.ReadEntries(index, min(anchor.index, index+uint64(maxCount)-1), maxReadBytes)
		if err != nil {
			return nil, 0, err
		}
		if len(entries[0].Data) == 0 {
			index--
			continue
		}
		cuts = cuts[:0]
		for _, logEntry := range entries {
			if len(logEntry.Data) == 0 {
				continue
			}
			cut := &outboxpb.Cut{}
			if err := cut.UnmarshalVT(logEntry.Data); err != nil {
				return nil, 0, err
			}
			if cuts = append(cuts, cut); cuts[0].Generation != first {
				break
			}
		}
		if cuts[0].Generation == first {
			return cuts, index, nil
		}
		index -= cuts[0].Generation - first
	}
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
