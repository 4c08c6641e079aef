package layout_test

import (
	"go/build"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var roleDirectories = []string{"internal/outbox", "internal/coordinator", "internal/store", "internal/gateway"}

// findRole returns the element of roleDirectories that is or contains directory, or "".
func findRole(directory string) string {
	for _, role := range roleDirectories {
		if directory == role || strings.HasPrefix(directory, role+"/") {
			return role
		}
	}
	return ""
}

// Roles communicate only over the network. What two of them share belongs in a package below both.
func TestRolesDoNotImportEachOther(t *testing.T) {
	for _, role := range roleDirectories {
		checkImports := func(directory string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.IsDir() {
				return err
			}
			// A directory without Go files has an error and no imports.
			imported, _ := build.ImportDir(filepath.Join(*rootDirectory, directory), 0)
			for _, importPath := range imported.Imports {
				dependency := strings.TrimPrefix(importPath, modulePrefix)
				assert.Contains(t, []string{"", role}, findRole(dependency), "%s imports %s", directory, dependency)
			}
			return nil
		}
		require.NoError(t, fs.WalkDir(os.DirFS(*rootDirectory), role, checkImports))
	}
}
