package partition

import (
	"strings"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/outboxpb"
)

// GetBulkStreamName returns the name of the bulk partition's stream for store.
func GetBulkStreamName(store genpinv1.Store) string { return store.String() }

// GetBulkStreamStore is the inverse of GetBulkStreamName.
func GetBulkStreamStore(name string) genpinv1.Store {
	return genpinv1.Store(genpinv1.Store_value[name])
}

// SelectBackfillRecord returns the staging progress of a backfill that the sequencer has begun.
// current is the record of the store's bulk stream, or nil. The result is nil if a later backfill
// has replaced it.
func SelectBackfillRecord(current *outboxpb.StreamRecord, store genpinv1.Store, beginGeneration uint64) *outboxpb.StreamRecord {
	switch {
	case current.GetEpoch() > beginGeneration:
		return nil
	case current.GetEpoch() == beginGeneration:
		return current
	}
	return &outboxpb.StreamRecord{
		Name: GetBulkStreamName(store), Epoch: beginGeneration, NextSequence: 1, Phase: genpinv1.BackfillPhase_BACKFILL_PHASE_OPEN,
	}
}

// NewBackfillEnded returns the error for a backfill that accepts no chunk. phase is 0 if it is unknown.
func NewBackfillEnded(store genpinv1.Store, beginGeneration uint64, phase genpinv1.BackfillPhase) error {
	description := "not the store's latest backfill"
	if phase != 0 {
		description = strings.ToLower(strings.TrimPrefix(phase.String(), "BACKFILL_PHASE_"))
	}
	return apierror.New(apierror.BackfillEnded, "the %s backfill with begin_generation %d is %s", apierror.GetStoreName(store), beginGeneration, description).
		With(apierror.KeyStore, apierror.GetStoreName(store))
}

// GetBackfillRecord is SelectBackfillRecord on the leader's state.
func (l *Leader) GetBackfillRecord(store genpinv1.Store, beginGeneration uint64) *outboxpb.StreamRecord {
	return SelectBackfillRecord(l.streams[GetBulkStreamName(store)].record, store, beginGeneration)
}

// PlanChunk returns the store's record after chunk, or nil for a duplicate. The sequencer must have
// begun the chunk's backfill.
func (l *Leader) PlanChunk(chunk *genpinv1.BackfillChunk) (*outboxpb.StreamRecord, error) {
	current := l.GetBackfillRecord(chunk.Store, chunk.BeginGeneration)
	switch {
	case chunk.Sequence < current.GetNextSequence():
		return nil, nil
	case current.GetPhase() == genpinv1.BackfillPhase_BACKFILL_PHASE_OPEN && chunk.Sequence > current.NextSequence:
		return nil, apierror.New(apierror.SequenceGap, "sequence is %d, but the backfill continues at %d", chunk.Sequence, current.NextSequence)
	}
	return l.PlanNextChunk(chunk.Store, chunk.BeginGeneration, uint64(len(chunk.Events)), chunk.ResumePosition)
}

// PlanNextChunk is PlanChunk for a chunk of eventCount events that takes the next sequence number, whichever that is.
func (l *Leader) PlanNextChunk(
	store genpinv1.Store, beginGeneration, eventCount uint64, resumePosition []byte,
) (*outboxpb.StreamRecord, error) {
	current := l.GetBackfillRecord(store, beginGeneration)
	if current.GetPhase() != genpinv1.BackfillPhase_BACKFILL_PHASE_OPEN {
		return nil, NewBackfillEnded(store, beginGeneration, current.GetPhase())
	}
	record := copyBackfillRecord(current)
	record.NextSequence++
	record.Checkpoint = resumePosition
	record.StagedEventCount += eventCount
	return record, nil
}

// PlanBackfillEnd returns the record that ends a backfill with phase, or nil if it has ended before.
func (l *Leader) PlanBackfillEnd(store genpinv1.Store, beginGeneration uint64, phase genpinv1.BackfillPhase) *outboxpb.StreamRecord {
	current := l.GetBackfillRecord(store, beginGeneration)
	if current.GetPhase() != genpinv1.BackfillPhase_BACKFILL_PHASE_OPEN {
		return nil
	}
	record := copyBackfillRecord(current)
	record.Phase = phase
	return record
}

func copyBackfillRecord(record *outboxpb.StreamRecord) *outboxpb.StreamRecord {
	return &outboxpb.StreamRecord{
		Name: record.Name, Epoch: record.Epoch, NextSequence: record.NextSequence, Checkpoint: record.Checkpoint,
		StagedEventCount: record.StagedEventCount, Phase: record.Phase,
	}
}
