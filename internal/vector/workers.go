package vector

import (
	"cmp"
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// A merge gets one more worker for each tailScanTimePerWorker that searches have lost by waiting for it, up to half of the processors.
	tailScanTimePerWorker = 100 * time.Millisecond
	// A loop has a range for each codeBytesPerRange of the merge's rows, and enough for its workers. Workers can join between ranges.
	codeBytesPerRange = 1 << 20
	maxRangeCount     = 64
	// yieldMultiplyAdds is the work between two yields of a worker: about 0.3 ms with AVX-512.
	yieldMultiplyAdds = 1 << 26
)

// workers runs the loops of one merge. That takes one goroutine unless something waits for the merge. See journal/index-warm-up.md.
type workers struct {
	index    *Index
	rowCount int
}

// getCount returns the number of goroutines that the merge should have now.
func (w workers) getCount() int {
	processorCount := runtime.GOMAXPROCS(0)
	if w.index.mergeWaiterCount.Load() > 0 && !w.index.isBeingSearched() {
		return processorCount
	}
	lostTime := time.Duration(-w.index.tailScanBudget.Load())
	return max(min(1+int(lostTime/tailScanTimePerWorker), processorCount/2), 1)
}

// runRanges calls run, possibly concurrently, for disjoint ranges that cover [0, itemCount). It returns the first error.
func (w workers) runRanges(itemCount int, run func(first, end int) error) error {
	rangeCount := min(w.rowCount*w.index.stride/codeBytesPerRange, maxRangeCount)
	rangeCount = min(max(rangeCount, w.getCount()), itemCount)
	var claimedCount atomic.Int64
	// runNextRange returns false if no range is left, or with an error.
	runNextRange := func() (bool, error) {
		next := int(claimedCount.Add(1)) - 1
		if next >= rangeCount {
			return false, nil
		}
		err := run(itemCount*next/rangeCount, itemCount*(next+1)/rangeCount)
		return err == nil, err
	}
	var helpers errgroup.Group
	runHelper := func() (err error) {
		start := time.Now()
		for hasRun := true; hasRun; {
			hasRun, err = runNextRange()
		}
		w.index.mergeHelperTime.Add(int64(time.Since(start)))
		return err
	}
	workerCount := 1
	for {
		for ; workerCount < min(w.getCount(), rangeCount); workerCount++ {
			helpers.Go(runHelper)
		}
		if hasRun, err := runNextRange(); !hasRun {
			return cmp.Or(err, helpers.Wait())
		}
	}
}

// parallelize is the Parallelizer of the searches that training makes.
func (w workers) parallelize(maxPartCount int, run func(part, partCount int)) {
	partCount := min(maxPartCount, w.getCount())
	_ = w.runRanges(partCount, func(first, end int) error {
		for part := first; part < end; part++ {
			run(part, partCount)
		}
		return nil
	})
}

// pacer lets waiting goroutines run during a merge, which could otherwise hold a processor for a 10 ms time slice.
type pacer struct {
	getError func() error
	work     int
}

func newPacer(ctx context.Context) pacer { return pacer{getError: ctx.Err} }

// pace accounts for multiplyAddCount operations. It returns the error of the context.
func (p *pacer) pace(multiplyAddCount int) error {
	p.work += multiplyAddCount
	if p.work >= yieldMultiplyAdds {
		p.work = 0
		runtime.Gosched()
	}
	return p.getError()
}
