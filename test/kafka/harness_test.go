// Package kafka_test runs "genpin capture kafka" between a broker and a real cluster. One test has Apache Kafka and
// Debezium; the others have franz-go's broker in the test's process.
package kafka_test

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/clustertest"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

const (
	waitTimeout  = 3 * time.Minute
	pollInterval = 20 * time.Millisecond
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// genpinCluster is a running cluster with a client.
type genpinCluster struct {
	configPath string
	client     *client.Client
}

func startCluster(t testing.TB, shape cluster.Shape, isClosed bool) *genpinCluster {
	config := nodetest.NewConfig(t, shape)
	config.InitialLoad = isClosed
	processes := clustertest.Start(t, config, supervisor.Options{Binary: clustertest.GetBinary(t)})
	genpin, err := client.New(client.Options{Gateways: cluster.ListAddresses(config.Gateways)})
	require.NoError(t, err)
	t.Cleanup(func() { genpin.Close() })
	return &genpinCluster{configPath: processes.GetConfigPath(), client: genpin}
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(pollInterval) {
		require.True(t, time.Now().Before(deadline), "timeout: %s", description)
	}
}

// process is a child process that is killed when its test ends.
type process struct {
	command *exec.Cmd
	exited  chan struct{}

	mutex  sync.Mutex
	output strings.Builder
}

// startProcess also copies the output of command to log.
func startProcess(t testing.TB, command *exec.Cmd, log io.Writer) *process {
	p := &process{command: command, exited: make(chan struct{})}
	command.Stdout = io.MultiWriter(p, log)
	command.Stderr = command.Stdout
	require.NoError(t, command.Start())
	go func() {
		defer close(p.exited)
		_ = command.Wait() // ProcessState has the result.
	}()
	t.Cleanup(func() { p.stop(syscall.SIGKILL) })
	return p
}

func (p *process) Write(data []byte) (int, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.output.Write(data)
}

func (p *process) getOutput() string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.output.String()
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

func (p *process) stop(signal syscall.Signal) {
	_ = p.command.Process.Signal(signal) // It may have exited.
	<-p.exited
}

// waitForOutput waits until the output has each of expectedParts.
func (p *process) waitForOutput(t testing.TB, expectedParts ...string) {
	t.Helper()
	waitUntil(t, fmt.Sprintf("the output has %q", expectedParts), func() bool {
		hasExited := p.hasExited()
		isMissing := func(part string) bool { return !strings.Contains(p.getOutput(), part) }
		isComplete := !slices.ContainsFunc(expectedParts, isMissing)
		require.True(t, isComplete || !hasExited, "the process exited without printing %q", expectedParts)
		return isComplete
	})
}

// requireFailure waits until the process exits with status 1, after it has printed each of expectedParts.
func (p *process) requireFailure(t testing.TB, expectedParts ...string) {
	t.Helper()
	waitUntil(t, "the process exits", p.hasExited)
	require.Equal(t, 1, p.command.ProcessState.ExitCode())
	p.waitForOutput(t, expectedParts...)
}

// startCapture runs the command with the additional variables of environment.
func (c *genpinCluster) startCapture(t testing.TB, mappingText string, environment []string, flags ...string) *process {
	path := filepath.Join(t.TempDir(), "mapping.yaml")
	require.NoError(t, os.WriteFile(path, []byte(mappingText), 0o600))
	arguments := append([]string{"capture", "kafka", path, "--config", c.configPath}, flags...)
	command := exec.Command(clustertest.GetBinary(t), arguments...)
	command.Env = append(os.Environ(), environment...)
	return startProcess(t, command, t.Output())
}

func (c *genpinCluster) read(
	ctx context.Context, request *genpinv1.GetContextRequest,
) (*genpinv1.GetContextResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	return c.client.GetContext(ctx, request)
}
