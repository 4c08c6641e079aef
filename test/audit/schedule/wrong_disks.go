package schedule

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/injector"
	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/test/audit/history"
)

// catchUpDuration lets a running member receive everything that another has acknowledged.
const catchUpDuration = time.Second

// runWrongDisksEpisode starts a majority of a Raft group, or all of it, on old or empty disks. Every acknowledged write
// stays on some disk that is in use or that returns later, so none may be lost and no answer may be wrong.
func (d *domain) runWrongDisksEpisode(ctx, load context.Context) error {
	// The outbox and the coordinators detect each other's wrong disks, so only one group at a time has them.
	d.wrongDisksMutex.Lock()
	defer d.wrongDisksMutex.Unlock()
	isOutbox := d.nodes[0].Role == cluster.RoleOutbox
	if !isOutbox && d.random.IntN(2) == 0 {
		return d.runColdStartOnOldDisks(ctx, load)
	}
	defer d.beginEpisode(1)()
	nodes := slices.Clone(d.nodes)
	d.random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	majority, minority := nodes[:len(nodes)/2+1], nodes[len(nodes)/2+1:]
	var err error
	switch d.random.IntN(4) {
	case 0:
		err = d.rollBackMajority(ctx, majority)
	case 1:
		// Coordinators resume from a minority, after which the returning disks would contradict one that was behind.
		if isOutbox {
			err = errors.Join(applyToNodes(minority, d.Injector.Kill), d.waitForPublication(ctx))
		}
		err = errors.Join(err, d.mountWrongDisks(ctx, load, "missing mount on a majority", majority, false))
	case 2:
		err = d.mountWrongDisks(ctx, load, "missing mount on a group", nodes, false)
	case 3:
		err = d.mountWrongDisks(ctx, load, "old disks on a group", nodes, true)
	}
	if err != nil {
		return fmt.Errorf("wrong disks on the group of %s: %w", nodes[0].Name, err)
	}
	return d.waitForRecovery(ctx)
}

// runColdStartOnOldDisks cuts the power of every node, and gives the domain's nodes old disks for good. The nodes then
// start one by one, so that some of those that could contradict the old disks are still down.
func (d *domain) runColdStartOnOldDisks(ctx, load context.Context) error {
	defer d.beginEpisode(allEpisodes)()
	if err := d.copyOldDisks(ctx, d.nodes); err != nil {
		return err
	}
	// Clients must have seen the generations that the copies lack.
	_ = wait.Sleep(load, catchUpDuration)
	d.recordFault("cold start with old disks on a group", d.nodes[0].Name)
	others := d.Config.ListNodes()
	errs := []error{
		applyToNodes(others, d.Injector.Kill),
		applyToNodes(d.nodes, func(name string) error { return d.Injector.RestoreDisk(name, "") }),
		applyToNodes(d.nodes, d.Injector.Start),
	}
	d.random.Shuffle(len(others), func(a, b int) { others[a], others[b] = others[b], others[a] })
	for _, node := range others {
		errs = append(errs, d.Injector.Start(node.Name))
		_ = wait.Sleep(load, drawDuration(d.random, d.Interval/8))
	}
	return errors.Join(append(errs, d.waitForNodes(ctx, others))...)
}

// rollBackMajority gives nodes old disks for good. The last of them ends only after the others have been down for a
// while, so the members that keep their disks have every committed entry.
func (d *domain) rollBackMajority(ctx context.Context, nodes []*cluster.Node) error {
	if err := d.copyOldDisks(ctx, nodes); err != nil {
		return err
	}
	d.recordFault("old disks on a majority", nodes[0].Name)
	last := len(nodes) - 1
	return errors.Join(
		applyToNodes(nodes[:last], d.Injector.Kill),
		d.waitForPublication(ctx),
		wait.Sleep(ctx, catchUpDuration),
		d.Injector.Kill(nodes[last].Name),
		applyToNodes(nodes, func(name string) error { return d.Injector.RestoreDisk(name, "") }),
		applyToNodes(nodes, d.Injector.Start),
	)
}

// mountWrongDisks runs nodes on old or empty disks for a while, and then on their own again. The other
// members of their group run meanwhile.
func (d *domain) mountWrongDisks(ctx, load context.Context, kind string, nodes []*cluster.Node, isOld bool) error {
	isWholeSet := nodes[0].Role == cluster.RoleOutbox && len(nodes) == len(d.nodes)
	if isOld {
		if err := d.copyOldDisks(ctx, nodes); err != nil {
			return err
		}
	} else if isWholeSet && nodes[0].Set != 0 {
		// A set without an entry would rightly begin on the empty disks, and the return of its own would lose them all.
		if err := d.createEntry(ctx, nodes[0].Set); err != nil {
			return err
		}
	}
	d.recordFault(kind, nodes[0].Name)
	if isWholeSet {
		d.recordFault(history.WrongOutboxDisks, nodes[0].Name)
	}
	var putBacks []func() error
	errs := []error{applyToNodes(nodes, d.Injector.Kill)}
	for _, node := range nodes {
		putBack, err := d.Injector.SetDiskAside(node.Name)
		if err != nil {
			return err
		}
		putBacks = append(putBacks, putBack)
		if isOld {
			errs = append(errs, d.Injector.RestoreDisk(node.Name, ""))
		}
	}
	errs = append(errs, applyToNodes(d.nodes, d.Injector.Start))
	if isWholeSet {
		// A set that has lost all of its disks exits instead of starting a new history.
		for _, node := range nodes {
			d.Injector.SetState(node.Name, injector.MayExit)
		}
	}
	_ = wait.Sleep(load, drawDuration(d.random, 3*d.Interval))
	errs = append(errs, applyToNodes(nodes, d.Injector.Kill))
	for _, putBack := range putBacks {
		errs = append(errs, putBack())
	}
	errs = append(errs, applyToNodes(nodes, d.Injector.Start), d.waitForRecovery(ctx))
	if isWholeSet {
		d.recordFault(history.RightOutboxDisks, nodes[0].Name)
	}
	return errors.Join(errs...)
}

// copyOldDisks copies the disks of nodes, and waits until a later generation is published. Without that evidence nobody
// could tell the copies from the current disks. For a set outside the sequencer's, a generation is evidence only if it
// has an entry of that set.
func (d *domain) copyOldDisks(ctx context.Context, nodes []*cluster.Node) error {
	if err := applyToNodes(nodes, func(name string) error { return d.Injector.CopyDisk(ctx, name) }); err != nil {
		return err
	}
	if nodes[0].Role == cluster.RoleOutbox && nodes[0].Set != 0 {
		if err := d.createEntry(ctx, nodes[0].Set); err != nil {
			return err
		}
	}
	return d.waitForPublication(ctx)
}

// createEntry returns once a cut covers a new entry of set, which opens a stream that no client uses.
func (d *domain) createEntry(ctx context.Context, set int) error {
	streamCount := 0
	return wait.Poll(ctx, pollInterval, 2*d.RecoveryTimeout, func() error {
		connection, err := d.Dialer.Dial(d.nodes[d.random.IntN(len(d.nodes))].Name)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, adminTimeout)
		defer cancel()
		streamCount++
		request := &genpinv1.OpenStreamRequest{Stream: fmt.Sprint("fault-schedule-", streamCount)}
		state, err := genpinv1.NewAppendServiceClient(connection).OpenStream(ctx, request)
		if err == nil && d.Config.Outbox.GetPartitionSet(int(state.Partition)) != set {
			err = fmt.Errorf("stream %q is in partition %d, expected one of set %d", state.Stream, state.Partition, set)
		}
		return err
	})
}
