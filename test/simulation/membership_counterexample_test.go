package simulation_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/test/simulation"
)

// Each test fails with one patch of planted/membership. See scripts/plant-membership-bugs.

func fetchCoordinatorGroup(ctx context.Context, c *simulation.Cluster, name string) (*genpinv1.GroupStatus, error) {
	connection, err := c.Supervisor.Dialer.Dial(name)
	if err != nil {
		return nil, err
	}
	status, err := genpinv1.NewCoordinatorServiceClient(connection).GetCoordinatorStatus(ctx, &genpinv1.GetCoordinatorStatusRequest{})
	return status.GetGroup(), err
}

// listCoordinators returns the coordinators, their leader first.
func listCoordinators(c *simulation.Cluster) []string {
	leader := waitForGroupLeader(c, "coordinator", "", time.Second).name
	followers := slices.DeleteFunc(c.ListNodes("coordinator"), func(name string) bool { return name == leader })
	return append([]string{leader}, followers...)
}

// requireRestartWaits restarts a coordinator with an empty disk, and requires that it then waits for awaited alone.
func requireRestartWaits(c *simulation.Cluster, name, awaited string) {
	c.T.Helper()
	c.Kill(name)
	c.EraseDisks(name)
	c.SetSyncDelay(0, name)
	c.Start(name)
	time.Sleep(3 * time.Second)
	group, err := fetchCoordinatorGroup(c.T.Context(), c, name)
	require.NoError(c.T, err)
	require.Equal(c.T, []string{awaited}, group.AwaitedMembers, "%v", group)
}

// The unheard voter may be a candidate that holds the vote which the empty disk has lost.
func TestCounterexampleOfRecoveryFromAMajority(t *testing.T) {
	runMembershipScenario(t, cluster.Shape{CoordinatorCount: 5}, func(c *lostMemberCluster) {
		c.requireService()
		names := listCoordinators(c.Cluster)
		c.Cut(names[1:2], names[2:3])
		requireRestartWaits(c.Cluster, names[1], names[2])
		c.Heal()
		c.WaitUntilServing("all")
	})
}

// Only the leader knows that the demotion is committed, so the two others may still have elected a leader.
func TestCounterexampleOfAnUnsettledRemoval(t *testing.T) {
	runMembershipScenario(t, cluster.Shape{CoordinatorCount: 3}, func(c *lostMemberCluster) {
		c.requireService()
		names := listCoordinators(c.Cluster)
		c.Isolate(names[2])
		c.SetSyncDelay(100*time.Millisecond, names[1])
		c.WaitUntil(simulation.RecoveryTimeout, func(ctx context.Context) error {
			group, err := fetchCoordinatorGroup(ctx, c.Cluster, names[0])
			if err == nil && len(group.NonVoters) == 0 {
				err = errors.New("the leader has demoted nobody")
			}
			return err
		})
		requireRestartWaits(c.Cluster, names[1], names[2])
		c.Heal()
		c.WaitUntilServing("all")
		c.requireService()
	})
}

// The founders have no snapshot, and their logs begin with themselves as the sole voters.
func TestCounterexampleOfTheSnapshotsCommitIndex(t *testing.T) {
	runMembershipScenario(t, cluster.Shape{}, func(c *lostMemberCluster) {
		c.addIndexed(1, 2)
		c.Audit(func() {
			// The others go on committing while a founder stores the end of its recovery.
			c.SetSyncDelay(200*time.Millisecond, listIndexed(0)...)
			for range 3 {
				c.CutPower(listIndexed(0)...)
				time.Sleep(2 * time.Second)
				leader := waitForGroupLeader(c.Cluster, "sequencer", "outbox-0", time.Second)
				c.Start(listIndexed(0)...)
				c.WaitUntilServing("all")
				require.Equal(c.T, leader, waitForGroupLeader(c.Cluster, "sequencer", "", time.Second), "a founder has campaigned")
			}
		})
	})
}
