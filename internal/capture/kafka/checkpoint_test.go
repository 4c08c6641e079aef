package kafka

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/limits"
)

// makeCheckpointState returns the state of tables with "columns: all", each of which the last two catalogs have found altered.
func makeCheckpointState(tableCount int) (topics []*topic, positions sourcePositions) {
	random := rand.New(rand.NewPCG(1, 2))
	checksByTopic := map[string]recordChecks{}
	positions = sourcePositions{
		ColumnDigestByTopic: map[string]uint32{},
		Catalog:             catalogState{Digest: random.Uint64(), ChecksByTopic: [2]map[string]recordChecks{checksByTopic, checksByTopic}},
	}
	for index := range tableCount {
		t := &topic{name: fmt.Sprint("shop.public.table_", index), definition: random.Uint64()}
		for byteIndex := range t.id {
			t.id[byteIndex] = byte(random.Uint32())
		}
		t.addPartition(position{offset: random.Int64N(1 << 24)})
		topics = append(topics, t)
		positions.ColumnDigestByTopic[t.name] = random.Uint32()
		checksByTopic[t.name] = recordChecks{MayHaveHadOtherIdentity: true}
	}
	return topics, positions
}

// K1812, K1785
func TestCheckpointOfManyTablesFitsItsLimit(t *testing.T) {
	for _, tableCount := range []int{10, 400, 1000} {
		topics, positions := makeCheckpointState(tableCount)
		encoded := encodeCheckpoint(topics, positions)
		require.LessOrEqual(t, len(encoded), limits.MaxSourceCheckpointBytes)
		require.Equal(t, tableCount == 10, strings.HasPrefix(string(encoded), checkpointPrefix), "earlier releases read only this form")
		require.Equal(t, encoded, encodeCheckpoint(topics, positions), "an idle capture compares its checkpoints")
		decoded, err := decodeCheckpoint(encoded)
		require.NoError(t, err)
		require.Equal(t, positions, decoded.Positions)
		require.Len(t, decoded.Topics, tableCount)
		_, err = decodeCheckpoint(encoded[:len(encoded)-1])
		require.Error(t, err)
	}
}

// K1812
func TestCheckpointAboveItsLimitNamesTheRemedy(t *testing.T) {
	b := batch{hasWholeUnit: true, encodeCheckpoint: func() []byte { return make([]byte, limits.MaxSourceCheckpointBytes+1) }}
	require.ErrorContains(t, b.submitWholeUnits(t.Context()), "divide it between two captures")
}
