package layout_test

import (
	"go/build"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Another kind of source needs these packages as they are.
func TestSharedPartOfCaptureDoesNotImportPostgreSQL(t *testing.T) {
	for _, directory := range []string{"internal/capture", "internal/capture/mapping"} {
		imported, err := build.ImportDir(filepath.Join(*rootDirectory, directory), 0)
		require.NoError(t, err)
		for _, importPath := range imported.Imports {
			assert.NotRegexp(t, "jackc|postgres", importPath, directory)
		}
	}
}
