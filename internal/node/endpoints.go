package node

import (
	"context"
	"slices"

	"google.golang.org/grpc"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
)

// NewEndpoints returns the response of GetEndpoints for a node at site.
func NewEndpoints(config *cluster.Config, site string) *genpinv1.Endpoints {
	return &genpinv1.Endpoints{
		ClusterId:        config.ClusterID,
		Site:             site,
		GatewayAddresses: cluster.ListAddresses(config.Gateways),
		OutboxAddresses:  cluster.ListAddresses(config.ListOutboxNodes()),
	}
}

type endpointsService struct {
	genpinv1.UnimplementedReadServiceServer
	config *cluster.Config
	site   string
}

func (s endpointsService) GetEndpoints(context.Context, *genpinv1.GetEndpointsRequest) (*genpinv1.Endpoints, error) {
	return NewEndpoints(s.config, s.site), nil
}

// RegisterEndpoints serves GetEndpoints alone of ReadService. A client learns from it which cluster it has reached.
func (n *Node) RegisterEndpoints() {
	description := genpinv1.ReadService_ServiceDesc
	description.Streams = nil
	description.Methods = slices.DeleteFunc(slices.Clone(description.Methods), func(method grpc.MethodDesc) bool { return method.MethodName != "GetEndpoints" })
	n.GRPC.RegisterService(&description, endpointsService{config: n.Config, site: n.Spec.Site})
}
