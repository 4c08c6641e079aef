package host

import (
	"fmt"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/node"
)

// MetricPrefix begins the name of every metric of a host.
const MetricPrefix = "genpin_store_"

type metrics struct {
	commitSeconds                         prometheus.Histogram
	followers                             prometheus.Gauge
	readBatches, lookups, searches, walks prometheus.Counter
	subscriptionFailures, protocolErrors  prometheus.Counter
	postponedQueries                      prometheus.Counter
	queryErrors, restores, backups        *prometheus.CounterVec
}

type metricFactory struct{ promauto.Factory }

func (f metricFactory) newCounter(name, help string) prometheus.Counter {
	return f.NewCounter(prometheus.CounterOpts{Name: MetricPrefix + name, Help: help})
}

func (f metricFactory) newCounterVector(name, help, label string) *prometheus.CounterVec {
	return f.NewCounterVec(prometheus.CounterOpts{Name: MetricPrefix + name, Help: help}, []string{label})
}

// shardCollector exports the state of each shard, with the label shard.
type shardCollector struct{ host *Host }

// Describe sends nothing, which makes the collector unchecked.
func (shardCollector) Describe(chan<- *prometheus.Desc) {}

func (c shardCollector) Collect(output chan<- prometheus.Metric) {
	table := c.host.shards.Load()
	for _, held := range table.held {
		labels := prometheus.Labels{"shard": fmt.Sprint(table.getIndex(held))}
		emit := func(name, help string, valueType prometheus.ValueType, value uint64) {
			output <- prometheus.MustNewConstMetric(prometheus.NewDesc(MetricPrefix+name, help, nil, labels), valueType, float64(value))
		}
		report := held.BuildReport()
		emit("durable_generation", "The newest generation that is fsynced and readable.", prometheus.GaugeValue, report.DurableGeneration)
		emit("floor_generation", "The oldest readable generation.", prometheus.GaugeValue, report.Floor)
		emit("backup_generation", "The second-newest verified backup that this replica knows of.", prometheus.GaugeValue, report.BackupGeneration)
		emit("consecutive_backup_failures", "Failed backups since the last attempt that did not fail.", prometheus.GaugeValue, held.GetBackupFailureCount())
		emit("live_bytes", "The size of the newest versions.", prometheus.GaugeValue, report.LiveBytes)
		emit("history_bytes", "The size of the superseded versions.", prometheus.GaugeValue, report.HistoryBytes)
		emit("history_budget_bytes", "The history size at which applying pauses.", prometheus.GaugeValue, c.host.supersededBudget)
		emit("applied_mutations_total", "Mutations committed.", prometheus.CounterValue, report.AppliedMutationCount)
		if report.InvalidItemCount != nil {
			// The label lets an alert add the shards of one store.
			labels["store"] = apierror.GetStoreName(c.host.store)
			emit("invalid_items", "Items that are marked as invalid.", prometheus.GaugeValue, *report.InvalidItemCount)
			delete(labels, "store")
		}
		for name, phase := range phaseByName {
			labels["phase"] = name
			emit("phase", "1 for the current phase.", prometheus.GaugeValue, node.ConvertBool[uint64](report.Phase == phase))
		}
	}
}

var phaseByName = map[string]genpinv1.ReplicaPhase{
	"restoring":    genpinv1.ReplicaPhase_REPLICA_PHASE_RESTORING,
	"serving":      genpinv1.ReplicaPhase_REPLICA_PHASE_SERVING,
	"history_full": genpinv1.ReplicaPhase_REPLICA_PHASE_HISTORY_FULL,
	"disk_full":    genpinv1.ReplicaPhase_REPLICA_PHASE_DISK_FULL,
}

func registerMetrics(h *Host) *metrics {
	h.node.Metrics.MustRegister(shardCollector{h})
	f := metricFactory{promauto.With(h.node.Metrics)}
	return &metrics{
		commitSeconds: f.NewHistogram(prometheus.HistogramOpts{
			Name: MetricPrefix + "commit_duration_seconds", Help: "The time to log, fsync and apply one batch.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 2, 14),
		}),
		followers: f.NewGauge(prometheus.GaugeOpts{
			Name: MetricPrefix + "followers", Help: "Groups of shards that follow the outbox together; 1 unless a shard lags.",
		}),
		readBatches:          f.newCounter("read_batches_total", "Read batches received."),
		lookups:              f.newCounter("lookups_total", "Lookups received."),
		searches:             f.newCounter("searches_total", "Searches received."),
		walks:                f.newCounter("walks_total", "Walks received."),
		subscriptionFailures: f.newCounter("subscription_failures_total", "Subscriptions that ended or were abandoned."),
		postponedQueries:     f.newCounter("postponed_queries_total", "Lookups and walks that waited for the disk."),
		protocolErrors:       f.newCounter("protocol_errors_total", "Subscriptions with a gap, a malformed response or another history."),
		queryErrors:          f.newCounterVector("query_errors_total", "Lookups and searches that failed.", "reason"),
		restores:             f.newCounterVector("restores_total", "Completed restores.", "source"),
		backups:              f.newCounterVector("backups_total", "Attempted backups.", "result"),
	}
}
