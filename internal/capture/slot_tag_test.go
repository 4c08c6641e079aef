package capture

import (
	"testing"

	"github.com/jackc/pglogrepl"
	"github.com/stretchr/testify/require"
)

func TestOnlyPositionsWithTheTagAreConfirmed(t *testing.T) {
	const start pglogrepl.LSN = 1 << 24
	tag := newSlotTag(start)
	first := pglogrepl.LSN(tag)
	require.Greater(t, first, start)
	require.Less(t, first, start+slotTagPeriod)
	require.Zero(t, slotTag(0).getConfirmablePosition(start))
	require.Zero(t, tag.getConfirmablePosition(first-1))
	require.Equal(t, first, tag.getConfirmablePosition(first+slotTagPeriod-1))
	require.Equal(t, first+slotTagPeriod, tag.getConfirmablePosition(first+slotTagPeriod))

	saved := checkpoint{slotTag: tag}
	require.True(t, saved.isConfirmedByAnotherCapture(first+2))
	require.False(t, saved.isConfirmedByAnotherCapture(first+slotTagPeriod))
	require.False(t, saved.isConfirmedByAnotherCapture(first+1), "an even position")
	require.False(t, saved.isConfirmedByAnotherCapture(first-2), "an earlier tag")
	require.False(t, checkpoint{}.isConfirmedByAnotherCapture(first), "an earlier version")
	saved.DivergedPosition = first + 2
	require.False(t, saved.isConfirmedByAnotherCapture(first+2), "an earlier tag on a former primary")
}

func TestSlotTagIsAnOptionalSuffixOfTheCheckpoint(t *testing.T) {
	tables, err := newManifest(map[string]tableRecord{"scores": {}})
	require.NoError(t, err)
	withoutTag := checkpoint{manifest: tables}.encode()
	for _, tag := range []slotTag{0, 7} {
		encoded := checkpoint{manifest: tables, slotTag: tag}.encode()
		require.Equal(t, withoutTag, encoded[:len(withoutTag)])
		decoded, err := decodeCheckpoint(encoded)
		require.NoError(t, err)
		require.Equal(t, tag, decoded.slotTag)
	}
}
