package simulation_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/test/simulation"
	"github.com/bilmora/genpin/test/simulation/simdisk"
)

// appendAtNode sends one append to the named outbox node, without a retry.
func appendAtNode(ctx context.Context, c *simulation.Cluster, name string) error {
	dialer, err := node.NewDialerOn(c.Platform, c.Config)
	require.NoError(c.T, err)
	defer dialer.Close()
	connection, err := dialer.Dial(name)
	require.NoError(c.T, err)
	event := &genpinv1.Event{Change: &genpinv1.Event_PutNode{PutNode: &genpinv1.PutNode{Id: "direct", Type: "customer"}}}
	_, err = genpinv1.NewAppendServiceClient(connection).Append(ctx, &genpinv1.AppendRequest{
		Transactions: []*genpinv1.Transaction{{Events: []*genpinv1.Event{event}}},
	})
	return err
}

// HISTORY_MISMATCH would end a producer, although the other members serve.
func TestIsolatedDiskFromBeforeTheGroupGrewLetsProducersFailOver(t *testing.T) {
	runMembershipScenario(t, cluster.Shape{}, func(c *lostMemberCluster) {
		c.requireService()
		disk := c.CopyDisk("outbox-0")
		c.requireService()
		waitForRestorableHead(c.Cluster)
		restoreRecord := copyRecordedViews(c.Cluster)
		c.addIndexed(1, 2)
		c.CutPower("outbox-0")
		c.SwapDisk("outbox-0", disk)
		c.Isolate("outbox-0")
		restoreRecord()
		c.Start("outbox-0")
		c.waitForLogLines("outbox-0", "outbox set 0 has old disks", 1)
		ctx, cancel := context.WithTimeout(c.T.Context(), 5*time.Second)
		defer cancel()
		err := appendAtNode(ctx, c.Cluster, "outbox-0")
		require.Equal(c.T, apierror.OutboxUnavailable, apierror.GetReason(err), err)
		require.ErrorContains(c.T, err, "has old disks")
	})
}

func TestGatewayLeavesRemovedMembersThatHaveReturned(t *testing.T) {
	for name, hasOldDisks := range map[string]bool{"empty disks": false, "old disks": true} {
		t.Run(name, func(t *testing.T) {
			runMembershipScenario(t, cluster.Shape{}, func(c *lostMemberCluster) {
				c.requireService()
				removed := listIndexed(0)
				disks := map[string]*simdisk.Disk{}
				for _, name := range removed {
					disks[name] = simdisk.New()
					if hasOldDisks {
						disks[name] = c.CopyDisk(name)
					}
				}
				for _, name := range removed {
					c.ReplaceMember(name, "new-"+name, "")
				}
				c.requireService()
				c.CutPower(removed...)
				c.CutPower("new-outbox-0", "new-coordinator-0", "gateway")
				for name, disk := range disks {
					c.SwapDisk(name, disk)
				}
				// Nothing tells the removed members of their successors.
				c.Cut(removed, []string{"new-outbox-0", "new-coordinator-0", "feature", "graph", "document"})
				c.Start(removed...)
				c.Start("gateway")
				time.Sleep(3 * time.Second)
				c.Start("new-outbox-0", "new-coordinator-0")
				c.WaitUntilServing("gateway")
				c.WaitForOutput("read node-1 --omit-features", "", "acknowledged")
			})
		})
	}
}
