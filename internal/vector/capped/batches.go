package capped

import (
	"context"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

const (
	// batchItemCount items take about a millisecond, after which a worker lets other goroutines run.
	batchItemCount = 64
	// Background work uses one of every processorsPerWorker processors.
	processorsPerWorker = 4
)

// RunBatches calls run, on a share of the processors, for disjoint ranges that cover [0, itemCount).
// It returns the first error of run or of ctx.
func RunBatches(ctx context.Context, itemCount int, run func(first, end int) error) error {
	return runItems(ctx, (itemCount+batchItemCount-1)/batchItemCount, func(batch int) error {
		return run(batch*batchItemCount, min((batch+1)*batchItemCount, itemCount))
	})
}

// runItems is RunBatches for items that are long enough by themselves.
func runItems(ctx context.Context, itemCount int, run func(item int) error) error {
	workers, workerContext := errgroup.WithContext(ctx)
	var claimedCount atomic.Int64
	for range min(max(runtime.GOMAXPROCS(0)/processorsPerWorker, 1), itemCount) {
		workers.Go(func() error {
			for workerContext.Err() == nil {
				item := int(claimedCount.Add(1)) - 1
				if item >= itemCount {
					break
				}
				if err := run(item); err != nil {
					return err
				}
				runtime.Gosched()
			}
			return nil
		})
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// yieldProcessor lets other goroutines run, and returns the error of ctx.
func yieldProcessor(ctx context.Context) error {
	runtime.Gosched()
	return ctx.Err()
}
