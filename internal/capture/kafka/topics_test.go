package kafka

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"
)

func TestSavedOffsetMustBeWithinItsPartition(t *testing.T) {
	saved := &topic{name: "usage", id: [16]byte{1}}
	saved.addPartition(position{offset: 5})
	check := func(id byte, startOffset, endOffset int64) error {
		listed := listedTopic{id: [16]byte{id}, startOffsets: []int64{startOffset}, endOffsets: []int64{endOffset}}
		return checkOffsets(saved, listed)
	}
	require.NoError(t, check(1, 5, 5))
	require.ErrorContains(t, check(1, 7, 9), "offsets 5 to 6 of topic usage, partition 0 were deleted")
	require.ErrorAs(t, check(1, 0, 4), new(*permanentError))
	require.ErrorContains(t, check(2, 0, 9), "created anew")
	require.ErrorContains(t, checkOffsets(saved, listedTopic{}), "was deleted")
}

func TestDivergedLogIsNotTransient(t *testing.T) {
	err := describeFetchError(kgo.FetchError{Err: &kgo.ErrDataLoss{Topic: "usage", ConsumedTo: 9, ResetTo: 4}})
	require.ErrorContains(t, err, "truncated to offset 4 after capture had read up to 9")
	require.False(t, isTransient(err))
}

func TestCheckpointOfAnotherSourceIsRefused(t *testing.T) {
	_, err := decodeCheckpoint([]byte(`{"topics": {}}`))
	require.ErrorContains(t, err, "another source's")
}
