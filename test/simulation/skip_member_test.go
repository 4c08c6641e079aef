package simulation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/bilmora/genpin/test/simulation"
)

// Two of five disks count as lost: the empty one, and that of the skipped leader, which is only cut off.
func TestSkippedLeaderOfFiveReturnsWithItsDisk(t *testing.T) {
	t.Parallel()
	shape := simulation.DefaultShape
	shape.OutboxNodeCount = 5
	simulation.Run(t, simulation.Options{Shape: shape}, func(c *simulation.Cluster) {
		c.Audit(func() {
			time.Sleep(time.Second)
			skipped := waitForGroupLeader(c, "sequencer", "", time.Second).name
			others := slices.DeleteFunc(c.ListNodes("outbox"), func(name string) bool { return name == skipped })
			emptied := others[0]
			// The last acknowledgements that the leader gets are those of the disk that is then lost.
			c.Cut([]string{skipped}, others[1:])
			time.Sleep(100 * time.Millisecond)
			c.CutPower(emptied)
			c.Isolate(skipped)
			c.EraseDisks(emptied)
			c.Start(emptied)
			c.WaitForOutput("skip-member "+skipped, "", emptied)
			c.WaitUntilServing(others...)
			time.Sleep(time.Second)
			c.Heal()
			c.WaitUntilServing("all")
		})
	})
}
