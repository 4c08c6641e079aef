package simulation_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/test/simulation"
)

// sourceWorkload follows a source that writes nodes, at capture's rate, and reads its data without max_staleness.
type sourceWorkload struct {
	*simulation.Cluster
	isSourceStopped atomic.Bool
	// The reads that have succeeded, and those that have failed with SOURCE_LAGGING.
	answerCount, laggingCount atomic.Int64
}

func (w *sourceWorkload) readNode(ctx context.Context) error {
	_, err := w.Client.GetContext(ctx, &genpinv1.GetContextRequest{Walk: &genpinv1.WalkQuery{StartNodeId: "contract"}})
	return err
}

// startSourceWorkload returns once a read has succeeded. The workload runs until stop is called.
func startSourceWorkload(c *simulation.Cluster) (w *sourceWorkload, stop func()) {
	w = &sourceWorkload{Cluster: c}
	ctx, cancel := context.WithCancel(c.T.Context())
	producer, err := c.Client.OpenProducer(
		ctx,
		"crm",
		client.FollowSource(),
		client.DeclareWriteSet(&genpinv1.WriteSet{Nodes: true}),
	)
	require.NoError(c.T, err)
	var tasks sync.WaitGroup
	repeat := func(interval time.Duration, step func(context.Context)) {
		tasks.Go(func() {
			for wait.Sleep(ctx, interval) == nil {
				stepContext, cancelStep := context.WithTimeout(ctx, time.Second)
				step(stepContext)
				cancelStep()
			}
		})
	}
	repeat(500*time.Millisecond, func(ctx context.Context) {
		if marker, err := c.Client.CreateSourceMarker(ctx); err == nil && !w.isSourceStopped.Load() {
			_ = producer.ReportSourceProgress(ctx, marker)
		}
	})
	repeat(100*time.Millisecond, func(ctx context.Context) {
		_, _ = c.Client.Append(
			ctx,
			&genpinv1.Event{Change: &genpinv1.Event_DeleteNode{DeleteNode: &genpinv1.DeleteNode{Id: "other"}}},
		)
	})
	c.WaitUntil(simulation.RecoveryTimeout, w.readNode)
	repeat(20*time.Millisecond, func(ctx context.Context) {
		if err := w.readNode(ctx); err == nil {
			w.answerCount.Add(1)
		} else if apierror.GetReason(err) == apierror.SourceLagging {
			w.laggingCount.Add(1)
		}
	})
	return w, func() {
		cancel()
		producer.Close()
		tasks.Wait()
	}
}

// injectFaults calls check after each of a series of faults that leave the source alone.
func (w *sourceWorkload) injectFaults(check func(fault string)) {
	restart := func(downtime time.Duration, nodes ...string) {
		w.Kill(nodes...)
		time.Sleep(downtime)
		w.Start(nodes...)
		w.WaitUntilServing(nodes...)
		check(fmt.Sprint("a restart of ", nodes))
	}
	for _, name := range w.ListNodes("coordinator", "outbox") {
		restart(0, name)
	}
	restart(0, "coordinator")
	time.Sleep(2 * time.Second)
	restart(7*time.Second, "document")
	w.Pause("coordinator")
	time.Sleep(7 * time.Second)
	w.Resume("coordinator")
	time.Sleep(3 * time.Second)
	check("a pause of the coordinators")
	restart(7*time.Second, "outbox")
	time.Sleep(3 * time.Second)
	check("an outage of the outbox")
}

func TestFaultsOfTheClusterAreNoSourceLag(t *testing.T) {
	t.Parallel()
	simulation.Run(t, simulation.Options{}, func(c *simulation.Cluster) {
		w, stop := startSourceWorkload(c)
		defer stop()
		w.injectFaults(func(fault string) { assert.Zero(c.T, w.laggingCount.Swap(0), "after %s", fault) })
		c.WaitUntil(simulation.RecoveryTimeout, w.readNode)
	})
}

func TestStoppedSourceStaysUnreadableThroughFaults(t *testing.T) {
	t.Parallel()
	simulation.Run(t, simulation.Options{}, func(c *simulation.Cluster) {
		w, stop := startSourceWorkload(c)
		defer stop()
		w.isSourceStopped.Store(true)
		time.Sleep(6 * time.Second)
		w.answerCount.Store(0)
		w.injectFaults(func(fault string) { assert.Zero(c.T, w.answerCount.Swap(0), "after %s", fault) })
		require.Positive(c.T, w.laggingCount.Load())
		w.isSourceStopped.Store(false)
		c.WaitUntil(simulation.RecoveryTimeout, w.readNode)
	})
}

// K1329: no read gets a lagging stream's first write to a group as fresh, whatever the stream has declared.
func TestFirstWriteToAGroupHasTheLagOfItsStream(t *testing.T) {
	t.Parallel()
	for _, options := range [][]client.ProducerOption{nil, {client.DeclareWriteSet(&genpinv1.WriteSet{Nodes: true})}} {
		simulation.Run(t, simulation.Options{}, func(c *simulation.Cluster) {
			const lag = 3 * time.Second
			ctx := c.T.Context()
			schema := &genpinv1.Schema{}
			for index := range 30 {
				schema.FeatureGroups = append(schema.FeatureGroups, &genpinv1.FeatureGroupSchema{Name: fmt.Sprint("group-", index)})
			}
			_, err := c.Client.ExtendSchema(ctx, schema)
			require.NoError(c.T, err)
			producer, err := c.Client.OpenProducer(ctx, "crm", append(options, client.FollowSource(), client.MaxSourceLag(time.Hour))...)
			require.NoError(c.T, err)
			defer producer.Close()
			_, err = producer.Append(ctx, []*genpinv1.Event{{Change: &genpinv1.Event_DeleteNode{DeleteNode: &genpinv1.DeleteNode{Id: "ann"}}}}, nil)
			require.NoError(c.T, err)
			time.Sleep(time.Second)
			marker, err := c.Client.CreateSourceMarker(ctx)
			require.NoError(c.T, err)
			require.NoError(c.T, producer.ReportSourceProgress(ctx, marker))
			time.Sleep(lag)
			readGroup := func(name, sessionToken string) error {
				_, err := c.Client.GetContext(ctx, &genpinv1.GetContextRequest{
					Features:     &genpinv1.FeatureQuery{EntityId: "ann", Groups: []string{name}},
					SessionToken: sessionToken, MaxStaleness: durationpb.New(lag / 3),
				})
				return err
			}
			for index, group := range schema.FeatureGroups[1:] {
				put := &genpinv1.Event_PutFeatures{PutFeatures: &genpinv1.PutFeatures{EntityId: "ann", Group: group.Name}}
				receipt, err := producer.Append(ctx, []*genpinv1.Event{{Change: put}}, nil)
				require.NoError(c.T, err)
				if index%2 == 0 {
					require.NoError(c.T, readGroup("group-0", receipt.SessionToken), "the stream has not written that group")
				}
				err = readGroup(group.Name, receipt.SessionToken)
				require.Equal(c.T, apierror.StalenessExceeded, apierror.GetReason(err), err)
			}
		})
	}
}
