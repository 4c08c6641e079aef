package document

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/definition"
	"github.com/bilmora/genpin/internal/vector"
)

func TestSearchIsExactUnlessTheCalibrationCoversIt(t *testing.T) {
	store := openStore(t, NewIndex(Options{}), &genpinv1.DocumentSchema{
		Dimension: testSchema.Dimension, Metric: testSchema.Metric, Recall: 0.9,
		RecallChanges: []*genpinv1.RecallChange{
			{FirstGeneration: 1, Recall: 0.9}, {FirstGeneration: 3, Recall: 1}, {FirstGeneration: 4, Recall: 0.99},
			{FirstGeneration: 5, Recall: 0.5}, {FirstGeneration: 6, Recall: 0.95},
		},
	})
	build := &definitionBuild{}
	build.result.Store(new(vector.ApproximateIndex))
	store.manifests.Store(&[]*manifestVersion{{
		generation: 2, builds: map[uint64]*definitionBuild{1: build},
		manifest: &genpinv1.IndexManifest{Entries: []*genpinv1.IndexEntry{{
			Kind: genpinv1.IndexKind_INDEX_KIND_VECTOR, Active: &genpinv1.DefinitionReference{Id: 1},
			Calibration: &genpinv1.Calibration{TargetRecall: 0.9, HigherTargets: []*genpinv1.Calibration{{TargetRecall: 0.98, Effort: 7}}},
		}}},
	}})
	defer store.manifests.Store(nil)
	isExact := func(request *genpinv1.SearchQuery) bool {
		found, err := store.findRanking(request)
		require.NoError(t, err)
		return found.approximate == nil
	}
	for generation, expected := range map[uint64]bool{2: false, 3: true, 4: true, 5: false, 6: false} {
		require.Equal(t, expected, isExact(&genpinv1.SearchQuery{Generation: generation}), generation)
		require.False(t, isExact(&genpinv1.SearchQuery{Generation: generation, IsBeforeFormat_5: true}), generation)
		require.False(t, isExact(&genpinv1.SearchQuery{Generation: generation, Trial: &genpinv1.SearchTrial{DefinitionId: 1}}), generation)
	}
	raised, err := store.findRanking(&genpinv1.SearchQuery{Generation: 6})
	require.NoError(t, err)
	require.Equal(t, 7, raised.effort)
	for _, size := range []int{definition.MaxSampledFilterBytes / 2, definition.MaxSampledFilterBytes + 1} {
		values := []string{strings.Repeat("a", size)}
		for _, request := range []*genpinv1.SearchQuery{
			{Generation: 2, Filters: []*genpinv1.LabelSet{{Labels: values}}}, {Generation: 2, Predicate: &genpinv1.Predicate{Values: values}},
		} {
			var reservoir queryReservoir
			reservoir.offerQuery(request)
			require.Equal(t, reservoir.countQueries() == 0, isExact(request), "a search is either sampled or exact")
		}
	}
}
