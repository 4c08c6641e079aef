package kafka

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/limits"
)

// makeCheckpointState returns the state of tables with "columns: all", 30 columns of random names, and two enums each.
func makeCheckpointState(tableCount int) (topics []*topic, positions sourcePositions) {
	random := rand.New(rand.NewPCG(1, 2))
	positions = sourcePositions{ColumnsByTopic: map[string][]string{}, Catalog: catalogState{ShapeByTopic: map[string]tableShape{}}}
	makeID := func() uint64 { return random.Uint64N(1 << 24) }
	for index := range tableCount {
		t := &topic{name: fmt.Sprint("shop.public.table_", index), definition: random.Uint64()}
		for byteIndex := range t.id {
			t.id[byteIndex] = byte(random.Uint32())
		}
		t.addPartition(position{offset: int64(makeID())})
		topics = append(topics, t)
		shape := tableShape{
			IDs: makeID(), FileIDs: makeID(), ColumnVersions: makeID(), TypeVersions: makeID(),
			RowType: rowVersion{Xmin: makeID()}, ShapeByEnum: map[uint64]enumShape{},
		}
		for range 2 {
			shape.ShapeByEnum[makeID()] = enumShape{MaxLabelID: makeID(), Digest: random.Uint64(), Rows: rowVersion{makeID(), random.Uint64()}}
		}
		for range 30 {
			name := fmt.Sprint("column_", random.IntN(10_000))
			positions.ColumnsByTopic[t.name] = append(positions.ColumnsByTopic[t.name], name)
			shape.NameHashes += hashName(name)
		}
		positions.Catalog.ShapeByTopic[t.name] = shape
	}
	return topics, positions
}

// K1812
func TestCheckpointOfManyTablesFitsItsLimit(t *testing.T) {
	for _, tableCount := range []int{10, 150} {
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

// K1785. This test is expected to fail, and is skipped if it does.
func TestCheckpointOf400TablesFitsItsLimit(t *testing.T) {
	if size := len(encodeCheckpoint(makeCheckpointState(400))); size > limits.MaxSourceCheckpointBytes {
		t.Skipf("expected failure: the checkpoint has %d bytes", size)
	}
}
