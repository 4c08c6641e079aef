package simulation_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/test/simulation"
	"github.com/bilmora/genpin/test/simulation/simdisk"
)

var raftRoles = []cluster.Role{cluster.RoleOutbox, cluster.RoleCoordinator}

func runMembershipScenario(t *testing.T, shape cluster.Shape, scenario func(*lostMemberCluster)) {
	t.Parallel()
	shape.PartitionCount = max(shape.OutboxSetCount, 1)
	simulation.Run(t, simulation.Options{Shape: shape, UsesTLS: true}, func(c *simulation.Cluster) {
		scenario(&lostMemberCluster{Cluster: c})
	})
}

// waitForRedundancy waits until status says that every group has memberCount members, and survives failureCount failures.
func waitForRedundancy(c *simulation.Cluster, memberCount, failureCount uint32) {
	c.T.Helper()
	c.WaitUntil(simulation.RecoveryTimeout, func(ctx context.Context) error {
		status, err := c.Client.GetStatus(ctx)
		for _, group := range status.GetRedundancy() {
			if group.MemberCount != memberCount || group.ToleratedFailureCount != failureCount {
				return fmt.Errorf("%v, expected %d members that survive %d failures", group, memberCount, failureCount)
			}
		}
		return err
	})
}

// listIndexed returns the outbox nodes and the coordinators with these numbers.
func listIndexed(indexes ...int) (names []string) {
	for _, index := range indexes {
		for _, role := range raftRoles {
			names = append(names, fmt.Sprint(role, "-", index))
		}
	}
	return names
}

func (c *lostMemberCluster) addIndexed(indexes ...int) {
	for _, index := range indexes {
		for _, role := range raftRoles {
			c.AddMember(cluster.Node{Name: fmt.Sprint(role, "-", index), Role: role}, "")
		}
	}
}

func TestGroupsGrowFromOneToFiveAndShrinkToAnother(t *testing.T) {
	runMembershipScenario(t, cluster.Shape{}, func(c *lostMemberCluster) {
		c.requireService()
		c.addIndexed(1, 2)
		waitForRedundancy(c.Cluster, 3, 1)
		c.addIndexed(3, 4)
		waitForRedundancy(c.Cluster, 5, 2)
		c.CutPower(listIndexed(0, 1)...)
		c.requireService()
		// The first two are lost, and the next two still run.
		for _, name := range listIndexed(0, 1, 2, 3) {
			require.NotContains(c.T, c.RunMemberCommand("remove "+name), name)
			c.Kill(name)
			c.requireService()
		}
		waitForRedundancy(c.Cluster, 1, 0)

		// Only the stored views lead the hosts to the members now.
		remaining := c.ListNodes("outbox-4", "coordinator-4", "store")
		c.CutPower(remaining...)
		c.Start(remaining...)
		c.requireService()
	})
}

func TestNodesWithoutStoredViewsFindTheMembersAfterAllWereReplaced(t *testing.T) {
	runMembershipScenario(t, cluster.Shape{}, func(c *lostMemberCluster) {
		c.requireService()
		for _, name := range listIndexed(0) {
			c.ReplaceMember(name, "new-"+name, "")
		}
		c.requireService()
		c.Kill(listIndexed(0)...)

		// Of the nodes in their cluster file, only the other store hosts know the successors.
		restarted := c.ListNodes("gateway", "graph-0-0")
		c.CutPower(restarted...)
		c.EraseDisks("graph-0-0")
		c.Start(restarted...)
		c.WaitUntilServing(restarted...)
		c.requireService()
	})
}

func TestGroupOfFiveSurvivesRestartsWhileOneIsLost(t *testing.T) {
	runMembershipScenario(t, cluster.Shape{OutboxNodeCount: 5, CoordinatorCount: 5}, func(c *lostMemberCluster) {
		c.requireService()
		// The first restart, with an empty disk, comes before the demotion.
		c.CutPower(listIndexed(0, 1)...)
		c.EraseDisks(listIndexed(1)...)
		for _, restarted := range [][]string{listIndexed(1), listIndexed(2), listIndexed(1, 2, 3, 4)} {
			c.CutPower(restarted...)
			c.Start(restarted...)
			c.WaitUntilServing(restarted...)
			c.requireService()
		}
		waitForRedundancy(c.Cluster, 5, 1)
	})
}

