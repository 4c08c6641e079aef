package check

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/bench/source"
)

// answerByLine returns the response to query at the newest generation, but with its line as of lineGeneration.
func (f *fixture) answerByLine(query source.Query, lineGeneration uint64) *genpinv1.GetContextResponse {
	state := f.snapshots[f.generation]
	request := f.dataset.BuildRequest(query)
	line := f.snapshots[lineGeneration]["key "+request.Walk.StartKey.Value]
	ownerID := line.GetPutKey().EntityId
	response := f.answerAt(source.Query{}, f.generation)
	response.Keys = []*genpinv1.ResolvedKey{{EntityId: ownerID, WrittenGeneration: line.generation}}
	response.Walk = &genpinv1.Walk{Start: state.getNode(ownerID), Steps: state.listSteps(ownerID, 1, nil)}
	for _, id := range slices.Compact(slices.Sorted(slices.Values([]string{ownerID, request.Features.Entities[1].Id}))) {
		for _, group := range state.scan("features " + id) {
			put := group.GetPutFeatures()
			response.Features = append(response.Features,
				&genpinv1.FeatureGroup{EntityId: id, Name: put.Group, WrittenGeneration: group.generation, PackedRow: put.PackedRow})
		}
	}
	return response
}

// recordLineReads reads lines right after they have moved. answer returns the response to each query.
func recordLineReads(t *testing.T, answer func(*fixture, source.Query) *genpinv1.GetContextResponse) *fixture {
	f := newFixture(t, "read_mix.moving_key_share=1")
	for range 30 {
		move := f.commitUntil(func(write source.Write) bool { return write.Key.Kind() == source.KindLine })
		query := source.NewLineQuery(move.Key.Index())
		f.record(Read{Query: query}, answer(f, query))
	}
	return f
}

func TestReadsByAMovedKeyAreAccepted(t *testing.T) {
	recordLineReads(t, func(f *fixture, query source.Query) *genpinv1.GetContextResponse {
		return f.answerByLine(query, f.generation)
	}).requireViolations()
}

func TestKeyThatHasNotMovedIsRejected(t *testing.T) {
	f := recordLineReads(t, func(f *fixture, query source.Query) *genpinv1.GetContextResponse {
		return f.answerByLine(query, f.generation-1)
	})
	require.NotEmpty(t, f.TakeReport().ViolationCounts)
}

func TestWrongEntitiesAreRejected(t *testing.T) {
	for name, plantError := range map[string]func(*genpinv1.GetContextResponse){
		"key missing": func(response *genpinv1.GetContextResponse) { response.Keys = nil },
		"second entity missing": func(response *genpinv1.GetContextResponse) {
			response.Features = slices.DeleteFunc(response.Features, func(group *genpinv1.FeatureGroup) bool {
				return group.EntityId != response.Keys[0].EntityId
			})
		},
		"features under another entity": func(response *genpinv1.GetContextResponse) {
			response.Features[0].EntityId = response.Features[len(response.Features)-1].EntityId
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := recordLineReads(t, func(f *fixture, query source.Query) *genpinv1.GetContextResponse {
				response := f.answerByLine(query, f.generation)
				plantError(response)
				return response
			})
			require.NotEmpty(t, f.TakeReport().ViolationCounts)
		})
	}
}
