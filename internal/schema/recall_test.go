package schema

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/format"
)

func newRecallAddition(recall float64) *genpinv1.Schema {
	const metric = genpinv1.Metric_METRIC_COSINE
	return &genpinv1.Schema{
		Documents: &genpinv1.DocumentSchema{Dimension: 4, Metric: metric, Recall: recall},
		Vectors:   []*Vector{{Name: "second", Dimension: 8, Metric: metric, Recall: recall}},
	}
}

func extendAtGeneration(t *testing.T, current, addition *genpinv1.Schema, generation uint64) *genpinv1.Schema {
	extended, err := Extend(current, addition)
	require.NoError(t, err)
	if extended.Version != current.GetVersion() {
		Stamp(current, extended, generation)
	}
	return extended
}

func TestRecallBelongsToAGeneration(t *testing.T) {
	var schemas []*genpinv1.Schema
	var newest *genpinv1.Schema
	expectedRecalls := []float64{0, 0.95, 0.95, 0.95, 0.99, 1, 0.95}
	for index, recall := range []float64{0, 0.95, 0, 0.95, 0.99, 1, 0.95} {
		newest = extendAtGeneration(t, newest, newRecallAddition(recall), uint64(index+1))
		schemas = append(schemas, newest)
		for _, vector := range ListVectors(newest) {
			require.Equal(t, expectedRecalls[index], vector.Recall)
			require.Equal(t, index != 0 && index != 5, IsApproximate(vector))
		}
	}
	require.EqualValues(t, 5, newest.Version)
	for index, expected := range schemas {
		require.True(t, proto.Equal(expected, Project(newest, uint64(index+1))), "generation %d", index+1)
	}
}

func TestFetchedSchemaDoesNotUndoALaterRecall(t *testing.T) {
	fetched := extendAtGeneration(t, nil, newRecallAddition(0.9), 1)
	newest := extendAtGeneration(t, fetched, newRecallAddition(0.99), 2)
	require.True(t, proto.Equal(newest, extendAtGeneration(t, newest, fetched, 3)))

	// Another cluster takes the recall, and so does this one once the caller has edited it.
	require.Equal(t, 0.9, extendAtGeneration(t, nil, fetched, 7).Documents.Recall)
	fetched.Documents.Recall = 0.8
	require.Equal(t, 0.8, extendAtGeneration(t, newest, fetched, 3).Documents.Recall)
}

func TestInvalidRecallIsRefused(t *testing.T) {
	for _, recall := range []float64{-1, 0.49, 1.01, 95, math.NaN(), math.Inf(1)} {
		_, err := Extend(nil, newRecallAddition(recall))
		require.ErrorContains(t, err, "documents.recall")
	}
	addition := &genpinv1.Schema{Documents: newRecallAddition(0.95).Documents}
	require.ErrorContains(t, CheckFormat(addition, format.V3), "documents.recall needs format version 4")
}
