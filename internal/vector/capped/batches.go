package capped

import (
	"context"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

const (
	// batchItemCount items take about a millisecond, after which a worker lets other goroutines run.
	batchItemCount = 16
	// Background work uses one of every processorsPerWorker processors.
	processorsPerWorker = 4
)

// runBatches calls run, on a share of the processors, for disjoint ranges that cover [0, itemCount).
// It returns the first error of run or of ctx.
func runBatches(ctx context.Context, itemCount int, run func(first, end int) error) error {
	return RunUrgentBatches(ctx, itemCount, isNeverUrgent, run)
}

// RunUrgentBatches is like runBatches, but uses every processor until isUrgent returns false.
func RunUrgentBatches(ctx context.Context, itemCount int, isUrgent func() bool, run func(first, end int) error) error {
	return runWorkers(ctx, (itemCount+batchItemCount-1)/batchItemCount, isUrgent, func(batch int) error {
		return run(batch*batchItemCount, min((batch+1)*batchItemCount, itemCount))
	})
}

// runItems is runBatches for items that are long enough by themselves.
func runItems(ctx context.Context, itemCount int, run func(item int) error) error {
	return runWorkers(ctx, itemCount, isNeverUrgent, run)
}

func isNeverUrgent() bool { return false }

func runWorkers(ctx context.Context, itemCount int, isUrgent func() bool, run func(item int) error) error {
	workers, workerContext := errgroup.WithContext(ctx)
	var claimedCount atomic.Int64
	processorCount := runtime.GOMAXPROCS(0)
	for worker := range min(processorCount, itemCount) {
		isPermanent := worker < max(processorCount/processorsPerWorker, 1)
		workers.Go(func() error {
			for workerContext.Err() == nil && (isPermanent || isUrgent()) {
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
