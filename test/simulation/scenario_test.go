package simulation_test

import (
	"testing"
	"time"

	"github.com/bilmora/genpin/test/simulation"
	"github.com/bilmora/genpin/test/simulation/simdisk"
)

func TestPowerLossOfAllNodes(t *testing.T) {
	t.Parallel()
	simulation.Run(t, simulation.Options{}, func(c *simulation.Cluster) {
		c.Audit(func() {
			time.Sleep(4 * time.Second)
			c.CutPower("all")
			time.Sleep(time.Second)
			c.Start("all")
			c.WaitUntilServing("all")
			time.Sleep(2 * time.Second)
		})
	})
}

func TestOldDiskOnOneNodeOfEachRole(t *testing.T) {
	t.Parallel()
	simulation.Run(t, simulation.Options{UsesTLS: true}, func(c *simulation.Cluster) {
		c.Audit(func() {
			time.Sleep(2 * time.Second)
			names := []string{"outbox-0", "coordinator-0", "graph-0-0"}
			oldDisks := map[string]*simdisk.Disk{}
			for _, name := range names {
				oldDisks[name] = c.CopyDisk(name)
			}
			time.Sleep(2 * time.Second)
			c.Kill(names...)
			for _, name := range names {
				c.SwapDisk(name, oldDisks[name])
			}
			c.Start(names...)
			c.WaitUntilServing("all")
			time.Sleep(2 * time.Second)
		})
	})
}

func TestMissingMountOnAMajority(t *testing.T) {
	t.Parallel()
	simulation.Run(t, simulation.Options{}, func(c *simulation.Cluster) {
		c.Audit(func() {
			time.Sleep(3 * time.Second)
			names := []string{"outbox-0", "outbox-1", "coordinator-1", "coordinator-2"}
			c.CutPower(names...)
			unmountedDisks := map[string]*simdisk.Disk{}
			for _, name := range names {
				unmountedDisks[name] = c.SwapDisk(name, simdisk.New())
			}
			c.Start(names...)
			time.Sleep(8 * time.Second)
			c.Stop(names...)
			for _, name := range names {
				c.SwapDisk(name, unmountedDisks[name])
			}
			c.Start(names...)
			c.WaitUntilServing("all")
		})
	})
}
