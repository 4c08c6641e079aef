package bench

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/bench/mesh"
	"github.com/bilmora/genpin/internal/bench/source"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// loadBlockSize is the number of customers or documents in a transaction of the initial load.
	loadBlockSize      = 100
	maxLoadStreamCount = 12
	// loadStallTimeout is how long the initial load may make no progress.
	loadStallTimeout = 3 * time.Minute
	progressInterval = 10 * time.Second
)

// loadCluster appends this worker's share of the data set, opens the cluster, and waits until every
// replica has applied the load. It returns the first published generation.
func (r *run) loadCluster(ctx context.Context) (openGeneration uint64, err error) {
	startTime := time.Now()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stallTimer := time.AfterFunc(loadStallTimeout, func() { cancel(fmt.Errorf("no progress for %v", loadStallTimeout)) })
	defer stallTimer.Stop()
	defer func() {
		if ctx.Err() != nil {
			err = context.Cause(ctx)
		}
	}()
	if _, err := r.Client.ExtendSchema(ctx, r.dataset.BuildSchema()); err != nil {
		return 0, fmt.Errorf("extend the schema: %w", err)
	}
	if err := r.appendInitialData(ctx, stallTimer); err != nil {
		return 0, err
	}
	stallTimer.Stop()
	if err := r.mesh.Synchronize(ctx); err != nil {
		return 0, err
	}
	if r.options.WorkerIndex == 0 {
		r.options.Logger.Info("appended the initial load", "elapsed", time.Since(startTime).Round(time.Millisecond))
		if openGeneration, err = r.openCluster(ctx, stallTimer); err != nil {
			return 0, err
		}
		stallTimer.Stop()
		if err := r.waitForIndex(ctx); err != nil {
			return 0, err
		}
	}
	generations, err := mesh.Gather(ctx, r.mesh, openGeneration)
	if err != nil {
		return 0, err
	}
	r.loadDuration = time.Since(startTime)
	r.options.Logger.Info("loaded", "generation", generations[0], "elapsed", r.loadDuration.Round(time.Millisecond))
	return generations[0], nil
}

func (r *run) appendInitialData(ctx context.Context, stallTimer *time.Timer) error {
	p, workerCount := r.options.Profile, r.options.getWorkerCount()
	blockCount := (p.CustomerCount + p.DocumentCount + loadBlockSize - 1) / loadBlockSize
	// The outbox is the limit, so all workers together need only enough streams to keep every partition busy.
	// Each worker has equally many on each partition, because the busiest outbox set ends the load.
	streamCount := min(runtime.GOMAXPROCS(0), max(maxLoadStreamCount/workerCount, 3))
	partitionCount := r.Config.Outbox.PartitionCount
	streamCount = (streamCount + partitionCount - 1) / partitionCount * partitionCount
	var takenCount, lastLogTime atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for stream := range streamCount {
		group.Go(func() error {
			producer, err := r.openProducer(ctx, r.Client, fmt.Sprint("load-", r.options.WorkerIndex), stream)
			if err != nil {
				return err
			}
			defer producer.Close()
			var writes []source.Write
			for {
				block := int(takenCount.Add(1)-1)*workerCount + r.options.WorkerIndex
				if block >= blockCount {
					return producer.Flush(ctx)
				}
				writes = writes[:0]
				for i := block * loadBlockSize; i < min((block+1)*loadBlockSize, p.CustomerCount+p.DocumentCount); i++ {
					if i < p.DocumentCount {
						writes = append(writes, source.Write{Key: source.NewKey(source.KindDocument, uint32(i), 0, 0)})
					} else {
						writes = r.dataset.AppendInitialCustomer(writes, uint32(i-p.DocumentCount))
					}
				}
				if err := producer.Submit(ctx, r.dataset.BuildInitialEvents(writes), nil, nil); err != nil {
					return err
				}
				stallTimer.Reset(loadStallTimeout)
				if period := int64(r.getTime() / progressInterval); lastLogTime.Swap(period) < period {
					r.options.Logger.Info("loading", "percent", 100*block/blockCount)
				}
			}
		})
	}
	return group.Wait()
}

func (r *run) openCluster(ctx context.Context, stallTimer *time.Timer) (generation uint64, err error) {
	stallTimer.Reset(loadStallTimeout)
	opened, err := r.Client.OpenCluster(ctx)
	if err != nil {
		return 0, fmt.Errorf("open the cluster: %w", err)
	}
	replicaCount := len(slices.DeleteFunc(r.Config.ListNodes(), func(spec *cluster.Node) bool { return spec.Role != cluster.RoleStore }))
	for highestSum := uint64(0); wait.Sleep(ctx, 100*time.Millisecond) == nil; {
		status, _ := r.Client.GetStatus(ctx) // a failure that lasts is a stall
		for _, coordinator := range status.GetCoordinators() {
			readyCount, durableSum := summarizeReplicas(coordinator.Replicas, opened.Generation)
			if readyCount >= replicaCount && coordinator.Publication.GetPublishedGeneration() >= opened.Generation {
				return opened.Generation, nil
			}
			if durableSum > highestSum {
				highestSum = durableSum
				stallTimer.Reset(loadStallTimeout)
			}
		}
	}
	return 0, ctx.Err()
}

// summarizeReplicas counts the in-sync replicas that have reached generation, and sums the progress towards it.
func summarizeReplicas(replicas []*genpinv1.ReplicaStatus, generation uint64) (readyCount int, durableSum uint64) {
	for _, replica := range replicas {
		durableSum += min(replica.Report.GetDurableGeneration(), generation)
		if replica.IsInSync && replica.Report.GetDurableGeneration() >= generation {
			readyCount++
		}
	}
	return readyCount, durableSum
}
