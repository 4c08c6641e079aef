// Package layout_test checks the documentation against the tree.
package layout_test

import (
	"flag"
	"go/build"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const modulePrefix = "github.com/bilmora/genpin/"

var rootDirectory = flag.String("root-directory", "../..", "the tree to check; TestLinksResolve also accepts an extracted release archive")

var (
	codePattern        = regexp.MustCompile("`([^`]+)`")
	linkPattern        = regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]+))?\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuationPattern = regexp.MustCompile(`[^\w -]`)
)

func readFile(t *testing.T, name string) string {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(*rootDirectory, name))
	require.NoError(t, err)
	return string(content)
}

// readLayers returns the row index of each directory in the table of packages.
func readLayers(t *testing.T) map[string]int {
	_, table, _ := strings.Cut(readFile(t, "test/layout/packages.md"), "| Directory | Job |")
	table, _, _ = strings.Cut(table, "\n\n")
	layers := map[string]int{}
	for index, line := range strings.Split(table, "\n") {
		directories, _, _ := strings.Cut(strings.TrimPrefix(line, "|"), "|")
		for _, match := range codePattern.FindAllStringSubmatch(directories, -1) {
			assert.DirExists(t, filepath.Join(*rootDirectory, match[1]))
			layers[match[1]] = index
		}
	}
	return layers
}

func findLayer(t *testing.T, layers map[string]int, directory string) int {
	for prefix := directory; prefix != "."; prefix = path.Dir(prefix) {
		if layer, exists := layers[prefix]; exists {
			return layer
		}
	}
	t.Fatalf("the table in test/layout/packages.md lacks %s", directory)
	return 0
}

func TestImportsRunDownwards(t *testing.T) {
	layers := readLayers(t)
	require.NoError(t, fs.WalkDir(os.DirFS(*rootDirectory), ".", func(directory string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() {
			return err
		}
		if directory != "." && strings.HasPrefix(entry.Name(), ".") {
			return fs.SkipDir
		}
		// A directory without Go files has an error and no imports.
		imported, _ := build.ImportDir(filepath.Join(*rootDirectory, directory), 0)
		for _, importPath := range imported.Imports {
			if dependency, isLocal := strings.CutPrefix(importPath, modulePrefix); isLocal {
				assert.LessOrEqual(t, findLayer(t, layers, directory), findLayer(t, layers, dependency), "%s imports %s", directory, dependency)
			}
		}
		return nil
	}))
}

func listAnchors(page string) (anchors []string) {
	for _, match := range headingPattern.FindAllStringSubmatch(page, -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return anchors
}

func TestLinksResolve(t *testing.T) {
	for _, pattern := range []string{"*.md", "docs/*.md", "journal/*.md", "journal/bugs/*.md"} {
		pages, err := fs.Glob(os.DirFS(*rootDirectory), pattern)
		require.NoError(t, err)
		require.NotEmpty(t, pages, pattern)
		for _, page := range pages {
			for _, link := range linkPattern.FindAllStringSubmatch(readFile(t, page), -1) {
				target, anchor := page, link[2]
				if link[1] != "" {
					target = path.Join(path.Dir(page), link[1])
				}
				if _, err := os.Stat(filepath.Join(*rootDirectory, target)); assert.NoError(t, err, page) && anchor != "" {
					assert.Contains(t, listAnchors(readFile(t, target)), anchor, "%s links to %s", page, target)
				}
			}
		}
	}
}
