// Package demo_test runs the genpin binary as a user would: `genpin up` and the commands that call a cluster.
package demo_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/clustertest"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

const (
	testTimeout  = 2 * time.Minute
	pollInterval = 50 * time.Millisecond
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// upProcess is a running `genpin up`, with the fields of the line that it printed.
type upProcess struct {
	t       *testing.T
	command *exec.Cmd
	exited  chan error

	ConfigPath           string          `json:"config_path"`
	GatewayHTTPAddresses []string        `json:"gateway_http_addresses"`
	ProcessIDs           map[string]int  `json:"process_ids"`
	DemoRequest          json.RawMessage `json:"demo_request"`
	DemoResponse         json.RawMessage `json:"demo_response"`
}

// startUp starts `genpin up` and returns its output once that contains readyText.
func startUp(t *testing.T, directory, readyText string, arguments ...string) (*upProcess, string) {
	t.Helper()
	up := &upProcess{t: t, exited: make(chan error, 1)}
	outputPath := filepath.Join(t.TempDir(), "output")
	output, err := os.Create(outputPath)
	require.NoError(t, err)
	defer output.Close()
	up.ConfigPath = filepath.Join(directory, supervisor.ConfigFileName)
	up.command = exec.CommandContext(t.Context(), clustertest.GetBinary(t), append([]string{"up", "--directory", directory, "--port", "0"}, arguments...)...)
	up.command.Stdout, up.command.Stderr = output, t.Output()
	up.command.Cancel = func() error { return up.command.Process.Signal(os.Interrupt) }
	require.NoError(t, up.command.Start())
	var running sync.WaitGroup
	running.Go(func() { up.exited <- up.command.Wait() })
	t.Cleanup(running.Wait)

	var content []byte
	require.Eventually(t, func() bool {
		content, _ = os.ReadFile(outputPath)
		return len(up.exited) > 0 || bytes.Contains(content, []byte(readyText))
	}, testTimeout, pollInterval)
	require.Empty(t, up.exited, "genpin up ended")
	return up, string(content)
}

func startUpWithJSON(t *testing.T, directory string, arguments ...string) *upProcess {
	t.Helper()
	up, line := startUp(t, directory, "\n", append(arguments, "--json")...)
	require.NoError(t, json.Unmarshal([]byte(line), up))
	return up
}

// saveSmallCluster writes a cluster file with one node of each kind and returns its directory.
func saveSmallCluster(t *testing.T, change func(*cluster.Config)) string {
	config := nodetest.NewConfig(t, cluster.Shape{})
	change(config)
	require.NoError(t, config.Save(filepath.Join(config.DataDirectory, supervisor.ConfigFileName)))
	return config.DataDirectory
}

// interrupt presses Ctrl-C and checks that every process has ended.
func (u *upProcess) interrupt() {
	u.t.Helper()
	require.NoError(u.t, u.command.Process.Signal(os.Interrupt))
	require.NoError(u.t, <-u.exited)
	for name, processID := range u.ProcessIDs {
		assert.ErrorIs(u.t, syscall.Kill(processID, 0), syscall.ESRCH, name)
	}
}

// runBinary returns the command's standard output, or an error with its standard error.
func runBinary(t *testing.T, stdin string, arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	var stderr strings.Builder
	command := exec.CommandContext(ctx, clustertest.GetBinary(t), arguments...)
	command.Stdin, command.Stderr = strings.NewReader(stdin), &stderr
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%w: %s", err, &stderr)
	}
	return string(output), nil
}

func (u *upProcess) tryCommand(stdin string, arguments ...string) (string, error) {
	return runBinary(u.t, stdin, append(arguments, "--config", u.ConfigPath, "--timeout", "1m")...)
}

func (u *upProcess) runCommand(stdin string, arguments ...string) string {
	u.t.Helper()
	output, err := u.tryCommand(stdin, arguments...)
	require.NoError(u.t, err)
	return output
}

func (u *upProcess) requireFailure(expected, stdin string, arguments ...string) {
	u.t.Helper()
	_, err := u.tryCommand(stdin, arguments...)
	require.ErrorContains(u.t, err, expected)
}

func decodeMessage[Message proto.Message](t *testing.T, text string, message Message) Message {
	t.Helper()
	require.NoError(t, protojson.Unmarshal([]byte(text), message), text)
	return message
}

func writeFile(t *testing.T, name, content string) string {
	path := filepath.Join(t.TempDir(), name)
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}
