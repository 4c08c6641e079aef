package schema

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/testlog"
)

func drawName(random *rand.Rand) string { return fmt.Sprint("name-", random.IntN(4)) }

func drawDrop(random *rand.Rand) *genpinv1.DropFromSchemaRequest {
	if random.IntN(4) == 0 {
		return &genpinv1.DropFromSchemaRequest{FeatureGroups: []string{drawName(random)}}
	}
	return &genpinv1.DropFromSchemaRequest{Columns: []*genpinv1.ColumnReference{{Group: drawName(random), Name: drawName(random)}}}
}

// drawAddition returns an addition with few distinct names, so that it often repeats an earlier one.
func drawAddition(random *rand.Rand) *genpinv1.Schema {
	// The outbox ignores the stamps of a request.
	const stamp = 1000
	switch random.IntN(9) {
	case 0:
		documents := &genpinv1.DocumentSchema{Dimension: 2, Metric: genpinv1.Metric_METRIC_COSINE, FirstGeneration: stamp}
		return &genpinv1.Schema{Documents: documents}
	case 1:
		return &genpinv1.Schema{EdgeTypes: []*genpinv1.EdgeTypeSchema{{Name: drawName(random), FirstGeneration: stamp}}}
	case 3:
		return &genpinv1.Schema{UniqueKeys: []*genpinv1.UniqueKeySchema{{Name: drawName(random), FirstGeneration: stamp}}}
	case 4:
		edgeType := &genpinv1.ReversibleEdgeType{Name: drawName(random), FirstGeneration: stamp, CompleteGeneration: stamp}
		return &genpinv1.Schema{ReversibleEdgeTypes: []*genpinv1.ReversibleEdgeType{edgeType}}
	case 2:
		return &genpinv1.Schema{Labels: []*genpinv1.LabelSchema{{Name: drawName(random), FirstGeneration: stamp}}}
	}
	group := &genpinv1.FeatureGroupSchema{Name: drawName(random), FirstGeneration: stamp}
	for range random.IntN(3) {
		group.Columns = append(group.Columns,
			&genpinv1.Column{Name: drawName(random), Type: genpinv1.ColumnType_COLUMN_TYPE_BOOL, FirstGeneration: stamp})
	}
	return &genpinv1.Schema{FeatureGroups: []*genpinv1.FeatureGroupSchema{group}, ChangeGenerations: []uint64{stamp}}
}

func TestProjectRecoversEveryEarlierSchema(t *testing.T) {
	random := rand.New(rand.NewPCG(testlog.DrawSeed(t), 0))
	for range 50 {
		// The schema of generation 0 has no stamps.
		unstamped, err := Extend(nil, &genpinv1.Schema{FeatureGroups: drawAddition(random).FeatureGroups})
		require.NoError(t, err)
		schemas := []*genpinv1.Schema{unstamped}
		for generation := uint64(1); generation < 30; generation++ {
			previous := schemas[generation-1]
			changed, err := Extend(previous, drawAddition(random))
			if random.IntN(4) == 0 {
				changed, err = Drop(previous, drawDrop(random), generation)
			}
			if err != nil {
				require.Regexp(t, "was dropped|has no such", err.Error())
				changed = previous
			}
			if changed.Version != previous.Version {
				Stamp(previous, changed, generation)
			}
			schemas = append(schemas, changed)
		}
		newest := schemas[len(schemas)-1]
		returned, err := Extend(newest, newest)
		require.NoError(t, err)
		require.Equal(t, newest.String(), returned.String(), "a caller returns the schema that it has fetched")
		for generation, expected := range schemas {
			require.Equal(t, expected.String(), Project(newest, uint64(generation)).String(), "generation %d", generation)
			require.Equal(t, GetGeneration(expected), FindGeneration(newest, uint64(generation)))
		}
	}
}

func TestDeclarationsRestrictOnlyTheirOwnKind(t *testing.T) {
	addition := parseJSON(t, &genpinv1.Schema{}, `{"edge_types": [{"name": "has"}, {"name": "covers"}, {"name": "has"}]}`)
	require.Equal(t, apierror.UpgradeIncomplete, apierror.GetReason(CheckFormat(addition, 0)))
	require.NoError(t, CheckFormat(addition, format.V4))
	declared, err := Extend(nil, addition)
	require.NoError(t, err)
	index := NewIndex(declared)
	require.Nil(t, index.CheckEdgeType("field", "has"))
	require.ErrorContains(t, index.CheckEdgeType("field", "hass"), "no such edge type, only covers, has")
	require.Nil(t, index.CheckLabel("field", "any"))
}

func TestInvalidDeclarationsAreRefused(t *testing.T) {
	tooMany := &genpinv1.Schema{}
	for index := range limits.MaxDeclaredNames + 1 {
		tooMany.Labels = append(tooMany.Labels, &genpinv1.LabelSchema{Name: fmt.Sprint(index)})
	}
	for field, addition := range map[string]*genpinv1.Schema{
		"edge_types[0].name": parseJSON(t, &genpinv1.Schema{}, `{"edge_types": [{}]}`),
		"labels[1].name":     parseJSON(t, &genpinv1.Schema{}, `{"labels": [{"name": "a"}, {"name": "a=b"}]}`),
		"labels":             tooMany,
	} {
		_, err := Extend(nil, addition)
		require.Equal(t, field, apierror.FromError(err).Metadata[apierror.KeyField])
	}
}
