// Package placement decides which store hosts hold which shards. It is pure: the coordinator supplies what it knows and
// carries the result out.
//
// Invariants of a plan:
//   - Every shard that had a host keeps one, and no host holds a shard twice.
//   - A shard's number of replicas changes only if the request asks for that.
//   - Unless the request names the destinations, each replica stays at its site, and the replicas of a shard stay on as
//     many machines as before.
package placement

import (
	"cmp"
	"slices"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
)

// minImbalance is the share of the mean host's weight by which a move must improve the balance. It keeps noise in the
// measured load from moving shards.
const minImbalance = 0.05

// Host is one process of a store.
type Host struct {
	Name string
	// Machine is equal for hosts that fail together.
	Machine string
	// Site is empty in a cluster without sites.
	Site string
	// Shards are those that the host is to hold, ascending.
	Shards []uint32
	// CanReceive is false for a host that is unreachable or cannot add shards.
	CanReceive bool
	IsDrained  bool
}

// Usage is the size and the load of one replica of a shard.
type Usage struct {
	ByteCount           uint64
	OperationsPerSecond float64
}

// Planner changes the hosts of one store.
type Planner struct {
	hosts []*Host
	// weights has an element for each shard, and holders the hosts of each.
	weights []float64
	holders [][]*Host
	loads   map[*Host]float64
	// original is what each host held before.
	original map[*Host][]uint32
}

// NewPlanner takes ownership of hosts, but not of their Shards. usage has an element for each shard of the store.
func NewPlanner(hosts []*Host, usage []Usage) *Planner {
	slices.SortFunc(hosts, func(a, b *Host) int { return cmp.Compare(a.Name, b.Name) })
	p := &Planner{
		hosts:    hosts,
		weights:  computeWeights(usage),
		holders:  make([][]*Host, len(usage)),
		loads:    map[*Host]float64{},
		original: map[*Host][]uint32{},
	}
	for _, host := range hosts {
		p.original[host] = host.Shards
		host.Shards = nil
		for _, shard := range p.original[host] {
			p.addShard(host, shard)
		}
	}
	return p
}

// computeWeights returns the sum of each shard's shares of the bytes and of the operations.
func computeWeights(usage []Usage) []float64 {
	// The added byte and operation make idle or empty shards weigh the same.
	var totalBytes, totalOperations float64
	for _, shard := range usage {
		totalBytes += float64(shard.ByteCount + 1)
		totalOperations += shard.OperationsPerSecond + 1
	}
	weights := make([]float64, len(usage))
	for index, shard := range usage {
		weights[index] = float64(shard.ByteCount+1)/totalBytes + (shard.OperationsPerSecond+1)/totalOperations
	}
	return weights
}

func (p *Planner) addShard(host *Host, shard uint32) {
	position, isHeld := slices.BinarySearch(host.Shards, shard)
	if !isHeld {
		host.Shards = slices.Insert(host.Shards, position, shard)
		p.holders[shard] = append(p.holders[shard], host)
		p.loads[host] += p.weights[shard]
	}
}

func (p *Planner) removeShard(host *Host, shard uint32) {
	host.Shards = slices.DeleteFunc(host.Shards, func(held uint32) bool { return held == shard })
	p.holders[shard] = slices.DeleteFunc(p.holders[shard], func(holder *Host) bool { return holder == host })
	p.loads[host] -= p.weights[shard]
}

// ApplyRequest changes the hosts as request says. After an error they are in an unspecified state.
func (p *Planner) ApplyRequest(request *genpinv1.MoveShardsRequest) error {
	if err := p.checkRequest(request); err != nil {
		return err
	}
	sources, err := p.findHosts("from", request.From)
	if err != nil {
		return err
	}
	destinations, err := p.findHosts("to", request.To)
	if err != nil {
		return err
	}
	for _, host := range destinations {
		if slices.Contains(sources, host) {
			return apierror.NewInvalidField("to", host.Name, "the host is also in from")
		}
		if !host.CanReceive {
			return apierror.NewInvalidField("to", host.Name, "the host does not report to the coordinator, or cannot hold further shards")
		}
		host.IsDrained = false
	}
	switch {
	case request.RebalancedStore != genpinv1.Store_STORE_UNSPECIFIED:
		p.rebalanceHosts()
	case len(sources) > 0:
		return p.moveShards(sources, destinations, request)
	default:
		for _, host := range destinations {
			for _, shard := range request.Shards {
				p.addShard(host, shard)
			}
		}
	}
	return nil
}

func (p *Planner) checkRequest(request *genpinv1.MoveShardsRequest) error {
	for _, shard := range request.Shards {
		if uint64(shard) >= uint64(len(p.weights)) {
			return apierror.NewInvalidField("shards", shard, "the store has %d shards", len(p.weights))
		}
	}
	isRebalance := request.RebalancedStore != genpinv1.Store_STORE_UNSPECIFIED
	switch {
	case isRebalance && len(request.From)+len(request.To)+len(request.Shards) > 0:
		return apierror.NewInvalidField("rebalanced_store", request.RebalancedStore, "expected no from, to or shards with it")
	case request.WithoutReplacement && (len(request.From) == 0 || len(request.To) > 0):
		return apierror.NewInvalidField("without_replacement", true, "expected from and no to with it")
	case !isRebalance && len(request.From) == 0 && (len(request.To) == 0 || len(request.Shards) == 0):
		return apierror.New(apierror.InvalidArgument, "expected from, or to and shards, or rebalanced_store")
	}
	return nil
}

