package check

import (
	"fmt"

	"github.com/bilmora/genpin/internal/bench/source"
)

// diagnosisDepth is the number of older versions that diagnose compares a wrong row with.
const diagnosisDepth = 100

func (c *comparer) newExpectation(key source.Key, found version) expectation {
	if found.generation == 0 {
		return expectation{key, found.stamp, 1, c.openGeneration}
	}
	return expectation{key, found.stamp, found.generation, found.generation}
}

// resolve returns the version of key that the answer must show. Where the history permits several, it
// returns the one that the answer agrees with, if any.
func (c *comparer) resolve(key source.Key) expectation {
	found := c.model.findVersion(key, c.generation)
	expected := c.newExpectation(key, found)
	if key.IsEdge() {
		for _, backfill := range c.model.backfills {
			// A live event after the beginning of a backfill wins over it.
			if found.generation <= backfill.BeginGeneration && c.generation > backfill.BeginGeneration {
				expected = c.resolveBackfill(backfill, expected)
			}
		}
	}
	if len(c.model.uncertainWrites) > 0 {
		expected = c.resolveUncertainWrites(found, expected)
	}
	return expected
}

func (c *comparer) resolveUncertainWrites(found version, expected expectation) expectation {
	key := expected.key
	// An acknowledged write that certainly follows the known version excludes that version.
	var alternatives []expectation
	isKnownPossible := true
	for _, write := range c.model.uncertainWrites[key] {
		if write.floor < c.generation && write.ceiling >= found.generation {
			alternatives = append(alternatives, expectation{key, write.stamp, write.floor + 1, min(write.ceiling, c.generation)})
			isKnownPossible = isKnownPossible && (write.floor < found.generation || write.ceiling > c.generation)
		}
	}
	if len(alternatives) == 0 {
		return expected
	}
	c.hasUncertainWalk = c.hasUncertainWalk || key.Kind() != source.KindFeatures && !key.IsDocument()
	if isKnownPossible {
		alternatives = append(alternatives, expected)
	}
	observed, isObserved := findItem(c.observation.items, key)
	for _, alternative := range alternatives {
		if isObserved && c.matches(alternative, observed) || !isObserved && c.isHidden(alternative) {
			return alternative
		}
	}
	return alternatives[0]
}

// resolveBackfill chooses between the backfill's version of an edge and the one before it. It records
// what the answer shows of the edge's chunk, which must become visible at one generation.
func (c *comparer) resolveBackfill(backfill *backfillState, previous expectation) expectation {
	sequence := c.model.dataset.FindChunk(backfill.Backfill, previous.key)
	if sequence == 0 {
		return previous
	}
	backfilled := expectation{previous.key, backfill.GetStamp(), backfill.BeginGeneration + 1, c.generation}
	hasEnded := backfill.EndGeneration != 0 && c.generation >= backfill.EndGeneration
	if hasEnded {
		backfilled.last = backfill.EndGeneration
	}
	observed, isObserved := findItem(c.observation.steps, previous.key)
	isVisible := isObserved && c.matches(backfilled, observed)
	if isVisible || isObserved && c.matches(previous, observed) {
		backfill.mutex.Lock()
		defer backfill.mutex.Unlock()
		chunk := &backfill.chunks[sequence]
		if !isVisible {
			chunk.absentThrough = max(chunk.absentThrough, c.generation)
		} else if chunk.generation == 0 {
			chunk.generation = observed.writtenGeneration
		}
		if chunk.generation != 0 && (chunk.absentThrough >= chunk.generation || isVisible && chunk.generation != observed.writtenGeneration) {
			c.chunkMismatch = &mismatch{"P6", fmt.Sprintf("backfill chunk %d was seen written at generation %d and absent at %d, and %v is written at %d",
				sequence, chunk.generation, chunk.absentThrough, observed.key, observed.writtenGeneration)}
		}
	}
	// An edge on another page may or may not be backfilled.
	c.hasUncertainWalk = c.hasUncertainWalk || !hasEnded && !isObserved && previous.stamp.IsDelete()
	if isVisible || hasEnded {
		return backfilled
	}
	return previous
}

// selectCause returns the version that explains why key is wrongly present or absent. For a step, that is
// the later of the versions of the edge and its target.
func (c *comparer) selectCause(key source.Key) expectation {
	cause := c.resolve(key)
	if key.IsEdge() {
		if target := c.resolve(key.GetTarget()); target.first > cause.first {
			return target
		}
	}
	return cause
}

// diagnose describes a row that differs from expected, and names the promise that this most directly breaks.
func (c *comparer) diagnose(expected expectation) *mismatch {
	observed, isObserved := findItem(c.observation.items, expected.key)
	description := "absent"
	if isObserved {
		description = fmt.Sprintf("present with written generation %d and digest %x", observed.writtenGeneration, observed.digest)
	}
	message := fmt.Sprintf("%v is %s: expected %v, written at generation %d", expected.key, description, expected.stamp, expected.last)
	switch {
	case isObserved && observed.writtenGeneration > c.generation:
		return &mismatch{"P2", message}
	case isObserved && c.isAppliedTwice(observed):
		return &mismatch{"P6", message + "; an earlier write was applied again"}
	case expected.key.IsDocument() && expected.stamp.IsDelete():
		return &mismatch{"P8", message}
	case c.observation.isReadBack:
		return &mismatch{"P1", message}
	}
	promise := "P2"
	for _, other := range c.observation.items {
		shown := c.resolve(other.key)
		if expected.stamp.Sequence() == 0 || shown.stamp.Stream() != expected.stamp.Stream() || !c.matches(shown, other) {
			continue
		}
		if shown.stamp.Sequence() == expected.stamp.Sequence() {
			return &mismatch{"P6", fmt.Sprintf("%s; %v shows the same transaction", message, other.key)}
		}
		if shown.stamp.Sequence() > expected.stamp.Sequence() {
			promise = "P7"
		}
	}
	return &mismatch{promise, message}
}

// isAppliedTwice reports whether observed has the content of a live write from before its written generation.
func (c *comparer) isAppliedTwice(observed item) bool {
	generation := observed.writtenGeneration
	for i := 0; i < diagnosisDepth && generation > c.model.floor; i++ {
		older := c.model.findVersion(observed.key, generation-1)
		if older.generation != 0 && !older.stamp.IsDelete() && c.computeDigest(observed.key, older.stamp) == observed.digest {
			return true
		}
		generation = older.generation
	}
	return false
}
