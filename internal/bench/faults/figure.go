package faults

import (
	"context"
	"errors"
	"math"
	"sync"

	"github.com/bilmora/genpin/internal/bench/stats"
)

// UnexpectedErrorPrefix, followed by a reason, names the figure that counts the read errors with that reason
// which no scenario tolerated.
const UnexpectedErrorPrefix = "unexpected_errors."

// figureSet holds the numbers that a schedule reports. One that is 0 is left out. It is safe for concurrent use.
type figureSet struct {
	mutex  sync.Mutex
	values map[string]float64
}

func (f *figureSet) update(name string, combine func(previous float64) float64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.values == nil {
		f.values = map[string]float64{}
	}
	if value := math.Round(100*combine(f.values[name])) / 100; value != 0 {
		f.values[name] = value
	}
}

func (f *figureSet) recordMaximum(name string, value float64) {
	f.update(name, func(previous float64) float64 { return max(previous, value) })
}

func (f *figureSet) addCount(name string, count int) {
	f.update(name, func(previous float64) float64 { return previous + float64(count) })
}

// getFigureName prefixes name with the scenario's, unless scenarios overlap and so share their figures.
func (e *execution) getFigureName(name string) string {
	if e.schedule.MaxOverlap > 0 {
		return name
	}
	return e.scenario.name + "." + name
}

// recordFigure keeps the highest value of all scenarios with this one's name.
func (e *execution) recordFigure(name string, value float64) {
	e.figures.recordMaximum(e.getFigureName(name), value)
}

func (e *execution) beginMeasurement(context.Context, arguments) error {
	if e.measurement != nil {
		return errors.New("a measurement is in progress: expected an end-measurement first")
	}
	e.measurement = e.openWindow()
	return nil
}

func (e *execution) endMeasurement(context.Context, arguments) error {
	if e.measurement == nil {
		return errors.New("no measurement is in progress: expected a begin-measurement first")
	}
	e.closeWindow(e.measurement)
	e.recordReads("measured.", e.measurement)
	e.measurement = nil
	return nil
}

func (e *execution) recordReads(prefix string, w *window) {
	e.figures.addCount(e.getFigureName(prefix+"error_count"), w.errorCount)
	e.recordFigure(prefix+"read_p99_ms", stats.ToMilliseconds(w.reads.GetQuantile(0.99)))
	e.recordFigure(prefix+"read_p999_ms", stats.ToMilliseconds(w.reads.GetQuantile(0.999)))
	if len(e.Sites) > 1 {
		e.recordFigure(prefix+"local_read_p99_ms", stats.ToMilliseconds(w.localReads.GetQuantile(0.99)))
	}
	for kind, latency := range w.slowestByKind {
		e.recordFigure(prefix+"slowest_"+kind+"_read_ms", stats.ToMilliseconds(latency))
	}
}

func (e *execution) recordWindow(w *window) {
	e.recordReads("", w)
	e.recordFigure("slowest_append_ms", stats.ToMilliseconds(w.slowestAppend))
	e.recordFigure("publication_pause_ms", stats.ToMilliseconds(w.publicationPause))
	e.recordFigure("highest_staleness_ms", stats.ToMilliseconds(w.highestStaleness))
	e.recordFigure("visibility_p99_ms", stats.ToMilliseconds(e.Summarize(w.startTime, w.endTime).Visibility.GetQuantile(0.99)))
	e.recordFigure("highest_replica_history_bytes", float64(w.highestHistoryBytes))
	e.recordFigure("history_full_sample_count", float64(w.historyFullSampleCount))
	for reason, count := range e.countUnexpectedErrors() {
		e.figures.recordMaximum(UnexpectedErrorPrefix+reason, float64(count))
		e.recordFigure(UnexpectedErrorPrefix+reason, float64(count)) // up to the end of this scenario
	}
}

func (r *runner) sumRSS(ctx context.Context) (sum float64) {
	for _, residentBytes := range r.MeasureRSS(ctx, r.ListNodes()) {
		sum += float64(residentBytes)
	}
	return sum
}

func (e *execution) measureMemory(ctx context.Context, _ arguments) error {
	e.recordFigure("rss_bytes", e.sumRSS(ctx))
	return nil
}
