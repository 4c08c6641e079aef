package simulation_test

import (
	"testing"
	"time"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/test/simulation"
)

// A node outside set 0 stores no cut, so after a restart it needs another source for the format version.
func TestRestartedSetDemotesAMemberWhileSetZeroIsDown(t *testing.T) {
	t.Parallel()
	shape := cluster.Shape{OutboxSetCount: 2, OutboxNodeCount: 3, PartitionCount: 2}
	simulation.Run(t, simulation.Options{Shape: shape}, func(running *simulation.Cluster) {
		c := &lostMemberCluster{Cluster: running}
		c.requireService()
		c.kill("outbox-0", "outbox-1", "outbox-2", "outbox-3", "outbox-4")
		c.Start("outbox-3", "outbox-4")
		time.Sleep(3 * time.Second)
		c.kill("outbox-5")
		c.waitForLogLines("outbox-3", "the voters have changed", 1)
	})
}

// The coordinators learn the format version from set 0 too.
func TestRestartedCoordinatorsDemoteAMemberWhileSetZeroIsDown(t *testing.T) {
	runLostMemberScenario(t, 3, func(c *lostMemberCluster) {
		c.requireService()
		time.Sleep(time.Second) // A follower reads the head four times a second.
		c.kill("outbox-0", "outbox-1", "outbox-2", "coordinator-0", "coordinator-1")
		c.Start("coordinator-0", "coordinator-1")
		time.Sleep(3 * time.Second)
		c.kill("coordinator-2")
		c.waitForLogLines("coordinator-0", "the voters have changed", 1)
	})
}

// Each of the two survivors has had an empty disk, so whichever leads has no record of the format version.
func TestCoordinatorsWithEmptiedDisksDemoteAMemberWhileSetZeroIsDown(t *testing.T) {
	runLostMemberScenario(t, 3, func(c *lostMemberCluster) {
		c.requireService()
		time.Sleep(time.Second)
		c.kill("outbox-0", "outbox-1", "outbox-2")
		for _, name := range []string{"coordinator-0", "coordinator-1"} {
			c.kill(name)
			c.EraseDisks(name)
			c.Start(name)
			time.Sleep(5 * time.Second)
		}
		c.kill("coordinator-2")
		c.waitForLogLines("coordinator-0", "the voters have changed", 1)
	})
}

// K1940. A member of set 0 applies no cut during its recovery, so only its peers can tell it the format version.
func TestEmptiedMemberOfSetZeroRecoversWhileTwoOfFiveAreLost(t *testing.T) {
	runLostMemberScenario(t, 5, func(c *lostMemberCluster) {
		c.requireService()
		c.kill("outbox-4")
		for _, name := range []string{"outbox-0", "outbox-1", "outbox-2"} {
			c.waitForLogLines(name, "the voters have changed", c.Config.Outbox.PartitionCount+2)
		}
		c.kill("outbox-3")
		c.requireService()
		c.kill("outbox-2")
		c.EraseDisks("outbox-2")
		c.Start("outbox-2")
		c.requireService()
	})
}

// K1940. No log of four founders has a configuration entry.
func TestMemberOfSetZeroRestartsWhileOneOfFourIsLost(t *testing.T) {
	runLostMemberScenario(t, 4, func(c *lostMemberCluster) {
		c.requireService()
		c.kill("outbox-3")
		c.requireService()
		c.kill("outbox-2")
		c.Start("outbox-2")
		c.requireService()
	})
}
