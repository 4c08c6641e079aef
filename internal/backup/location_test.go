package backup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFailedListingNamesTheDirectory(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "production")
	require.NoError(t, os.Symlink(path, path))
	_, err := ReadClusterRecords(t.Context(), "file://"+directory, "production")
	require.ErrorContains(t, err, path)
}
