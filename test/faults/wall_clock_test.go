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
// monotonic reading. A cut's proposal time is such a reading too.
var wallClockNames = []string{
	"Unix", "UnixMilli", "UnixMicro", "UnixNano", "UTC", "Local", "AsTime", "ModTime", "GetWallTime",
	"ProposalUnixMicros", "GetProposalUnixMicros",
}

// proposalTimeReader is the only file that may use a cut's proposal time: "genpin restore --at TIME" runs it, and no server.
const proposalTimeReader = "internal/outbox/restore/target_time.go"

// recordsProposalTime reports whether node only stores a cut's proposal time.
func recordsProposalTime(node ast.Node) bool {
	assignment, isAssignment := node.(*ast.AssignStmt)
	return isAssignment && len(assignment.Lhs) == 1 && types.ExprString(assignment.Lhs[0]) == "cut.ProposalUnixMicros"
}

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
			if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") || strings.HasSuffix(path, proposalTimeReader) {
				return err
			}
			file, err := parser.ParseFile(fileSet, path, nil, parser.SkipObjectResolution)
			if err != nil {
				return err
			}
			fileCount++
			ast.Inspect(file, func(node ast.Node) bool {
				if selector, isSelector := node.(*ast.SelectorExpr); isSelector && readsWallClock(selector) {
					t.Errorf("%s: %s reads the wall clock", fileSet.Position(selector.Pos()), selector.Sel.Name)
				}
				return !recordsProposalTime(node)
			})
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
