package faults

import (
	"context"
	"fmt"
	"time"

	"github.com/bilmora/genpin/internal/bench/profile"
	"github.com/bilmora/genpin/internal/bench/stats"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// The search for the capacity multiplies the read rate by probeGrowth after each probeDuration, until the
	// answers fall below saturatedShare of it. The share is low, because batches grow with a backlog, and
	// so goodput still rises after the first refusals.
	probeGrowth    = 1.4
	probeDuration  = 2 * time.Second
	saturatedShare = 0.6
)

func (e *execution) scaleReads(_ context.Context, a arguments) error {
	if a.number == 0 {
		return fmt.Errorf("the factor is %v: expected a positive number", a.number)
	}
	e.ScaleReadRate(a.number)
	return nil
}

func (e *execution) useClients(_ context.Context, a arguments) error {
	if a.number < 1 || a.number > profile.MaxClientCount {
		return fmt.Errorf("the number of clients is %v: expected 1 to %d", a.number, profile.MaxClientCount)
	}
	return e.SetReadClientCount(int(a.number))
}

// measureLoad sends readsPerSecond for duration.
func (e *execution) measureLoad(ctx context.Context, readsPerSecond float64, duration time.Duration) (*window, error) {
	e.ScaleReadRate(readsPerSecond / e.GetReadRate())
	measured := e.openWindow()
	err := wait.Sleep(ctx, duration)
	e.closeWindow(measured)
	return measured, err
}

// findCapacity returns the most answers per second that any rate achieved.
func (e *execution) findCapacity(ctx context.Context) (capacity float64, err error) {
	for rate := e.GetReadRate(); ; rate *= probeGrowth {
		probe, err := e.measureLoad(ctx, rate, probeDuration)
		if err != nil {
			return 0, err
		}
		goodput := probe.getRate(probe.reads.GetFiniteCount())
		if capacity = max(capacity, goodput); goodput < saturatedShare*rate {
			return max(capacity, 1), nil
		}
	}
}

// overloadCluster sends a multiple of the capacity, which the first call of a run finds.
func (e *execution) overloadCluster(ctx context.Context, a arguments) (err error) {
	if a.number == 0 {
		return fmt.Errorf("the factor is %v: expected a positive number", a.number)
	}
	defer e.ScaleReadRate(1)
	if e.capacity == 0 {
		if e.capacity, err = e.findCapacity(ctx); err != nil {
			return err
		}
		e.recordFigure("capacity_reads_per_second", e.capacity)
		e.recordFigure("rss_at_capacity_bytes", e.sumRSS(ctx))
	}
	capacity := e.capacity
	for _, half := range []string{"first_half", "second_half"} {
		measured, err := e.measureLoad(ctx, a.number*capacity, scaleDuration(a.duration, e.timeFactor/2))
		if err != nil {
			return err
		}
		answerCount := measured.reads.GetFiniteCount()
		e.recordFigure(half+".offered_percent", 100*measured.getRate(answerCount+measured.errorCount)/capacity)
		e.recordFigure(half+".goodput_percent", 100*measured.getRate(answerCount)/capacity)
		for name, quantile := range map[string]float64{"p50": 0.5, "p99": 0.99} {
			e.recordFigure(half+".answer_"+name+"_ms", stats.ToMilliseconds(measured.answers.GetQuantile(quantile)))
			e.recordFigure(half+".refusal_"+name+"_ms", stats.ToMilliseconds(measured.refusals.GetQuantile(quantile)))
		}
		e.recordFigure(half+".rss_bytes", e.sumRSS(ctx))
	}
	return nil
}
