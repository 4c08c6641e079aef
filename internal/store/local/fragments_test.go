package local

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/storekit"
)

func TestLargeBatchIsLoggedInBoundedRecordsAndCommittedByTheLast(t *testing.T) {
	const valueBytes = 1 << 20
	const rowCount = maxFragmentBytes/valueBytes + 1
	b := newBackend(t, vfs.Default, t.TempDir())
	requireLoadedGeneration := func(expected uint64) {
		state, err := b.Load(t.Context())
		require.NoError(t, err)
		require.Equal(t, expected, state.Generation)
	}
	requireLoadedGeneration(0)
	require.NoError(t, b.Commit(t.Context(), newBatch(t, 1, 0, 1, nil)))

	value := bytes.Repeat([]byte("v"), valueBytes)
	large := newBatch(t, 2, 0, rowCount, value)
	fragments := appendRecords(nil, encodeBatch(t, large), 0)
	require.NoError(t, b.disk.log.writeRecords(fragments[:len(fragments)-1]))
	requireLoadedGeneration(1)

	require.NoError(t, b.Commit(t.Context(), large))
	requireLoadedGeneration(2)
	require.EqualValues(t, rowCount, b.data.engine.GetStatistics().KeyCount)
	stored, _, err := b.data.engine.Get([]byte("customer-63"), []byte("profile"), 2, nil)
	require.NoError(t, err)
	require.True(t, bytes.Equal(value, stored))
	require.NoError(t, b.disk.log.scan(func(_ logMark, record []byte) error {
		require.LessOrEqual(t, len(record), maxFragmentBytes+32)
		return nil
	}))

	require.NoError(t, b.disk.log.writeRecords(fragments[1:]))
	_, err = b.Load(t.Context())
	require.ErrorIs(t, err, storekit.ErrCorrupt)
}
