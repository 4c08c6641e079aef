package sequencer

import (
	"slices"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/outboxpb"
)

// NewBackfillState combines the sequencer's record of a backfill with the bulk partition's. It sets no session token.
func NewBackfillState(backfill *outboxpb.BackfillRecord, staged *outboxpb.StreamRecord) *genpinv1.BackfillState {
	return &genpinv1.BackfillState{
		Store: backfill.Store, Name: backfill.Name, BeginGeneration: backfill.BeginGeneration,
		NextSequence: staged.NextSequence, ResumePosition: staged.Checkpoint, StagedEventCount: staged.StagedEventCount,
		AdmittedEventCount: backfill.AdmittedEventCount, Phase: backfill.Phase, EndGeneration: backfill.EndGeneration,
		ReplacedGroup: backfill.ReplacedGroup, Owner: backfill.Owner, SourceMarker: backfill.SourceMarker,
	}
}

// EndedBackfills holds the final states of the last limits.RetainedBackfills ended backfills of each store, oldest
// first. It is replicated state that is derived from the cuts, so no cut repeats it. It is immutable.
type EndedBackfills []*genpinv1.BackfillState

// AddCut returns the list that includes the backfills which end at cut.
func (e EndedBackfills) AddCut(cut *outboxpb.Cut) EndedBackfills {
	for _, ended := range cut.EndedBackfills {
		e = append(slices.Clone(e), ended)
		var storeIndexes []int
		for index, state := range e {
			if state.Store == ended.Store {
				storeIndexes = append(storeIndexes, index)
			}
		}
		if len(storeIndexes) > limits.RetainedBackfills {
			e = slices.Delete(e, storeIndexes[0], storeIndexes[0]+1)
		}
	}
	return e
}

// FindState returns the final state of the backfill of store that began at beginGeneration, or nil.
func (e EndedBackfills) FindState(store genpinv1.Store, beginGeneration uint64) *genpinv1.BackfillState {
	for _, state := range e {
		if state.Store == store && state.BeginGeneration == beginGeneration {
			return state
		}
	}
	return nil
}

// FindStateByName returns the final state of the newest backfill of store that had name, or nil.
func (e EndedBackfills) FindStateByName(store genpinv1.Store, name string) *genpinv1.BackfillState {
	for _, state := range slices.Backward(e) {
		if state.Store == store && state.Name == name {
			return state
		}
	}
	return nil
}
