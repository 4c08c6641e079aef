// Package bench loads a cluster, drives it with open-loop traffic through the Go client, and checks every answer.
//
// A run is an initial load followed by one step per read rate. With several workers, each runs the same
// sequence on its share, and they wait for each other between the phases.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/bilmora/genpin/internal/bench/check"
	"github.com/bilmora/genpin/internal/bench/mesh"
	"github.com/bilmora/genpin/internal/bench/profile"
	"github.com/bilmora/genpin/internal/bench/source"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// searchSampleCount is the number of searches per step, over all workers, that are checked by brute force.
	searchSampleCount = 1000
	// versionMargin is how much longer than the cluster the model retains a generation.
	versionMargin = 45 * time.Second
	// checkInterval is the period of the checker and of the exchange of receipts.
	checkInterval     = 20 * time.Millisecond
	connectionTimeout = 5 * time.Minute
	maxWorkerCount    = 127
)

// Options configures a run.
type Options struct {
	Profile *profile.Profile
	// Seed 0 selects a random seed.
	Seed uint64
	// Duration is the measured time of each step, after its warm-up.
	Duration time.Duration
	// IsControl reads each shard at its own newest durable generation instead of through a gateway.
	IsControl bool
	// Fault, if set, runs on worker 0 beside the load of each step after the first FaultFreeStepCount.
	Fault              Fault
	FaultFreeStepCount int

	// ConfigPath names the cluster file of a new cluster with initial_load. If it is empty, Run starts a
	// local cluster of Binary in a new subdirectory of DataDirectory, which it removes unless KeepsData is set.
	ConfigPath    string
	Binary        string
	DataDirectory string
	KeepsData     bool
	ServerCPUs    []int
	// Platform runs the local cluster. nil is this machine.
	Platform supervisor.Platform

	// WorkerAddresses has the address of every worker, or is empty for a single one.
	WorkerAddresses []string
	WorkerIndex     int
	// Site names the site of this worker's machine, under which its reads are reported. All workers set it, or none.
	Site string

	// ProfiledNodes write a CPU profile of each step to ProfileDirectory.
	ProfiledNodes    []string
	ProfileDirectory string
	// HasDetails adds the timeline and each node's usage to the results.
	HasDetails bool
	Logger     *slog.Logger
}

func (o *Options) getWorkerCount() int { return max(len(o.WorkerAddresses), 1) }

func (o *Options) validate() error {
	switch workerCount := o.getWorkerCount(); {
	case o.Duration < time.Second:
		return fmt.Errorf("duration is %v: expected at least 1s", o.Duration)
	case o.FaultFreeStepCount < 0 || o.FaultFreeStepCount >= len(o.Profile.ReadsPerSecond):
		return fmt.Errorf("the number of fault-free rates is %d: expected 0 to %d", o.FaultFreeStepCount, len(o.Profile.ReadsPerSecond)-1)
	case workerCount > maxWorkerCount:
		return fmt.Errorf("there are %d workers: expected at most %d", workerCount, maxWorkerCount)
	case o.WorkerIndex < 0 || o.WorkerIndex >= workerCount:
		return fmt.Errorf("the worker index is %d: expected 0 to %d", o.WorkerIndex, workerCount-1)
	case workerCount > 1 && o.ConfigPath == "":
		return fmt.Errorf("%d workers need a cluster file", workerCount)
	}
	return nil
}

// run is the state of one worker that lasts across steps.
type run struct {
	*target
	options      Options
	startTime    time.Time
	mesh         *mesh.Mesh
	dataset      *source.Dataset
	checker      *check.Checker
	writer       *writer
	loadDuration time.Duration
}

// getTime reads the run's monotonic clock.
func (r *run) getTime() time.Duration { return time.Since(r.startTime) }

