package bench

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/bench/control"
	"github.com/bilmora/genpin/internal/bench/mesh"
	"github.com/bilmora/genpin/internal/bench/source"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// settleTimeout bounds each wait after the load: for receipts, for their publication and for the read-back.
	settleTimeout = 3 * time.Minute
	// The read-back covers this many written customers and documents, over all workers.
	readBackCustomerCount = 100_000
	readBackDocumentCount = 100
	readBackConcurrency   = 128
	minSendInterval       = 80 * time.Microsecond
	// maxPacerReadRate keeps a pacer's thread below half of a core.
	maxPacerReadRate = 60_000
)

// Step is one measurement at one rate. Its exported fields and methods are for a Fault.
type Step struct {
	*target
	Dataset *source.Dataset
	// Duration is the planned measured time.
	Duration time.Duration

	run      *run
	index    int
	rate     float64
	recorder *recorder
	reader   *reader
	monitor  *usageMonitor
	// readRateFactor holds the bits of a float64.
	readRateFactor atomic.Uint64

	mutex sync.Mutex
	share workerResult
}

func (s *Step) addFailure(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil {
		s.share.Failures = append(s.share.Failures, err.Error())
	}
}

func (r *run) runStep(ctx context.Context, index int, rate float64) (*Result, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s := &Step{target: r.target, Dataset: r.dataset, Duration: r.options.Duration, run: r, index: index, rate: rate, monitor: newUsageMonitor(r.target)}
	s.reader = &reader{run: r, controlPermits: make(chan struct{}, maxControlReads), tokens: make([]siteTokens, len(r.Sites))}
	s.share.Figures = map[string]float64{}
	if r.options.IsControl {
		dialer, err := node.NewDialerOn(r.Platform, r.Config)
		if err != nil {
			return nil, err
		}
		defer dialer.Close()
		if s.reader.control, err = control.NewReader(ctx, r.Config, dialer); err != nil {
			return nil, err
		}
	}
	if err := r.mesh.Synchronize(ctx); err != nil {
		return nil, err
	}
	r.options.Logger.Info("generating load", "reads_per_second", rate, "warm_up", r.options.Profile.WarmUp, "duration", s.Duration)
	if err := s.generateLoad(ctx); err != nil {
		return nil, err
	}
	if err := s.checkDurability(ctx); err != nil {
		return nil, err
	}
	// Answers wait for the other workers' last updates. Those that still wait count as unchecked.
	waitUntil(ctx, settleTimeout, func() bool { return r.checker.Advance() == 0 })
	s.share.Report, s.share.Timeline, s.share.Errors = r.checker.TakeReport(), s.recorder.timeline, s.recorder.errors
	s.share.SiteReads = s.recorder.siteReads
	shares, err := mesh.Gather(ctx, r.mesh, &s.share)
	if err != nil {
		return nil, err
	}
	return s.buildResult(shares), ctx.Err()
}

// generateLoad runs the warm-up and the measurement, and waits for the reads in flight.
func (s *Step) generateLoad(ctx context.Context) error {
	r, p := s.run, s.run.options.Profile
	startTime := r.getTime()
	s.recorder = newRecorder(startTime+p.WarmUp, len(r.siteNames))
	s.reader.recorder = s.recorder
	var endTime atomic.Int64
	endTime.Store(math.MaxInt64)
	newPacer := func(label uint64, getRate func() float64, minSleep time.Duration) pacer {
		random := r.dataset.NewRandom(label<<32|uint64(s.index), uint64(r.options.WorkerIndex))
		return pacer{getTime: r.getTime, random: random, getRate: getRate, minSleep: minSleep, endTime: &endTime}
	}
	// Submit blocks while the outbox accepts nothing; the end of writeContext releases it.
	writeContext, stopWrites := context.WithCancel(ctx)
	defer stopWrites()
	var pacers sync.WaitGroup
	s.ScaleReadRate(1)
	// Independent Poisson processes add up to one.
	readPacerCount := math.Ceil(s.GetReadRate() / maxPacerReadRate)
	getPacerRate := func() float64 { return s.getScaledReadRate() / readPacerCount }
	for index := range uint64(readPacerCount) {
		pacers.Go(func() {
			if r.options.Platform == nil {
				preparePacerThread()
			}
			s.reader.generateReads(ctx, newPacer(1+index<<16, getPacerRate, max(p.SendInterval, minSendInterval)), startTime)
		})
	}
	transactionRate := p.GetEventRate(s.rate) * 2 / float64(p.MinTransactionEvents+p.MaxTransactionEvents) / float64(r.options.getWorkerCount())
	// Each site has a pacer, so that one whose producers are blocked holds no other back.
	for site := range r.Sites {
		streams := r.writer.listSiteStreams(site)
		siteRate := transactionRate * (float64(len(streams)) / float64(p.StreamCount))
		pace := newPacer(uint64(2+site), func() float64 { return siteRate }, 500*time.Microsecond)
		pacers.Go(func() { s.addFailure(r.writer.generateWrites(writeContext, streams, pace, startTime, s.recorder)) })
	}

	_ = wait.Sleep(ctx, p.WarmUp)
	stopMonitoring := s.startMonitoring(ctx)
	if r.options.Fault != nil && r.options.WorkerIndex == 0 && s.index >= r.options.FaultFreeStepCount {
		s.addFailure(r.options.Fault(ctx, s))
	}
	_ = wait.Sleep(ctx, s.Duration-s.GetElapsed())
	err := r.mesh.Synchronize(ctx)
	now := r.getTime()
	endTime.Store(int64(now))
	s.share.Duration = now - s.recorder.startTime
	stopMonitoring()
	defer time.AfterFunc(settleTimeout, stopWrites).Stop()
	pacers.Wait()
	s.reader.inFlight.Wait()
	s.recorder.recordEnd(now)
	return cmp.Or(err, ctx.Err())
}

