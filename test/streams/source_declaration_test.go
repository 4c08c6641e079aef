package streams_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

// The grant window exceeds testTimeout, so each call must end through the gateways' confirmations.
func TestBoundedReadFailsOnceASourceIsDeclared(t *testing.T) {
	c := startCluster(t, replicatedShape, func(config *cluster.Config) { config.GrantWindow = time.Hour })
	for range 3 {
		c.waitUntilFresh()
		c.openProducer("source", client.FollowSource())
		for range c.Config.Gateways {
			_, err := c.readNode(durationpb.New(time.Minute))
			require.Equal(t, apierror.StalenessExceeded, apierror.GetReason(err))
		}
		c.runCommand("", "stream", "delete", "source")
	}
}

func TestSourceIsNotOpenedWithoutCoordinators(t *testing.T) {
	c := startCluster(t, cluster.Shape{})
	c.waitUntilFresh()
	require.NoError(t, c.Kill(c.Config.Coordinators[0].Name))
	outbox := genpinv1.NewAppendServiceClient(nodetest.Dial(t, c.Config, c.Config.ListOutboxNodes()[0].Name))
	_, err := outbox.OpenStream(c.ctx, &genpinv1.OpenStreamRequest{Stream: "source", FollowsSource: true})
	require.Equal(t, apierror.OutboxUnavailable, apierror.GetReason(err))
	c.openProducer("other")

	require.NoError(t, c.Restart(c.Config.Coordinators[0].Name))
	c.openProducer("source", client.FollowSource())
	c.requireNoBoundedAnswer()
}

func (c *testCluster) requireNoBoundedAnswer() {
	c.t.Helper()
	gateway := genpinv1.NewReadServiceClient(nodetest.Dial(c.t, c.Config, c.Config.Gateways[0].Name))
	c.waitUntil("the gateway refuses a read with a bound", func() bool {
		ctx, cancel := context.WithTimeout(c.ctx, time.Second)
		defer cancel()
		_, err := gateway.GetContext(ctx, &genpinv1.GetContextRequest{Walk: &genpinv1.WalkQuery{StartNodeId: "n"}, MaxStaleness: durationpb.New(time.Hour)})
		require.Error(c.t, err)
		return apierror.GetReason(err) == apierror.StalenessExceeded || apierror.GetReason(err) == apierror.CoordinatorUnavailable
	})
}

func TestBoundedReadFailsOnACutGatewayOnceASourceIsDeclared(t *testing.T) {
	c := startCluster(t, cluster.Shape{}, func(config *cluster.Config) { config.FaultInjection, config.GrantWindow = true, 4*time.Second })
	c.waitUntilFresh()
	c.cutLinks(c.Config.Gateways[0].Name, c.Config.Coordinators)
	c.openProducer("source", client.FollowSource())
	c.requireNoBoundedAnswer()
}

// cutFollowersFromOutbox returns the coordinator leader, which alone still reads the head, and the followers.
func (c *testCluster) cutFollowersFromOutbox() (leader string, followers []*cluster.Node) {
	c.waitUntilFresh()
	c.waitForStableLeader(c.Config.Coordinators)
	leader, _ = c.findLeaders()
	for _, member := range c.Config.Coordinators {
		if member.Name != leader {
			c.cutLinks(member.Name, c.Config.ListOutboxNodes())
			followers = append(followers, member)
		}
	}
	return leader, followers
}

func (c *testCluster) waitForDefaultRead() (response *genpinv1.GetContextResponse) {
	c.waitUntil("a leader confirms a read", func() bool {
		var err error
		response, err = c.readNode(nil)
		return err == nil
	})
	return response
}

// waitForLeaderStatus asks members directly, without a gateway, until the status of a leader satisfies isSatisfied.
func (c *testCluster) waitForLeaderStatus(members []*cluster.Node, description string, isSatisfied func(*genpinv1.CoordinatorStatus) bool) {
	var clients []genpinv1.CoordinatorServiceClient
	for _, member := range members {
		clients = append(clients, genpinv1.NewCoordinatorServiceClient(nodetest.Dial(c.t, c.Config, member.Name)))
	}
	c.waitUntil(description, func() bool {
		for _, member := range clients {
			status, _ := member.GetCoordinatorStatus(c.ctx, &genpinv1.GetCoordinatorStatusRequest{})
			if status.GetPublication() != nil && isSatisfied(status) {
				return true
			}
		}
		return false
	})
}

