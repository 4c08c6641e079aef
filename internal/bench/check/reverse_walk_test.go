package check

import (
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// walkInReverse searches all edges for those that lead to id, and to their sources.
func (s snapshot) walkInReverse(id string, hop uint32) (steps []*genpinv1.WalkStep) {
	for _, edge := range s.scan("edge ") {
		put := edge.GetPutEdge()
		if parent := s.getNode(put.SourceId); put.TargetId == id && parent != nil {
			steps = append(steps, &genpinv1.WalkStep{
				Hop: hop, SourceId: id, EdgeProperties: put.Properties, EdgeWrittenGeneration: edge.generation, Target: parent,
			})
			steps = append(steps, s.walkInReverse(parent.Id, hop+1)...)
		}
	}
	return steps
}

// recordReverseReads records reverse walks while the data changes. plantError gets those that have a step.
func recordReverseReads(t *testing.T, plantError func(*genpinv1.Walk)) *fixture {
	f := newFixture(t, "read_mix.reverse_share=1")
	for round := range uint32(200) {
		f.commit()
		query := f.dataset.DrawReverseQuery(round%20, &f.random)
		response := f.answerAt(query, f.generation)
		if walk := response.Walk; walk.Start != nil {
			walk.Steps = f.snapshots[f.generation].walkInReverse(walk.Start.Id, 1)
		}
		if len(response.Walk.Steps) > 0 {
			plantError(response.Walk)
		}
		f.record(Read{Query: query}, response)
	}
	return f
}

func TestReverseWalksAreAccepted(t *testing.T) {
	stepCount := 0
	recordReverseReads(t, func(walk *genpinv1.Walk) { stepCount += len(walk.Steps) }).requireViolations()
	require.NotZero(t, stepCount)
}

func TestWrongReverseWalksAreRejected(t *testing.T) {
	for name, plantError := range map[string]func(*genpinv1.Walk){
		"missing reverse edge": func(walk *genpinv1.Walk) { walk.Steps = walk.Steps[:len(walk.Steps)-1] },
		"repeated step":        func(walk *genpinv1.Walk) { walk.Steps = append(walk.Steps, walk.Steps[0]) },
		"later generation":     func(walk *genpinv1.Walk) { walk.Steps[0].EdgeWrittenGeneration += 1000 },
		"another contract":     func(walk *genpinv1.Walk) { walk.Steps[0].Target.Id = "k00000099-0" },
	} {
		t.Run(name, func(t *testing.T) {
			require.NotEmpty(t, recordReverseReads(t, plantError).TakeReport().ViolationCounts)
		})
	}
}
