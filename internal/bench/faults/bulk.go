package faults

import (
	"context"
	"fmt"
	"time"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/fault/faultpb"
	"github.com/bilmora/genpin/internal/wait"
)

// liveRatePeriod is how long a throttle first measures the live load.
const liveRatePeriod = 2 * time.Second

// limitEdgeCount scales a number of bulk edges down to a profile that has fewer.
func (e *execution) limitEdgeCount(count float64) int {
	return int(min(count, float64(e.Dataset.GetBulkEdgeCount())))
}

// measureApplyRate returns the mutations per second of the busiest host.
func (r *runner) measureApplyRate(ctx context.Context, replicas []*cluster.Node) (rate float64, err error) {
	err = waitUntil(ctx, func() error {
		before, err := r.listReplicaStatuses(ctx)
		if err != nil {
			return err
		}
		if err := wait.Sleep(ctx, liveRatePeriod); err != nil {
			return err
		}
		after, err := r.listReplicaStatuses(ctx)
		for _, spec := range replicas {
			var mutationCount uint64
			for _, key := range listReplicaKeys([]*cluster.Node{spec}) {
				first := before[key].GetReport()
				last := after[key].GetReport()
				if first != nil && last.GetAppliedMutationCount() > first.AppliedMutationCount {
					mutationCount += last.AppliedMutationCount - first.AppliedMutationCount
				}
			}
			rate = max(rate, float64(mutationCount)/liveRatePeriod.Seconds())
		}
		if err == nil && rate == 0 {
			err = fmt.Errorf("none of %v applies mutations", listNames(replicas))
		}
		return err
	})
	return rate, err
}

// throttleReplicas limits the apply rate to the live load of the busiest host, plus what applies the given number
// of edges in the given time.
func (e *execution) throttleReplicas(ctx context.Context, a arguments) (err error) {
	if a.duration <= 0 {
		return fmt.Errorf("the duration is %v: expected a positive one", a.duration)
	}
	if e.liveApplyRate == 0 {
		if e.liveApplyRate, err = e.measureApplyRate(ctx, a.nodes[0]); err != nil {
			return err
		}
	}
	e.spareApplyRate = float64(e.limitEdgeCount(a.number)) / scaleDuration(a.duration, e.timeFactor).Seconds()
	e.recordFigure("spare_edges_per_second", e.spareApplyRate)
	return forEachNode(a.nodes[0], func(spec *cluster.Node) error {
		shardShare := float64(len(spec.Shards)) / float64(e.Config.Stores.Graph.ShardCount)
		rate := e.liveApplyRate + shardShare*e.spareApplyRate
		return e.setFaults(ctx, &faultpb.SetFaultsRequest{ApplyRate: &rate}, spec)
	})
}

func (e *execution) appendEdges(ctx context.Context, a arguments) error {
	startTime := time.Now()
	_, err := e.AppendBulkEdges(ctx, e.limitEdgeCount(a.number))
	e.recordFigure("append_seconds", time.Since(startTime).Seconds())
	return err
}

// startBackfill runs a backfill in the background, until its last generation is published.
func (e *execution) startBackfill(ctx context.Context, a arguments) error {
	if err := e.backfill.Wait(); err != nil {
		return err
	}
	edgeCount, spareRate := e.limitEdgeCount(a.number), e.spareApplyRate
	e.backfill.Go(func() error {
		startTime := time.Now()
		state, err := e.RunBackfill(ctx, edgeCount)
		if err != nil {
			return err
		}
		if err := e.waitForGeneration(ctx, state.EndGeneration); err != nil {
			return err
		}
		seconds := time.Since(startTime).Seconds()
		e.recordFigure("backfill_edge_count", float64(edgeCount))
		e.recordFigure("backfill_seconds", seconds)
		if spareRate > 0 {
			e.recordFigure("spare_rate_used_percent", 100*float64(edgeCount)/seconds/spareRate)
		}
		return nil
	})
	return nil
}

func (e *execution) awaitBackfill(context.Context, arguments) error { return e.backfill.Wait() }
