package simulation_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/test/simulation"
	"github.com/bilmora/genpin/test/simulation/simbucket"
	"github.com/bilmora/genpin/test/simulation/simdisk"
)

// copyRecordedViews returns a function that puts the current record back, as if no later view had reached it.
func copyRecordedViews(c *simulation.Cluster) (restore func()) {
	copyObjects := func(isRecord bool) simbucket.Objects {
		time.Sleep(time.Second) // The last view has been written by then.
		objects := c.Platform.Bucket.GetObjects()
		maps.DeleteFunc(objects, func(key string, _ []byte) bool { return strings.Contains(key, "/members/") != isRecord })
		return objects
	}
	record := copyObjects(true)
	return func() {
		objects := copyObjects(false)
		maps.Copy(objects, record)
		c.Platform.Bucket.SetObjects(objects)
	}
}

// returnDisks restarts the nodes of disks with those, while they reach only each other and the backup location.
func returnDisks(c *simulation.Cluster, disks map[string]*simdisk.Disk, duration time.Duration) {
	names := slices.Sorted(maps.Keys(disks))
	c.CutPower(names...)
	for _, name := range names {
		c.SwapDisk(name, disks[name])
	}
	c.Isolate(names...)
	c.Start(names...)
	time.Sleep(duration)
	c.Heal()
}

// No write follows the copy, so no generation shows that a founder's disk is old.
func TestCounterexampleOfAFounderThatReturnsAlone(t *testing.T) {
	t.Parallel()
	shape := cluster.Shape{OutboxSetCount: 2}
	for _, founders := range [][]string{{"outbox-0"}, {"outbox-1"}, {"coordinator-0"}, {"outbox-0", "outbox-1", "coordinator-0"}} {
		for _, fault := range []string{"old disk", "empty disk", "old disk without the backup location"} {
			// Founders of both roles confirm each other if they reach neither the record nor any other node.
			hasBucket := !strings.Contains(fault, "without")
			if !hasBucket && len(founders) > 1 {
				continue
			}
			t.Run(fmt.Sprint(founders, " ", fault), func(t *testing.T) {
				runMembershipScenario(t, shape, func(c *lostMemberCluster) {
					c.requireService()
					time.Sleep(3 * time.Second)
					disks := map[string]*simdisk.Disk{}
					var members []string
					for _, name := range founders {
						if disks[name] = c.CopyDisk(name); fault == "empty disk" {
							disks[name] = simdisk.New()
						}
					}
					for _, name := range founders {
						founder := c.Supervisor.FindNode(name)
						for _, added := range []string{name + "-a", name + "-b"} {
							c.AddMember(cluster.Node{Name: added, Role: founder.Role, Set: founder.Set}, "")
						}
						members = append(members, name, name+"-a", name+"-b")
					}
					countElections := func() (count int) {
						for _, name := range founders {
							count += strings.Count(c.ReadLog(name), "elected leader")
						}
						return count
					}
					electionCount := countElections()
					c.Platform.Bucket.SetAvailable(hasBucket)
					returnDisks(c.Cluster, disks, 3*time.Second)
					c.Platform.Bucket.SetAvailable(true)
					require.Equal(c.T, electionCount, countElections(), "a founder has elected itself")
					c.requireService()
					c.WaitUntilServing(members...)
					// The founders vote again, in the groups of the others.
					time.Sleep(time.Second)
					for _, name := range founders {
						c.CutPower(name + "-a")
					}
					c.requireService()
				})
			})
		}
	}
}

func TestEmptyCoordinatorWithAnEditedFileWaitsForTheOutbox(t *testing.T) {
	runMembershipScenario(t, cluster.Shape{}, func(c *lostMemberCluster) {
		c.requireService()
		c.ReplaceMember("coordinator-0", "coordinator-1", "")
		c.requireService()
		c.Kill("outbox-0", "coordinator-0", "coordinator-1")
		c.EraseDisks("coordinator-1")
		c.editClusterFile("coordinator-1", func(config *cluster.Config) { config.Coordinators = config.Coordinators[1:] })

		c.Platform.Bucket.SetAvailable(false)
		c.Start("coordinator-1")
		time.Sleep(5 * time.Second)
		c.Platform.Bucket.SetAvailable(true)
		c.Start("outbox-0")
		c.requireService()
	})
}