func TestLostMembersOfSeveralSetsAreReplacedAtNewAddresses(t *testing.T) {
	t.Parallel()
	shape := simulation.DefaultShape
	shape.OutboxSetCount = 2
	shape.PartitionCount = 2
	simulation.Run(t, simulation.Options{Shape: shape}, func(c *simulation.Cluster) {
		c.Audit(func() {
			time.Sleep(time.Second)
			lost := []string{"outbox-0", "outbox-4", "coordinator-0"}
			disks := map[string]*simdisk.Disk{}
			for _, name := range lost {
				disks[name] = c.CopyDisk(name)
			}
			c.CutPower(lost...)
			for _, name := range lost {
				c.ReplaceMember(name, "new-"+name, "")
			}
			waitForRedundancy(c, 3, 1)

			// The lost machines return, and know nothing of their removal.
			for _, name := range lost {
				c.SwapDisk(name, disks[name])
			}
			c.Start(lost...)
			others := []string{"outbox-1", "outbox-5", "coordinator-1"}
			c.CutPower(others...)
			time.Sleep(2 * time.Second)
			for _, name := range lost {
				require.Contains(c.T, c.ReadLog(name), "was_removed=true")
			}
			c.EraseDisks(others...)
			c.Start(others...)
			waitForRedundancy(c, 3, 1)
		})
	})
}

// The sole member's disk is a minority now, but says that it needs nobody.
func TestDiskFromBeforeTheGroupGrewDoesNotServeAlone(t *testing.T) {
	runMembershipScenario(t, cluster.Shape{}, func(c *lostMemberCluster) {
		c.requireService()
		founders := listIndexed(0)
		disks := map[string]*simdisk.Disk{}
		for _, name := range founders {
			disks[name] = c.CopyDisk(name)
		}
		c.addIndexed(1, 2)
		for _, name := range founders {
			c.requireService()
			c.CutPower(name)
			c.SwapDisk(name, disks[name])
			c.Start(name)
			c.requireService()
			waitForRedundancy(c.Cluster, 3, 1)
		}
		c.CutPower(listIndexed(1)...)
		c.requireService()
	})
}

// With an outdated record of the views, each founder leads a group of its own until it hears another role.
func TestIsolatedDiskFromBeforeTheGroupGrewExposesNothing(t *testing.T) {
	runMembershipScenario(t, cluster.Shape{}, func(c *lostMemberCluster) {
		c.requireService()
		disks := map[string]*simdisk.Disk{"outbox-0": c.CopyDisk("outbox-0"), "coordinator-0": c.CopyDisk("coordinator-0")}
		restoreRecord := copyRecordedViews(c.Cluster)
		c.addIndexed(1, 2)
		for _, name := range listIndexed(0) {
			c.CutPower(name)
			c.SwapDisk(name, disks[name])
			c.Isolate(name)
			restoreRecord()
			c.Start(name)
			time.Sleep(2 * time.Second)
			c.Heal()
			c.WaitForOutput("status", "", "committed entries differ")
			c.requireService()
			require.NotContains(c.T, c.ReadLog(name), "continuing after a cold start")
			c.Kill(name)
			c.EraseDisks(name)
			c.Start(name)
			waitForRedundancy(c.Cluster, 3, 1)
		}
	})
}

func TestReplacedCoordinatorsResumeFromEmptyDisks(t *testing.T) {
	runMembershipScenario(t, cluster.Shape{CoordinatorCount: 3}, func(c *lostMemberCluster) {
		c.requireService()
		var successors []string
		for _, name := range c.ListNodes("coordinator") {
			successors = append(successors, "new-"+name)
			c.ReplaceMember(name, "new-"+name, "")
			c.Kill(name)
		}
		c.CutPower(successors...)
		c.EraseDisks(successors...)
		c.Start(successors...)
		c.requireService()
	})
}

func TestCoordinatorsWithDisksFromBeforeAReplacementDoNotWaitForTheRemovedOne(t *testing.T) {
	runMembershipScenario(t, cluster.Shape{CoordinatorCount: 3}, func(c *lostMemberCluster) {
		c.requireService()
		disks := map[string]*simdisk.Disk{"coordinator-0": c.CopyDisk("coordinator-0"), "coordinator-1": c.CopyDisk("coordinator-1")}
		c.ReplaceMember("coordinator-2", "coordinator-3", "")
		c.requireService()
		c.Kill("coordinator")
		disks["coordinator-3"] = simdisk.New()
		for name, disk := range disks {
			c.SwapDisk(name, disk)
		}
		c.Start("coordinator-0", "coordinator-1", "coordinator-3")
		c.requireService()
		c.WaitUntilServing("coordinator-3")
		// The voters follow the current view again, so one of them may fail.
		time.Sleep(time.Second)
		c.Kill("coordinator-0")
		c.requireService()
	})
}

