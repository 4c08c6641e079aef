package coordinator

import (
	"context"
	"maps"
	"net"
	"slices"

	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/placement"
)

// placementService implements PlacementService.
type placementService struct {
	genpinv1.UnimplementedPlacementServiceServer
	coordinator *coordinator
}

// MoveShards commits the placement that request leads to. The hosts then carry it out, whichever member leads.
func (s placementService) MoveShards(ctx context.Context, request *genpinv1.MoveShardsRequest) (*genpinv1.MoveShardsResponse, error) {
	c := s.coordinator
	l := c.leadership.Load()
	if l == nil {
		return nil, c.newNotLeaderError()
	}
	c.mutex.Lock()
	now := c.getTime()
	l.publisher.advanceMoves(c.stateMachine.getPlacement(), now)
	isNewLeader := now-l.publisher.startTime < reconnectTimeout
	known := l.publisher.describePlacement(c.node.Config)
	c.mutex.Unlock()
	if isNewLeader {
		return nil, apierror.New(apierror.CoordinatorUnavailable, "%s is a new leader, and waits for the hosts to reconnect", c.node.Name)
	}
	next, response, err := known.planPlacement(request)
	if err != nil || request.DryRun || next == nil {
		return response, err
	}
	if err := c.commitPlacement(ctx, l, next); err != nil {
		return nil, apierror.New(apierror.CoordinatorUnavailable, "%s did not commit the placement: %v", c.node.Name, err)
	}
	c.node.Logger.Info("changed the placement", "version", next.Version, "store", response.Store, "changes", response.Changes)
	response.PlacementVersion = next.Version
	return response, nil
}

func (c *coordinator) commitPlacement(ctx context.Context, l *leadership, next *genpinv1.Placement) error {
	proposal, err := c.group.ProposeInTerm(ctx, l.term, encodePlacement(next, nil))
	if err != nil {
		return err
	}
	result, err := proposal.Wait(ctx)
	if refusal, isRefused := result.(error); isRefused {
		return refusal
	}
	return err
}

// knownPlacement is a copy of what a leader knows about the hosts, so that planning needs no lock.
type knownPlacement struct {
	formatVersion uint32
	committed     *genpinv1.Placement
	hosts         map[genpinv1.Store][]*placement.Host
	usage         map[genpinv1.Store][]placement.Usage
}

// describePlacement takes a host's shards from the placement, or else from its own report to this or an earlier leader, or else from config.
func (p *publisher) describePlacement(config *cluster.Config) knownPlacement {
	type storeHost struct {
		placement.Host
		store genpinv1.Store
	}
	hosts := map[string]*storeHost{}
	for name, configured := range listConfiguredHosts(p.placement, config) {
		hosts[name] = &storeHost{Host: placement.Host{Shards: p.splitInitialShards(configured.Store, configured.Shards)}, store: configured.Store}
	}
	for _, kind := range cluster.StoreKinds {
		for _, spec := range config.GetStore(kind).Replicas {
			hosts[spec.Name].Machine = getMachine(spec.Address)
			hosts[spec.Name].Site = spec.Site
		}
	}
	for name, h := range p.hosts {
		known := &storeHost{store: h.identity.Store}
		known.Machine = getMachine(h.identity.Address)
		known.Site = h.identity.Site
		known.Shards = h.configuredShards
		known.CanReceive = h.isConnected && h.isMovable
		hosts[name] = known
	}
	for name, placed := range p.placement.GetHosts() {
		if hosts[name] == nil {
			hosts[name] = &storeHost{store: placed.Store}
		}
		if known := hosts[name]; known.store == placed.Store {
			known.Shards = placed.Shards
			known.IsDrained = placed.IsDrained
		}
	}
	described := knownPlacement{committed: p.placement, hosts: map[genpinv1.Store][]*placement.Host{}, usage: map[genpinv1.Store][]placement.Usage{}}
	described.formatVersion = p.outbox.formatVersion
	for name, known := range hosts {
		known.Name = name
		described.hosts[known.store] = append(described.hosts[known.store], &known.Host)
	}
	for _, s := range p.shards {
		described.usage[s.store] = append(described.usage[s.store], s.getUsage())
	}
	return described
}

func getMachine(address string) string {
	machine, _, _ := net.SplitHostPort(address)
	return machine
}

// findStore returns the store that request concerns.
func (k knownPlacement) findStore(request *genpinv1.MoveShardsRequest) (genpinv1.Store, error) {
	if k.usage[request.RebalancedStore] != nil {
		return request.RebalancedStore, nil
	}
	names := slices.Concat(request.From, request.To)
	if len(names) == 0 {
		return 0, apierror.New(apierror.InvalidArgument, "expected from, or to and shards, or the feature, graph or document store as rebalanced_store")
	}
	for store, hosts := range k.hosts {
		if slices.ContainsFunc(hosts, func(host *placement.Host) bool { return host.Name == names[0] }) {
			return store, nil
		}
	}
	return 0, apierror.New(apierror.InvalidArgument, "no store host is named %q; a new host must be running before it gets shards", names[0])
}

// planPlacement returns the placement that follows from request, or nil if that is the committed one.
func (k knownPlacement) planPlacement(request *genpinv1.MoveShardsRequest) (*genpinv1.Placement, *genpinv1.MoveShardsResponse, error) {
	store, err := k.findStore(request)
	if err != nil {
		return nil, nil, err
	}
	isDuplicate, err := checkCondition(request.Condition, k.committed.GetVersion(), k.committed.GetRecentRequestIds())
	if err != nil {
		return nil, nil, err
	}
	if isDuplicate {
		return nil, &genpinv1.MoveShardsResponse{Store: store, PlacementVersion: k.committed.GetVersion()}, nil
	}
	describeHost := func(host *placement.Host) *genpinv1.HostPlacement {
		return &genpinv1.HostPlacement{Store: store, Shards: host.Shards, IsDrained: host.IsDrained}
	}
	before := map[string]*genpinv1.HostPlacement{}
	for _, host := range k.hosts[store] {
		before[host.Name] = describeHost(host)
	}
	planner := placement.NewPlanner(k.hosts[store], k.usage[store])
	if err := planner.ApplyRequest(request); err != nil {
		return nil, nil, err
	}
	response := &genpinv1.MoveShardsResponse{Store: store, Changes: planner.ListChanges(), PlacementVersion: k.committed.GetVersion()}
	changed := map[string]*genpinv1.HostPlacement{}
	for _, host := range k.hosts[store] {
		if after := describeHost(host); !proto.Equal(before[host.Name], after) {
			changed[host.Name] = after
		}
	}
	if len(changed) == 0 {
		return nil, response, nil
	}
	next := newNextPlacement(k.committed)
	maps.Copy(next.Hosts, changed)
	if k.formatVersion >= format.V5 {
		next.RecentRequestIds = appendRequestID(next.RecentRequestIds, request.Condition)
	}
	return next, response, nil
}
