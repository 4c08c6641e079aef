package read

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/internal/walk"
)

type fixedSchema struct{ index *schema.Index }

func (f fixedSchema) FindSchema(uint64) *schema.Index { return f.index }

func (f fixedSchema) FetchSchema(context.Context, uint64) (*schema.Index, *apierror.Error) {
	return f.index, nil
}

func decodeFilters(t *testing.T, filters ...*genpinv1.LabelFilter) *Read {
	documents := &genpinv1.DocumentSchema{Dimension: 1, Metric: genpinv1.Metric_METRIC_INNER_PRODUCT}
	factory := NewFactory(&cluster.Config{ClusterID: "test"}, fixedSchema{schema.NewIndex(&genpinv1.Schema{Documents: documents})})
	request := &genpinv1.GetContextRequest{
		Walk:      &genpinv1.WalkQuery{StartNodeId: "start", EdgeTypes: []string{"has"}},
		Documents: &genpinv1.DocumentQuery{Vector: []float32{1}, Filters: filters},
	}
	encoded, err := request.MarshalVT()
	require.NoError(t, err)
	r := factory.Decode(encoded, 0, 0)
	require.Nil(t, r.Err)
	return r
}

func TestFiltersOnOnePropertyShareACollector(t *testing.T) {
	newFilter := func(name string, hop uint32, property string) *genpinv1.LabelFilter {
		return &genpinv1.LabelFilter{Name: name, FromWalk: &genpinv1.WalkProperty{Hop: hop, Property: property}}
	}
	r := decodeFilters(t, newFilter("a", 1, "p"), newFilter("b", 1, "p"), newFilter("c", 0, "p"), newFilter("d", 1, "q"), newFilter("e", 0, "p"))
	expected := []walk.Collector{{Hop: 1, Property: "p"}, {Hop: 0, Property: "p", FilterIndex: 2}, {Hop: 1, Property: "q", FilterIndex: 3}}
	require.Equal(t, expected, r.collectors)
	require.Equal(t, 1, r.findCollector(r.documentQuery.Filters[4].FromWalk))
}

func TestRepeatedFilterValuesAreSearchedOnce(t *testing.T) {
	r := decodeFilters(t, &genpinv1.LabelFilter{Name: "a", Values: slices.Repeat([]string{"x", "y"}, limits.MaxFilterValues/2)})
	require.Equal(t, []string{"x", "y"}, r.documentQuery.Filters[0].Values)
}

// K1314: the log of reads and `genpin replay` use the generated decoder.
func TestGeneratedDecoderAcceptsEveryAcceptedRequest(t *testing.T) {
	factory := NewFactory(&cluster.Config{ClusterID: "test"}, fixedSchema{schema.NewIndex(&genpinv1.Schema{})})
	valid, err := (&genpinv1.GetContextRequest{
		Features:  &genpinv1.FeatureQuery{EntityId: "ann"},
		Walk:      &genpinv1.WalkQuery{StartNodeId: "ann"},
		Documents: &genpinv1.DocumentQuery{Vector: []float32{1}},
	}).MarshalVT()
	require.NoError(t, err)
	random := rand.New(rand.NewPCG(1, 1))
	acceptedCount := 0
	for range 100_000 {
		encoded := slices.Clone(valid)
		for range 2 + random.IntN(4) {
			encoded = append(encoded, byte(random.IntN(1<<random.IntN(9))))
		}
		if random.IntN(2) == 0 {
			encoded[random.IntN(len(encoded))] = byte(random.Uint32())
		}
		r := factory.Decode(encoded, 0, 0)
		if r.Err == nil {
			acceptedCount++
			require.NoError(t, (&genpinv1.GetContextRequest{}).UnmarshalVT(encoded), "%x", encoded)
		}
		r.Release()
	}
	require.Greater(t, acceptedCount, 100)
}
