// Package lostmember_test loses one outbox node and one coordinator for good, and then restarts the others.
package lostmember_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cli"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/clustertest"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/security"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	testTimeout  = 3 * time.Minute
	pollInterval = 100 * time.Millisecond
)

func TestMain(m *testing.M) { clustertest.Main(m) }

type testCluster struct {
	*supervisor.Supervisor
	t   *testing.T
	ctx context.Context
	// acknowledgedCount graph nodes have been written.
	acknowledgedCount int
}

func startCluster(t *testing.T, outboxNodeCount int) *testCluster {
	config := nodetest.NewConfig(t, cluster.Shape{OutboxNodeCount: outboxNodeCount, PartitionCount: 1, CoordinatorCount: 3})
	config.FaultInjection = true // A kill then drops unsynced writes.
	config.Security = cluster.Security{TLSDirectory: filepath.Join(config.DataDirectory, "tls"), TokenFile: filepath.Join(config.DataDirectory, "tokens.yaml")}
	require.NoError(t, security.Generate(config, nil))
	tokens, err := security.LoadTokens(config.Security.TokenFile)
	require.NoError(t, err)
	t.Setenv("GENPIN_TOKEN", tokens[len(tokens)-1].Secret)
	processes := clustertest.Start(t, config, supervisor.Options{})
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return &testCluster{Supervisor: processes, t: t, ctx: ctx}
}

func (c *testCluster) runCommand(commandLine, input string) (output string, isSuccess bool) {
	var printed strings.Builder
	arguments := append(strings.Fields(commandLine), "--config", c.GetConfigPath())
	exitStatus := cli.Run(c.ctx, arguments, strings.NewReader(input), &printed, &printed)
	return printed.String(), exitStatus == 0
}

func (c *testCluster) waitForOutput(commandLine, input, expected string) {
	c.t.Helper()
	for {
		output, isSuccess := c.runCommand(commandLine, input)
		if isSuccess && strings.Contains(output, expected) {
			return
		}
		require.NoError(c.t, wait.Sleep(c.ctx, pollInterval), "genpin %s printed %s, expected %q", commandLine, output, expected)
	}
}

// requireService writes one more graph node, and reads all of them.
func (c *testCluster) requireService() {
	c.t.Helper()
	c.waitForOutput("append -", fmt.Sprintf(`{"put_node": {"id": "node-%d", "type": "acknowledged"}}`, c.acknowledgedCount), "")
	c.acknowledgedCount++
	for index := range c.acknowledgedCount {
		c.waitForOutput(fmt.Sprintf("read node-%d --omit-features", index), "", "acknowledged")
	}
}

// waitForEveryGroup waits until each group of the outbox node and the coordinator with this index has logged message.
func (c *testCluster) waitForEveryGroup(index, message string) {
	c.waitForLogLines("outbox-"+index, message, c.Config.Outbox.PartitionCount+2)
	c.waitForLogLines("coordinator-"+index, message, 1)
}

func (c *testCluster) waitForLogLines(name, message string, lineCount int) {
	for {
		log, err := os.ReadFile(c.GetLogPath(name))
		require.NoError(c.t, err)
		if strings.Count(string(log), message) >= lineCount {
			return
		}
		require.NoError(c.t, wait.Sleep(c.ctx, pollInterval), "%s has not logged %q:\n%s", name, message, log)
	}
}

func (c *testCluster) applyToNodes(action func(string) error, names ...string) {
	for _, name := range names {
		require.NoError(c.t, action(name))
	}
}

func (c *testCluster) startNode(name string) error { return c.Start(name) }

func TestServiceResumesUnaidedWhenTheOthersReboot(t *testing.T) {
	c := startCluster(t, 3)
	c.requireService()
	c.applyToNodes(c.Kill, "outbox-0", "coordinator-0")
	c.requireService()
	for _, index := range []string{"1", "2"} {
		c.waitForEveryGroup(index, "a peer can now restart without the silent member")
	}
	for _, names := range [][]string{{"outbox-1", "coordinator-1"}, {"outbox-1", "outbox-2", "coordinator-1", "coordinator-2"}} {
		c.applyToNodes(c.Kill, names...)
		c.applyToNodes(c.startNode, names...)
		c.requireService()
	}

	// Empty replacements end the pairing, after which any other member may fail.
	for _, name := range []string{"outbox-0", "coordinator-0"} {
		require.NoError(t, os.RemoveAll(c.GetDataDirectory(name)))
		require.NoError(t, c.Start(name))
		require.NoError(t, c.WaitUntilServing(c.ctx, name))
	}
	c.waitForEveryGroup("1", "the pairing has ended")
	c.requireService()
	c.applyToNodes(c.Kill, "outbox-2", "coordinator-2")
	c.requireService()
}

func TestStatusPrintsTheCommandThatEndsAWait(t *testing.T) {
	c := startCluster(t, 3)
	c.requireService()
	output, isSuccess := c.runCommand("skip-member outbox-0", "")
	require.False(t, isSuccess)
	require.Contains(t, output, "nothing was changed")

	c.applyToNodes(c.Kill, "outbox-0", "outbox-1", "coordinator-0", "coordinator-1")
	c.applyToNodes(c.startNode, "outbox-1", "coordinator-1")
	for _, name := range []string{"outbox-0", "coordinator-0"} {
		c.waitForOutput("status", "", "genpin skip-member "+name)
		c.waitForOutput("skip-member "+name, "", "no longer waits for "+name)
	}
	c.requireService()
}

func TestMajorityWithEmptyDisksWaitsForAnOperator(t *testing.T) {
	c := startCluster(t, 3)
	c.requireService()
	outboxNames, coordinatorNames := []string{"outbox-0", "outbox-1"}, []string{"coordinator-0", "coordinator-1"}
	restartWithDirectories := func(names []string, change func(directory string) error) {
		c.applyToNodes(c.Kill, names...)
		c.applyToNodes(func(name string) error { return change(c.GetDataDirectory(name)) }, names...)
		c.applyToNodes(c.startNode, names...)
	}

	// After a failed mount, the right disks continue the history.
	restartWithDirectories(outboxNames, func(directory string) error { return os.Rename(directory, directory+".unmounted") })
	c.waitForOutput("status", "", "genpin skip-member outbox-0 --config")
	restartWithDirectories(outboxNames, func(directory string) error {
		return errors.Join(os.RemoveAll(directory), os.Rename(directory+".unmounted", directory))
	})
	require.NoError(t, c.WaitUntilServing(c.ctx))

	// No append follows the restart of outbox-2, whose recovery copies every entry.
	c.requireService()
	restartWithDirectories([]string{"outbox-2"}, func(string) error { return nil })
	require.NoError(t, c.WaitUntilServing(c.ctx))
	restartWithDirectories(slices.Concat(outboxNames, coordinatorNames), os.RemoveAll)
	c.waitForOutput("status", "", "genpin skip-member outbox-0 --config")
	c.waitForOutput("skip-member outbox-0", "", "no longer waits for outbox-0")
	c.requireService()
}

func TestSkipMemberSucceedsWhileAnotherOfFiveIsDown(t *testing.T) {
	c := startCluster(t, 5)
	c.requireService()
	c.applyToNodes(c.Kill, "outbox-0", "outbox-1", "outbox-2")
	c.applyToNodes(c.startNode, "outbox-2")
	for _, name := range []string{"outbox-0", "outbox-1"} {
		c.waitForOutput("status", "", "genpin skip-member "+name)
		c.waitForOutput("skip-member "+name, "", "no longer waits for "+name)
	}
	c.requireService()
}
