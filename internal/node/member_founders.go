package node

import (
	"context"
	"slices"
	"sync"

	"go.yaml.in/yaml/v3"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/membership/membershippb"
)

// AdoptFounders corrects what a tool has taken from its own cluster file, in which the operator may already have replaced
// a node by its successor. It must follow RefreshMembers, and not run beside another use of d.
//
// A group that has never changed has its members only in the nodes' files. That of a serving member is right, because
// its peers refuse another list, whereas a waiting successor has the edited one. If no member serves, the group stays as it is.
// The gateways of a serving coordinator's file are added likewise.
func (d *Dialer) AdoptFounders(ctx context.Context) {
	members := d.GetMembers()
	views := members.ListViews()
	// A node refuses the health check of a caller whose layout has other members.
	prober := newDialer(d.network, d.config, members, "", d.credentials, nil)
	prober.encodedLayout = ""
	defer prober.Close()
	files := make([]*membership.Cluster, len(views))
	var fetches sync.WaitGroup
	for index, view := range views {
		if view.IsInitial() || index == 0 {
			fetches.Go(func() { files[index] = prober.fetchFileOfServingMember(ctx, view) })
		}
	}
	fetches.Wait()

	for index, file := range files {
		if file != nil && views[index].IsInitial() && len(file.OutboxSets) == len(members.OutboxSets) {
			members = members.WithView(index, file.ListViews()[index].WithAddresses(views[index]))
		}
	}
	if file := files[0]; file != nil {
		isKnown := func(gateway membership.Member) bool { return members.FindNode(gateway.Name).Name != "" }
		members.ConfiguredGateways = slices.Concat(members.ConfiguredGateways, slices.DeleteFunc(file.ConfiguredGateways, isKnown))
	}
	d.memberRegistry.mutex.Lock()
	defer d.memberRegistry.mutex.Unlock()
	d.publish(members)
}

// fetchFileOfServingMember returns the members in the cluster file of the first serving member of view that answers, or nil.
func (d *Dialer) fetchFileOfServingMember(ctx context.Context, view membership.View) *membership.Cluster {
	ctx, cancel := context.WithTimeout(ctx, memberCallTimeout)
	defer cancel()
	names := view.ListNames()
	results := make(chan *membership.Cluster, len(names))
	for _, name := range names {
		go func() { results <- d.fetchFileIfServing(ctx, name) }()
	}
	for range names {
		if file := <-results; file != nil {
			return file
		}
	}
	return nil
}

func (d *Dialer) fetchFileIfServing(ctx context.Context, name string) *membership.Cluster {
	connection, err := d.Dial(name)
	if err != nil {
		return nil
	}
	health, err := grpc_health_v1.NewHealthClient(connection).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
	if err != nil || health.Status != grpc_health_v1.HealthCheckResponse_SERVING {
		return nil
	}
	response, err := membershippb.NewMembershipServiceClient(connection).GetClusterFile(ctx, &membershippb.GetClusterFileRequest{})
	// cluster.Parse would check locations that are valid only on that node's machine.
	var config cluster.Config
	if err != nil || yaml.Unmarshal(response.Content, &config) != nil {
		return nil
	}
	members, err := config.NewMembership()
	if err != nil {
		return nil
	}
	return &members
}
