// Package clustertest runs clusters of genpin processes in tests. A package that uses it declares
//
//	func TestMain(m *testing.M) { clustertest.Main(m) }
//
// Under go test -race the processes run with the race detector too, and a race in one fails the package.
package clustertest

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
	"github.com/bilmora/genpin/test/simulation/bubble"
)

var buildBinaryOnce = func() (string, error) { return "", errors.New("TestMain does not call clustertest.Main") }

// Main runs the tests of a package once few enough other packages run clusters. It exits with status 1 if a process
// that they started reported a data race.
func Main(m *testing.M) {
	// The parent of a simulated test holds a permit while it waits for this process.
	if bubble.IsChildProcess() {
		m.Run()
		return
	}
	if err := runTests(m); err != nil {
		log.Fatal(err)
	}
}

func runTests(m *testing.M) error {
	permit, err := acquirePermit()
	if err != nil {
		return err
	}
	defer permit.Close()
	// By default one package would start a cluster for each CPU, and starve the packages that hold the other permits.
	// m.Run parses the command line later, so -parallel still takes precedence.
	if err := flag.Set("test.parallel", strconv.Itoa(min(cpusPerPermit, runtime.GOMAXPROCS(0)))); err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "genpin-test-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	buildBinaryOnce = sync.OnceValues(func() (string, error) { return supervisor.BuildBinary(context.Background(), directory) })

	// Child processes write their reports to <log_path>.<process id>, which outlasts the data of a test.
	raceLogPath := filepath.Join(directory, "race")
	if err := os.Setenv("GORACE", "atexit_sleep_ms=0 log_path="+raceLogPath); err != nil {
		return err
	}
	m.Run()
	reportPaths, err := filepath.Glob(raceLogPath + ".*")
	for _, path := range reportPaths {
		report, readErr := os.ReadFile(path)
		err = errors.Join(err, readErr, fmt.Errorf("a child process reported a data race:\n%s", report))
	}
	return err
}

// GetBinary returns the path of the genpin executable, which the first call builds.
func GetBinary(t testing.TB) string {
	t.Helper()
	path, err := buildBinaryOnce()
	require.NoError(t, err)
	return path
}

// NewSupervisor returns a Supervisor that is closed when the test ends. By default it runs GetBinary's
// executable and logs to a temporary directory.
func NewSupervisor(t testing.TB, config *cluster.Config, options supervisor.Options) *supervisor.Supervisor {
	t.Helper()
	if options.Binary == "" {
		options.Binary = GetBinary(t)
	}
	if options.Directory == "" {
		options.Directory = t.TempDir()
	}
	processes, err := supervisor.New(config, options)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, processes.Close()) })
	return processes
}

// Start is NewSupervisor, and returns once every node of config is serving.
func Start(t testing.TB, config *cluster.Config, options supervisor.Options) *supervisor.Supervisor {
	t.Helper()
	processes := NewSupervisor(t, config, options)
	require.NoError(t, processes.StartAll())
	require.NoError(t, processes.WaitUntilServing(t.Context()))
	return processes
}

// RequireDependency skips the test if err, the result of looking for a program, is not nil. With CI=true it fails
// the test instead. description says what to install.
func RequireDependency(t testing.TB, err error, description string) {
	t.Helper()
	if err != nil && os.Getenv("CI") != "true" {
		t.Skipf("the test needs %s: %v", description, err)
	}
	require.NoError(t, err, "the test needs %s", description)
}
