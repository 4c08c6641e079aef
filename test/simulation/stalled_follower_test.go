package simulation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/bilmora/genpin/internal/fault/faultpb"
)

// stallOutboxFollower blocks every fsync of one follower, writes, and returns that follower and the other one.
func (c *lostMemberCluster) stallOutboxFollower() (stalled, healthy string) {
	c.requireService()
	leader := waitForGroupLeader(c.Cluster, "sequencer", "", time.Second).name
	followers := slices.DeleteFunc(c.ListNodes("outbox"), func(name string) bool { return name == leader })
	c.SetFaults(&faultpb.SetFaultsRequest{SyncStalled: new(true)}, followers[0])
	c.requireService()
	return followers[0], followers[1]
}

func TestFollowerWithAStalledDiskIsDemoted(t *testing.T) {
	runLostMemberScenario(t, 3, func(c *lostMemberCluster) {
		stalled, healthy := c.stallOutboxFollower()
		c.WaitForOutput("status", "", stalled+" is not heard by its leader and its demotion is complete")
		c.WaitForOutput("status", "", stalled+" has a write that does not return")
		c.Stop(healthy)
		c.Start(healthy)
		c.requireService()

		c.SetFaults(&faultpb.SetFaultsRequest{ClearAll: true}, stalled)
		waitForRedundancy(c.Cluster, 3, 1)
	})
}

func TestPausedFollowerIsNotDemotedInFavorOfAStalledOne(t *testing.T) {
	runLostMemberScenario(t, 3, func(c *lostMemberCluster) {
		_, healthy := c.stallOutboxFollower()
		c.Pause(healthy)
		time.Sleep(8 * time.Second)
		c.Resume(healthy)
		c.requireService()
		// That includes the bulk partition, which had no write that could stall.
		c.WaitForOutput("status", "", "its demotion is complete")
	})
}

func TestStalledFollowerOfAnIdleSetIsDemoted(t *testing.T) {
	runLostMemberScenario(t, 3, func(c *lostMemberCluster) {
		c.requireService()
		leader := waitForGroupLeader(c.Cluster, "sequencer", "", time.Second).name
		followers := slices.DeleteFunc(c.ListNodes("outbox"), func(name string) bool { return name == leader })
		// The backups of the last write cause further cuts.
		time.Sleep(30 * time.Second)
		c.SetFaults(&faultpb.SetFaultsRequest{SyncStalled: new(true)}, followers[0])
		c.WaitForOutput("status", "", followers[0]+" is not heard by its leader and its demotion is complete")
		c.WaitForOutput("status", "", followers[0]+" has a write that does not return")
		c.Stop(followers[1])
		c.Start(followers[1])
		c.requireService()
		c.SetFaults(&faultpb.SetFaultsRequest{ClearAll: true}, followers[0])
		waitForRedundancy(c.Cluster, 3, 1)
	})
}
