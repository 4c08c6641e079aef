package executor

import (
	"math"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
)

// metrics holds resolved children, so that the read path does no label lookup.
type metrics struct {
	// durations is indexed by getModeIndex.
	durations                                       [len(modeNames)]prometheus.Observer
	errors                                          *prometheus.CounterVec
	restarts, confirmations, cacheHits, cacheMisses prometheus.Counter
	messages, hedges                                [storeCount]prometheus.Counter
	stalledShards                                   [storeCount]prometheus.Gauge
	published, staleness, inFlight, cacheBytes      prometheus.Gauge
}

var modeNames = [...]string{"default", "session", "max_staleness", "lease"}

func getModeIndex(read *Read) int {
	switch {
	case read.pin.Lease != 0:
		return 3
	case read.pin.IsBounded:
		return 2
	case read.pin.Session != 0:
		return 1
	}
	return 0
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("genpin_gateway_", registerer))
	newCounters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, labels)
	}
	newGauges := func(name, help string, labels ...string) *prometheus.GaugeVec {
		return factory.NewGaugeVec(prometheus.GaugeOpts{Name: name, Help: help}, labels)
	}
	cacheLookups := newCounters("document_cache_lookups_total", "Document bodies looked up in the cache.", "result")
	m := &metrics{
		errors:        newCounters("read_errors_total", "Failed reads, by reason and by the store that the error names.", "reason", "store"),
		restarts:      newCounters("read_restarts_total", "Reads that were executed again at another generation.").WithLabelValues(),
		confirmations: newCounters("confirmations_total", "Rounds of confirmation sent to the coordinators.").WithLabelValues(),
		cacheHits:     cacheLookups.WithLabelValues("hit"),
		cacheMisses:   cacheLookups.WithLabelValues("miss"),
		published:     newGauges("published_generation", "The newest generation known to be published.").WithLabelValues(),
		staleness:     newGauges("staleness_seconds", "The staleness of the published generation; NaN if unknown.").WithLabelValues(),
		inFlight:      newGauges("reads_in_flight", "Reads that are waiting or executing.").WithLabelValues(),
		cacheBytes:    newGauges("document_cache_bytes", "The size of the document cache.").WithLabelValues(),
	}
	durations := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "read_duration_seconds", Help: "The time from a successful read's arrival to its result.",
		Buckets: []float64{.0005, .001, .002, .003, .004, .005, .0075, .01, .02, .05, .1, .25, 1, 5},
	}, []string{"mode"})
	for i, name := range modeNames {
		m.durations[i] = durations.WithLabelValues(name)
	}
	messages := newCounters("store_messages_total", "Messages sent to store replicas.", "store")
	hedges := newCounters("hedges_total", "Overdue messages that were also sent to another replica.", "store")
	stalledShards := newGauges("stalled_shards", "Shards whose replicas are all disconnected, silent or lagging.", "store")
	for store, kind := range cluster.StoreKinds {
		m.messages[store], m.hedges[store] = messages.WithLabelValues(string(kind)), hedges.WithLabelValues(string(kind))
		m.stalledShards[store] = stalledShards.WithLabelValues(string(kind))
	}
	return m
}

// observeRead counts a completed read. It is safe for concurrent use.
func (m *metrics) observeRead(read *Read) {
	if read.Err == nil {
		m.durations[getModeIndex(read)].Observe((read.Span.End - read.Span.Start).Seconds())
		return
	}
	reason := string(read.Err.Reason)
	if reason == "" {
		reason = read.Err.Code.String()
	}
	m.errors.WithLabelValues(reason, read.Err.Metadata[apierror.KeyStore]).Inc()
}

func (e *Executor) updateGauges() {
	published := e.tracker.GetPublished()
	e.metrics.published.Set(float64(published))
	e.metrics.inFlight.Set(float64(len(e.reads)))
	e.metrics.cacheBytes.Set(float64(e.documents.size))
	seconds := math.NaN()
	if staleness, isKnown := e.tracker.GetStaleness(published, e.now); isKnown {
		seconds = staleness.Seconds()
	}
	e.metrics.staleness.Set(seconds)
	for store, shards := range e.shardsByStore {
		stalledCount := 0
		for _, s := range shards {
			if s.isSilentFor(stalledAfter, e.now) {
				stalledCount++
			}
		}
		e.metrics.stalledShards[store].Set(float64(stalledCount))
	}
}
