package faults

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// wallClockNames are the methods that read the wall part of a time.Time, and the ways to obtain one without a
// monotonic reading.
var wallClockNames = []string{"Unix", "UnixMilli", "UnixMicro", "UnixNano", "UTC", "Local", "AsTime", "ModTime", "GetWallTime"}

// readsWallClock excludes cutlog.Local, which is a type.
func readsWallClock(selector *ast.SelectorExpr) bool {
	return slices.Contains(wallClockNames, selector.Sel.Name) && types.ExprString(selector) != "cutlog.Local"
}

// TestServersDoNotReadTheWallClock complements the clock steps of the schedules, which cannot reach time.Now.
// Differences of time.Now values are monotonic, so a step of the wall clock cannot affect these packages.
func TestServersDoNotReadTheWallClock(t *testing.T) {
	fileSet, fileCount := token.NewFileSet(), 0
	for _, directory := range []string{"client", "internal/coordinator", "internal/gateway", "internal/outbox", "internal/replication", "internal/store", "internal/token"} {
		err := filepath.WalkDir(filepath.Join("../..", directory), func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
				return err
			}
			file, err := parser.ParseFile(fileSet, path, nil, parser.SkipObjectResolution)
			if err != nil {
				return err
			}
			fileCount++
			for node := range ast.Preorder(file) {
				if selector, isSelector := node.(*ast.SelectorExpr); isSelector && readsWallClock(selector) {
					t.Errorf("%s: %s reads the wall clock", fileSet.Position(selector.Pos()), selector.Sel.Name)
				}
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	if fileCount == 0 {
		t.Fatal("no source file was found")
	}
}