// The power fails before the outbox has stored the last view, so the coordinators begin a log with the previous one.
func TestEmptyCoordinatorsResumeWhenTheirViewWasOutdated(t *testing.T) {
	runMembershipScenario(t, cluster.Shape{}, func(c *lostMemberCluster) {
		c.requireService()
		c.ReplaceMember("coordinator-0", "coordinator-1", "")
		c.CutPower("outbox-0", "coordinator-1")
		c.EraseDisks("coordinator-1")
		c.CutPower("coordinator-0")
		c.EraseDisks("coordinator-0")
		c.Platform.Bucket.SetAvailable(false)
		c.Start("coordinator-0", "coordinator-1")
		time.Sleep(5 * time.Second)
		c.Platform.Bucket.SetAvailable(true)
		c.Start("outbox-0")
		c.requireService()
	})
}

func TestSoleMemberRestartsAsSoonAsItsGroupHasShrunk(t *testing.T) {
	runMembershipScenario(t, cluster.Shape{OutboxNodeCount: 2, CoordinatorCount: 2}, func(c *lostMemberCluster) {
		c.requireService()
		for _, role := range raftRoles {
			survivor := fmt.Sprint(role, "-0")
			c.RunMemberCommand(fmt.Sprint("remove ", role, "-1"))
			c.CutPower(survivor)
			c.Start(survivor)
			c.requireService()
		}
	})
}

// The only log has the voters 0, 1 and 2, of which one is a member.
func TestCoordinatorsResumeFromALogThatNamesRemovedVoters(t *testing.T) {
	runMembershipScenario(t, cluster.Shape{CoordinatorCount: 3}, func(c *lostMemberCluster) {
		c.requireService()
		disks := map[string]*simdisk.Disk{"coordinator-0": c.CopyDisk("coordinator-0")}
		for _, name := range []string{"coordinator-1", "coordinator-2"} {
			c.ReplaceMember(name, "new-"+name, "")
			disks["new-"+name] = simdisk.New()
		}
		returnDisks(c.Cluster, disks, time.Second)
		c.requireService()
		c.WaitUntilServing("new-coordinator-1", "new-coordinator-2")
		c.CutPower("coordinator-0")
		c.requireService()
	})
}

func TestReplacementOfALostMemberCanBeCancelled(t *testing.T) {
	runMembershipScenario(t, cluster.Shape{OutboxNodeCount: 3, CoordinatorCount: 3}, func(c *lostMemberCluster) {
		c.requireService()
		c.CutPower("outbox-2")
		c.RunMemberCommand("replace outbox-2 successor --address successor:1 --no-wait")
		time.Sleep(10 * time.Second)
		c.Start("outbox-2")
		c.RunMemberCommand("remove successor")
		waitForRedundancy(c.Cluster, 3, 1)
	})
}

// TestRandomDisksFromBeforeAChange grows both groups from one member, and shrinks them. After each change a minority of
// each gets disks from before an earlier one, or empty ones.
func TestRandomDisksFromBeforeAChange(t *testing.T) {
	runMembershipScenario(t, cluster.Shape{}, func(c *lostMemberCluster) {
		random := rand.New(rand.NewPCG(c.Platform.Seed, 0))
		indexes := []int{0}
		copies := map[string][]*simdisk.Disk{}
		c.Audit(func() {
			for step := 1; step <= 6; step++ {
				for _, name := range listIndexed(indexes...) {
					copies[name] = append(copies[name], c.CopyDisk(name))
				}
				if len(indexes) < 3 || len(indexes) < 5 && random.IntN(3) > 0 {
					c.addIndexed(step)
					indexes = append(indexes, step)
				} else {
					// The first one stays, because the audit's clients have fixed addresses.
					offset := 1 + random.IntN(len(indexes)-1)
					for _, name := range listIndexed(indexes[offset]) {
						waitForRemoval(c.Cluster, name)
					}
					indexes = slices.Delete(indexes, offset, offset+1)
				}
				disks := map[string]*simdisk.Disk{}
				for _, name := range listIndexed(indexes[:(len(indexes)-1)/2]...) {
					choices := append([]*simdisk.Disk{simdisk.New()}, copies[name]...)
					if random.IntN(4) > 0 {
						disks[name] = choices[random.IntN(len(choices))]
					}
				}
				if len(disks) > 0 {
					returnDisks(c.Cluster, disks, time.Duration(random.Int64N(int64(3*time.Second))))
				}
				c.WaitUntilServing(listIndexed(indexes...)...)
			}
		})
	})
}

