package gateway

import (
	"context"
	"maps"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/coordinatorpb"
	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/wait"
)

// routeDiscovery gives a gateway without a coordinator majority the routes that it needs to serve leases.
// The hosts of the cluster file, and those that subscribe to the outbox, say which shards they hold. A coordinator that remembers
// routes adds the other hosts.
type routeDiscovery struct {
	node  *node.Node
	apply func(*genpinv1.PublicationUpdate)

	mutex sync.Mutex
	// rememberedRoutes are from a coordinator, and reportedRoutes from the hosts themselves. Both are indexed by host name.
	rememberedRoutes map[string][]*genpinv1.ReplicaRoute
	reportedRoutes   map[string][]*genpinv1.ReplicaRoute
	// appliedPublications is indexed by coordinator name.
	appliedPublications map[string]*genpinv1.Publication
}

func newRouteDiscovery(n *node.Node, apply func(*genpinv1.PublicationUpdate)) *routeDiscovery {
	return &routeDiscovery{
		node: n, apply: apply,
		reportedRoutes: map[string][]*genpinv1.ReplicaRoute{}, appliedPublications: map[string]*genpinv1.Publication{},
	}
}

// startRouteQueries follows the moves of shards while a gateway has lost its leader for longer than a failover takes.
// routes are the last of that leader.
func startRouteQueries(ctx context.Context, n *node.Node, routes *genpinv1.RouteTable, apply func(*genpinv1.PublicationUpdate)) (stop func()) {
	discovery := newRouteDiscovery(n, func(update *genpinv1.PublicationUpdate) { apply(&genpinv1.PublicationUpdate{Routes: update.Routes}) })
	discovery.rememberRoutes(routes)
	ctx, cancel := context.WithCancel(ctx)
	var querying sync.WaitGroup
	querying.Go(func() {
		for wait.Sleep(ctx, watchSilenceTimeout) == nil {
			discovery.queryNodes(ctx)
		}
	})
	return func() {
		cancel()
		querying.Wait()
	}
}

func (d *routeDiscovery) rememberRoutes(routes *genpinv1.RouteTable) {
	d.rememberedRoutes = map[string][]*genpinv1.ReplicaRoute{}
	for _, route := range routes.GetReplicas() {
		d.rememberedRoutes[route.Node] = append(d.rememberedRoutes[route.Node], route)
	}
}

// queryNodes asks every coordinator, outbox node and host once, and applies each answer as it arrives.
func (d *routeDiscovery) queryNodes(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, watchSilenceTimeout)
	defer cancel()
	var calls sync.WaitGroup
	defer calls.Wait()
	for _, member := range d.node.GetMembers().Coordinators.ListMembers() {
		calls.Go(func() { d.queryMember(ctx, member) })
	}
	var queriedHosts sync.Map
	startQuery := func(store genpinv1.Store, host *cluster.Node) {
		if _, isQueried := queriedHosts.LoadOrStore([2]string{host.Name, host.Address}, nil); !isQueried {
			calls.Go(func() { d.queryHost(ctx, store, host) })
		}
	}
	for index, kind := range cluster.StoreKinds {
		for _, host := range d.node.Config.GetStore(kind).Replicas {
			startQuery(genpinv1.Store(index+1), host)
		}
	}
	// Every host subscribes to one node of each set.
	for _, member := range d.node.GetMembers().ListOutboxMembers() {
		calls.Go(func() {
			for _, subscriber := range d.fetchSubscribers(ctx, member) {
				startQuery(subscriber.Store, &cluster.Node{Name: subscriber.Node, Address: subscriber.Address})
			}
		})
	}
}

// fetchSubscribers returns nil for an outbox node that does not answer.
func (d *routeDiscovery) fetchSubscribers(ctx context.Context, member membership.Member) []*outboxpb.Subscriber {
	connection, err := d.node.DialNode(member.Name, member.Address)
	if err != nil {
		return nil
	}
	response, _ := outboxpb.NewOutboxPeerServiceClient(connection).ListSubscribers(ctx, &outboxpb.ListSubscribersRequest{})
	return response.GetSubscribers()
}

func (d *routeDiscovery) queryMember(ctx context.Context, member membership.Member) {
	connection, err := d.node.DialNode(member.Name, member.Address)
	if err != nil {
		return
	}
	update, err := coordinatorpb.NewCoordinatorMemberServiceClient(connection).GetLastPublication(ctx, &coordinatorpb.GetLastPublicationRequest{})
	if err != nil || len(update.Routes.GetReplicas()) == 0 {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.rememberRoutes(update.Routes)
	if proto.Equal(update.Publication, d.appliedPublications[member.Name]) {
		// A remembered publication has no blocker, so applying it again would only erase the leader's.
		d.applyRoutes(nil)
		return
	}
	d.appliedPublications[member.Name] = update.Publication
	d.applyRoutes(update.Publication)
}

func (d *routeDiscovery) queryHost(ctx context.Context, store genpinv1.Store, host *cluster.Node) {
	connection, err := d.node.DialNode(host.Name, host.Address)
	if err != nil {
		return
	}
	response, err := genpinv1.NewStoreServiceClient(connection).ListShards(ctx, &genpinv1.ListShardsRequest{})
	if err != nil {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var routes []*genpinv1.ReplicaRoute
	for position, shard := range response.Shards {
		route := &genpinv1.ReplicaRoute{Node: host.Name, Address: host.Address, Store: store, Shard: shard}
		if remembered := d.rememberedRoutes[host.Name]; len(remembered) > 0 {
			route.Site = remembered[0].Site
		}
		if position < len(response.SplitCounts) {
			route.SplitCount = response.SplitCounts[position]
		}
		routes = append(routes, route)
	}
	previous, hasReported := d.reportedRoutes[host.Name]
	isSameShard := func(a, b *genpinv1.ReplicaRoute) bool { return cluster.GetShardID(a) == cluster.GetShardID(b) }
	if hasReported && slices.EqualFunc(previous, routes, isSameShard) {
		return
	}
	d.reportedRoutes[host.Name] = routes
	d.applyRoutes(nil)
}

// applyRoutes prefers what a host has said itself. The caller holds mutex.
func (d *routeDiscovery) applyRoutes(publication *genpinv1.Publication) {
	routesByHost := map[string][]*genpinv1.ReplicaRoute{}
	maps.Copy(routesByHost, d.rememberedRoutes)
	maps.Copy(routesByHost, d.reportedRoutes)
	table := &genpinv1.RouteTable{Replicas: slices.Concat(slices.Collect(maps.Values(routesByHost))...)}
	d.apply(&genpinv1.PublicationUpdate{Publication: publication, Routes: table})
}
