package faults

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/bench"
	"github.com/bilmora/genpin/internal/bench/stats"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	publicationPollInterval = 2 * time.Millisecond
	replicaPollInterval     = 250 * time.Millisecond
	// maxThrottleDuration is how long docs/api.md lets the Go client repeat a refusal.
	maxThrottleDuration = 500 * time.Millisecond
	// anyReason tolerates every error.
	anyReason = "any"
)

// errorKind is a read error's reason, or its status code if it has none, and the shard that it names.
type errorKind struct{ reason, store, shard string }

// window collects the operations that end between its opening and its closing.
type window struct {
	startTime, endTime time.Duration
	// excludedSite, unless it is "", is the site whose clients the window leaves out.
	excludedSite string
	// reads counts an error as infinite latency, and answers leaves it out.
	reads, answers, refusals stats.Histogram
	// localReads has those of reads with a lease or a max_staleness.
	localReads    stats.Histogram
	slowestByKind map[string]time.Duration
	// errorCount includes the refusals.
	errorCount                                  int
	errorKinds                                  map[errorKind]bool
	slowestAppend, publicationPause             time.Duration
	highestStaleness                            time.Duration
	highestHistoryBytes, historyFullSampleCount uint64
}

func (w *window) getRate(count int) float64 {
	return float64(count) / (w.endTime - w.startTime).Seconds()
}

// tolerance accepts errors of the reads that were in flight between its creation and endTime.
type tolerance struct {
	endTime time.Duration
	accepts func(errorKind) bool
	// site, unless it is "", limits the tolerance to the clients of that site.
	site string
}

type totals struct {
	answerCount, answerCountAtError int
	lastError                       error
}

// observer follows the load of a step. It is safe for concurrent use.
type observer struct {
	step   *bench.Step
	logger *slog.Logger

	mutex sync.Mutex
	// windows are open, and nested: the first is the round's.
	windows    []*window
	tolerances []tolerance
	totals     totals
	// appendTimes has, for each stream, when its last acknowledged transaction was scheduled.
	appendTimes      []time.Duration
	unexpectedCounts map[errorKind]int
}

func newObserver(step *bench.Step, logger *slog.Logger) *observer {
	o := &observer{step: step, logger: logger, appendTimes: make([]time.Duration, step.Dataset.Profile.StreamCount), unexpectedCounts: map[errorKind]int{}}
	step.ObserveReads(o.recordRead)
	step.ObserveAppends(o.recordAppend)
	step.ExpectErrors(o.classifyError)
	return o
}

func (o *observer) openWindow() *window {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	opened := &window{startTime: o.step.GetElapsed(), slowestByKind: map[string]time.Duration{}, errorKinds: map[errorKind]bool{}}
	o.windows = append(o.windows, opened)
	return opened
}

// closeWindow also ends the tolerances if the window is the round's.
func (o *observer) closeWindow(closed *window) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	closed.endTime = o.step.GetElapsed()
	if o.windows = slices.DeleteFunc(o.windows, func(w *window) bool { return w == closed }); len(o.windows) == 0 {
		for i := range o.tolerances {
			o.tolerances[i].endTime = min(o.tolerances[i].endTime, closed.endTime)
		}
	}
}

func (o *observer) updateWindows(update func(*window)) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, w := range o.windows {
		update(w)
	}
}

func (o *observer) getTotals() totals {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.totals
}

func (o *observer) listErrorKinds() []errorKind {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return slices.Collect(maps.Keys(o.windows[0].errorKinds))
}

func (o *observer) getHighestStaleness() time.Duration {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.windows[0].highestStaleness
}

func (o *observer) findOldestStream() (stream int, scheduledAt time.Duration) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	scheduledAt = slices.Min(o.appendTimes)
	return slices.Index(o.appendTimes, scheduledAt), scheduledAt
}

func getErrorKind(err *apierror.Error) errorKind {
	return errorKind{cmp.Or(string(err.Reason), err.Code.String()), err.Metadata[apierror.KeyStore], err.Metadata[apierror.KeyShard]}
}

func getReadKind(read bench.Read) string {
	switch {
	case read.Lease.Token != "":
		return "leased"
	case read.MaxStaleness > 0:
		return "bounded"
	}
	return "default"
}

func (o *observer) recordRead(outcome bench.Outcome) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if outcome.Err == nil {
		o.totals.answerCount++
	} else {
		o.totals.answerCountAtError, o.totals.lastError = o.totals.answerCount, outcome.Err
	}
	kind := getReadKind(outcome.Read)
	latency := outcome.Latency
	if outcome.Err != nil {
		latency = stats.Infinite
	}
	for _, w := range o.windows {
		if o.isExcluded(w, outcome.Read.Site) {
			continue
		}
		w.reads.Add(latency)
		if kind != "default" {
			w.localReads.Add(latency)
		}
		if outcome.Err != nil {
			w.errorCount++
			if w.errorKinds[getErrorKind(outcome.Err)] = true; outcome.Err.Reason == apierror.Overloaded {
				w.refusals.Add(outcome.Latency)
			}
			continue
		}
		w.answers.Add(outcome.Latency)
		if w.slowestByKind[kind] = max(w.slowestByKind[kind], outcome.Latency); kind == "default" {
			w.highestStaleness = max(w.highestStaleness, outcome.Answer.Staleness)
		}
	}
}

