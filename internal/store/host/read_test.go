package host

import (
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

func TestSchemaIsThatOfTheDurableGeneration(t *testing.T) {
	const expectedGeneration = 20
	var states []*genpinv1.ReplicaState
	// The second shard is too far behind to count for the host's durable generation.
	for _, generation := range []uint64{expectedGeneration + 1, 1, expectedGeneration, expectedGeneration + 2} {
		control := &genpinv1.StoreControl{Schema: &genpinv1.Schema{Version: generation}}
		states = append(states, &genpinv1.ReplicaState{HistoryId: 1, Generation: generation, Floor: 1, Control: control})
	}
	h := newLoadedHost(t, 1, states...)
	h.handleChange()
	require.EqualValues(t, expectedGeneration, h.durableGeneration.Load())

	schema, err := (&readService{Host: h}).GetSchema(t.Context(), &genpinv1.GetSchemaRequest{Generation: 1})
	require.NoError(t, err)
	require.EqualValues(t, expectedGeneration, schema.Version)

	// The durable generation has fallen since the gateway read it.
	schema, err = (&readService{Host: h}).GetSchema(t.Context(), &genpinv1.GetSchemaRequest{Generation: expectedGeneration + 1})
	require.NoError(t, err)
	require.EqualValues(t, expectedGeneration+1, schema.Version)
	_, err = (&readService{Host: h}).GetSchema(t.Context(), &genpinv1.GetSchemaRequest{Generation: expectedGeneration + 3})
	require.ErrorContains(t, err, "holds no shard at generation 23")
}
