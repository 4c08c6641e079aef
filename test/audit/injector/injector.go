// Package injector injects a seeded sequence of faults into a supervised cluster.
//
// Each Raft group's nodes, the stores and the gateways are separate fault domains, whose episodes overlap freely.
// The injector stays within the fault model: an episode destroys the disk of at most one member of a Raft group,
// and the domain's next episode starts only after every member has recovered. Any number of store replicas may lose
// their disks, because the backups and the outbox hold their data.
package injector

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/test/audit/history"
)

const (
	pollInterval   = 100 * time.Millisecond
	controlTimeout = 10 * time.Second
	adminTimeout   = 2 * time.Second
	// failoverDuration lets a new coordinator leader be elected and publish.
	failoverDuration = 1500 * time.Millisecond
)

// Options configures an Injector.
type Options struct {
	Seed uint64
	// Interval is the mean time between a domain's episodes, and the longest duration of most faults.
	Interval time.Duration
	// RecoveryTimeout bounds the wait for the nodes after an episode.
	RecoveryTimeout time.Duration
	// LostMemberFraction is the fraction of a Raft group's episodes in which a member stays away until the others have paired.
	LostMemberFraction float64
	// Upgrade is nil unless the cluster starts with a previous release. No shard moves and no member is lost before its end.
	Upgrade *Upgrade
	// CopyBackups, if set, is called once, while all nodes are down, about CopyBackupsAfter from the start.
	CopyBackups      func() error
	CopyBackupsAfter time.Duration
	// CopyDirectory receives the old copies of data directories.
	CopyDirectory string
}

// Injector injects faults and records them.
type Injector struct {
	Options
	Operator
	Supervisor *supervisor.Supervisor

	// episodeLock is held shared by an episode in one domain, and exclusively by an outage of the whole cluster.
	episodeLock sync.RWMutex
	// expectedCrashes holds the names of the nodes with a failpoint that crashes them.
	expectedCrashes sync.Map
}

// domain is a set of nodes that has one episode at a time.
type domain struct {
	*Injector
	random *rand.Rand
	nodes  []*cluster.Node
	// deck holds the fault kinds that remain before any is repeated.
	deck []faultKind
}

// ObserveExit records the end of a process that no fault explains.
func (i *Injector) ObserveExit(exit supervisor.Exit) {
	if _, isExpected := i.expectedCrashes.LoadAndDelete(exit.Name); !isExpected && !exit.IsRequested {
		i.Writer.Write(history.Record{Failure: fmt.Sprintf("%s ended at %v with %v:\n%s", exit.Name, i.Writer.GetTime(), exit.State, i.Supervisor.ReadLogTail(exit.Name))})
	}
}

// Run injects faults until load ends, and returns once the nodes have recovered from the last ones.
func (i *Injector) Run(ctx, load context.Context) error {
	config := i.Supervisor.Config
	replicas := slices.Concat(config.Stores.Feature.Replicas, config.Stores.Graph.Replicas, config.Stores.Document.Replicas)
	nodeSets := [][]*cluster.Node{config.Coordinators, config.Gateways, replicas}
	for _, set := range config.Outbox.Sets {
		nodeSets = append(nodeSets, set.Nodes)
	}
	group, load := errgroup.WithContext(load)
	for index, nodes := range nodeSets {
		d := &domain{Injector: i, random: rand.New(rand.NewPCG(i.Seed, uint64(index))), nodes: nodes}
		interval := i.Interval
		if nodes[0].Role == cluster.RoleStore {
			interval /= 2
		}
		group.Go(func() error {
			for wait.Sleep(load, drawDuration(d.random, 2*interval)) == nil {
				run := d.runEpisode
				if isRaftMember(nodes[0]) && len(nodes) == 3 && i.Upgrade.isDone() && d.random.Float64() < i.LostMemberFraction {
					run = d.runLostMemberEpisode
				}
				if err := run(ctx, load); err != nil {
					return err
				}
			}
			return nil
		})
	}
	group.Go(func() error {
		d := &domain{Injector: i, random: rand.New(rand.NewPCG(i.Seed, uint64(len(nodeSets)))), nodes: config.ListNodes()}
		for wait.Sleep(load, 6*i.Interval+drawDuration(d.random, 12*i.Interval)) == nil {
			if err := d.runOutage(ctx, func() error { return nil }); err != nil {
				return err
			}
		}
		return nil
	})
	group.Go(func() error {
		if i.Upgrade == nil || wait.Receive(load, i.Upgrade.Done) == nil {
			i.RunMoves(load, rand.New(rand.NewPCG(i.Seed, uint64(len(nodeSets)+1))), i.Interval)
		}
		return nil
	})
	if i.CopyBackups != nil {
		group.Go(func() error {
			_ = wait.Sleep(load, i.CopyBackupsAfter)
			return (&domain{Injector: i, nodes: config.ListNodes()}).runOutage(ctx, i.CopyBackups)
		})
	}
	if i.Upgrade != nil {
		d := &domain{Injector: i, random: rand.New(rand.NewPCG(i.Seed, uint64(len(nodeSets)+2))), nodes: config.ListNodes()}
		group.Go(func() error { return d.runUpgrade(ctx, load) })
	}
	return group.Wait()
}

func isRaftMember(node *cluster.Node) bool {
	return node.Role == cluster.RoleOutbox || node.Role == cluster.RoleCoordinator
}