func (p *Planner) findHosts(field string, names []string) ([]*Host, error) {
	var found []*Host
	for _, name := range names {
		index := slices.IndexFunc(p.hosts, func(host *Host) bool { return host.Name == name })
		if index < 0 {
			return nil, apierror.NewInvalidField(field, name, "the store has no such host")
		}
		found = append(found, p.hosts[index])
	}
	return found, nil
}

func (p *Planner) moveShards(sources, destinations []*Host, request *genpinv1.MoveShardsRequest) error {
	type replica struct {
		host  *Host
		shard uint32
	}
	var moved []replica
	for _, host := range p.hosts {
		if !slices.Contains(sources, host) {
			continue
		}
		host.IsDrained = host.IsDrained || len(request.Shards) == 0
		for _, shard := range host.Shards {
			if len(request.Shards) == 0 || slices.Contains(request.Shards, shard) {
				moved = append(moved, replica{host, shard})
			}
		}
	}
	// Placing the heaviest first leaves the light ones to even the hosts out.
	slices.SortStableFunc(moved, func(a, b replica) int { return cmp.Compare(p.weights[b.shard], p.weights[a.shard]) })
	candidates := destinations
	if len(destinations) == 0 {
		candidates = slices.DeleteFunc(p.listReceivers(), func(host *Host) bool { return slices.Contains(sources, host) })
	}
	for _, r := range moved {
		p.removeShard(r.host, r.shard)
		if request.WithoutReplacement {
			if len(p.holders[r.shard]) == 0 {
				return apierror.NewInvalidField("from", r.host.Name, "the host has the last replica of shard %d", r.shard)
			}
			continue
		}
		p.sortByLoad(candidates)
		destination := p.findDestination(candidates, r.host, r.shard, len(destinations) == 0)
		if destination == nil {
			return apierror.NewInvalidField("from", r.host.Name,
				"no host can take shard %d: each holds it already, shares a machine with a replica of it, or is at another site. "+
					"Start another host, or name one in to", r.shard)
		}
		p.addShard(destination, r.shard)
	}
	return nil
}

func (p *Planner) listReceivers() []*Host {
	return slices.DeleteFunc(slices.Clone(p.hosts), func(host *Host) bool { return !host.CanReceive || host.IsDrained })
}

func (p *Planner) sortByLoad(hosts []*Host) {
	slices.SortFunc(hosts, func(a, b *Host) int {
		return cmp.Or(cmp.Compare(p.loads[a], p.loads[b]), cmp.Compare(a.Name, b.Name))
	})
}

// findDestination returns the first of candidates that can take shard from source, or nil. With keepsRedundancy it
// skips those at another site, and those with which the shard would be on fewer machines.
func (p *Planner) findDestination(candidates []*Host, source *Host, shard uint32, keepsRedundancy bool) *Host {
	for _, candidate := range candidates {
		isOnUsedMachine := slices.ContainsFunc(p.holders[shard], func(holder *Host) bool {
			return holder != source && holder.Machine == candidate.Machine
		})
		losesMachine := isOnUsedMachine && candidate.Machine != source.Machine
		reducesRedundancy := losesMachine || candidate.Site != source.Site
		if !slices.Contains(p.holders[shard], candidate) && (!keepsRedundancy || !reducesRedundancy) {
			return candidate
		}
	}
	return nil
}

// rebalanceHosts repeats the move that lowers the sum of the squared loads most. Each move lowers it, so the loop ends.
func (p *Planner) rebalanceHosts() {
	hosts := p.listReceivers()
	var meanLoad float64
	for _, host := range hosts {
		meanLoad += p.loads[host] / float64(len(hosts))
	}
	for {
		p.sortByLoad(hosts)
		var (
			bestGain                    float64
			bestSource, bestDestination *Host
			bestShard                   uint32
		)
		for _, source := range hosts {
			for _, shard := range source.Shards {
				destination := p.findDestination(hosts, source, shard, true)
				if destination == nil {
					continue
				}
				improvement := p.loads[source] - p.loads[destination] - p.weights[shard]
				gain := improvement * p.weights[shard]
				if improvement > minImbalance*meanLoad && gain > bestGain {
					bestGain = gain
					bestSource = source
					bestDestination = destination
					bestShard = shard
				}
			}
		}
		if bestSource == nil {
			return
		}
		p.removeShard(bestSource, bestShard)
		p.addShard(bestDestination, bestShard)
	}
}

// ListChanges returns how the hosts differ from those that NewPlanner was given, by shard.
func (p *Planner) ListChanges() []*genpinv1.PlacementChange {
	var changes []*genpinv1.PlacementChange
	for shard := range uint32(len(p.weights)) {
		change := &genpinv1.PlacementChange{Shard: shard}
		for _, host := range p.hosts {
			wasHeld := slices.Contains(p.original[host], shard)
			isHeld := slices.Contains(host.Shards, shard)
			if wasHeld && !isHeld {
				change.From = append(change.From, host.Name)
			} else if isHeld && !wasHeld {
				change.To = append(change.To, host.Name)
			}
		}
		if len(change.From)+len(change.To) > 0 {
			changes = append(changes, change)
		}
	}
	return changes
}
