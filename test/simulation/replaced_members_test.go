package simulation_test

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/test/simulation/simdisk"
)

// editClusterFile changes the file with that name, which a node reads at its start.
func (c *lostMemberCluster) editClusterFile(name string, edit func(*cluster.Config)) {
	path := filepath.Join(c.Platform.Directory, name+".yaml")
	config, err := cluster.Load(path)
	require.NoError(c.T, err)
	edit(config)
	require.NoError(c.T, config.Save(path))
}

// The successors start before the commands, with a file that lists none of the members.
func TestSuccessorsFoundNoGroupOfTheirOwn(t *testing.T) {
	for _, hasBucket := range []bool{true, false} {
		t.Run(fmt.Sprint("hasBucket=", hasBucket), func(t *testing.T) {
			runMembershipScenario(t, cluster.Shape{}, func(c *lostMemberCluster) {
				c.requireService()
				time.Sleep(time.Second)
				coordinator := c.AddNode(cluster.Node{Name: "coordinator-1", Role: cluster.RoleCoordinator})
				outbox := c.AddNode(cluster.Node{Name: "outbox-1", Role: cluster.RoleOutbox})
				c.editClusterFile("coordinator-1", func(config *cluster.Config) { config.Coordinators = config.Coordinators[1:] })
				c.editClusterFile("outbox-1", func(config *cluster.Config) {
					config.Outbox.Sets[0].Nodes = config.Outbox.Sets[0].Nodes[1:]
				})
				c.Platform.Bucket.SetAvailable(hasBucket)
				c.Start("coordinator-1")
				time.Sleep(3 * time.Second)
				c.Platform.Bucket.SetAvailable(true)
				c.Start("outbox-1")
				time.Sleep(3 * time.Second)
				c.RunMemberCommand("replace coordinator-0 coordinator-1 --address " + coordinator.Address)
				c.RunMemberCommand("replace outbox-0 outbox-1 --address " + outbox.Address)
				c.Kill(listIndexed(0)...)
				c.requireService()
			})
		})
	}
}

func TestLastFounderRecoversAfterAllOthersWereReplaced(t *testing.T) {
	for _, founder := range listIndexed(0) {
		t.Run(founder, func(t *testing.T) {
			runMembershipScenario(t, cluster.Shape{OutboxNodeCount: 3, CoordinatorCount: 3}, func(c *lostMemberCluster) {
				c.requireService()
				for _, name := range listIndexed(0, 1, 2) {
					if name != founder {
						c.ReplaceMember(name, "new-"+name, "")
						c.requireService()
						c.Kill(name)
					}
				}
				c.Kill(founder)
				c.EraseDisks(founder)
				// A coordinator need not have access to the backup location.
				c.Platform.Bucket.SetAvailable(founder == "outbox-0")
				c.Start(founder)
				c.WaitUntilServing(founder)
			})
		})
	}
}

func TestHostsWithOldViewsFindTheMembersThroughTheirClusterFile(t *testing.T) {
	runMembershipScenario(t, cluster.Shape{}, func(c *lostMemberCluster) {
		c.requireService()
		disks := map[string]*simdisk.Disk{}
		for _, name := range c.ListNodes("store") {
			disks[name] = c.CopyDisk(name)
		}
		for _, name := range listIndexed(0) {
			c.ReplaceMember(name, "new-"+name, "")
			c.requireService()
			c.Kill(name)
		}
		// Of the nodes in their file, only the gateway knows the successors.
		returnDisks(c.Cluster, disks, 0)
		c.requireService()
	})
}

func TestEmptyHostsFindTheMembersThroughTheRecord(t *testing.T) {
	runMembershipScenario(t, cluster.Shape{}, func(c *lostMemberCluster) {
		for _, name := range listIndexed(0) {
			c.ReplaceMember(name, "new-"+name, "")
			c.requireService()
			c.Kill(name)
		}
		c.Kill("store", "gateway")
		c.EraseDisks("store")
		c.Start("store", "gateway")
		c.requireService()
	})
}