// runOutage cuts the power of every node, and calls duringOutage before they start again.
func (d *domain) runOutage(ctx context.Context, duringOutage func() error) error {
	d.episodeLock.Lock()
	defer d.episodeLock.Unlock()
	d.recordFault("power loss of all nodes", "all")
	var group errgroup.Group
	for _, node := range d.nodes {
		group.Go(func() error { return d.Supervisor.Kill(node.Name) })
	}
	if err := errors.Join(group.Wait(), duringOutage(), d.Supervisor.StartAll()); err != nil {
		return err
	}
	return d.waitForRecovery(ctx)
}

// runEpisode injects overlapping faults into some of the domain's nodes, and lifts them in random order.
func (d *domain) runEpisode(ctx, load context.Context) error {
	d.episodeLock.RLock()
	defer d.episodeLock.RUnlock()
	var lifts []func() error
	mayLoseDisk := true
	for _, node := range d.drawTargets(ctx) {
		kind := d.drawKind(node, mayLoseDisk)
		mayLoseDisk = node.Role == cluster.RoleStore || mayLoseDisk && !kind.isDiskLost
		lift, err := kind.inject(d, ctx, node)
		if err != nil {
			return fmt.Errorf("inject %s into %s: %w", kind.name, node.Name, err)
		}
		d.recordFault(kind.name, node.Name)
		lifts = append(lifts, lift)
		_ = wait.Sleep(load, drawDuration(d.random, d.Interval/8))
	}
	// A few episodes outlast the retention window.
	duration := drawDuration(d.random, d.Interval/2)
	if d.random.IntN(20) == 0 {
		duration = min(d.Supervisor.Config.GetRetentionWindow()+d.Interval, 5*d.Interval)
	}
	_ = wait.Sleep(load, duration)
	for _, index := range d.random.Perm(len(lifts)) {
		if err := lifts[index](); err != nil {
			return fmt.Errorf("lift a fault: %w", err)
		}
		_ = wait.Sleep(load, drawDuration(d.random, d.Interval/8))
	}
	return d.waitForRecovery(ctx)
}

// drawTargets returns one or more members of a Raft group, often a leader first, one or all replicas of a shard,
// or one gateway.
func (d *domain) drawTargets(ctx context.Context) []*cluster.Node {
	nodes := slices.Clone(d.nodes)
	d.random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	count, prefersLeader := []int{1, 1, 1, 2, 2, 3}[d.random.IntN(6)], d.random.IntN(3) > 0
	switch first := nodes[0]; first.Role {
	case cluster.RoleGateway:
		count = 1
	case cluster.RoleStore:
		nodes = slices.DeleteFunc(nodes, func(node *cluster.Node) bool {
			return node.Store != first.Store || !slices.Equal(node.Shards, first.Shards)
		})
	default:
		if members, err := d.fetchMembers(ctx); err == nil && prefersLeader {
			index := slices.IndexFunc(nodes, func(node *cluster.Node) bool {
				return slices.ContainsFunc(members[node.Name], (*genpinv1.GroupStatus).GetIsLeader)
			})
			nodes[0], nodes[max(index, 0)] = nodes[max(index, 0)], nodes[0]
		}
	}
	return nodes[:min(count, len(nodes))]
}

func (d *domain) drawKind(node *cluster.Node, mayLoseDisk bool) faultKind {
	for {
		if len(d.deck) == 0 {
			d.deck = slices.Clone(faultKinds)
			d.random.Shuffle(len(d.deck), func(a, b int) { d.deck[a], d.deck[b] = d.deck[b], d.deck[a] })
		}
		kind := d.deck[0]
		d.deck = d.deck[1:]
		if (kind.roles == nil || slices.Contains(kind.roles, node.Role)) && (mayLoseDisk || !kind.isDiskLost) {
			return kind
		}
	}
}

// fetchMembers returns the Raft members of each node that a random gateway reaches.
func (d *domain) fetchMembers(ctx context.Context) (map[string][]*genpinv1.GroupStatus, error) {
	status, err := d.fetchStatus(ctx)
	members := map[string][]*genpinv1.GroupStatus{}
	for _, coordinator := range status.GetCoordinators() {
		members[coordinator.Node] = []*genpinv1.GroupStatus{coordinator.Group}
	}
	for _, outbox := range status.GetOutboxNodes() {
		members[outbox.Node] = outbox.Groups
	}
	return members, err
}

// waitForRecovery waits until no Raft member of the domain is recovering. A node that has exited is restarted;
// ObserveExit has recorded it. Stores and gateways depend on other domains, so their next episode does not wait.
func (d *domain) waitForRecovery(ctx context.Context) error {
	return d.waitForNodes(ctx, d.nodes)
}

func (d *domain) waitForNodes(ctx context.Context, nodes []*cluster.Node) error {
	ctx, cancel := context.WithTimeout(ctx, d.RecoveryTimeout)
	defer cancel()
	for {
		members, _ := d.fetchMembers(ctx) // Without an answer, no member counts as recovered.
		var awaited []string
		for _, node := range nodes {
			if err := d.Supervisor.Start(node.Name); err != nil {
				return err
			}
			if isRaftMember(node) && (len(members[node.Name]) == 0 || slices.ContainsFunc(members[node.Name], (*genpinv1.GroupStatus).GetIsRecovering)) {
				awaited = append(awaited, node.Name)
			}
		}
		if len(awaited) == 0 {
			return nil
		}
		if wait.Sleep(ctx, pollInterval) != nil {
			return fmt.Errorf("%v did not recover within %v, at %v", awaited, d.RecoveryTimeout, d.Writer.GetTime())
		}
	}
}

func drawDuration(random *rand.Rand, maximum time.Duration) time.Duration {
	return time.Duration(random.Float64() * float64(maximum))
}
