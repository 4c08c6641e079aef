package retries_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/clustertest"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/membership/membershippb"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

func TestDelayedChangeOfMembersChangesNothing(t *testing.T) {
	config := nodetest.NewConfig(t, cluster.Shape{GatewayCount: 2})
	dialer := clustertest.Start(t, config, supervisor.Options{}).Dialer
	gateway := membership.Member{Name: config.Gateways[1].Name, Address: config.Gateways[1].Address}
	removal := membership.Change{Remove: gateway.Name, IsGateway: true}
	delayed := &membershippb.ChangeMembersRequest{
		Remove: gateway.Name, IsGateway: true, ExpectedVersion: new(dialer.GetMembers().Coordinators.GetVersion()),
	}
	require.NoError(t, dialer.ChangeMembers(t.Context(), 0, removal))
	require.NoError(t, dialer.ChangeMembers(t.Context(), 0, membership.Change{Add: gateway, IsGateway: true}))

	service := membershippb.NewMembershipServiceClient(nodetest.Dial(t, config, config.Coordinators[0].Name))
	_, err := service.ChangeMembers(t.Context(), delayed)
	require.Equal(t, apierror.StaleRequest, apierror.GetReason(err), "error: %v", err)

	// A caller whose view is outdated takes the version from the refusal.
	delayed.ExpectedVersion = nil
	_, err = service.ChangeMembers(t.Context(), delayed)
	require.NoError(t, err)
	require.NoError(t, dialer.ChangeMembers(t.Context(), 0, membership.Change{Add: gateway, IsGateway: true}))
	require.Equal(t, gateway.Name, dialer.GetMembers().FindNode(gateway.Name).Name)
}
