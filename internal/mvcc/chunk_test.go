package mvcc_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/mvcc"
)

func TestChunkRoundTrip(t *testing.T) {
	expected := []mvcc.Version{
		{Mutation: mvcc.Mutation{Key: []byte("a"), Subkey: []byte{}, Value: []byte{}, Delete: true}, Generation: 1 << 40},
		{Mutation: mvcc.Mutation{Key: []byte("b"), Subkey: []byte("s"), Value: []byte("v"), Backfill: true}, Generation: 3},
	}
	chunk := mvcc.AppendChunkVersion(mvcc.AppendChunkVersion(nil, expected[0]), expected[1])
	var decoded []mvcc.Version
	require.NoError(t, mvcc.DecodeChunk(chunk, func(version mvcc.Version) error {
		decoded = append(decoded, version)
		return nil
	}))
	require.Equal(t, expected, decoded)
}
