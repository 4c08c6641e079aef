package gateway

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/gateway/cache"
	"github.com/bilmora/genpin/internal/gateway/confirmation"
	"github.com/bilmora/genpin/internal/gateway/loop"
	"github.com/bilmora/genpin/internal/gateway/read"
	"github.com/bilmora/genpin/internal/gateway/selection"
	"github.com/bilmora/genpin/internal/gateway/statuspage"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/wait"
)

// Every read starts in a main loop. One that outgrows limits.MaxReadWorkBytes starts again in the loop for large
// reads, which runs few at a time, on its own connections, so that they neither delay other reads nor add up in memory.
// The main loops have the indexes from mainLoop up to largeLoop.
const (
	mainLoop  = 0
	largeLoop = 16
	loopCount = largeLoop + 1
	// processorsPerLoop leaves processors for the messages, decoding and encoding, which take longer than a loop's steps.
	processorsPerLoop = 2
)

// getMessageInterval bounds the CPU time that a gateway and the servers spend on its messages. A shorter one lowers the
// latency only where cores are idle. See journal/read-latency.md.
func getMessageInterval(coreCount int) time.Duration {
	const (
		minInterval     = 50 * time.Microsecond
		maxInterval     = 100 * time.Microsecond
		intervalPerCore = 600 * time.Microsecond
	)
	return min(max(intervalPerCore/time.Duration(coreCount), minInterval), maxInterval)
}

// largeTimeSlice is the loop.Options.TimeSlice of large reads.
const largeTimeSlice = 20 * time.Millisecond

// Run runs a gateway until ctx ends. It reports that it is serving while it reaches the coordinators and the stores.
func Run(ctx context.Context, n *node.Node) error {
	return runGateway(ctx, n, newUnsentResults(), func(*loopPool) {})
}

// RunWithLoops is Run with at least getLoopCount main loops, which it calls about ten times a second. It is for
// simulations, in which steps take no time, so that no load would start a second loop.
func RunWithLoops(ctx context.Context, n *node.Node, getLoopCount func() int) error {
	return runGateway(ctx, n, newUnsentResults(), func(pool *loopPool) { pool.getMinLoopCount = getLoopCount })
}

