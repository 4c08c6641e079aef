package store

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/store/local"
)

const metricPrefix = "genpin_store_"

type metrics struct {
	commitSeconds                        prometheus.Histogram
	readBatches, lookups, searches       prometheus.Counter
	subscriptionFailures, protocolErrors prometheus.Counter
	queryErrors, restores, backups       *prometheus.CounterVec
}

type metricFactory struct{ promauto.Factory }

func (f metricFactory) newCounter(name, help string) prometheus.Counter {
	return f.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name, Help: help})
}

func (f metricFactory) newCounterVector(name, help, label string) *prometheus.CounterVec {
	return f.NewCounterVec(prometheus.CounterOpts{Name: metricPrefix + name, Help: help}, []string{label})
}

func (f metricFactory) addCounter(name, help string, getValue func() uint64) {
	f.NewCounterFunc(prometheus.CounterOpts{Name: metricPrefix + name, Help: help}, func() float64 { return float64(getValue()) })
}

func (f metricFactory) addGauge(name, help string, getValue func() uint64) {
	f.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help}, func() float64 { return float64(getValue()) })
}

func registerMetrics(r *replica) *metrics {
	f := metricFactory{promauto.With(r.node.Metrics)}
	f.addGauge("durable_generation", "The newest generation that is fsynced and readable.", func() uint64 { return r.view.Load().Generation })
	f.addGauge("floor_generation", "The oldest readable generation.", func() uint64 { return r.view.Load().Floor })
	f.addGauge("backup_generation", "The second-newest verified backup that this replica knows of.", r.backupGeneration.Load)
	f.addGauge("live_bytes", "The size of the newest versions.", func() uint64 { return r.backend.GetStatistics().LiveBytes })
	f.addGauge("history_bytes", "The size of the superseded versions.", func() uint64 { return r.backend.GetStatistics().HistoryBytes })
	f.addGauge("history_budget_bytes", "The history size at which applying pauses.", func() uint64 {
		return uint64(r.node.Config.GetStore(r.node.Spec.Store).HistoryBudget)
	})
	f.addCounter("applied_mutations_total", "Mutations committed.", r.appliedMutationCount.Load)
	for name, phase := range map[string]genpinv1.ReplicaPhase{
		"restoring": genpinv1.ReplicaPhase_REPLICA_PHASE_RESTORING, "serving": genpinv1.ReplicaPhase_REPLICA_PHASE_SERVING,
		"history_full": genpinv1.ReplicaPhase_REPLICA_PHASE_HISTORY_FULL, "disk_full": genpinv1.ReplicaPhase_REPLICA_PHASE_DISK_FULL,
	} {
		options := prometheus.GaugeOpts{Name: metricPrefix + "phase", Help: "1 for the current phase.", ConstLabels: prometheus.Labels{"phase": name}}
		f.NewGaugeFunc(options, func() float64 { return node.ConvertBool[float64](r.phase.Load() == int32(phase)) })
	}
	return &metrics{
		commitSeconds: f.NewHistogram(prometheus.HistogramOpts{
			Name: metricPrefix + "commit_duration_seconds", Help: "The time to log, fsync and apply one batch.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 2, 14),
		}),
		readBatches:          f.newCounter("read_batches_total", "Read batches received."),
		lookups:              f.newCounter("lookups_total", "Lookups received."),
		searches:             f.newCounter("searches_total", "Searches received."),
		subscriptionFailures: f.newCounter("subscription_failures_total", "Subscriptions that ended or were abandoned."),
		protocolErrors:       f.newCounter("protocol_errors_total", "Subscriptions with a gap, a malformed response or another history."),
		queryErrors:          f.newCounterVector("query_errors_total", "Lookups and searches that failed.", "reason"),
		restores:             f.newCounterVector("restores_total", "Completed restores.", "source"),
		backups:              f.newCounterVector("backups_total", "Attempted backups.", "result"),
	}
}

func registerLocalMetrics(registry prometheus.Registerer, backend *local.Backend) {
	f := metricFactory{promauto.With(registry)}
	f.addCounter("checkpoints_total", "Local checkpoints written.", backend.GetCheckpointCount)
	f.addCounter("log_bytes_total", "Bytes appended to the commit log.", backend.GetLogByteCount)
}
