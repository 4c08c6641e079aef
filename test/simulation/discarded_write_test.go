package simulation_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/test/simulation"
)

// Set 1 keeps the write that a rollback of everything else has discarded, and its distance delays that write's next cut.
func runDiscardedWriteTest(t *testing.T, writeLaterValue func(context.Context, rollbackTest) error) {
	runRollbackTest(t, simulation.Options{Shape: cluster.Shape{OutboxSetCount: 2, PartitionCount: 4}}, func(r rollbackTest) {
		r.writeValue("old")
		time.Sleep(archiveDelay)
		old := r.copyImages()
		r.selectPartition(3).writeValue("discarded")
		r.Kill("all")
		old.disks["outbox-1"] = r.CopyDisk("outbox-1")
		r.rollBackEverything(old)
		r.SetRoundTrip([]string{"outbox-0"}, []string{"outbox-1"}, 100*time.Millisecond)
		r.Start("all")
		r.WaitUntil(simulation.RecoveryTimeout, func(ctx context.Context) error { return writeLaterValue(ctx, r) })

		// The cut of an append to partition 3 covers its earlier entries.
		marker := &genpinv1.Event{Change: &genpinv1.Event_PutNode{PutNode: &genpinv1.PutNode{Id: "marker", Type: "marker"}}}
		var appended *genpinv1.AppendResponse
		r.WaitUntil(simulation.RecoveryTimeout, func(ctx context.Context) (err error) {
			appended, err = r.selectPartition(3).appendEvent(ctx, marker)
			return err
		})
		r.requireValue("later", newValueRequest(appended.SessionToken, ""))
	})
}

func TestDiscardedWriteDoesNotOverwriteALaterOne(t *testing.T) {
	t.Parallel()
	for _, laterPartition := range []int{0, 2} {
		t.Run(fmt.Sprint("later write in partition ", laterPartition), func(t *testing.T) {
			runDiscardedWriteTest(t, func(ctx context.Context, r rollbackTest) error {
				_, err := r.selectPartition(laterPartition).appendValue(ctx, "later")
				return err
			})
		})
	}
}

func TestDiscardedWriteDoesNotOverwriteABackfillWithALaterMarker(t *testing.T) {
	runDiscardedWriteTest(t, func(ctx context.Context, r rollbackTest) error {
		marker, err := r.Client.CreateSourceMarker(ctx)
		if err != nil {
			return err
		}
		state := entityTest{r.Cluster}.beginOtherBackfill(&genpinv1.BeginBackfillRequest{Store: graphStore, Name: "later", SourceMarker: marker})
		_, err = r.Client.StageBackfillChunk(r.T.Context(), &genpinv1.BackfillChunk{
			Store: graphStore, BeginGeneration: state.BeginGeneration, Sequence: state.NextSequence,
			Events: []*genpinv1.Event{{Change: &genpinv1.Event_PutNode{PutNode: &genpinv1.PutNode{Id: "value", Type: "later"}}}},
		})
		require.NoError(r.T, err)
		return nil
	})
}
