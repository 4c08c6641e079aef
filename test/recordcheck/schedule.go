package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
	"github.com/bilmora/genpin/internal/injector"
	"github.com/bilmora/genpin/internal/wait"
)

// The values of -schedule.
const (
	rollbackSchedule = "rollbacks"
	memberSchedule   = "members"
	siteSchedule     = "sites"
	splitSchedule    = "splits"
)

// The faults that the checker interprets. Each is recorded while every node with a disk is down.
const (
	// A rollback discards the epochs that began between these two.
	branchStart, branchEnd = "copy for a rollback", "undetectable rollback"
	// No append may be acknowledged between these two.
	refusalStart, refusalEnd = "refusal expected", "end of the refusal"
)

// memberRemoval precedes the command that removes its target.
const memberRemoval = "removal of a member"

const (
	// archiveDuration lets the archive receive a generation that a copy of the disks lacks.
	archiveDuration = 6 * time.Second
	refusalDuration = 5 * time.Second
)

// schedule runs one episode of faults at a time, and requires service after each.
type schedule struct {
	options
	nodes   *supervisor.Supervisor
	faults  *injector.Injector
	clients *clients
	random  *rand.Rand
	// location is the backup location's directory.
	location string
	// activeNodes includes added members, and excludes removed ones.
	activeNodes []*cluster.Node
	splitCount  int
}

func newSchedule(o options, nodes *supervisor.Supervisor, faults *injector.Injector, c *clients) *schedule {
	s := &schedule{options: o, nodes: nodes, faults: faults, clients: c, random: rand.New(rand.NewPCG(o.seed, 0))}
	s.location = filepath.Join(nodes.Config.DataDirectory, "_backups")
	s.activeNodes = nodes.Config.ListNodes()
	return s
}

func (s *schedule) listNodesWithDisks() []*cluster.Node {
	return s.selectNodes(func(node *cluster.Node) bool { return node.Role != cluster.RoleGateway })
}

func (s *schedule) run(ctx context.Context) error {
	episodes := map[string][]func(context.Context) error{
		rollbackSchedule: {
			s.rollBackEverything, s.rollBackEverything, s.rollBackAndUndo, s.rollBackAndUndo, s.unmountLocation,
			s.restartMajority, s.impairNodes, s.impairNodes,
		},
		memberSchedule: {
			s.replaceMember, s.replaceMember, s.replaceMember, s.demoteMember, s.demoteMember, s.addAndRemoveMember,
			s.impairNodes,
		},
		siteSchedule: {s.loseSite, s.loseSite, s.loseSite, s.loseSite, s.cutLink, s.replaceMember, s.impairNodes},
		splitSchedule: {
			s.splitStore, s.splitStore, s.restartEverything, s.restartMajority, s.impairNodes, s.impairNodes,
		},
	}[s.scheduleName]
	if episodes == nil {
		return fmt.Errorf("-schedule is %q, expected rollbacks, members, sites or splits", s.scheduleName)
	}
	deadline := time.Now().Add(s.duration)
	for index := 0; time.Now().Before(deadline); index = (index + 1) % len(episodes) {
		if index == 0 {
			s.random.Shuffle(len(episodes), func(a, b int) { episodes[a], episodes[b] = episodes[b], episodes[a] })
		}
		if err := s.runHealthy(ctx, 2*time.Second); err != nil {
			return err
		}
		if err := episodes[index](ctx); err != nil {
			return err
		}
	}
	return s.runHealthy(ctx, 2*time.Second)
}

// runHealthy waits for service, and lets the cluster serve for duration.
func (s *schedule) runHealthy(ctx context.Context, duration time.Duration) error {
	if err := s.clients.waitForService(ctx); err != nil {
		return err
	}
	return errors.Join(wait.Sleep(ctx, duration), s.clients.waitForService(ctx))
}

func applyToNodes(nodes []*cluster.Node, action func(name string) error) (err error) {
	for _, node := range nodes {
		err = errors.Join(err, action(node.Name))
	}
	return err
}

// restartCluster kills every node with a disk, and sometimes the gateways, and calls duringOutage before they start.
func (s *schedule) restartCluster(duringOutage func() error) error {
	nodes := slices.Clone(pickElement(s.random, s.listNodesWithDisks(), s.listNodesWithDisks(), s.activeNodes))
	s.random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	s.clients.recordFault("restart of the cluster", fmt.Sprint(len(nodes), " nodes"))
	return errors.Join(applyToNodes(nodes, s.faults.Kill), duringOutage(), applyToNodes(nodes, s.faults.Start))
}

