package simulation_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/test/simulation"
	"github.com/bilmora/genpin/test/simulation/simdisk"
)

// lostMemberCluster is for scenarios that lose an outbox node and a coordinator for good, and then restart the others.
type lostMemberCluster struct {
	*simulation.Cluster
	// acknowledgedCount graph nodes have been written.
	acknowledgedCount int
}

func runLostMemberScenario(t *testing.T, outboxNodeCount int, scenario func(*lostMemberCluster)) {
	t.Parallel()
	shape := cluster.Shape{OutboxNodeCount: outboxNodeCount, PartitionCount: 1, CoordinatorCount: 3}
	simulation.Run(t, simulation.Options{Shape: shape, UsesTLS: true}, func(c *simulation.Cluster) {
		scenario(&lostMemberCluster{Cluster: c})
	})
}

// requireService writes one more graph node, and reads all of them.
func (c *lostMemberCluster) requireService() {
	c.T.Helper()
	c.WaitForOutput("append -", fmt.Sprintf(`{"put_node": {"id": "node-%d", "type": "acknowledged"}}`, c.acknowledgedCount), "")
	c.acknowledgedCount++
	for index := range c.acknowledgedCount {
		c.WaitForOutput(fmt.Sprintf("read node-%d --omit-features", index), "", "acknowledged")
	}
}

// waitForEveryGroup waits until each group of the outbox node and the coordinator with this index has logged message
// count times.
func (c *lostMemberCluster) waitForEveryGroup(index, message string, count int) {
	c.waitForLogLines("outbox-"+index, message, count*(c.Config.Outbox.PartitionCount+2))
	c.waitForLogLines("coordinator-"+index, message, count)
}

func (c *lostMemberCluster) waitForLogLines(name, message string, lineCount int) {
	c.WaitUntil(simulation.RecoveryTimeout, func(context.Context) error {
		if count := strings.Count(c.ReadLog(name), message); count < lineCount {
			return fmt.Errorf("%s has logged %q %d times, expected %d", name, message, count, lineCount)
		}
		return nil
	})
}

// kill also drops the unsynced writes, and the peers notice it at once.
func (c *lostMemberCluster) kill(names ...string) {
	for _, name := range names {
		require.NoError(c.T, c.Supervisor.Kill(name))
	}
}

func TestServiceResumesUnaidedWhenTheOthersReboot(t *testing.T) {
	runLostMemberScenario(t, 3, func(c *lostMemberCluster) {
		c.requireService()
		c.kill("outbox-0", "coordinator-0")
		c.requireService()
		for _, index := range []string{"1", "2"} {
			c.waitForEveryGroup(index, "the voters have changed", 1)
		}
		for _, names := range [][]string{{"outbox-1", "coordinator-1"}, {"outbox-1", "outbox-2", "coordinator-1", "coordinator-2"}} {
			c.kill(names...)
			c.Start(names...)
			c.requireService()
		}

		// Empty replacements are promoted, after which any other member may fail.
		for _, name := range []string{"outbox-0", "coordinator-0"} {
			c.EraseDisks(name)
			c.Start(name)
			c.WaitUntilServing(name)
		}
		// Each restart has logged the demotion again, so only the list of voters shows the promotion.
		c.waitForLogLines("outbox-1", ` voters="[outbox-0 outbox-1 outbox-2]"`, c.Config.Outbox.PartitionCount+2)
		c.waitForLogLines("coordinator-1", ` voters="[coordinator-0 coordinator-1 coordinator-2]"`, 1)
		c.requireService()
		c.kill("outbox-2", "coordinator-2")
		c.requireService()
	})
}

func TestStatusPrintsTheCommandThatEndsAWait(t *testing.T) {
	runLostMemberScenario(t, 3, func(c *lostMemberCluster) {
		c.requireService()
		_, err := c.RunCommand("skip-member outbox-0", "")
		require.ErrorContains(c.T, err, "nothing was changed")

		c.kill("outbox-0", "outbox-1", "coordinator-0", "coordinator-1")
		c.Start("outbox-1", "coordinator-1")
		for _, name := range []string{"outbox-0", "coordinator-0"} {
			c.WaitForOutput("status", "", "genpin skip-member "+name)
			c.WaitForOutput("skip-member "+name, "", "no longer waits for "+name)
		}
		c.requireService()
	})
}

func TestMajorityWithEmptyDisksWaitsForAnOperator(t *testing.T) {
	runLostMemberScenario(t, 3, func(c *lostMemberCluster) {
		c.requireService()
		outboxNames, coordinatorNames := []string{"outbox-0", "outbox-1"}, []string{"coordinator-0", "coordinator-1"}
		// restartWithDisks returns the disks that the nodes had.
		restartWithDisks := func(names []string, getDisk func(name string) *simdisk.Disk) map[string]*simdisk.Disk {
			c.kill(names...)
			previousDisks := map[string]*simdisk.Disk{}
			for _, name := range names {
				previousDisks[name] = c.SwapDisk(name, getDisk(name))
			}
			c.Start(names...)
			return previousDisks
		}
		newEmptyDisk := func(string) *simdisk.Disk { return simdisk.New() }

		// After a failed mount, the right disks continue the history.
		unmountedDisks := restartWithDisks(outboxNames, newEmptyDisk)
		c.WaitForOutput("status", "", "genpin skip-member outbox-0 --config")
		restartWithDisks(outboxNames, func(name string) *simdisk.Disk { return unmountedDisks[name] })
		c.WaitUntilServing("all")

		// No append follows the restart of outbox-2, whose recovery copies every entry.
		c.requireService()
		c.kill("outbox-2")
		c.Start("outbox-2")
		c.WaitUntilServing("all")
		restartWithDisks(slices.Concat(outboxNames, coordinatorNames), newEmptyDisk)
		c.WaitForOutput("status", "", "genpin skip-member outbox-0 --config")
		c.WaitForOutput("skip-member outbox-0", "", "no longer waits for outbox-0")
		c.requireService()
	})
}

func TestSkipMemberSucceedsWhileAnotherOfFiveIsDown(t *testing.T) {
	runLostMemberScenario(t, 5, func(c *lostMemberCluster) {
		c.requireService()
		c.kill("outbox-0", "outbox-1", "outbox-2")
		c.Start("outbox-2")
		for _, name := range []string{"outbox-0", "outbox-1"} {
			c.WaitForOutput("status", "", "genpin skip-member "+name)
			c.WaitForOutput("skip-member "+name, "", "no longer waits for "+name)
		}
		c.requireService()
	})
}