func TestSkipMemberLetsTheDemotedMemberVoteAgain(t *testing.T) {
	runMembershipScenario(t, cluster.Shape{OutboxNodeCount: 3, CoordinatorCount: 3}, func(c *lostMemberCluster) {
		c.requireService()
		for _, name := range listIndexed(2) {
			c.ReplaceMember(name, "new-"+name, "")
		}
		added := []string{"new-outbox-2", "new-coordinator-2"}
		c.CutPower(listIndexed(0)...)
		time.Sleep(8 * time.Second)
		c.CutPower(added...)
		c.Start(listIndexed(0)...)
		time.Sleep(6 * time.Second)
		for _, name := range added {
			c.WaitForOutput("status", "", "genpin skip-member "+name)
			c.WaitForOutput("skip-member "+name, "", "no longer waits for "+name)
		}
		c.requireService()
	})
}

func TestInvalidChangesAreRefused(t *testing.T) {
	runMembershipScenario(t, cluster.Shape{}, func(c *lostMemberCluster) {
		before := c.RunMemberCommand("list")
		for commandLine, expected := range map[string]string{
			"remove outbox-0":                                                   "would have 0 members",
			"remove feature-0-0":                                                "genpin shards",
			"replace outbox-0 outbox-0 --address a:1":                           "cannot replace itself",
			"add outbox-0 --address a:1":                                        "give the member at a:1 another name",
			"add coordinator-0 --role outbox --address a:1":                     "another role",
			"add a --role outbox":                                               "--address is required",
			"add a --role outbox --address a":                                   "must be host:port",
			"add a --role outbox --address a:1 --set 1":                         "expected 0 to 0",
			"add a --role outbox --address a:1 --site b":                        "has no sites",
			"add a/b --role gateway --address a:1":                              "letters, digits",
			"add a --role outbox --address " + c.Config.Coordinators[0].Address: "belongs to coordinator-0",
		} {
			_, err := c.RunCommand("member "+commandLine, "")
			require.ErrorContains(c.T, err, expected)
			require.NotContains(c.T, err.Error(), "rpc error")
		}
		require.Equal(c.T, before, c.RunMemberCommand("list"))

		// A replacement whose successor never starts changes nothing, and can be cancelled.
		require.Contains(c.T, c.RunMemberCommand("replace outbox-0 a --address a:1 --no-wait"), "leaving, replaced by a")
		c.requireService()
		c.RunMemberCommand("remove a")
		c.WaitForOutput("member list", "", before)
	})
}

// TestRandomMembershipChanges kills a member, the new one or the whole group at a random moment of each change.
func TestRandomMembershipChanges(t *testing.T) {
	t.Parallel()
	simulation.Run(t, simulation.Options{}, func(c *simulation.Cluster) {
		random := rand.New(rand.NewPCG(c.Platform.Seed, 0))
		namesByRole := map[cluster.Role][]string{}
		for _, role := range raftRoles {
			namesByRole[role] = c.ListNodes(string(role))
		}
		oldDisks := map[string]*simdisk.Disk{}
		c.Audit(func() {
			for step := range 6 {
				role := raftRoles[random.IntN(len(raftRoles))]
				names := namesByRole[role]
				copied := names[random.IntN(len(names))]
				oldDisks[copied] = c.CopyDisk(copied)
				added := fmt.Sprint("added-", step)
				// The first one stays, because the audit's clients have fixed addresses.
				removed := names[1+random.IntN(len(names)-1)]
				switch kind := random.IntN(3); {
				case kind == 0 && len(names) < 5:
					removed = ""
					c.AddMember(cluster.Node{Name: added, Role: role}, "--no-wait")
				case kind == 1 && len(names) > 3:
					added = ""
					c.RunMemberCommand("remove " + removed + " --no-wait")
				default:
					c.ReplaceMember(removed, added, "--no-wait")
				}
				if added != "" {
					names = append(names, added)
				}
				time.Sleep(time.Duration(random.Int64N(int64(700 * time.Millisecond))))
				victim := names[random.IntN(len(names))]
				switch fault := random.IntN(5); fault {
				case 0:
					c.CutPower(names...)
				case 1:
					c.Isolate(victim)
					time.Sleep(time.Duration(random.Int64N(int64(8 * time.Second))))
					c.Heal()
				default:
					c.CutPower(victim)
					if fault == 2 {
						c.EraseDisks(victim)
					} else if fault == 3 && oldDisks[victim] != nil {
						c.SwapDisk(victim, oldDisks[victim])
					}
				}
				c.Start(names...)
				if added != "" {
					c.RunMemberCommand(fmt.Sprintf("add %s --role %s --address %s", added, role, c.Supervisor.FindNode(added).Address))
				}
				if removed != "" {
					waitForRemoval(c, removed)
					c.Kill(removed)
				}
				namesByRole[role] = slices.DeleteFunc(names, func(name string) bool { return name == removed })
				c.WaitUntilServing(namesByRole[role]...)
			}
		})
	})
}

func waitForRemoval(c *simulation.Cluster, name string) {
	c.T.Helper()
	require.NotContains(c.T, c.RunMemberCommand("remove "+name), name)
}
