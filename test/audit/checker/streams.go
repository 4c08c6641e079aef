package checker

import (
	"bytes"
	"maps"
	"slices"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/test/audit/history"
)

type streamState struct {
	call *history.Call
	*genpinv1.StreamState
}

type checkpointRequest struct {
	call *history.Call
	*genpinv1.AppendRequest
}

// isCheckpointValid reports whether state has the checkpoint of its last transaction, or of a request without
// transactions that follows it, and none that was superseded before the call. The recorder's checkpoints increase.
func (c *checker) isCheckpointValid(state streamState, last *write) bool {
	isKnown := last == nil && state.NextSequence == 1 && len(state.SourceCheckpoint) == 0 || last != nil && bytes.Equal(last.checkpoint, state.SourceCheckpoint)
	for _, request := range c.checkpointRequests[state.Stream] {
		order := bytes.Compare(request.SourceCheckpoint, state.SourceCheckpoint)
		if order > 0 && request.call.Error == nil && request.call.Received < state.call.Sent {
			return false
		}
		isKnown = isKnown || order == 0 && request.FirstSequence == state.NextSequence
	}
	return isKnown
}

func groupByStream(applied []*write) map[string][]*write {
	streams := map[string][]*write{}
	for _, w := range applied {
		if w.stream != "" {
			streams[w.stream] = append(streams[w.stream], w)
		}
	}
	return streams
}

// checkStreams checks that each stream was applied in sequence, and that its reported states were true.
func (c *checker) checkStreams(applied []*write) {
	streams := groupByStream(applied)
	for _, name := range slices.Sorted(maps.Keys(streams)) {
		previous := &write{marker: "the start"}
		for _, w := range streams[name] {
			if w.sequence != previous.sequence+1 {
				c.addViolation(Causality, "stream %s applied %s with sequence %d in generation %d after %s with sequence %d",
					name, w.marker, w.sequence, w.generation, previous.marker, previous.sequence)
			}
			previous = w
		}
	}
	for _, name := range slices.Sorted(maps.Keys(c.streams)) {
		c.checkStreamStates(c.streams[name], streams[name])
	}
}

func (c *checker) checkStreamStates(states []streamState, writes []*write) {
	var acknowledgedSequences, epochs timeline
	bySequence, openedEpochs := map[uint64]*write{}, map[uint64]bool{}
	for _, w := range writes {
		bySequence[w.sequence] = w
		if w.isAcknowledged {
			acknowledgedSequences.addPoint(w.acknowledged, w.sequence)
		}
	}
	for _, state := range states {
		epochs.addPoint(state.call.Received, state.Epoch)
	}
	for _, state := range states {
		c.countCheck(Streams)
		report := func(format string, arguments ...any) {
			c.addViolation(Streams, "%s returned {%v}, "+format, append([]any{describeCall(state.call), state.StreamState}, arguments...)...)
		}
		if sequence := acknowledgedSequences.getMaximumBefore(state.call.Sent); state.NextSequence <= sequence {
			report("although sequence %d was acknowledged", sequence)
		}
		if !c.isCheckpointValid(state, bySequence[state.NextSequence-1]) {
			report("whose checkpoint is not that of the last applied request")
		}
		knownEpoch := epochs.getMaximumBefore(state.call.Sent)
		isOpen := state.call.Method == history.OpenStream
		if state.Epoch < knownEpoch || isOpen && (state.Epoch == knownEpoch || openedEpochs[state.Epoch]) {
			report("although the epoch was in use or below %d", knownEpoch)
		}
		openedEpochs[state.Epoch] = openedEpochs[state.Epoch] || isOpen
		if next := bySequence[state.NextSequence]; next != nil && next.highestEpoch < state.Epoch {
			report("but %s of the fenced epoch %d was applied afterwards", next.marker, next.highestEpoch)
		}
	}
}

type backfillState struct {
	call *history.Call
	*genpinv1.BackfillState
}

type backfillID struct {
	store           genpinv1.Store
	beginGeneration uint64
}

func (c *checker) indexBackfillState(call *history.Call) {
	if call.Error == nil {
		c.backfillStates = append(c.backfillStates, backfillState{call, decodeMessage(c, call.Response, &genpinv1.BackfillState{})})
	}
}

// checkBackfills checks when chunks became visible. The model checks which of their events were skipped.
func (c *checker) checkBackfills(applied []*write) {
	streams, chunks := groupByStream(applied), map[backfillID][]*write{}
	for _, w := range applied {
		if w.chunk == nil {
			continue
		}
		c.countCheck(Backfills)
		id := backfillID{w.chunk.Store, w.chunk.BeginGeneration}
		if chunks[id] = append(chunks[id], w); w.sequence != uint64(len(chunks[id])) || w.generation <= id.beginGeneration {
			c.addViolation(Backfills, "%s with sequence %d became visible in generation %d as chunk %d of backfill %v", w.marker, w.sequence, w.generation, len(chunks[id]), id)
		}
		if w.chunk.LiveStream == "" {
			continue
		}
		index := slices.IndexFunc(streams[w.chunk.LiveStream], func(live *write) bool { return bytes.Compare(live.checkpoint, w.chunk.SourceCheckpoint) >= 0 })
		if index < 0 || streams[w.chunk.LiveStream][index].generation > w.generation {
			c.addViolation(Backfills, "%s is visible in generation %d, before stream %s reached checkpoint %x", w.marker, w.generation, w.chunk.LiveStream, w.chunk.SourceCheckpoint)
		}
	}
	for _, state := range c.backfillStates {
		c.countCheck(Backfills)
		for _, w := range chunks[backfillID{state.Store, state.BeginGeneration}] {
			if state.call.Method == history.EndBackfill && w.generation > state.EndGeneration {
				c.addViolation(Backfills, "%s returned {%v}, but %s became visible in generation %d", describeCall(state.call), state.BackfillState, w.marker, w.generation)
			}
			if w.isAcknowledged && w.acknowledged < state.call.Sent && w.sequence >= state.NextSequence {
				c.addViolation(Backfills, "%s returned {%v}, although chunk %d was staged", describeCall(state.call), state.BackfillState, w.sequence)
			}
		}
	}
}
