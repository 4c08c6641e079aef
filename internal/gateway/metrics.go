package gateway

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/gateway/cache"
	"github.com/bilmora/genpin/internal/gateway/loop"
	"github.com/bilmora/genpin/internal/gateway/read"
)

var (
	modeNames = [...]string{"default", "session", "max_staleness", "lease"}
	loopNames = map[int]string{mainLoop: "main", largeLoop: "large"}
)

type metrics struct {
	// durations is indexed like modeNames, so that a successful read needs no lookup of labels.
	durations     [len(modeNames)]prometheus.Observer
	errors        *prometheus.CounterVec
	restarts      prometheus.Counter
	confirmations prometheus.Counter
	messages      *prometheus.CounterVec
	hedges        *prometheus.CounterVec
	inFlight      *prometheus.GaugeVec
	stalledShards *prometheus.GaugeVec
	loops         prometheus.Gauge
	published     prometheus.Gauge
	staleness     prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer, documents *cache.Cache) *metrics {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("genpin_gateway_", registerer))
	newCounters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, labels)
	}
	newGauges := func(name, help string, labels ...string) *prometheus.GaugeVec {
		return factory.NewGaugeVec(prometheus.GaugeOpts{Name: name, Help: help}, labels)
	}
	m := &metrics{
		errors:        newCounters("read_errors_total", "Failed reads, by reason and by the store that the error names.", "reason", "store"),
		restarts:      newCounters("read_restarts_total", "Reads that were executed again at another generation.").WithLabelValues(),
		confirmations: newCounters("confirmations_total", "Rounds of confirmation sent to the coordinators.").WithLabelValues(),
		messages:      newCounters("store_messages_total", "Messages sent to store hosts.", "store"),
		hedges:        newCounters("hedges_total", "Overdue queries that were also sent to another replica.", "store"),
		inFlight:      newGauges("reads_in_flight", "Reads that are waiting or executing.", "loop"),
		loops:         newGauges("loops", "Main loops that take new reads.").WithLabelValues(),
		stalledShards: newGauges("stalled_shards", "Shards whose replicas are all disconnected, silent or lagging.", "store"),
		published:     newGauges("published_generation", "The newest generation known to be published.").WithLabelValues(),
		staleness:     newGauges("staleness_seconds", "The staleness of the published generation; NaN if unknown.").WithLabelValues(),
	}
	durations := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "read_duration_seconds", Help: "The time from a successful read's arrival to its result.",
		Buckets: []float64{.0005, .001, .002, .003, .004, .005, .0075, .01, .02, .05, .1, .25, 1, 5},
	}, []string{"mode"})
	for index, name := range modeNames {
		m.durations[index] = durations.WithLabelValues(name)
	}
	addCacheLookups := func(result string, getCount func() int) {
		factory.NewCounterFunc(prometheus.CounterOpts{
			Name: "document_cache_lookups_total", Help: "Document bodies looked up in the cache.", ConstLabels: prometheus.Labels{"result": result},
		}, func() float64 { return float64(getCount()) })
	}
	addCacheLookups("hit", func() int { return documents.GetStatistics().HitCount })
	addCacheLookups("miss", func() int { return documents.GetStatistics().MissCount })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "document_cache_bytes", Help: "The size of the document cache."},
		func() float64 { return float64(documents.GetStatistics().Bytes) })
	return m
}

func getModeIndex(r *read.Read) int {
	switch {
	case r.Pin.Lease != 0:
		return 3
	case r.Pin.IsBounded:
		return 2
	case r.Pin.Session != 0:
		return 1
	}
	return 0
}

// observeRead counts a completed read.
func (m *metrics) observeRead(r *read.Read) {
	if r.Err == nil {
		m.durations[getModeIndex(r)].Observe((r.Span.End - r.Span.Start).Seconds())
		return
	}
	reason := string(r.Err.Reason)
	if reason == "" {
		reason = r.Err.Code.String()
	}
	m.errors.WithLabelValues(reason, r.Err.Metadata[apierror.KeyStore]).Inc()
}

func (m *metrics) addCounts(status loop.Status) {
	m.restarts.Add(float64(status.RestartCount))
	m.confirmations.Add(float64(status.ConfirmationCount))
	for index, kind := range cluster.StoreKinds {
		m.messages.WithLabelValues(string(kind)).Add(float64(status.MessageCounts[index]))
		m.hedges.WithLabelValues(string(kind)).Add(float64(status.HedgeCounts[index]))
	}
}

// recordStatus takes the status of the first main loop, or of the loop for large reads.
func (m *metrics) recordStatus(loopIndex int, status loop.Status) {
	m.addCounts(status)
	m.inFlight.WithLabelValues(loopNames[loopIndex]).Set(float64(status.ReadCount))
	if loopIndex != mainLoop {
		return
	}
	m.published.Set(float64(status.Published))
	m.staleness.Set(status.Staleness)
	for index, kind := range cluster.StoreKinds {
		m.stalledShards.WithLabelValues(string(kind)).Set(float64(status.StalledShardCounts[index]))
	}
}