func (s *schedule) restartEverything(context.Context) error {
	return s.restartCluster(func() error { return nil })
}

// splitStore impairs nodes during a split of the next store. Once each has been split, it finds the split complete.
func (s *schedule) splitStore(ctx context.Context) error {
	kind := cluster.StoreKinds[s.splitCount%len(cluster.StoreKinds)]
	s.splitCount++
	shardCount := fmt.Sprint(2 * s.nodes.Config.GetStore(kind).ShardCount)
	command := []string{"shards", "split", string(kind), "--shard-count", shardCount}
	// The command is refused until every host has reconnected.
	err := wait.Poll(ctx, time.Second, recoveryTimeout, func() error {
		return s.clients.runCommand(ctx, append(command, "--no-wait")...)
	})
	if err != nil {
		return err
	}
	s.clients.recordFault("split of a store, or its repetition", string(kind))
	if err := s.impairNodes(ctx); err != nil {
		return err
	}
	return wait.Poll(ctx, time.Second, recoveryTimeout, func() error {
		ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
		defer cancel()
		return s.clients.runCommand(ctx, command...)
	})
}

// copyEverything copies every disk and the backup location. The nodes must be down.
func (s *schedule) copyEverything(ctx context.Context) error {
	return errors.Join(
		applyToNodes(s.listNodesWithDisks(), func(name string) error { return s.faults.CopyDisk(ctx, name) }),
		os.RemoveAll(s.location+".copy"),
		os.CopyFS(s.location+".copy", os.DirFS(s.location)))
}

func replaceDirectory(destination, source string) error {
	return errors.Join(os.RemoveAll(destination), os.Rename(source, destination))
}

func (s *schedule) restoreDisk(name string) error { return s.faults.RestoreDisk(name, "") }

// rollBackEverything returns every disk and the backup location to an earlier state, which no node can detect.
func (s *schedule) rollBackEverything(ctx context.Context) error {
	err := s.restartCluster(func() error {
		s.clients.recordFault(branchStart, "")
		return s.copyEverything(ctx)
	})
	if err := errors.Join(err, s.runHealthy(ctx, 4*time.Second)); err != nil {
		return err
	}
	furtherEpisode := pickElement(s.random, s.impairNodes, s.restartMajority)
	if err := errors.Join(furtherEpisode(ctx), s.runHealthy(ctx, time.Second)); err != nil {
		return err
	}
	return s.restartCluster(func() error {
		s.clients.recordFault(branchEnd, "")
		return errors.Join(
			applyToNodes(s.listNodesWithDisks(), s.restoreDisk),
			replaceDirectory(s.location, s.location+".copy"),
		)
	})
}

// rollBackAndUndo starts the outbox on old disks while the archive, the coordinators or the replicas are ahead of it,
// and then puts the right disks back.
func (s *schedule) rollBackAndUndo(ctx context.Context) error {
	err := s.restartCluster(func() error { return s.copyEverything(ctx) })
	if err := errors.Join(err, s.runHealthy(ctx, archiveDuration)); err != nil {
		return err
	}
	witness := pickElement(s.random, "archive", "coordinators", "replicas")
	nodes := slices.DeleteFunc(s.listNodesWithDisks(), func(node *cluster.Node) bool {
		return witness == "coordinators" && node.Role == cluster.RoleCoordinator ||
			witness == "replicas" && node.Role == cluster.RoleStore
	})
	var undoSteps []func() error
	return s.requireRefusal(ctx, "old disks except the "+witness, func() (err error) {
		if witness != "archive" {
			err = errors.Join(os.Rename(s.location, s.location+".aside"), os.Rename(s.location+".copy", s.location))
			undoSteps = append(undoSteps, func() error { return replaceDirectory(s.location, s.location+".aside") })
		}
		return errors.Join(err, applyToNodes(nodes, func(name string) error {
			putBack, err := s.faults.SetDiskAside(name)
			undoSteps = append(undoSteps, putBack)
			return errors.Join(err, s.restoreDisk(name))
		}))
	}, func() error {
		return s.restartCluster(func() (err error) {
			s.clients.recordFault(refusalEnd, "")
			for _, undo := range undoSteps {
				err = errors.Join(err, undo())
			}
			return err
		})
	})
}

