package simulation_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/coordinator"
	"github.com/bilmora/genpin/internal/fault/faultpb"
	"github.com/bilmora/genpin/internal/injector"
	"github.com/bilmora/genpin/test/simulation"
)

type groupLeader struct {
	name string
	term uint64
}

// waitForGroupLeader returns the leader of group with the highest term, once one is not the node named previous.
func waitForGroupLeader(c *simulation.Cluster, group, previous string, timeout time.Duration) (leader groupLeader) {
	c.T.Helper()
	observe := func(name string, member *genpinv1.GroupStatus) {
		if member.Name == group && member.IsLeader && member.Term > leader.term {
			leader = groupLeader{name, member.Term}
		}
	}
	c.WaitUntil(timeout, func(ctx context.Context) error {
		status, err := c.Client.GetStatus(ctx)
		for _, coordinator := range status.GetCoordinators() {
			observe(coordinator.Node, coordinator.Group)
		}
		for _, outbox := range status.GetOutboxNodes() {
			for _, member := range outbox.Groups {
				observe(outbox.Node, member)
			}
		}
		if err == nil && (leader.name == "" || leader.name == previous) {
			err = fmt.Errorf("the leader of %s is %q", group, leader.name)
		}
		return err
	})
	return leader
}

func TestLeaderThatIsCutFromOtherRolesHandsOver(t *testing.T) {
	t.Parallel()
	simulation.Run(t, simulation.Options{}, func(c *simulation.Cluster) {
		for _, link := range []struct{ group, otherSide string }{
			{"sequencer", "coordinator"}, {"coordinator", "outbox"}, {"coordinator", "gateway"}, {"coordinator", "graph"},
		} {
			leader := waitForGroupLeader(c, link.group, "", time.Second)
			c.Cut([]string{leader.name}, []string{link.otherSide})
			time.Sleep(3 * time.Second)
			successor := waitForGroupLeader(c, link.group, leader.name, time.Second)
			require.Equal(c.T, leader.term+1, successor.term, "%+v", link)
			c.Heal()
			time.Sleep(2 * time.Second)
		}
	})
}

func TestSequencerLeaderWithASlowMachineHandsOver(t *testing.T) {
	t.Parallel()
	simulation.Run(t, simulation.Options{}, func(c *simulation.Cluster) {
		leader := waitForGroupLeader(c, "sequencer", "", time.Second)
		others := slices.DeleteFunc(c.ListNodes("all"), func(name string) bool { return name == leader.name })
		c.SetRoundTrip([]string{leader.name}, others, 170*time.Millisecond)
		time.Sleep(2 * time.Second)
		require.Equal(c.T, leader, waitForGroupLeader(c, "sequencer", "", time.Second), "a short delay moves nothing")
		successor := waitForGroupLeader(c, "sequencer", leader.name, 4*time.Second)
		require.Equal(c.T, leader.term+1, successor.term)
	})
}

func TestFailureOfAnotherRoleCausesNoElection(t *testing.T) {
	t.Parallel()
	simulation.Run(t, simulation.Options{}, func(c *simulation.Cluster) {
		for _, link := range []struct{ group, otherSide string }{{"sequencer", "coordinator"}, {"coordinator", "gateway"}} {
			leader := waitForGroupLeader(c, link.group, "", simulation.RecoveryTimeout)
			c.CutPower(link.otherSide)
			time.Sleep(4 * time.Second)
			c.Start(link.otherSide)
			c.WaitUntilServing("all")
			time.Sleep(4 * time.Second)
			require.Equal(c.T, leader, waitForGroupLeader(c, link.group, "", simulation.RecoveryTimeout))
		}
	})
}

func TestCoordinatorLeaderThatIsCutFromOneGatewayHandsOver(t *testing.T) {
	t.Parallel()
	simulation.Run(t, simulation.Options{}, func(c *simulation.Cluster) {
		time.Sleep(2 * time.Second)
		leader := waitForGroupLeader(c, "coordinator", "", time.Second)
		c.CutPower("gateway-1")
		time.Sleep(4 * time.Second)
		c.Start("gateway-1")
		c.WaitUntilServing("gateway-1")
		time.Sleep(2 * time.Second)
		require.Equal(c.T, leader, waitForGroupLeader(c, "coordinator", "", time.Second), "a restart moves nothing")

		c.Cut([]string{leader.name}, []string{"gateway-1"})
		time.Sleep(2 * time.Second)
		_, err := readAtGateway(c, c.Config.FindNode("gateway-1"), 0)
		require.NoError(c.T, err)
		time.Sleep(4 * time.Second)
		require.Equal(c.T, leader.term+1, waitForGroupLeader(c, "coordinator", leader.name, time.Second).term)
	})
}

func TestLeaderWhosePublicationIsStalledHandsOver(t *testing.T) {
	t.Parallel()
	simulation.Run(t, simulation.Options{}, func(c *simulation.Cluster) {
		previous := ""
		for _, failpoint := range []string{coordinator.FailpointBeforePropose, coordinator.FailpointAfterCommit} {
			leader := waitForGroupLeader(c, "coordinator", previous, time.Second)
			c.SetFaults(injector.NewFailpointRequest(failpoint, faultpb.FailpointAction_FAILPOINT_ACTION_PAUSE), leader.name)
			ctx, cancel := context.WithTimeout(c.T.Context(), c.Config.Margin/2+3*time.Second)
			put := &genpinv1.PutNode{Id: failpoint, Type: "node"}
			receipt, err := c.Client.Append(ctx, &genpinv1.Event{Change: &genpinv1.Event_PutNode{PutNode: put}})
			require.NoError(c.T, err)
			request := &genpinv1.GetContextRequest{Walk: &genpinv1.WalkQuery{StartNodeId: failpoint}, SessionToken: receipt.SessionToken}
			response, err := c.Client.GetContext(ctx, request)
			cancel()
			require.NoError(c.T, err, failpoint)
			require.Equal(c.T, failpoint, response.Walk.GetStart().GetId())
			previous = leader.name
		}
	})
}

// K1970: the publisher called the silent leader again, although the reads of the head had found its successor.
func TestPublicationWaitsOnlyOnceForASilentSequencer(t *testing.T) {
	t.Parallel()
	simulation.Run(t, simulation.Options{}, func(c *simulation.Cluster) {
		const pauseCount, maxMedianDelay = 9, 150 * time.Millisecond
		producer, err := c.Client.OpenProducer(c.T.Context(), "orders")
		require.NoError(c.T, err)
		defer producer.Close()
		// These are the times from the first receipt after a pause until a read has that transaction.
		var delays []time.Duration
		for range pauseCount {
			leader := waitForGroupLeader(c, "sequencer", "", 5*time.Second)
			// No publication is in progress when the leader falls silent.
			time.Sleep(time.Second)
			c.Pause(leader.name)
			a := &application{client: c.Client, producer: producer, slowest: map[callKind]time.Duration{}}
			ctx, cancel := context.WithTimeout(c.T.Context(), 1500*time.Millisecond)
			a.run(ctx, c.T, time.Now())
			cancel()
			require.NotZero(c.T, a.firstVisibility)
			delays = append(delays, a.firstVisibility-a.firstReceipt)
			c.Resume(leader.name)
		}
		slices.Sort(delays)
		c.T.Log(delays)
		require.Less(c.T, delays[pauseCount/2], maxMedianDelay)
	})
}