func (o *observer) recordAppend(stream int, latency time.Duration) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.appendTimes[stream] = o.step.GetElapsed() - latency
	for _, w := range o.windows {
		if !o.isExcluded(w, o.step.GetStreamSite(stream)) {
			w.slowestAppend = max(w.slowestAppend, latency)
		}
	}
}

// excludeSite tolerates every error of the clients at site, and leaves them out of the open windows.
func (o *observer) excludeSite(site string) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.tolerances = append(o.tolerances, tolerance{endTime: math.MaxInt64, accepts: func(errorKind) bool { return true }, site: site})
	for _, w := range o.windows {
		w.excludedSite = site
	}
}

func (o *observer) isExcluded(w *window, siteIndex int) bool {
	return w.excludedSite != "" && w.excludedSite == o.step.Sites[siteIndex].Name
}

// classifyError reports whether the error of a read or page is tolerated. An expired lease always is, because the
// checker decides whether it expired too early.
func (o *observer) classifyError(outcome bench.Outcome) (isExpected bool) {
	kind, scheduledAt := getErrorKind(outcome.Err), o.step.GetElapsed()-outcome.Latency
	site := o.step.Sites[outcome.Read.Site].Name
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if outcome.Err.Reason == apierror.LeaseExpired || o.isToleratedLocked(outcome.Err, site, scheduledAt) {
		return true
	}
	if o.unexpectedCounts[kind]++; o.unexpectedCounts[kind] == 1 {
		o.logger.Warn("a read failed unexpectedly", "kind", getReadKind(outcome.Read), "site", site, "latency", outcome.Latency, "error", outcome.Err)
	}
	return false
}

func (o *observer) isToleratedLocked(err *apierror.Error, site string, scheduledAt time.Duration) bool {
	if err.Message == apierror.ThrottleMessage {
		// The client repeats a gateway's earlier refusal.
		scheduledAt -= maxThrottleDuration
	}
	kind := getErrorKind(err)
	return slices.ContainsFunc(o.tolerances, func(t tolerance) bool {
		coversSite := t.site == "" || t.site == site
		return coversSite && scheduledAt <= t.endTime && t.accepts(kind)
	})
}

// countUnexpectedErrors returns the number of errors so far that no scenario tolerated, by reason.
func (o *observer) countUnexpectedErrors() map[string]int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	counts := map[string]int{}
	for kind, count := range o.unexpectedCounts {
		counts[kind.reason] += count
	}
	return counts
}

func (o *observer) addTolerance(accepts func(errorKind) bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.tolerances = append(o.tolerances, tolerance{endTime: math.MaxInt64, accepts: accepts})
}

func (e *execution) tolerateReasons(_ context.Context, a arguments) error {
	e.addTolerance(func(kind errorKind) bool {
		return slices.Contains(a.words, kind.reason) || slices.Contains(a.words, anyReason)
	})
	return nil
}

// tolerateShards accepts the errors that name the shards. If they recover during another scenario's failover of the
// coordinators, the staleness that they have caused lasts until its end, and its error rightly names no shard.
func (e *execution) tolerateShards(_ context.Context, a arguments) error {
	overlapsFailover := slices.ContainsFunc(e.round, func(other plannedScenario) bool {
		return other.scenario != e.scenario && slices.Contains(other.scenario.locks, coordinatorGroup)
	})
	e.addTolerance(func(kind errorKind) bool {
		return isShardOf(a.nodes[0], kind.store, kind.shard) || overlapsFailover && kind == errorKind{reason: string(apierror.StalenessExceeded)}
	})
	return nil
}

// monitorPublications measures the longest time for which clients saw no new generation.
func (o *observer) monitorPublications(ctx context.Context) {
	var lastGeneration uint64
	for advancedAt := time.Now(); wait.Sleep(ctx, publicationPollInterval) == nil; {
		if _, published := o.step.GetGenerations(); published > lastGeneration {
			pause := time.Since(advancedAt)
			o.updateWindows(func(w *window) { w.publicationPause = max(w.publicationPause, pause) })
			lastGeneration, advancedAt = published, time.Now()
		}
	}
}

// monitorReplicas measures the history that the replicas report.
func (r *runner) monitorReplicas(ctx context.Context) {
	for wait.Sleep(ctx, replicaPollInterval) == nil {
		replicas, _ := r.listReplicaStatuses(ctx) // without a leader there is no sample
		r.updateWindows(func(w *window) {
			for _, replica := range replicas {
				w.highestHistoryBytes = max(w.highestHistoryBytes, replica.Report.HistoryBytes)
				if replica.Report.Phase == genpinv1.ReplicaPhase_REPLICA_PHASE_HISTORY_FULL {
					w.historyFullSampleCount++
				}
			}
		})
	}
}
