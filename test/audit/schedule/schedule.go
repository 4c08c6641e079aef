// Package schedule draws a seeded sequence of faults for a supervised cluster, and has internal/injector apply them.
//
// Each Raft group's nodes, the stores and the gateways are separate fault domains, whose episodes overlap freely.
// A schedule never destroys the last copy of an acknowledged write: an ordinary episode destroys the disk of at most
// one member of a Raft group, and the domain's next episode starts only after every member has recovered. Any number
// of store replicas may lose their disks, because the backups and the outbox hold their data.
package schedule

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/injector"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	pollInterval = 100 * time.Millisecond
	// allEpisodes exceeds the number of domains.
	allEpisodes  = 1 << 20
	adminTimeout = 2 * time.Second
	// failoverDuration lets a new coordinator leader be elected and publish.
	failoverDuration = 1500 * time.Millisecond
)

// Options configures a Schedule.
type Options struct {
	Seed uint64
	// Interval is the mean time between a domain's episodes, and the longest duration of most faults.
	Interval time.Duration
	// RecoveryTimeout bounds the wait for the nodes after an episode.
	RecoveryTimeout time.Duration
	// LostMemberFraction is the fraction of a Raft group's episodes in which a member stays away until the others have demoted it.
	LostMemberFraction float64
	// Upgrade is nil unless the cluster starts with a previous release. No shard moves and no member is lost before its end.
	Upgrade *Upgrade
	// CopyBackups, if set, is called once, while all nodes are down, about CopyBackupsAfter from the start.
	CopyBackups      func() error
	CopyBackupsAfter time.Duration
	// WrongDisksFraction is the fraction of a Raft group's episodes in which a majority starts on old or empty disks.
	WrongDisksFraction float64
	// PlatformFaults are drawn like the faults that every platform has.
	PlatformFaults []PlatformFault
}

// Schedule injects faults and records them.
type Schedule struct {
	Options
	Operator
	Injector *injector.Injector

	// episodes has weight 1 for each episode in one domain, and allEpisodes for one that concerns the whole cluster.
	episodes        *semaphore.Weighted
	wrongDisksMutex wait.Mutex
}

// New returns a Schedule whose faults operator records.
func New(options Options, operator Operator, faults *injector.Injector) *Schedule {
	return &Schedule{Options: options, Operator: operator, Injector: faults, episodes: semaphore.NewWeighted(allEpisodes)}
}

func (s *Schedule) beginEpisode(weight int64) (endEpisode func()) {
	_ = s.episodes.Acquire(context.Background(), weight) // It fails only if its context ends.
	return func() { s.episodes.Release(weight) }
}

// domain is a set of nodes that has one episode at a time.
type domain struct {
	*Schedule
	random *rand.Rand
	nodes  []*cluster.Node
	// deck holds the fault kinds that remain before any is repeated.
	deck []faultKind
}

