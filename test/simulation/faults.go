package simulation

import (
	"context"
	"slices"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/bilmora/genpin/internal/fault/faultpb"
	"github.com/bilmora/genpin/test/simulation/simdisk"
)

// applyToNodes calls action for all nodes concurrently.
func (c *Cluster) applyToNodes(nodes []string, action func(name string) error) {
	c.T.Helper()
	var group errgroup.Group
	for _, name := range c.ListNodes(nodes...) {
		group.Go(func() error { return action(name) })
	}
	require.NoError(c.T, group.Wait())
}

// Start starts those of the nodes that are not running. It does not wait for them.
func (c *Cluster) Start(nodes ...string) {
	c.T.Helper()
	c.applyToNodes(nodes, func(name string) error { return c.Supervisor.Start(name) })
}

// IsRunning reports whether a node has a process.
func (c *Cluster) IsRunning(name string) bool { return c.Supervisor.GetPID(name) != 0 }

// Stop shuts the nodes down.
func (c *Cluster) Stop(nodes ...string) {
	c.T.Helper()
	c.applyToNodes(nodes, c.Supervisor.Stop)
}

// Kill ends the nodes' processes at one instant. Their peers notice at once, and their disks lose nothing.
func (c *Cluster) Kill(nodes ...string) {
	c.T.Helper()
	c.applyToNodes(nodes, func(name string) error { return c.kill(name, keepPageCache) })
}

// CutPower turns the nodes' machines off at one instant. Their peers are not told, and their disks keep a random part
// of the writes that were not synced, also those of a process that had ended before.
func (c *Cluster) CutPower(nodes ...string) {
	c.T.Helper()
	c.applyToNodes(nodes, func(name string) error { return c.kill(name, losePower) })
}

func (c *Cluster) kill(name string, effect killEffect) error {
	return c.Platform.killWithEffect(name, effect, c.Supervisor.Kill)
}

// Pause suspends running nodes, as SIGSTOP does.
func (c *Cluster) Pause(nodes ...string) {
	c.T.Helper()
	c.applyToNodes(nodes, c.Supervisor.Pause)
}

// Resume ends Pause.
func (c *Cluster) Resume(nodes ...string) {
	c.T.Helper()
	c.applyToNodes(nodes, c.Supervisor.Resume)
}

// CopyDisk returns a snapshot of a node's disk, as a power loss would leave it. The node may be running.
func (c *Cluster) CopyDisk(name string) *simdisk.Disk {
	m := c.Platform.getMachine(name)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.disk.LosePower(nil)
}

// SwapDisk gives a node that is not running a copy of disk, and returns the disk that it had. An old disk is a
// result of CopyDisk. A missing mount is simdisk.New(), and later the returned disk again.
func (c *Cluster) SwapDisk(name string, disk *simdisk.Disk) *simdisk.Disk {
	c.T.Helper()
	require.False(c.T, c.IsRunning(name), "node %s is running: expected it to be killed or stopped first", name)
	m := c.Platform.getMachine(name)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	previous := m.disk
	m.disk = disk.Clone()
	return previous
}

// EraseDisks gives nodes that are not running empty disks.
func (c *Cluster) EraseDisks(nodes ...string) {
	c.T.Helper()
	for _, name := range c.ListNodes(nodes...) {
		c.SwapDisk(name, simdisk.New())
	}
}

// SetSyncDelay adds delay to every fsync of the nodes, also after a restart. 0 ends that.
func (c *Cluster) SetSyncDelay(delay time.Duration, nodes ...string) {
	c.T.Helper()
	for _, name := range c.ListNodes(nodes...) {
		c.Platform.SetSyncDelay(name, delay)
	}
}

// DropTraffic holds back what senders send to receivers, until Heal. It outlasts restarts.
func (c *Cluster) DropTraffic(senders, receivers []string) {
	c.T.Helper()
	for _, sender := range c.ListNodes(senders...) {
		for _, receiver := range c.ListNodes(receivers...) {
			from, to := c.Platform.getMachine(sender), c.Platform.getMachine(receiver)
			c.Platform.network.SetCut(from.Machine, to.Machine, true)
		}
	}
}

// Cut is DropTraffic in both directions.
func (c *Cluster) Cut(side, otherSide []string) {
	c.T.Helper()
	c.DropTraffic(side, otherSide)
	c.DropTraffic(otherSide, side)
}

// Isolate cuts the nodes off from all others, but not from each other, the clients or the bucket.
func (c *Cluster) Isolate(nodes ...string) {
	c.T.Helper()
	isolated := c.ListNodes(nodes...)
	isIsolated := func(name string) bool { return slices.Contains(isolated, name) }
	c.Cut(isolated, slices.DeleteFunc(c.ListNodes("all"), isIsolated))
}

// Heal ends every DropTraffic, Cut and Isolate.
func (c *Cluster) Heal() { c.Platform.network.Heal() }

// SetRoundTrip adds roundTrip to the paths between two sites, each a list of nodes. 0 ends that.
func (c *Cluster) SetRoundTrip(site, otherSite []string, roundTrip time.Duration) {
	c.T.Helper()
	for _, name := range c.ListNodes(site...) {
		for _, otherName := range c.ListNodes(otherSite...) {
			c.Platform.SetRoundTrip(name, otherName, roundTrip)
		}
	}
}

// SetFaults calls the FaultService of running nodes: full or stalled disks, clock steps, failpoints. These faults end
// with the process.
func (c *Cluster) SetFaults(request *faultpb.SetFaultsRequest, nodes ...string) {
	c.T.Helper()
	for _, name := range c.ListNodes(nodes...) {
		c.WaitUntil(RecoveryTimeout, func(ctx context.Context) error {
			// A failpoint can end the process before it has answered.
			if _, err := c.Supervisor.SetFaults(ctx, name, request); c.IsRunning(name) {
				return err
			}
			return nil
		})
	}
}