// The founders see an empty or failing backup location, and at first no other outbox node or coordinator.
func TestFoundersWithoutTheRecordAskTheOtherNodes(t *testing.T) {
	for _, test := range []struct {
		name             string
		coordinatorCount int
		founders         []string
		hasOldDisks      bool
	}{
		{"empty outbox node", 3, []string{"outbox-0"}, false},
		{"empty machine", 1, listIndexed(0), false},
		{"old machine", 1, listIndexed(0), true},
	} {
		t.Run(test.name, func(t *testing.T) {
			runMembershipScenario(t, cluster.Shape{CoordinatorCount: test.coordinatorCount}, func(c *lostMemberCluster) {
				c.requireService()
				disks := map[string]*simdisk.Disk{}
				for _, name := range test.founders {
					if disks[name] = simdisk.New(); test.hasOldDisks {
						disks[name] = c.CopyDisk(name)
					}
				}
				for _, name := range test.founders {
					for _, added := range []string{name + "-a", name + "-b"} {
						c.AddMember(cluster.Node{Name: added, Role: c.Supervisor.FindNode(name).Role}, "")
					}
				}
				c.requireService()
				c.CutPower(test.founders...)
				time.Sleep(time.Second)
				objects := loseBucket(c.Cluster)
				c.Platform.Bucket.SetAvailable(!test.hasOldDisks)
				silent := slices.DeleteFunc(c.ListNodes("outbox", "coordinator"), func(name string) bool { return disks[name] != nil })
				if test.coordinatorCount > 1 {
					silent = append(silent, c.ListNodes("store", "gateway")...)
				}
				c.Cut(test.founders, silent)
				for name, disk := range disks {
					c.SwapDisk(name, disk)
				}
				electionCount := strings.Count(c.ReadLog("outbox-0"), "elected leader")
				c.Start(test.founders...)
				time.Sleep(5 * time.Second)
				require.Equal(c.T, electionCount, strings.Count(c.ReadLog("outbox-0"), "elected leader"))

				c.Platform.Bucket.SetObjects(objects)
				c.Platform.Bucket.SetAvailable(true)
				c.Heal()
				c.requireService()
				c.WaitUntilServing(test.founders...)
			})
		})
	}
}

// growFirstMachine gives both groups two more members, and returns the four.
func growFirstMachine(c *lostMemberCluster) []string {
	c.requireService()
	c.addIndexed(1)
	c.addIndexed(2)
	c.requireService()
	time.Sleep(time.Second)
	return listIndexed(1, 2)
}

func TestEmptyFounderWaitsForEveryDiskOfItsFile(t *testing.T) {
	t.Parallel()
	for _, hostFault := range []string{"stopped", "silent", "restarted", "absent during the growth"} {
		t.Run(hostFault, func(t *testing.T) {
			runMembershipScenario(t, cluster.Shape{}, func(c *lostMemberCluster) {
				hosts := c.ListNodes("store")
				lastHost := hosts[0]
				c.requireService()
				time.Sleep(time.Second)
				diskBeforeGrowth := c.CopyDisk(lastHost)
				joined := growFirstMachine(c)
				founders := slices.Concat(listIndexed(0), c.ListNodes("gateway"), hosts[1:])
				c.CutPower(founders...)
				c.EraseDisks(slices.Concat(listIndexed(0), hosts[1:])...)
				objects := loseBucket(c.Cluster)
				c.Cut(joined, append(founders, lastHost))
				switch hostFault {
				case "stopped":
					c.CutPower(lastHost)
				case "silent":
					c.Isolate(lastHost)
				case "restarted":
					c.CutPower(lastHost)
					c.Start(lastHost)
				default:
					c.CutPower(lastHost)
					c.SwapDisk(lastHost, diskBeforeGrowth)
					c.Start(lastHost)
				}
				electionCount := strings.Count(c.ReadLog("outbox-0"), "elected leader")
				// The second start finds a directory, which is still empty.
				for range 2 {
					c.Start(founders...)
					time.Sleep(6 * time.Second)
					c.CutPower(founders...)
				}
				require.Equal(c.T, electionCount, strings.Count(c.ReadLog("outbox-0"), "elected leader"))
				require.Contains(c.T, c.ReadLog("outbox-0"), "first_pending="+lastHost)

				c.Platform.Bucket.SetObjects(objects)
				c.Heal()
				c.CutPower(lastHost)
				c.Start(append(founders, lastHost)...)
				c.requireService()
				c.WaitUntilServing(listIndexed(0)...)
			})
		})
	}
}

