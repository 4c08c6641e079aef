package simulation_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/membership/membershippb"
	"github.com/bilmora/genpin/internal/security"
	"github.com/bilmora/genpin/test/simulation"
)

// dialWithCertificate connects to target with the certificate of owner, and states no caller name.
func dialWithCertificate(c *simulation.Cluster, owner, target string) *grpc.ClientConn {
	owned, err := security.LoadNodeCredentials(c.Config.Security.TLSDirectory, owner, time.Now)
	require.NoError(c.T, err)
	connection, err := grpc.NewClient("passthrough:///"+c.Config.FindNode(target).Address,
		grpc.WithContextDialer(c.Platform.Dial), grpc.WithTransportCredentials(credentials.NewTLS(owned.NewClientConfig())))
	require.NoError(c.T, err)
	return connection
}

func TestCertificateOfARemovedNodeIsRefusedUntilItIsAddedAgain(t *testing.T) {
	t.Parallel()
	simulation.Run(t, simulation.Options{UsesTLS: true}, func(c *simulation.Cluster) {
		time.Sleep(time.Second)
		for _, name := range []string{"coordinator-2", "outbox-2"} {
			connection := dialWithCertificate(c, name, "gateway-0")
			service := membershippb.NewMembershipServiceClient(connection)
			fetchClusterFile := func(ctx context.Context) error {
				_, err := service.GetClusterFile(ctx, &membershippb.GetClusterFileRequest{})
				return err
			}
			ctx := c.T.Context()
			require.NoError(c.T, fetchClusterFile(ctx))

			c.RunMemberCommand("remove " + name)
			time.Sleep(3 * time.Second)
			require.ErrorContains(c.T, fetchClusterFile(ctx), "was removed")
			_, err := genpinv1.NewReadServiceClient(connection).GetContext(ctx, newValueRequest("", ""))
			require.ErrorContains(c.T, err, "was removed")
			requireViewsAreOnlyRead(c, service)

			spec := c.Config.FindNode(name)
			c.RunMemberCommand("add " + name + " --role " + string(spec.Role) + " --address " + spec.Address)
			c.WaitUntil(simulation.RecoveryTimeout, fetchClusterFile)
			c.WaitUntilServing(name)
			require.NoError(c.T, connection.Close())
		}
	})
}

// K1931. The manual stops a replaced gateway only after its successor has started.
func TestReplacedGatewayServesUntilItIsStopped(t *testing.T) {
	t.Parallel()
	simulation.Run(t, simulation.Options{UsesTLS: true}, func(c *simulation.Cluster) {
		c.Kill("gateway-1")
		time.Sleep(time.Second)
		successor := c.AddNode(cluster.Node{Name: "successor", Role: cluster.RoleGateway})
		c.RunMemberCommand("replace gateway-0 successor --no-wait --address " + successor.Address)
		time.Sleep(3 * time.Second)
		_, err := c.Client.ExtendSchema(c.T.Context(), newColumnAddition("added", "column"))
		require.NoError(c.T, err)
		_, err = readAtGateway(c, c.Config.FindNode("gateway-0"), 0)
		require.NoError(c.T, err)
	})
}

// requireViewsAreOnlyRead sends a later view of the coordinators, which must have no effect.
func requireViewsAreOnlyRead(c *simulation.Cluster, service membershippb.MembershipServiceClient) {
	before, err := service.ExchangeViews(c.T.Context(), &membershippb.ExchangeViewsRequest{})
	require.NoError(c.T, err)
	view, err := membership.DecodeView(before.Newer.Views[0])
	require.NoError(c.T, err)
	view, err = view.Apply(membership.Change{Remove: "gateway-0", IsGateway: true, HistoryID: before.HistoryId})
	require.NoError(c.T, err)
	newer := membership.Cluster{Coordinators: view}.EncodeNewerViews(nil)
	after, err := service.ExchangeViews(c.T.Context(), &membershippb.ExchangeViewsRequest{Newer: newer})
	require.NoError(c.T, err)
	require.Equal(c.T, before.Versions, after.Versions)
}
