package upgrade

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/clustertest"
	"github.com/bilmora/genpin/internal/security"
)

// application is a process that uses a release's client library during a whole upgrade, so that its connections, its
// producer, its session, its lease and its cached schema outlast every node. The programs are in testdata.
type application struct {
	name     string
	input    io.Writer
	output   *bufio.Scanner
	logPath  string
	revision int
}

// newApplicationCommands returns the unstarted Go and Python applications of r, by name.
func newApplicationCommands(t *testing.T, r release) map[string]*exec.Cmd {
	require.NoError(t, os.CopyFS(filepath.Join(r.directory, "cmd", "application"), os.DirFS("testdata/application")))
	t.Setenv("PYTHONPATH", filepath.Join(r.directory, "python", "src"))
	err := exec.CommandContext(t.Context(), "python3", "-c", "import genpin").Run()
	clustertest.RequireDependency(t, err, "python3 with the client's dependencies")
	return map[string]*exec.Cmd{
		"Go":     exec.CommandContext(t.Context(), r.buildProgram(t, "application")),
		"Python": exec.CommandContext(t.Context(), "python3", "-u", "testdata/application.py"),
	}
}

func startApplication(t *testing.T, name string, command *exec.Cmd, config *cluster.Config) *application {
	tokens, err := security.LoadTokens(config.Security.TokenFile)
	require.NoError(t, err)
	var addresses []string
	for _, spec := range config.Gateways {
		addresses = append(addresses, spec.Address)
	}
	// The administrator's token is the last one.
	command.Args = append(command.Args,
		strings.Join(addresses, ","), filepath.Join(config.Security.TLSDirectory, "ca.crt"), tokens[len(tokens)-1].Secret)
	a := &application{name: name, logPath: filepath.Join(t.TempDir(), "stderr")}
	logFile, err := os.Create(a.logPath)
	require.NoError(t, err)
	defer logFile.Close()
	command.Stderr = logFile
	a.input, err = command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	a.output = bufio.NewScanner(output)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The test's context has killed it.
	return a
}

// checkNextRevision makes the application add a column, write it, and read it in its session. Its snapshot must still
// have the first revision.
func (a *application) checkNextRevision(t *testing.T) {
	a.revision++
	_, _ = fmt.Fprintln(a.input, a.revision) // The output of an application that has failed is missing.
	a.output.Scan()
	log, err := os.ReadFile(a.logPath)
	require.NoError(t, err)
	expected := fmt.Sprintf("session column_%d=%[1]d snapshot column_1=1", a.revision)
	require.Equal(t, expected, a.output.Text(), "the %s application: %s", a.name, log)
}
