// Package upgrade replaces earlier releases, which it builds from the repository's history, by this one.
package upgrade

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster/clustertest"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	firstReleaseCommit   = "a358601"
	format3ReleaseCommit = "1f8b8a7"
	format4ReleaseCommit = "d64f3d93"

	waitTimeout  = 8 * time.Minute
	pollInterval = 20 * time.Millisecond
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// release is the source tree of an earlier release, and its genpin executable.
type release struct{ directory, binary string }

func buildRelease(t *testing.T, commit string) release {
	r := release{directory: t.TempDir()}
	archivePath := filepath.Join(r.directory, "source.tar")
	err := exec.CommandContext(t.Context(), "git", "-C", "../..", "archive", "--output", archivePath, commit).Run()
	clustertest.RequireDependency(t, err, "git and a clone with its history")
	r.runTool(t, "tar", "-xf", archivePath)
	r.binary = r.buildProgram(t, "genpin")
	return r
}

// buildProgram compiles cmd/name of the release, and returns the path of the executable.
func (r release) buildProgram(t *testing.T, name string) string {
	r.runTool(t, "go", "build", "-trimpath", "-buildvcs=false", "-o", name, "./cmd/"+name)
	return filepath.Join(r.directory, name)
}

func (r release) runTool(t *testing.T, name string, arguments ...string) {
	command := exec.CommandContext(t.Context(), name, arguments...)
	command.Dir = r.directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// installBinary makes the processes that start from installedPath run binary.
func installBinary(t *testing.T, installedPath, binary string) {
	require.NoError(t, os.RemoveAll(installedPath))
	require.NoError(t, os.Symlink(binary, installedPath))
}

func readLog(t *testing.T, processes *supervisor.Supervisor, name string) string {
	content, err := os.ReadFile(processes.GetLogPath(name))
	require.NoError(t, err)
	return string(content)
}

func waitUntil(t *testing.T, description string, isSatisfied func() bool) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	for !isSatisfied() {
		require.NoError(t, wait.Sleep(ctx, pollInterval), "wait until %s", description)
	}
}

// killAll ends every node without a shutdown, the gateways first.
func killAll(t *testing.T, processes *supervisor.Supervisor) {
	for _, spec := range slices.Backward(processes.Config.ListNodes()) {
		require.NoError(t, processes.Kill(spec.Name))
	}
}