// runGateway lets tests observe unsent, and configure the loops.
func runGateway(ctx context.Context, n *node.Node, unsent *unsentResults, configure func(*loopPool)) error {
	clock := clock{getTime: wait.StartClock()}
	tracer, err := newTracer(ctx, n, clock)
	if err != nil {
		return err
	}
	defer tracer.close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	history := new(selection.History)
	schemaFetcher := &schemaFetcher{node: n, history: history}
	schemas := &schemaCache{fetchNewest: schemaFetcher.fetchNewest}
	documents := cache.New(int(n.Config.DocumentCacheSize))
	watcher := newPublicationWatcher(n)
	gate, err := newReceiveGate(ctx)
	if err != nil {
		return err
	}
	defer gate.close()
	processor := new(secondProcessor)
	large := &driver{clock: clock, index: largeLoop, largeWork: &largeWorkLock{processor: processor}, processor: processor}
	metrics := newMetrics(n.Metrics, documents)
	loops := &loopPool{clock: clock, dialer: n.Dialer, overflow: large, processor: processor, metrics: metrics}
	loops.scaler.MaxCount = min(node.GetMaxProcessorCount()/processorsPerLoop, largeLoop)
	configure(loops)
	reads := &readService{
		clock:        clock,
		callers:      unaryCallers{unsent: unsent},
		unsent:       unsent,
		largeWork:    large.largeWork,
		config:       n.Config,
		getEndpoints: n.GetEndpoints,
		loops:        loops,
		gate:         gate,
		factory:      read.NewFactory(n.Config, schemas),
		schemas:      schemas,
		history:      history,
		metrics:      metrics,
		tracer:       tracer,
		generations:  newGenerationFeed(),
	}
	stopLog, err := reads.startLog(n)
	if err != nil {
		return err
	}
	defer stopLog()
	health := &healthReporter{node: n, generations: reads.generations}

	options := loop.Options{
		GetMembers: n.GetMembers, Timing: n.Timing, Site: n.Spec.Site,
		Identity:            confirmation.Loop{Set: &confirmation.LoopSet{Incarnation: rand.Uint64() | 1}},
		Config:              n.Config,
		Cache:               documents,
		History:             history,
		MessageInterval:     getMessageInterval(node.GetMaxProcessorCount()),
		MaxExecutingReads:   limits.MaxExecutingLargeReads,
		MaxWorkBytes:        math.MaxInt,
		MinStalledReadBytes: limits.MaxReadWorkBytes,
		MaxStalledAttempts:  limits.MaxStalledLargeReads,
		TimeSlice:           largeTimeSlice,
		OnLeader:            func(int) {},
		OnPublication:       func(uint64) {},
		OnStatus: func(status loop.Status) {
			reads.metrics.recordStatus(largeLoop, status)
			if status.ReadCount > 0 {
				processor.request()
			}
		},
	}
	if err := large.start(ctx, n.Dialer, options); err != nil {
		return err
	}
	defer large.stop()
	options.MaxExecutingReads = limits.MaxExecutingReads
	options.MaxReadsInTransit = limits.MaxReadsInTransit
	options.MinStalledReadBytes = 0
	options.MaxStalledAttempts = 0
	options.TimeSlice = 0
	options.MaxWorkBytes = limits.MaxReadWorkBytes
	options.OnLeader = watcher.setLeader
	options.OnPublication = reads.generations.publish
	options.OnStatus = func(status loop.Status) {
		reads.metrics.recordStatus(mainLoop, status)
		reads.epoch.Store(status.Epoch)
		history.CompareWithOutbox(n.GetOutboxHistoryID())
		if cachedBytes := options.Cache.GetStatistics().Bytes; cachedBytes > 0 {
			node.PrefaultHeap(cachedBytes)
		}
		health.setImpairment(ctx, status.Impairment)
	}
	if err := loops.start(ctx, options); err != nil {
		return err
	}
	defer loops.stop()

	admin := siteStatusService{&adminService{node: n, reads: reads}}
	n.Metrics.MustRegister(&siteCollector{lifetime: ctx, admin: admin})
	n.GRPC.RegisterService(reads.describeService(), reads)
	genpinv1.RegisterAdminServiceServer(n.GRPC, admin)
	if err := errors.Join(
		genpinv1.RegisterReadServiceHandlerServer(ctx, n.JSON, reads),
		genpinv1.RegisterAdminServiceHandlerServer(ctx, n.JSON, admin),
	); err != nil {
		return err
	}
	n.HTTP.Handle("POST /v1/context", &httpReadHandler{service: reads, node: n})
	statuspage.Register(n.HTTP)
	group.Go(func() error {
		watcher.run(ctx, func(update *genpinv1.PublicationUpdate) {
			schemaFetcher.applyUpdate(update)
			loops.applyUpdate(update)
			large.applyUpdate(update)
		})
		return nil
	})
	group.Go(func() error {
		// Handlers wait for their reads, and Serve for the handlers.
		<-ctx.Done()
		loops.stop()
		large.stop()
		return nil
	})
	group.Go(func() error {
		unsent.run(ctx)
		return nil
	})
	group.Go(func() error {
		documents.RunExpiry(ctx, n.Config.GetErasureDeadline())
		return nil
	})
	group.Go(func() error { return n.Serve(ctx) })
	return group.Wait()
}

// healthReporter publishes whether the gateway can do its job. Only the first main loop calls it.
type healthReporter struct {
	node        *node.Node
	generations *generationFeed
	impairment  string
	hasServed   bool
}

func (h *healthReporter) setImpairment(ctx context.Context, impairment string) {
	isHealthy := impairment == ""
	if impairment != h.impairment {
		var cause error
		if !isHealthy {
			cause = errors.New(impairment)
		}
		h.node.SetImpairment(cause)
	}
	h.node.SetServing(isHealthy && ctx.Err() == nil)
	if h.hasServed && impairment != h.impairment {
		if isHealthy {
			h.node.Logger.Info("the gateway is healthy again")
		} else {
			h.node.Logger.Warn("the gateway fails its health check", "cause", impairment)
			h.generations.interrupt()
		}
	}
	h.impairment = impairment
	h.hasServed = h.hasServed || isHealthy
}
