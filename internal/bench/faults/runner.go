package faults

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bilmora/genpin/internal/bench"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/injector"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// livenessTimeout is how long any awaited condition may take.
	livenessTimeout = 3 * time.Minute
	pollInterval    = 20 * time.Millisecond
	// randomLabel separates the schedule's random numbers from those of the load.
	randomLabel = 0xfa17 << 32
)

// runner runs one schedule during one step.
type runner struct {
	*bench.Step
	*observer
	schedule *Schedule
	logger   *slog.Logger
	dialer   *node.Dialer
	injector *injector.Injector
	figures  figureSet
	// capacity is the most reads per second that the first overload found, or 0.
	capacity float64
}

// execution is one run of a scenario.
type execution struct {
	*runner
	plannedScenario
	// round has this scenario and those that run beside it.
	round     []plannedScenario
	random    *rand.Rand
	variables map[string][]*cluster.Node
	// logOffsets has the size of each node's log at the start of the round.
	logOffsets map[*cluster.Node]int64
	lease      bench.Lease
	siteFaults siteFaults
	// measurement is open from begin-measurement to end-measurement.
	measurement *window
	// liveApplyRate is the mutations per second of the busiest host before the first throttle.
	liveApplyRate float64
	// spareApplyRate is the mutations per second that the last throttle left for bulk work, over all shards.
	spareApplyRate float64
	backfill       errgroup.Group
}

// NewFault returns the hook that runs the schedule. If NeedsLocalCluster, the benchmark must start the cluster.
func (s *Schedule) NewFault(logger *slog.Logger) bench.Fault {
	return func(ctx context.Context, step *bench.Step) error {
		dialer, err := node.NewDialerOn(step.Platform, step.Config)
		if err != nil {
			return err
		}
		defer dialer.Close()
		for _, spec := range step.ListNodes() {
			dialer.AddNode(spec) // an earlier step may have added it
		}
		r := &runner{Step: step, observer: newObserver(step, logger), schedule: s, logger: logger, dialer: dialer}
		return r.runRounds(ctx)
	}
}

func (r *runner) runRounds(ctx context.Context) (err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	r.injector = injector.New(injector.Options{
		Config: r.Config, Dialer: r.dialer, Supervisor: r.Supervisor, Timeout: livenessTimeout, OnUnexpectedExit: cancel,
	})
	var monitors sync.WaitGroup
	r.AllowExits(true)
	monitors.Go(func() { r.injector.MonitorExits(ctx) })
	monitors.Go(func() { r.monitorPublications(ctx) })
	monitors.Go(func() { r.monitorReplicas(ctx) })
	defer func() {
		if err != nil {
			err = cmp.Or(context.Cause(ctx), err)
		}
		cancel(nil)
		monitors.Wait()
		r.AllowExits(false)
		for name, value := range r.figures.values {
			r.SetFigure(name, value)
		}
	}()
	seed := r.Dataset.NewRandom(randomLabel, 0)
	for round := range r.schedule.planRounds(seed.Uint64(), r.Duration) {
		if err := r.runRound(ctx, round); err != nil {
			return err
		}
		if r.schedule.MaxOverlap > 0 && r.GetElapsed() >= r.Duration {
			break
		}
	}
	return nil
}

// runRound runs scenarios concurrently and then recovers the cluster, also if one of them fails.
func (r *runner) runRound(ctx context.Context, round []plannedScenario) error {
	earlierLease, err := r.acquireLease(ctx)
	if err != nil {
		return err
	}
	measured, logOffsets := r.openWindow(), r.measureLogs()
	group, groupContext := errgroup.WithContext(ctx)
	var executions []*execution
	for _, planned := range round {
		e := &execution{
			runner: r, plannedScenario: planned, round: round, random: rand.New(rand.NewPCG(planned.seed, 0)),
			variables: map[string][]*cluster.Node{}, logOffsets: logOffsets,
		}
		executions = append(executions, e)
		group.Go(func() error { return e.runInstructions(groupContext) })
	}
	err = group.Wait()
	recoveryStart := time.Now()
	// The faults are lifted even after a node's exit has ended ctx, so that the step can check durability.
	if liftErr := r.liftFaults(context.WithoutCancel(ctx)); err == nil {
		err = cmp.Or(liftErr, r.awaitHealth(ctx, earlierLease))
	}
	r.closeWindow(measured)
	if err != nil {
		return err
	}
	for _, e := range executions {
		if r.schedule.MaxOverlap > 0 {
			r.figures.addCount("runs."+e.scenario.name, 1)
		}
	}
	executions[0].recordFigure("recovery_seconds", time.Since(recoveryStart).Seconds())
	executions[0].recordWindow(measured)
	r.AddFaultPeriod(bench.FaultPeriod{
		FigureName: executions[0].getFigureName("unavailable_seconds"),
		From:       measured.startTime, To: measured.endTime, ExcludedSite: measured.excludedSite,
	})
	return nil
}

func (e *execution) runInstructions(ctx context.Context) (err error) {
	if term := e.scenario.findIneligibleTerm(e.Config); term != "" {
		e.logger.Info("skipping a scenario that needs the data files of replicas in PostgreSQL", "scenario", e.scenario.name, "term", term)
		e.figures.addCount("skipped_scenario_count", 1)
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		if err != nil {
			cancel()
		}
		err = cmp.Or(err, e.backfill.Wait())
		if e.measurement != nil {
			err = cmp.Or(err, e.endMeasurement(ctx, arguments{}))
		}
		cancel()
	}()
	if err := wait.Sleep(ctx, e.startDelay); err != nil {
		return err
	}
	for _, next := range e.scenario.instructions {
		if next.isExpectation() && e.schedule.MaxOverlap > 0 {
			continue
		}
		e.logger.Info("step", "scenario", e.scenario.name, "step", next.line)
		if err := e.runInstruction(ctx, next); err != nil {
			return fmt.Errorf("scenario %s, step %q: %w", e.scenario.name, next.line, err)
		}
	}
	return nil
}

func (e *execution) runInstruction(ctx context.Context, next instruction) error {
	a := next.arguments
	for _, selector := range a.selectors {
		nodes, err := e.resolveSelector(ctx, selector)
		if err != nil {
			return err
		}
		a.nodes = append(slices.Clip(a.nodes), nodes)
	}
	return next.action.run(e, ctx, a)
}

// forEachNode calls visit for all nodes concurrently, and returns the first error.
func forEachNode(nodes []*cluster.Node, visit func(*cluster.Node) error) error {
	var group errgroup.Group
	for _, spec := range nodes {
		group.Go(func() error { return visit(spec) })
	}
	return group.Wait()
}

// waitUntil polls check until it returns nil. After livenessTimeout it returns check's last error.
func waitUntil(ctx context.Context, check func() error) error {
	return wait.Poll(ctx, pollInterval, livenessTimeout, check)
}