// startMonitoring measures this process and, on worker 0, the servers and the network.
func (s *Step) startMonitoring(ctx context.Context) (stop func()) {
	options := s.run.options
	s.share.StartTime = time.Now()
	startCPU := getProcessCPUTime()
	startSteal := getStealTime()
	startReceivedBytes := s.reader.countReceivedBytes()
	startRepeatedCount := client.DefaultDocumentCache.GetStatistics().RepeatedReadCount
	startLinkBytes := s.countClientLinkBytes()
	untilStop, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	if options.WorkerIndex == 0 {
		tasks.Go(func() {
			// The first and the last sample bound the measured CPU time, so they are not spaced.
			s.monitor.sampleNodes(ctx, s.ListNodes(), 0)
			for wait.Sleep(untilStop, usageInterval) == nil {
				s.monitor.sampleNodes(ctx, s.ListNodes(), scrapeSpacing)
			}
			s.monitor.sampleNodes(ctx, s.ListNodes(), 0)
			s.share.Usage = s.monitor.getUsage()
		})
		for _, name := range options.ProfiledNodes {
			path := fmt.Sprintf("%s/%s-%.0f.pprof", cmp.Or(options.ProfileDirectory, "."), name, s.rate)
			tasks.Go(func() { s.addFailure(s.saveCPUProfile(ctx, name, path, s.Duration)) })
		}
	}
	if options.ConfigPath != "" {
		tasks.Go(func() { s.share.RoundTrips = s.measureRoundTrips(untilStop) })
	}
	return func() {
		s.share.GeneratorCPU = getProcessCPUTime() - startCPU
		s.share.ReceivedBytes = s.reader.countReceivedBytes() - startReceivedBytes
		s.share.RepeatedReadCount = client.DefaultDocumentCache.GetStatistics().RepeatedReadCount - startRepeatedCount
		s.share.StealTime = getStealTime() - startSteal
		s.share.ClientLinkBytes = s.countClientLinkBytes()
		for site, byteCount := range startLinkBytes {
			s.share.ClientLinkBytes[site] -= byteCount
		}
		cancel()
		tasks.Wait()
	}
}

// checkDurability checks P1: every acknowledged transaction is published, and reads find what was written.
func (s *Step) checkDurability(ctx context.Context) error {
	r := s.run
	flushContext, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	newest, err := r.writer.flush(flushContext)
	s.addFailure(err)
	positions, err := mesh.Gather(ctx, r.mesh, newest)
	if err != nil {
		return err
	}
	newest = slices.MaxFunc(positions, func(a, b position) int { return cmp.Compare(a.Generation, b.Generation) })
	var published uint64
	isPublished := waitUntil(ctx, settleTimeout, func() bool {
		published, _ = r.writer.getPublished()
		return published >= newest.Generation
	})
	r.writer.finishVisibility()
	if !isPublished {
		r.checker.ReportViolation("P1", "generation %d was acknowledged, but after %v the published one is %d", newest.Generation, settleTimeout, published)
		return ctx.Err()
	}
	r.checker.Advance()
	workerCount, deadline := r.options.getWorkerCount(), time.Now().Add(settleTimeout)
	queries := r.checker.ListReadBackQueries(readBackCustomerCount/workerCount, max(readBackDocumentCount/workerCount, 1))
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(readBackConcurrency * len(r.Sites))
	for index, query := range queries {
		read := Read{Query: query, SessionToken: newest.SessionToken, SessionGeneration: newest.Generation, Timeout: r.options.Profile.ReadMix.Timeout, isReadBack: true}
		read.Site = index % len(r.Sites)
		group.Go(func() error {
			var outcome Outcome
			if groupContext.Err() == nil && !waitUntil(groupContext, time.Until(deadline), func() bool { outcome = s.reader.sendAndWait(read); return outcome.Err == nil }) {
				return fmt.Errorf("read back acknowledged writes: %w", outcome.Err)
			}
			return nil
		})
	}
	s.addFailure(group.Wait())
	s.reader.inFlight.Wait()
	s.share.ReadBackCount = len(queries)
	return ctx.Err()
}
