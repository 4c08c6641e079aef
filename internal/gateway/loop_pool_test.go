package gateway

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

func TestOneStreamReadsThroughSeveralLoops(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		const loopCount = 4
		const readCount = 3 * submitBatchSize
		f := newFixtureWithLoops(t, loopCount)
		require.Eventually(t, func() bool { return f.sumMetric("loops") == loopCount }, testTimeout, 10*time.Millisecond)
		stream, err := f.client.StreamContexts(t.Context())
		require.NoError(t, err)
		for round := 1; round <= 2*loopCount; round++ {
			published := f.publish(newRoundEvents(round)...)
			// Only its own confirmation can tell a loop of the next generations.
			f.update(func() { f.isWatchFrozen = round >= loopCount })
			require.NoError(t, stream.Send(newRequestBatch(newFullRequest(), readCount)))
			for answerCount := 0; answerCount < readCount; {
				batch, err := stream.Recv()
				require.NoError(t, err)
				for _, result := range batch.Results {
					require.Nil(t, result.Error)
					require.Equal(t, published, result.Response.Generation)
					require.NoError(t, checkFullResponse(result.Response))
					answerCount++
				}
			}
		}
	})
}

func TestPoolStartsLoopsUnderLoadAndEndsThemAfterwards(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		f.publish(newRoundEvents(1)...)
		f.instances["gateway-0"].Stop()
		pools := make(chan *loopPool, 1)
		run := func(ctx context.Context, n *node.Node) error {
			return runGateway(ctx, n, newUnsentResults(), func(pool *loopPool) {
				pool.scaler.MaxCount = 3
				pools <- pool
			})
		}
		f.instances["gateway-0"] = nodetest.Start(t, f.config, "gateway-0", run, nil)
		f.instances["gateway-0"].WaitUntilServing()
		f.client = genpinv1.NewReadServiceClient(nodetest.Dial(t, f.config, "gateway-0"))
		pool := <-pools
		for range 2 {
			require.Eventually(t, func() bool {
				pool.listMembers()[0].driver.busyTime.Add(int64(time.Second))
				return len(*pool.selected.Load()) == 3
			}, testTimeout, 10*time.Millisecond)
			require.Eventually(t, func() bool {
				response, err := f.read(newFullRequest())
				if err != nil || checkFullResponse(response) != nil {
					t.Errorf("a read beside a change of the loops returned %v, %v", response, apierror.FromError(err))
				}
				members := pool.listMembers()
				if len(*pool.selected.Load()) == 1 {
					pool.updateMember(func() { members[len(members)-1].usedAt -= unusedLoopTimeout })
				}
				return len(members) == 1
			}, testTimeout, 10*time.Millisecond)
		}
	})
}

func TestLoopsKeepTheirReadsDuringAnOutageThatAffectsThemAll(t *testing.T) {
	pool := &loopPool{metrics: &metrics{loops: prometheus.NewGauge(prometheus.GaugeOpts{})}}
	pool.scaler.MinCount = 3
	pool.selected.Store(new([]*driver))
	for _, hasConfirmed := range []bool{true, true, false} {
		pool.members = append(pool.members, &poolMember{driver: new(driver), hasConfirmed: hasConfirmed})
	}
	countSelected := func(isFirstImpaired, areOthersImpaired bool) int {
		pool.updateMember(func() {
			pool.members[0].isImpaired = isFirstImpaired
			pool.members[1].isImpaired = areOthersImpaired
			pool.members[2].isImpaired = areOthersImpaired
		})
		return len(*pool.selected.Load())
	}
	require.Equal(t, 2, countSelected(false, false))
	require.Equal(t, 1, countSelected(false, true))
	require.Equal(t, 2, countSelected(true, true))
}

// K112
func TestReadPassesTheBurstOfAnotherCaller(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		const burstCount, maxLatency = 2000, 20 * time.Millisecond
		f := newFixture(t)
		f.publish(newRoundEvents(1)...)
		request := parseRequest(`{"walk": {"start_node_id": "ann"}}`)
		f.requireRead(request)
		f.update(func() { f.lookupTime = 2 * time.Millisecond })
		var burst sync.WaitGroup
		burst.Go(func() {
			results, err := f.readBatch(request, burstCount)
			assert.NoError(t, err)
			for _, result := range results {
				assert.Nil(t, result.Error)
			}
		})
		defer burst.Wait()
		for range 10 {
			time.Sleep(100 * time.Millisecond)
			start := time.Now()
			f.requireRead(request)
			require.LessOrEqual(t, time.Since(start), maxLatency)
		}
	})
}

func TestSpareLoopTakesOnlyLightCallersAsFarAsItHasRoom(t *testing.T) {
	pool := &loopPool{metrics: &metrics{loops: prometheus.NewGauge(prometheus.GaugeOpts{})}}
	first, second := new(driver), new(driver)
	pool.selected.Store(&[]*driver{first})
	pool.members = []*poolMember{{driver: first, hasConfirmed: true}, {driver: second, hasConfirmed: true}}
	c := new(caller)
	require.Same(t, first, pool.selectDriver(c, 0))
	require.Same(t, first, pool.selectDriver(c, burstReadCount))
	require.Same(t, first, pool.selectDriver(c, lightReadCount))

	pool.updateMember(func() { pool.members[1].readCount = maxSpareReads })
	require.Same(t, first, pool.selectDriver(c, 0))
	pool.updateMember(func() { pool.members[1].readCount = 0 })
	for range maxSpareSelections {
		require.Same(t, second, pool.selectDriver(c, 0))
	}
	require.Same(t, first, pool.selectDriver(c, 0))
}
