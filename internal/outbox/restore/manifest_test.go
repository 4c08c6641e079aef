package restore

import (
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/outboxpb"
)

func TestRestoreKeepsTheErasureAge(t *testing.T) {
	schedule := &genpinv1.ErasureSchedule{RoundGeneration: 8, RoundAgeMs: 1000, ErasedGeneration: 4, ErasedAgeMs: 5000}
	genesis := newManifest(&source{options: &Options{}}, 1, 2, &outboxpb.Cut{Generation: 9, Erasure: schedule}, &genpinv1.Schema{}, nil).Genesis
	require.EqualValues(t, 5000, genesis.Erasure.GetErasedAgeMs())
	require.Zero(t, genesis.Erasure.RoundGeneration)
}