// Run injects faults until load ends, and returns once the nodes have recovered from the last ones.
func (s *Schedule) Run(ctx, load context.Context) error {
	config := s.Config
	replicas := slices.Concat(config.Stores.Feature.Replicas, config.Stores.Graph.Replicas, config.Stores.Document.Replicas)
	nodeSets := [][]*cluster.Node{config.Coordinators, config.Gateways, replicas}
	for _, set := range config.Outbox.Sets {
		nodeSets = append(nodeSets, set.Nodes)
	}
	group, load := errgroup.WithContext(load)
	for index, nodes := range nodeSets {
		d := &domain{Schedule: s, random: rand.New(rand.NewPCG(s.Seed, uint64(index))), nodes: nodes}
		interval := s.Interval
		if nodes[0].Role == cluster.RoleStore {
			interval /= 2
		}
		group.Go(func() error {
			for wait.Sleep(load, drawDuration(d.random, 2*interval)) == nil {
				run := d.runEpisode
				if isRaftMember(nodes[0]) && len(nodes) == 3 && s.Upgrade.isDone() {
					if choice := d.random.Float64(); choice < s.LostMemberFraction {
						run = d.runLostMemberEpisode
					} else if choice < s.LostMemberFraction+s.WrongDisksFraction {
						run = d.runWrongDisksEpisode
					}
				}
				if err := run(ctx, load); err != nil {
					return err
				}
			}
			return nil
		})
	}
	group.Go(func() error {
		d := &domain{Schedule: s, random: rand.New(rand.NewPCG(s.Seed, uint64(len(nodeSets)))), nodes: config.ListNodes()}
		for wait.Sleep(load, 6*s.Interval+drawDuration(d.random, 12*s.Interval)) == nil {
			if err := d.runOutage(ctx, func() error { return nil }); err != nil {
				return err
			}
		}
		return nil
	})
	group.Go(func() error {
		if s.Upgrade == nil || wait.Receive(load, s.Upgrade.Done) == nil {
			s.RunMoves(load, rand.New(rand.NewPCG(s.Seed, uint64(len(nodeSets)+1))), s.Interval)
		}
		return nil
	})
	group.Go(func() error {
		if s.Upgrade == nil || wait.Receive(load, s.Upgrade.Done) == nil {
			s.RunSplits(load, rand.New(rand.NewPCG(s.Seed, uint64(len(nodeSets)+3))), 2*s.Interval)
		}
		return nil
	})
	if s.CopyBackups != nil {
		group.Go(func() error {
			_ = wait.Sleep(load, s.CopyBackupsAfter)
			return (&domain{Schedule: s, nodes: config.ListNodes()}).runOutage(ctx, s.CopyBackups)
		})
	}
	if s.Upgrade != nil {
		d := &domain{Schedule: s, random: rand.New(rand.NewPCG(s.Seed, uint64(len(nodeSets)+2))), nodes: config.ListNodes()}
		group.Go(func() error { return d.runUpgrade(ctx, load) })
	}
	return group.Wait()
}

func isRaftMember(node *cluster.Node) bool {
	return node.Role == cluster.RoleOutbox || node.Role == cluster.RoleCoordinator
}

// runOutage cuts the power of every node, and calls duringOutage before they start again.
func (d *domain) runOutage(ctx context.Context, duringOutage func() error) error {
	defer d.beginEpisode(allEpisodes)()
	d.recordFault("power loss of all nodes", "all")
	var group errgroup.Group
	for _, node := range d.nodes {
		group.Go(func() error { return d.Injector.Kill(node.Name) })
	}
	if err := errors.Join(group.Wait(), duringOutage(), applyToNodes(d.nodes, d.Injector.Start)); err != nil {
		return err
	}
	return d.waitForRecovery(ctx)
}

// runEpisode injects overlapping faults into some of the domain's nodes, and lifts them in random order.
func (d *domain) runEpisode(ctx, load context.Context) error {
	defer d.beginEpisode(1)()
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
		duration = min(d.Config.GetRetentionWindow()+d.Interval, 5*d.Interval)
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
			d.deck = slices.Concat(faultKinds, convertPlatformFaults(d.PlatformFaults))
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
// the injector has reported it. Stores and gateways depend on other domains, so their next episode does not wait.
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
			if err := d.Injector.Start(node.Name); err != nil {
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

func applyToNodes(nodes []*cluster.Node, action func(name string) error) error {
	var errs []error
	for _, node := range nodes {
		errs = append(errs, action(node.Name))
	}
	return errors.Join(errs...)
}

// waitForPublication waits until a generation is published that is later than the outbox's head at the call. The
// faults of other domains can delay that, so the wait has twice the timeout.
func (d *domain) waitForPublication(ctx context.Context) error {
	var firstHead uint64
	return wait.Poll(ctx, pollInterval, 2*d.RecoveryTimeout, func() error {
		status, err := d.fetchStatus(ctx)
		if err != nil {
			return err
		}
		if firstHead == 0 {
			firstHead, err = d.createGeneration(ctx)
		}
		if published := findLeader(status).GetPublication().GetPublishedGeneration(); err == nil && published < firstHead {
			err = fmt.Errorf("the published generation is %d, expected %d", published, firstHead)
		}
		return err
	})
}

// createGeneration has a random outbox node commit a new generation.
func (d *domain) createGeneration(ctx context.Context) (uint64, error) {
	nodes := d.Config.ListOutboxNodes()
	connection, err := d.Dialer.Dial(nodes[d.random.IntN(len(nodes))].Name)
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	response, err := genpinv1.NewAppendServiceClient(connection).CreateSourceMarker(ctx, &genpinv1.CreateSourceMarkerRequest{})
	return response.GetMarker(), err
}