// requireRefusal restarts the cluster after damage, which must keep it from acknowledging appends until repair.
func (s *schedule) requireRefusal(ctx context.Context, kind string, damage, repair func() error) error {
	err := s.restartCluster(func() error {
		s.clients.recordFault(kind, "")
		s.clients.recordFault(refusalStart, kind)
		return damage()
	})
	return errors.Join(err, wait.Sleep(ctx, refusalDuration), repair())
}

// unmountLocation restarts the cluster with an empty backup location. Its contents return, or an operator marks it.
func (s *schedule) unmountLocation(ctx context.Context) error {
	isLost := s.random.IntN(2) == 0
	kind := map[bool]string{false: "unmounted backup location", true: "lost backup location"}[isLost]
	return s.requireRefusal(ctx, kind, func() error {
		return errors.Join(os.Rename(s.location, s.location+".aside"), os.Mkdir(s.location, 0o700))
	}, func() error {
		if entries, err := os.ReadDir(s.location); err != nil || len(entries) > 0 {
			return errors.Join(fmt.Errorf("the unmarked backup location has %v, expected nothing", entries), err)
		}
		s.clients.recordFault(refusalEnd, "")
		if !isLost {
			return replaceDirectory(s.location, s.location+".aside")
		}
		if err := s.clients.runCommand(ctx, "backups", "mark"); err != nil {
			return err
		}
		return os.RemoveAll(s.location + ".aside")
	})
}

// restartMajority kills two or three of outbox set 0, of the coordinators, or of both.
func (s *schedule) restartMajority(ctx context.Context) error {
	count := 2 + s.random.IntN(2)
	outboxNodes := s.nodes.Config.Outbox.Sets[0].Nodes[:count]
	coordinators := s.nodes.Config.Coordinators[:count]
	nodes := pickElement(s.random, outboxNodes, coordinators, slices.Concat(outboxNodes, coordinators))
	s.clients.recordFault("restart of a majority", nodes[0].Name)
	return errors.Join(
		applyToNodes(nodes, s.faults.Kill),
		wait.Sleep(ctx, drawDuration(s.random, 3*time.Second)),
		applyToNodes(nodes, s.faults.Start))
}

// impairNodes kills, pauses or cuts off three random nodes at once. At most one of them loses its disk.
func (s *schedule) impairNodes(ctx context.Context) (err error) {
	nodes := s.activeNodes
	var repairs []func() error
	for position, index := range s.random.Perm(len(nodes))[:3] {
		name := nodes[index].Name
		kind := pickElement(s.random, "kill", "pause", "cut", "one-way cut")
		if position == 0 && nodes[index].Role != cluster.RoleGateway && s.random.IntN(2) == 0 {
			kind = "empty disk"
		}
		s.clients.recordFault(kind, name)
		repair, injectionError := s.impairNode(ctx, kind, name)
		repairs = append(repairs, repair)
		err = errors.Join(err, injectionError, wait.Sleep(ctx, drawDuration(s.random, 2*time.Second)))
	}
	for _, repair := range repairs {
		err = errors.Join(err, repair())
	}
	// A member that has lost its disk must have recovered before the next fault.
	return errors.Join(err, s.waitUntilServing(ctx))
}

func (s *schedule) waitUntilServing(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	return s.nodes.WaitUntilServing(ctx, listNames(s.activeNodes)...)
}

func (s *schedule) impairNode(ctx context.Context, kind, name string) (repair func() error, err error) {
	startNode := func() error { return s.faults.Start(name) }
	switch kind {
	case "kill":
		return startNode, s.faults.Kill(name)
	case "empty disk":
		return startNode, errors.Join(s.faults.Kill(name), s.faults.EraseDisk(name))
	case "pause":
		return func() error { return s.faults.Resume(name) }, s.faults.Pause(ctx, name)
	}
	var senders, receivers []string
	for _, node := range s.nodes.ListNodes() {
		if node.Name != name {
			senders = append(senders, node.Name)
		}
	}
	if kind == "cut" {
		receivers = senders
	}
	return func() error { return s.faults.ClearFaults(ctx, name) },
		s.faults.SetFaults(ctx, name, injector.NewPartitionRequest(senders, receivers))
}