// Run performs the benchmark and passes each step's result, merged over all workers, to report.
// It fails after a step with a violation or a failure.
func Run(ctx context.Context, options Options, report func(*Result)) (err error) {
	if err := options.validate(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	r := &run{options: options, startTime: time.Now()}
	if r.target, err = openTarget(ctx, options, cancel); err != nil {
		return err
	}
	defer func() {
		// The end of ctx, such as by a node's exit, explains whatever failed after it.
		err = errors.Join(cmp.Or(context.Cause(ctx), err), r.close())
	}()
	if len(options.ServerCPUs) > 0 {
		shortenTimeSlices() // the generator has few CPUs, and the servers have started
	}
	if err := r.joinWorkers(ctx); err != nil {
		return err
	}
	defer r.mesh.Close()
	openGeneration, err := r.loadCluster(ctx)
	if err != nil {
		return fmt.Errorf("initial load: %w", err)
	}
	r.checker = check.New(r.dataset, check.Options{
		OpenGeneration: openGeneration, LeaseTTL: r.Config.LeaseTTL, VersionWindow: r.Config.GetRetentionWindow() + versionMargin,
		SampleCount: (searchSampleCount + r.mesh.GetPeerCount()) / options.getWorkerCount(), PeerCount: r.mesh.GetPeerCount(), Now: r.getTime,
	})
	r.mesh.SetUpdateHandler(r.checker.ImportUpdate)
	if r.writer, err = newWriter(ctx, r); err != nil {
		return err
	}
	defer r.writer.close()
	if err := r.mesh.Synchronize(ctx); err != nil {
		return err
	}
	defer r.startBackgroundTasks(ctx)()
	return r.runSteps(ctx, report)
}

func (r *run) runSteps(ctx context.Context, report func(*Result)) error {
	for index, rate := range r.options.Profile.ReadsPerSecond {
		result, err := r.runStep(ctx, index, rate)
		if err != nil {
			return err
		}
		if !result.IsValid {
			r.options.Logger.Warn("the run is invalid, because the generator sent its reads late",
				"schedule_lag_p99_ms", result.ScheduleLagP99Ms, "limit", maxScheduleLag)
		}
		report(result)
		if result.ViolationCount > 0 || len(result.Failures) > 0 {
			return fmt.Errorf("%d violations and %d failures with seed %d", result.ViolationCount, len(result.Failures), result.Seed)
		}
	}
	return nil
}

// joinWorkers connects to the other workers and adopts the seed of worker 0.
func (r *run) joinWorkers(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, connectionTimeout)
	defer cancel()
	options := &r.options
	workload := *options.Profile
	workload.VectorSet = nil // the path may differ between machines
	fingerprint := fmt.Sprintf("%s %q %v %v %v %+v", r.Config.ClusterID, r.siteNames, options.WorkerAddresses, options.Duration, options.IsControl, workload)
	if r.mesh, err = mesh.Connect(ctx, options.WorkerAddresses, options.WorkerIndex, fingerprint); err != nil {
		return err
	}
	seeds, err := mesh.Gather(ctx, r.mesh, cmp.Or(options.Seed, 1+rand.Uint64N(1<<32)))
	if err != nil {
		r.mesh.Close()
		return err
	}
	options.Seed = seeds[0]
	options.Logger.Info("starting", "profile", options.Profile.Name, "seed", options.Seed)
	r.dataset = source.NewDataset(options.Profile, options.Seed)
	return nil
}

// startBackgroundTasks runs the checker, the exchange of receipts and the watch of publications.
func (r *run) startBackgroundTasks(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	repeat := func(task func()) {
		tasks.Go(func() {
			for wait.Sleep(ctx, checkInterval) == nil {
				task()
			}
		})
	}
	tasks.Go(func() {
		if r.options.Platform == nil {
			prepareCheckerThread()
		}
		for wait.Sleep(ctx, checkInterval) == nil {
			r.checker.Advance()
		}
	})
	repeat(func() { r.mesh.SendUpdate(ctx, r.checker.ExportUpdate()) })
	repeat(r.writer.measureVisibility)
	// The watch ends with an error while no gateway serves. Reads report that, so it is only restarted.
	for index, site := range r.Sites {
		recordPublication := func(generation uint64) {
			r.checker.RecordPublication(generation)
			r.writer.recordPublication(index, generation)
		}
		repeat(func() { _ = site.client.WatchGenerations(ctx, recordPublication) })
	}
	return func() {
		cancel()
		tasks.Wait()
	}
}

// waitUntil polls condition, and reports whether it became true within timeout.
func waitUntil(ctx context.Context, timeout time.Duration, condition func() bool) bool {
	for deadline := time.Now().Add(timeout); !condition(); {
		if time.Now().After(deadline) || wait.Sleep(ctx, checkInterval) != nil {
			return false
		}
	}
	return true
}