func TestLeaderThatMissedADeclarationConfirmsNoStaleness(t *testing.T) {
	c := startCluster(t, cluster.Shape{CoordinatorCount: 3}, func(config *cluster.Config) { config.FaultInjection = true })
	leader, _ := c.cutFollowersFromOutbox()
	c.openProducer("source", client.FollowSource())
	require.NoError(t, c.Kill(leader))
	c.waitForDefaultRead()
	c.requireNoBoundedAnswer()
}

func TestLeaderThatSeesASourceOnlyAfterItsFirstMarkerConfirmsNoStaleness(t *testing.T) {
	c := startCluster(t, cluster.Shape{CoordinatorCount: 3, ReplicaCount: 1}, func(config *cluster.Config) { config.FaultInjection = true })
	leader, followers := c.cutFollowersFromOutbox()
	featureReplica := c.Config.ListReplicas(cluster.StoreFeature, 0)[0].Name
	require.NoError(t, c.Kill(featureReplica))
	defer c.followIdleSource(c.openProducer("source", client.FollowSource()))()
	require.NoError(t, c.Kill(leader))
	c.waitForDefaultRead()
	for _, follower := range followers {
		c.cutLinks(follower.Name, nil)
	}
	// Each read of the head changes source_lag. The first may have been sent before the election, and then confirms no staleness.
	sourceLags := map[time.Duration]bool{}
	c.waitForLeaderStatus(followers, "the next leader reads the head", func(status *genpinv1.CoordinatorStatus) bool {
		require.Nil(t, status.Staleness)
		if status.SourceLag != nil {
			sourceLags[status.SourceLag.AsDuration()] = true
		}
		return len(sourceLags) > 1
	})
	c.requireNoBoundedAnswer()

	require.NoError(t, c.Restart(featureReplica))
	c.waitUntilFresh()
}

func TestBoundedReadFailsIfTheGatewayAndTheLeaderMissedADeclaration(t *testing.T) {
	c := startCluster(t, cluster.Shape{CoordinatorCount: 3}, func(config *cluster.Config) { config.FaultInjection, config.GrantWindow = true, 4*time.Second })
	leader, _ := c.cutFollowersFromOutbox()
	c.cutLinks(c.Config.Gateways[0].Name, c.Config.Coordinators)
	c.openProducer("source", client.FollowSource())
	require.NoError(t, c.Kill(leader))
	c.cutLinks(c.Config.Gateways[0].Name, nil)
	require.Nil(t, c.waitForDefaultRead().Staleness)
	c.requireNoBoundedAnswer()
}

func TestLeaseHasNoStalenessOnAGatewayThatMissedADeclaration(t *testing.T) {
	c := startCluster(t, cluster.Shape{}, func(config *cluster.Config) {
		config.FaultInjection, config.GrantWindow, config.LeaseTTL = true, 4*time.Second, testTimeout
	})
	c.waitUntilFresh()
	leased := c.waitForDefaultRead()
	require.NotNil(t, leased.Staleness)
	requireNoStaleness := func() {
		t.Helper()
		c.waitUntil("a leased read succeeds", func() bool {
			response, err := c.client.GetContext(c.ctx, &genpinv1.GetContextRequest{Walk: &genpinv1.WalkQuery{StartNodeId: "n"}, LeaseToken: leased.LeaseToken})
			require.Nil(t, response.GetStaleness())
			return err == nil
		})
	}
	c.cutLinks(c.Config.Gateways[0].Name, c.Config.Coordinators)
	producer := c.openProducer("source", client.FollowSource())
	requireNoStaleness()

	defer c.followIdleSource(producer)()
	c.waitForLeaderStatus(c.Config.Coordinators, "the first marker is published", func(status *genpinv1.CoordinatorStatus) bool { return status.Staleness != nil })
	c.cutLinks(c.Config.Gateways[0].Name, nil)
	c.waitUntilFresh()
	requireNoStaleness()
}

// A restarted leader knows no staleness until it has published a head that it has read, which the killed replica prevents.
func TestBoundedReadFailsIfALeaderWithoutStalenessAnnouncesASource(t *testing.T) {
	c := startCluster(t, cluster.Shape{ReplicaCount: 1})
	c.waitUntilFresh()
	coordinator, featureReplica := c.Config.Coordinators[0].Name, c.Config.ListReplicas(cluster.StoreFeature, 0)[0].Name
	require.NoError(t, c.Kill(featureReplica))
	c.openProducer("other")
	require.NoError(t, c.Kill(coordinator))
	require.NoError(t, c.Start(coordinator))
	c.waitForDefaultRead()

	producer := c.openProducer("source", client.FollowSource())
	c.requireNoBoundedAnswer()

	defer c.followIdleSource(producer)()
	require.NoError(t, c.Restart(featureReplica))
	c.waitUntilFresh()
}
