package restore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
)

func TestRestoredStreamFailsTheReadsOfItsDataUntilItReports(t *testing.T) {
	t.Parallel()
	c := startCluster(t, cluster.Shape{OutboxNodeCount: 1, CoordinatorCount: 1}, useFrequentBackups)
	reportProgress := func(producer *client.Producer) uint64 {
		marker, err := c.client.CreateSourceMarker(c.ctx)
		require.NoError(t, err)
		require.NoError(t, producer.ReportSourceProgress(c.ctx, marker))
		receipt, err := producer.Append(c.ctx, []*genpinv1.Event{newNode("contract", "")}, nil)
		require.NoError(t, err)
		return receipt.Generation
	}
	readWalk := func() error {
		_, err := c.client.GetContext(
			c.ctx,
			&genpinv1.GetContextRequest{Walk: &genpinv1.WalkQuery{StartNodeId: "contract"}},
		)
		return err
	}
	producer, err := c.client.OpenProducer(c.ctx, "crm", client.FollowSource(), client.MaxSourceLag(time.Hour))
	require.NoError(t, err)
	c.waitForArchive(reportProgress(producer))
	producer.Close()
	c.loseDisks()

	// This reads features, which the stream has not written.
	c.startRestored(c.runRestore(c.renameCluster("restored")))
	require.Equal(t, apierror.SourceLagging, apierror.GetReason(readWalk()))
	producer, err = c.client.OpenProducer(c.ctx, "crm")
	require.NoError(t, err)
	defer producer.Close()
	require.True(t, producer.GetResumeState().WriteSet.GetNodes())
	require.Equal(t, time.Hour, producer.GetResumeState().MaxSourceLag.AsDuration())
	c.waitUntil("the walk succeeds", func() bool {
		reportProgress(producer)
		return readWalk() == nil
	})
}