// Every node of the founder's file is empty, and nothing else is reachable, so it cannot tell itself from a new cluster.
func TestSecondClusterEndsWhenItLearnsOfTheFirst(t *testing.T) {
	t.Parallel()
	for _, source := range []string{"outbox-", "backup_url"} {
		t.Run(source, func(t *testing.T) {
			runMembershipScenario(t, cluster.Shape{}, func(c *lostMemberCluster) {
				joined := growFirstMachine(c)
				diskNodes := slices.Concat(listIndexed(0), c.ListNodes("store"))
				founders := slices.Concat(diskNodes, c.ListNodes("gateway"))
				c.CutPower(founders...)
				c.EraseDisks(diskNodes...)
				objects := loseBucket(c.Cluster)
				c.Cut(joined, founders)
				c.Start(founders...)
				c.WaitUntilServing(founders...)

				if source == "backup_url" {
					c.Platform.Bucket.SetObjects(objects)
					time.Sleep(30 * time.Second)
				} else {
					c.Heal()
				}
				time.Sleep(5 * time.Second)
				require.Regexp(c.T, "belongs to a second cluster.* source="+source, c.ReadLog("outbox-0"))
				// It also remembers that after a restart without either source.
				electionCount := strings.Count(c.ReadLog("outbox-0"), "elected leader")
				c.Cut(joined, founders)
				c.Platform.Bucket.SetAvailable(false)
				c.CutPower(founders...)
				c.Start(founders...)
				time.Sleep(10 * time.Second)
				require.Equal(c.T, electionCount, strings.Count(c.ReadLog("outbox-0"), "elected leader"))

				c.CutPower(founders...)
				c.EraseDisks(diskNodes...)
				c.Platform.Bucket.SetObjects(objects)
				c.Platform.Bucket.SetAvailable(true)
				c.Heal()
				c.Start(founders...)
				c.requireService()
				c.WaitUntilServing(listIndexed(0)...)
			})
		})
	}
}

// K1801. The coordinators have never changed, so they stay in the second history.
func TestGatewaysOfASecondClusterRefuseReadsOnceItsOutboxHasEnded(t *testing.T) {
	runMembershipScenario(t, cluster.Shape{}, func(c *lostMemberCluster) {
		c.requireService()
		joined := []string{"outbox-1", "outbox-2"}
		for _, name := range joined {
			c.AddMember(cluster.Node{Name: name, Role: cluster.RoleOutbox}, "")
		}
		c.requireService()
		time.Sleep(time.Second)
		diskNodes := slices.Concat(listIndexed(0), c.ListNodes("store"))
		founders := slices.Concat(diskNodes, c.ListNodes("gateway"))
		c.CutPower(founders...)
		c.EraseDisks(diskNodes...)
		loseBucket(c.Cluster)
		c.Cut(joined, founders)
		c.Start(founders...)
		c.WaitUntilServing(founders...)
		readNode := func() error {
			ctx, cancel := context.WithTimeout(c.T.Context(), 5*time.Second)
			defer cancel()
			_, err := c.Client.GetContext(ctx, newValueRequest("", ""))
			return err
		}
		require.NoError(c.T, readNode())

		c.Heal()
		time.Sleep(10 * time.Second)
		require.ErrorContains(c.T, readNode(), "second cluster")
		for _, restarted := range [][]string{c.ListNodes("gateway"), founders} {
			c.CutPower(restarted...)
			c.Start(restarted...)
			time.Sleep(10 * time.Second)
			require.Error(c.T, readNode(), "after a restart of %q", restarted)
		}
	})
}
