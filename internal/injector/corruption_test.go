package injector

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestDamageSkipsPreallocatedZeros(t *testing.T) {
	const record = "record"
	path := filepath.Join(t.TempDir(), "segment")
	original := append([]byte(record), make([]byte, 3*scanBlockBytes)...)
	random := rand.New(rand.NewPCG(1, 2))
	applyDamage := func(damage Damage) []byte {
		require.NoError(t, os.WriteFile(path, original, 0o600))
		_, err := damage(vfs.Default, path, random)
		require.NoError(t, err)
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		return content
	}
	for range 100 {
		flipped := applyDamage(FlipBit)
		require.NotEqual(t, record, string(flipped[:len(record)]))
		require.Equal(t, original[len(record):], flipped[len(record):])
		truncated := applyDamage(TruncateFile)
		require.Less(t, len(truncated), len(record))
		require.Equal(t, record[:len(truncated)], string(truncated))
	}
}
