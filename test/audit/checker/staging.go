package checker

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/test/audit/history"
)

// stagingKey identifies the parts of one staged transaction.
type stagingKey struct {
	stream          string
	epoch, sequence uint64
}

// indexPart adds a part to its transaction. The first part has the marker, and so does the commit's source_checkpoint.
func (c *checker) indexPart(call *history.Call, request *genpinv1.AppendRequest, receipt *genpinv1.AppendResponse) error {
	part := request.Part
	if part.Commit {
		w := c.writes[string(request.SourceCheckpoint)]
		if w == nil {
			return fmt.Errorf("no earlier part has the marker %q", request.SourceCheckpoint)
		}
		w.addAttempt(call)
		w.addRequest(call, request, 0, receipt)
		return nil
	}
	key := stagingKey{request.Stream, request.Epoch, request.FirstSequence}
	// A part that a later epoch may continue has the marker as its resume_position.
	w := cmp.Or(c.stagedWrites[key], c.writes[string(part.ResumePosition)])
	if w == nil {
		w = &write{marker: findMarker(part.Events), submitted: math.MaxInt64, isRefused: true}
		c.stagedWrites[key] = w
		c.writes[w.marker] = w
	}
	if part.Number == w.partCount+1 {
		w.partCount++
		w.events = append(w.events, part.Events...)
	}
	return nil
}

// span holds the generations in which the parts of a staged transaction can have been written: those after the
// previous write, up to that of its receipt.
type span struct {
	first, last uint64
}

// spanList is ascending.
type spanList []span

func listSpans(applied []*write) spanList {
	var spans spanList
	var previousGeneration uint64
	for _, w := range applied {
		if w.partCount > 0 && w.generation > previousGeneration {
			spans = append(spans, span{previousGeneration + 1, w.generation})
		}
		previousGeneration = w.generation
	}
	return spans
}

// normalizeGeneration returns the last generation of the span that contains generation, or else generation.
func (s spanList) normalizeGeneration(generation uint64) uint64 {
	index := sort.Search(len(s), func(index int) bool { return s[index].last >= generation })
	if index < len(s) && s[index].first <= generation {
		return s[index].last
	}
	return generation
}

// normalizeResponse gives the items of each staged transaction the generation of its receipt, as the model does.
func (s spanList) normalizeResponse(response *genpinv1.GetContextResponse) {
	var generations []*uint64
	for _, key := range response.Keys {
		if key.EntityId != "" {
			generations = append(generations, &key.WrittenGeneration)
		}
	}
	for _, group := range response.Features {
		generations = append(generations, &group.WrittenGeneration)
	}
	if start := response.Walk.GetStart(); start != nil {
		generations = append(generations, &start.WrittenGeneration)
	}
	for _, step := range response.Walk.GetSteps() {
		generations = append(generations, &step.EdgeWrittenGeneration)
		if step.Target != nil {
			generations = append(generations, &step.Target.WrittenGeneration)
		}
	}
	for _, document := range response.Documents {
		generations = append(generations, &document.WrittenGeneration)
	}
	for _, generation := range generations {
		*generation = s.normalizeGeneration(*generation)
	}
}

// checkStagedWrites checks that nothing else was written, published or begun between a transaction's first part and its receipt.
func (c *checker) checkStagedWrites() {
	published := slices.Sorted(maps.Keys(c.publishedGenerations))
	for _, marker := range slices.Sorted(maps.Keys(c.writes)) {
		w := c.writes[marker]
		if w.partCount == 0 {
			continue
		}
		c.countCheck(Staging)
		for _, first := range c.markerGenerations[marker] {
			if first < w.generation {
				c.Coverage["transactions that span generations"]++
			}
			index, _ := slices.BinarySearch(published, first)
			switch {
			case w.isRefused:
				c.addViolation(Staging, "%s was not committed but is visible in generation %d", marker, first)
			case c.spans.normalizeGeneration(first) != w.generation:
				c.addViolation(Staging, "%s is bound to generation %d, but its first part is in %d, after that or before another write", marker, w.generation, first)
			case index < len(published) && published[index] < w.generation:
				c.addViolation(Staging, "generation %d was published with a part of %s, which spans generations %d to %d", published[index], marker, first, w.generation)
			case slices.ContainsFunc(c.backfillStates, func(state backfillState) bool {
				return first <= state.BeginGeneration && state.BeginGeneration < w.generation
			}):
				c.addViolation(Staging, "a backfill began inside %s, which spans generations %d to %d", marker, first, w.generation)
			}
		}
	}
}
