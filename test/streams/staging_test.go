package streams_test

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/fault/faultpb"
)

// Each part of a transaction sets one child of the root to the transaction's version, and adds 1 MiB of other nodes.
const (
	partCount      = 24
	fillersPerPart = 64
	fillerBytes    = 16 << 10
)

func (c *testCluster) stageVersion(producer *client.Producer, version int) {
	c.t.Helper()
	for part := range partCount {
		child := fmt.Sprint("child-", part)
		events := []*genpinv1.Event{newNode("root", ""), newEdge("root", child), newNode(child, strconv.Itoa(version))}
		for filler := range fillersPerPart {
			events = append(events, newNode(fmt.Sprint("filler-", part, "-", filler), strings.Repeat("x", fillerBytes)))
		}
		require.NoError(c.t, producer.Stage(c.ctx, events))
	}
}

// readVersion returns the version that every child has, or 0 before the first.
func (c *testCluster) readVersion(ctx context.Context, request *genpinv1.GetContextRequest) (int, error) {
	request.Walk = &genpinv1.WalkQuery{StartNodeId: "root", EdgeTypes: []string{"has"}}
	response, err := c.client.GetContext(ctx, request)
	if err != nil || len(response.Walk.GetSteps()) == 0 {
		return 0, err
	}
	countByVersion := map[string]int{}
	var version string
	for _, step := range response.Walk.Steps {
		version = step.Target.Properties.Fields["text"].GetStringValue()
		countByVersion[version]++
	}
	assert.Equal(c.t, map[string]int{version: partCount}, countByVersion, "generation %d", response.Generation)
	return strconv.Atoi(version)
}

// startReaders checks default and bounded reads until stop is called.
func (c *testCluster) startReaders(forbiddenVersion int) (stop func()) {
	ctx, cancel := context.WithCancel(c.ctx)
	var group sync.WaitGroup
	var answerCount atomic.Int64
	for _, maxStaleness := range []*durationpb.Duration{nil, durationpb.New(time.Minute)} {
		group.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
				if version, err := c.readVersion(ctx, &genpinv1.GetContextRequest{MaxStaleness: maxStaleness}); err == nil {
					assert.NotEqual(c.t, forbiddenVersion, version)
					answerCount.Add(1)
				}
			}
		})
	}
	return func() {
		cancel()
		group.Wait()
		assert.Positive(c.t, answerCount.Load())
	}
}

// startCommit returns a function that waits until version is visible.
func (c *testCluster) startCommit(producer *client.Producer, version int) (waitUntilVisible func()) {
	var receipt *genpinv1.AppendResponse
	require.NoError(c.t, producer.Commit(c.ctx, []byte{byte(version)}, func(response *genpinv1.AppendResponse, _ error) { receipt = response }))
	return func() {
		require.NoError(c.t, producer.Flush(c.ctx))
		c.waitUntil("the transaction is published", func() bool {
			visible, err := c.readVersion(c.ctx, &genpinv1.GetContextRequest{SessionToken: receipt.SessionToken})
			require.True(c.t, err != nil || visible == version, "version %d is visible after the commit of %d", visible, version)
			return err == nil
		})
	}
}

func TestLargeTransactionIsAtomicThroughFailovers(t *testing.T) {
	c := startCluster(t, replicatedShape, func(config *cluster.Config) { config.FaultInjection = true })
	const abandonedVersion = 99
	defer c.startReaders(abandonedVersion)()
	abandoned := c.openProducer("scores")
	c.stageVersion(abandoned, abandonedVersion)
	require.NoError(t, abandoned.Flush(c.ctx))
	require.ErrorIs(t, abandoned.Submit(c.ctx, []*genpinv1.Event{newNode("n", "")}, nil, nil), client.ErrTransactionStaged)
	receipt, err := c.client.Append(c.ctx, newNode("other", ""))
	require.NoError(t, err)
	_, err = c.readVersion(c.ctx, &genpinv1.GetContextRequest{SessionToken: receipt.SessionToken})
	require.NoError(t, err, "staged parts hold nobody back")

	producer := c.openProducer("scores")
	c.stageVersion(producer, 1)
	c.startCommit(producer, 1)()

	// The stores need about 3 s for a transaction, so every crash falls within its span.
	for _, replica := range c.Config.Stores.Graph.Replicas {
		_, err := c.SetFaults(c.ctx, replica.Name, &faultpb.SetFaultsRequest{ApplyRate: new(float64(partCount * fillersPerPart / 6))})
		require.NoError(t, err)
	}
	c.stageVersion(producer, 2)
	require.NoError(t, producer.Flush(c.ctx))
	coordinator, sequencer := c.findLeaders()
	waitUntilVisible := c.startCommit(producer, 2)
	time.Sleep(500 * time.Millisecond)
	c.crashNodes(coordinator, sequencer)
	waitUntilVisible()

	c.stageVersion(producer, 3)
	require.NoError(t, producer.Flush(c.ctx))
	waitUntilVisible = c.startCommit(producer, 3)
	time.Sleep(500 * time.Millisecond)
	c.crashNodes(listNames(c.Config.Coordinators)...)
	waitUntilVisible()

	state, err := c.client.GetStream(c.ctx, "scores")
	require.NoError(t, err)
	require.EqualValues(t, 4, state.NextSequence)
	require.Equal(t, []byte{3}, state.SourceCheckpoint)
}
