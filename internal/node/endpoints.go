package node

import (
	"context"
	"slices"

	"google.golang.org/grpc"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// GetEndpoints returns the response of ReadService.GetEndpoints.
func (n *Node) GetEndpoints() *genpinv1.Endpoints {
	members := n.GetMembers()
	endpoints := &genpinv1.Endpoints{ClusterId: n.Config.ClusterID, Site: n.Spec.Site}
	for _, gateway := range members.ListGateways() {
		endpoints.GatewayAddresses = append(endpoints.GatewayAddresses, gateway.Address)
	}
	for _, set := range members.OutboxSets {
		for _, member := range set.ListPreferredMembers() {
			endpoints.OutboxAddresses = append(endpoints.OutboxAddresses, member.Address)
		}
	}
	return endpoints
}

type endpointsService struct {
	genpinv1.UnimplementedReadServiceServer
	node *Node
}

func (s endpointsService) GetEndpoints(context.Context, *genpinv1.GetEndpointsRequest) (*genpinv1.Endpoints, error) {
	return s.node.GetEndpoints(), nil
}

// RegisterEndpoints serves GetEndpoints alone of ReadService. A client learns from it which cluster it has reached.
func (n *Node) RegisterEndpoints() {
	description := genpinv1.ReadService_ServiceDesc
	description.Streams = nil
	description.Methods = slices.DeleteFunc(slices.Clone(description.Methods), func(method grpc.MethodDesc) bool { return method.MethodName != "GetEndpoints" })
	n.GRPC.RegisterService(&description, endpointsService{node: n})
}
