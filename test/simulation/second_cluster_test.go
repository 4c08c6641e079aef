package simulation_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster"
)

// loseFirstMachine ends every node of the cluster file and erases its disk, and returns their names.
func loseFirstMachine(c *lostMemberCluster) []string {
	diskNodes := slices.Concat(listIndexed(0), c.ListNodes("store"))
	founders := slices.Concat(diskNodes, c.ListNodes("gateway"))
	c.CutPower(founders...)
	c.EraseDisks(diskNodes...)
	return founders
}

// K1742. Only the calls of the later members show that the cluster is not new.
func TestEmptyMachineFoundsNoClusterWhileLaterMembersCallIt(t *testing.T) {
	t.Parallel()
	for _, areMembersServing := range []bool{true, false} {
		t.Run(fmt.Sprint("areMembersServing=", areMembersServing), func(t *testing.T) {
			runMembershipScenario(t, cluster.Shape{}, func(c *lostMemberCluster) {
				joined := growFirstMachine(c)
				founders := loseFirstMachine(c)
				if !areMembersServing {
					c.Kill(joined...)
					c.Start(joined...)
				}
				time.Sleep(time.Second)
				objects := loseBucket(c.Cluster)
				electionCount := strings.Count(c.ReadLog("outbox-0"), "elected leader")
				c.Start(founders...)
				time.Sleep(10 * time.Second)
				require.NotContains(c.T, c.ReadLog("outbox-0"), "belongs to a second cluster")
				if !areMembersServing {
					require.Equal(c.T, electionCount, strings.Count(c.ReadLog("outbox-0"), "elected leader"))
				}
				c.Platform.Bucket.SetObjects(objects)
				c.requireService()
			})
		})
	}
}

// K1840. The founder stops listening once it knows that it was removed, and no node of the first cluster calls the second.
func TestSecondClusterOfARemovedFounderRefusesReads(t *testing.T) {
	runMembershipScenario(t, cluster.Shape{}, func(c *lostMemberCluster) {
		joined := growFirstMachine(c)
		founders := loseFirstMachine(c)
		for _, name := range listIndexed(0) {
			c.RunMemberCommand("remove " + name)
		}
		time.Sleep(time.Second)
		objects := loseBucket(c.Cluster)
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

		c.Platform.Bucket.SetObjects(objects)
		time.Sleep(40 * time.Second)
		require.Error(c.T, readNode())
		require.Contains(c.T, c.ReadLog("coordinator-0"), "belongs to a second cluster")

		// The gateway needs no outbox node for that.
		c.CutPower("gateway", "outbox-0")
		c.Start("gateway")
		time.Sleep(5 * time.Second)
		require.Error(c.T, readNode())
	})
}
